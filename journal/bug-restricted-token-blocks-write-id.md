# A token with rights on some tables can block another client's write ID (open)

- **Found by:** a model tester of access control.
- **Symptom:** A token that may write only `Note` asks the status of `hourly-14` and commits a note as `hourly-15`. A loader's later writes under those IDs are refused,
  and the status of the second is `committed`. The refusal is explicit, and no row changes. Generated IDs cannot be guessed.
- **Cause:** All writers of a branch share its write IDs.

## Options

None has been built. Each changes a promise, because an ID means one write for all tokens, and a token records no predecessor. If a second token asks the status of an ID
that the restricted one has committed, it may be the same client after a rotation, which needs `committed`, or the loader, which needs `not_committed`.

| Option | Cost |
|---|---|
| IDs for each token | A resend under a rotated token commits twice |
| One namespace for all restricted tokens | They still block each other. A rotation to or from an unrestricted token must look in both |
| A fence or commit binds only writes within the token's tables | One ID can have two commits. The record of a fence needs the token's tables |
| A restricted token may use only generated IDs, or those with a reserved prefix | It refuses programs that choose IDs under such a token |
| A status call may state the write's digest, which the record of a commit has | It corrects only the status, and only for new clients |

- **Test:** `token_cannot_block_the_write_id_of_another_client`, an expected failure.
