# The forks of a given-up branch were destroyed

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** After a lost head was given up as the manual says, `gc` made the forks of that branch unreadable.
  So did a status call on the name, or its reuse, followed by `gc`.
- **Cause:** Each of them created a new head for the name. That head reached none of the name's files and had none of
  its write IDs, so its files were deleted and its pins released.
- **Fix:** A name that has intents gets no first head, and the collector keeps the pins of such a holder. A backup
  copies one intent of each given-up name, which it finds by a listing: following files and pins
  missed a name of which only ancestry was left. It declares new names under `unpublished-names/`
  before it copies their intents, so that an interrupted backup blocks no name in a promoted copy.
- **Cost:** One listing before the first head of a name. Each backup lists the intents, with at most one request for
  each branch and for each 1,000 objects; a directory bucket is listed whole. The objects and pins of a given-up branch stay for good. A name
  whose intents an interrupted backup of an earlier release has left is refused until they are deleted.
- **Test:** `no_call_creates_a_head_for_a_name_that_was_given_up`,
  `name_that_was_given_up_stays_unused_in_a_restored_backup`, `test_given_up_name_is_refused_in_backup`.
