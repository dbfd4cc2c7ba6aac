# A deleted name stayed active after its committer was killed

- **Found by:** a model that read the documents.
- **How it showed:** Every listing, collection and backup kept reading its head.
- **Cause:** Only a vacant head is deactivated, and a collection without work for the name never took its role.
- **Fix:** A collection takes the role of a deleted branch whose head has not changed for 5 s, and releases it.
- **Cost:** One takeover for each such name.
- **Test:** `a_collection_deactivates_a_deleted_name_whose_committer_was_killed`.
