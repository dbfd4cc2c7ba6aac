# The query parser

## Problem

The first parser was the `open-cypher` crate. It rewrites tokens before an LR grammar sees them, and decides from earlier
keywords whether a word is a name and whether a colon starts a label test. Valid queries were syntax errors:
`(m:A|B)-[:R]->(p:A)`, a `CASE` after `collect()`, a variable named `paths`. It was also quadratic in places (0.6 s for
14,000 tokens, debug build) and dropped its tree recursively, so we had added 190 lines of token guards and text rewrites.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| More rewrites of the text | Each fixes one form. The faults come from the library's design |
| Fork the crate | 3,000 lines of disambiguation around a generated parser, for us to maintain |
| A generator or combinators | Cypher needs unbounded lookahead at `(` and `[`. Backtracking there is exponential in the nesting |
| **Recursive descent over `logos` tokens** | The lexer matches brackets, so lookahead skips a bracket in one step and nothing is parsed twice |

There are no keyword tokens. An arrow is separate symbols, since `a<-1` is a comparison; that made a valid 16,384-token
statement of the conformance kit too long, so the limit grew by half. The limit on nested patterns is gone.

## What generated queries found

Each query is printed with minimal parentheses and keywords as bare names, and again with every operand in parentheses
and every name quoted. The trees must be equal. The first version passed the conformance kit and failed here:

- `[n IN l WHERE n:A|B]` against `[n IN l WHERE n:A | n]`. The first rule looked at spaces and at the last `|`. The parser
  now records the variables defined so far, and a name that is none of them is a label.
- `[x IN CASE a WHEN 1, 2 THEN l END]` has a comma at the top level, and was taken for a list of two elements.
- `(is $properties)` was read as `IS` before a label.
