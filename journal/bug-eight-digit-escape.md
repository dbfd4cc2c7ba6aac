# An escape of eight digits stored other text

**Found by** a model tester of clients.

**How it showed.** `'\U0001F600'` became U+01F6 and the text `00`.

**Cause.** `\U` reads six digits, as in GQL. openCypher 9 and Python read eight.

**Fix.** An escape that is valid both ways is refused. Choosing eight digits would silently change the other reading, and `\u` can write every such character of six digits.

**Test.** `an_escape_that_is_valid_with_six_and_with_eight_digits_is_refused`.
