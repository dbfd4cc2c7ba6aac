# Python's load changes four kinds of values (open)

- **Found by:** a model tester of clients.
- **Symptom:** A masked element was stored, `np.uint64(2**64 - 1)` among floats became -1.0, periods of an Arrow table became integers, and a `date64` of -1 ms became 1970-01-01.
- **Cause:** pyarrow converts them without an error. `_find_problem` checks neither masks nor `uint64`, and Arrow inputs are not checked.
- **Fix and test:** none yet.
