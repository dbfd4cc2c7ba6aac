# Two SCIP symbols or files could get one key

**Found by** a model tester of imports.

**How it showed.** The symbols `s a  b c 1 f.` and `s a b  c 1 f.` became one `Symbol`. So did symbols that differ in a quoted disambiguator. The
documents `file:///shop/%FE` and `file:///shop/%FF` became one `File`.

**Cause.** The formatter of the `scip` crate escapes only the names of descriptors. Percent-decoding replaces invalid UTF-8.

**Fix.** An ID escapes spaces in the scheme and the manager, and quotes a disambiguator that needs it or whose method has no name. Such documents are
refused.

**What remains.** A symbol that violates the grammar keeps its text as its ID, which can be that of a valid one. Escaping those would change the
stored IDs of real indexes.

**Cost.** The next import gives those symbols new rows. Other IDs are unchanged.

**Test.** `distinct_symbols_and_files_have_distinct_keys`.
