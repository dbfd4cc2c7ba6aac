# An import overwrote another project whose directory has the same name

**Found by** a model tester of known issues.

**How it showed.** Without `--repository`, the import of `/billing/server` overwrote and pruned the files of `/shop/server`.

**Cause.** The default repository is the last component of the project root, and the root was not stored.

**Fix.** The catalog has the root of each repository. The committer refuses another root unless the request names the repository, or the repository
has no files.

**Alternatives.** A setting would not reach forks. A column of `File` would change the schema of every stored code graph. Neither was built.

**Failed attempt.** The first version replaced the root at each pruning import. A model tester reverted one, and the wrong project was then accepted.
A repository that has had two roots now needs `--repository` for both.

**What remains.** Earlier releases stored no root, and a merge that adopts no files does not carry the record. The first import after either is not
checked.

**Cost.** One more read for each import. An import that changes the record makes running jobs examine all concurrent rows once, as a schema change
does.

**Test.** `another_project_root_with_the_same_name_needs_the_repository_option`.
`another_project_root_is_refused_for_files_without_a_recorded_root` is expected to fail.
