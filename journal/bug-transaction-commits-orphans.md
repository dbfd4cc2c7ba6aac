# A transaction committed rows without their owner

**Found by** a model tester of rights and transactions.

**How it showed.** A transaction created a table of owners and an owned table, wrote rows, dropped the owners' table and created it again. It committed, and `verify` reported the orphan.
Another dropped the index of the owners of a table that it had just created.

**Cause.** The rows were checked after each statement, but the schema only at the end, and against the schema before the transaction. A table that one request created twice also got the same identity,
so the declaration of the owner was valid again. A commit with `set_owner` could do the same.

**Fix.** `Graph::finish_statement` checks the ownership and the size of the schema after each statement, against the schema before that statement. Each dropped table changes the seed of later identities.
Orphans that are already stored stay; `verify` lists them, and they can be deleted like any row.

**Cost.** Each schema statement of a transaction encodes the schema once. A transaction must drop an owned table before the table of its owners, as single statements must.

**Tests.** `each_statement_keeps_the_owners_of_owned_tables`, `commit_cannot_replace_a_new_table_of_owners`.
