# A token with row rights can take another client's write ID (open)

**Found by** the developers, when they [added row rights](row-rights.md), and shown by a model tester of the documented gaps.

**How it shows.** A token with rights on `Note` asks the status of `hourly-14`, or commits a note under that ID. Another client's write to `Item` with that ID is then refused for good.
Nothing is lost: the write gets `write_id_fenced` or `write_id_reused`. But a status call for the ID describes the token's write.

**Cause.** All writers of a branch share its write IDs, and an unused ID has no owner.

**Tried and undone.** A restricted token could use only random IDs, or ones that start with the name of a permitted table. That survives a rotation and protects every other client, and the
reported case passed. But it refused 52 of the 1,260 restricted writes of a test of rights: all its loads, whose ID is `load`. It would refuse the manual's `--write-id hourly-14` too, and an ID that an
existing client derives from its own data cannot get a prefix without a risk of committing a pending write twice.

**Why no fix keeps the released behaviour.** The token's write under an unused ID has the bytes of a legitimate one, so it must commit. If another client's write under that ID commits too, one ID names
two writes. A status call has only the ID, and its token does not identify the writer, because tokens are rotated and supervisors ask for their workers. So the answer is wrong for one of the two.

| Other design | Why not |
|---|---|
| IDs of its own for each token, or for each set of tables | A resend under a token with other rights commits twice. An administrator's status call reports the token's committed write as not committed |
| A write of other tables replaces the token's record | `gc` releases pins and uploads because a fence is final, so it could delete what the second write needs |
| Such a write continues under a derived ID | The status stays ambiguous. A load's parts are stored under the first ID, which `gc` takes for decided |
| Prefixes of IDs as a grant | Sound, but it is a new feature, and protects only clients that use it |

Clients that must not depend on other writers can add random bits to their IDs, as generated ones have.

**Test.** `token_cannot_block_the_write_id_of_another_client`, an expected failure.
