# A committer decoded the plan of another release with its own layout

**Found by** a model tester who reviewed the fixes of restores.

**How it showed.** A merge between a server of `88436a9` and a newer one answered 400 `cannot decode the request: BadUtf8`. Nothing kept a shifted
plan from decoding.

**Cause.** Fixes changed the payloads of forks, merges, loads and jobs, and a request through the store has no protocol version.

**Fix.** Those payloads start with a byte that names their layout, so each release refuses the other's by name. The kinds themselves keep their
numbers, because the digests of committed write IDs include them.

A tester of upgrades then found that the refusal was a final `invalid_request`, which fails a client for the length of a deployment. It is now
`unavailable`, which clients and jobs retry. A layout for each kind of plan would not help beside `d45d1a47`: merges and loads have both changed.

**Cost.** Servers of `88436a9` must be stopped before new ones start. A committer of `d45d1a47` still answers `invalid_request`.
Only a comparison of its message could tell that from other refusals, which would be code for that release alone. The upgrade step avoids it instead.

**Test.** `a_plan_of_another_release_is_not_decoded`.
