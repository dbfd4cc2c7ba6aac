# The shell took the arrow of a parameter for part of its value

**Found by** a model tester of the clients.

**How it showed.** `:param name => 'a'`, as in Neo4j's shell, set the string `> 'a'`, which a write then stored.

**Cause.** The assignment is split at the first `=`, and any value that is not JSON is a string.

**Fix.** The shell refuses `=>` after a name without a type. Such a string can be given in JSON's quotes. The option `--parameter` is unchanged, since scripts may rely on it.

**Test.** `a_parameter_with_an_arrow_is_refused`.
