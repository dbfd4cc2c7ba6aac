# A token with row rights can take another client's write ID (open)

**Found by** the developers, when they [added row rights](row-rights.md), and shown by a model tester of the documented gaps.

**How it shows.** A token with rights on `Note` asks the status of `hourly-14`, or commits a note under that ID. Another client's write to `Item` with that ID is then refused for good.
Nothing is lost: the write gets `write_id_fenced` or `write_id_reused`. But a status call for the ID describes the token's write.

**Cause.** All writers of a branch share its write IDs, and an unused ID has no owner.

**Fixes that were considered.** None was implemented.

| Design | Why not |
|---|---|
| IDs of its own for each token, or for all restricted ones | A resend under a rotated or promoted token commits twice. An administrator's status call reports the token's committed write as not committed |
| Another token may override a restricted token's ID | "Not committed" is no longer final, and one ID names two commits |
| A restricted token may use only generated IDs, or ones that start with its name | It refuses the requests of every such client that chooses IDs, and a prefix does not survive a rotation either |
| One required prefix for the chosen IDs of all restricted tokens | It survives a rotation and protects all other clients. But restricted ones must change their IDs, and still block each other |
| Prefixes of IDs as a grant | Sound, but it is a new feature, and protects only clients that use it |

A status call has only the ID, so it cannot tell which of two writes its caller means. With the write's digest it could, as a resend does. Clients that must not depend on other writers can add random bits to their IDs, as generated ones have.

**Test.** `token_cannot_block_the_write_id_of_another_client`, an expected failure.
