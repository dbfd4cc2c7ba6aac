# `round` with a precision gave a wrong last digit

**Found by** a model tester of the clients, and its second form by a model tester of the first fix.

**How it showed.** `round(123591414105232.17, 5)` was 123591414105232.19. `round(0.3 + 0.15, 1)`, whose argument is 0.44999999999999996, was 0.5.

**Cause.** The number was shifted by the precision, to a float that cannot hold its digits, so it was rounded twice.

**Fix.** The digits of the shortest decimal form are rounded as an integer, and parsed once.

**Failed attempt.** Returning the number unchanged if the shifted one is too large for a fraction fixed only the first form, and left `round(6864792147729.7295, 3)` with four decimals.

**Cost.** Not measured.

**Test.** Those expressions, among the functions in `expressions.rs` of `zograph-query`.
