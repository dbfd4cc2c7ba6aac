# A token with rights on some tables can block another client's write ID (open)

- **Found by:** a model tester of access control.
- **Symptom:** A token that may write only `Note` asks the status of `hourly-14` and commits a note as `hourly-15`. A loader's later writes under those IDs are refused,
  and the status of the second is `committed`. The refusal is explicit, and no row changes. Generated IDs cannot be guessed.
- **Cause:** All writers of a branch share its write IDs.

## Why no fix keeps the other promises

A status call has only a branch, an ID and a token. Let the restricted token commit under `X`, and let another token then ask the status of `X`. Two histories have that same request:

1. The client has rotated its token after a lost reply, as the manual advises. The answer must be `committed`, or the client writes again and the write takes effect twice.
2. The caller is the loader, whose own request under `X` was lost. The answer must be `not_committed`, or its write is lost.

The server cannot tell them apart, since tokens record no predecessor and a rotation may change the rights. So `X` must mean one write for all tokens,
and the only way to keep it free is to refuse it to the restricted token.

| Option | Why it was rejected |
|---|---|
| IDs for each token, or for each set of tables | History 1 commits twice |
| A decision binds only writes within the token's tables | One ID has two commits, and the status of history 2 stays wrong |
| A restricted token may use only generated IDs, or those with its name as a prefix | It refuses every documented program that chooses IDs under such a token, such as an indexer. After a rotation to another name, the status of an undecided ID is refused too |

A reserved prefix for each token, as an option, would be safe, and is a feature for a later release.

- **Test:** `token_cannot_block_the_write_id_of_another_client`, an expected failure.
