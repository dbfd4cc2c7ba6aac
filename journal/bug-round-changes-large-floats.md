# `round` changed a float that needed no rounding

**Found by** a model tester of the clients.

**How it showed.** `round(123591414105232.17, 5)` was 123591414105232.19.

**Cause.** The number was shifted by the precision, to a float that cannot hold its digits, and shifted back.

**Fix.** A number is returned unchanged if the shifted one is too large to have a fraction.

**Cost.** None.

**Test.** That expression, among the functions in `expressions.rs` of `zograph-query`.
