# Cached plans kept any number of schemas allocated

**Found by** a model tester of rights and transactions.

**How it showed.** Each refused transaction that alternated schema statements and queries left 50 MiB allocated on the committer.

**Cause.** A plan refers to its schema, and the cache weighed a statement only by its text. Committed schemas were retained in the same way, by one new query for each.

**Fix.** A plan is cached only as long as the catalog of its schema, and those are at most 32, with an estimated 64 MiB. The catalog of an uncommitted schema is not cached.

**Cost.** A process that alternates among more than 32 schemas plans its queries again more often.

**Test.** `cached_plans_keep_few_schemas_allocated`.
