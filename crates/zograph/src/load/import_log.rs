//! What the log records of a SCIP import, and what a concurrent large import reads from it.
//!
//! An import writes only the rows that differ, and a later commit can write the same rows again. So
//! the rows do not show which files were imported, and the log entry of each import lists them.
//! Likewise, the deletion of an absent file changes no row, so its log entry lists the file. An empty list
//! or key marks a commit that must not make an import skip a file: one that might have another outcome after the
//! import, or whose token lacks rights on the import's tables.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::format::{SETTING_TREE, decode_row, encode_row};
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction};
use zograph_formats::scip::ScipTable;
use zograph_graph::{
    BatchOutcome, Direction, MutationBatch, Precondition, Schema, TableId, TableSchema,
    run_concurrently,
};
use zograph_query::Statement;
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions, TreeId};

use super::kept_files::ImportScope;
use crate::history::CommitDetails;
use crate::{CommitKind, RowRights};

/// The most bytes of file keys that one log entry lists.
pub(super) const MAX_RECORDED_KEY_BYTES: usize = 4 << 20;
/// The prefix of every repository's key. A commit that lists absent files writes this key itself.
const IMPORT_KEY_PREFIX: &str = "import/";
const LOG_PAGE_LENGTH: usize = 4_096;
const MAX_LOG_PAGE_BYTES: usize = 4 << 20;
/// The files, and the commits that last wrote them, in which guards without a record are looked for.
const MAX_SAMPLED_FILE_COUNT: usize = 1_000;
const MAX_SAMPLED_COMMIT_COUNT: usize = 32;

/// The attachment of an import's log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ImportRecord {
    pub(super) files: TableId,
    pub(super) repository: String,
    pub(super) prunes: bool,
    /// The keys of the files of the index, unless they are too many or no job can need them.
    pub(super) file_keys: Option<Vec<Bytes>>,
    /// The columns that the `less_than` guards of the import name.
    pub(super) generation_columns: BTreeSet<String>,
    /// If the import has skipped files, the version at which it started. It then counts as earlier
    /// than some of the commits since that version. It is 0 if a guard might fail after another import.
    pub(super) backdated_version: Option<u64>,
}

impl ImportRecord {
    pub(super) fn new(files: TableId, repository: String, prunes: bool) -> Self {
        Self {
            files,
            repository,
            prunes,
            file_keys: None,
            generation_columns: BTreeSet::new(),
            backdated_version: None,
        }
    }

    /// Two imports can have a path in common only if this key of one starts with that of the other.
    fn encode_repository_key(&self) -> Bytes {
        format!("{IMPORT_KEY_PREFIX}{}/", self.repository).into()
    }

    fn may_share_files(&self, other: &Self) -> bool {
        let [key, other_key] = [self, other].map(Self::encode_repository_key);
        self.files == other.files && (key.starts_with(&other_key) || other_key.starts_with(&key))
    }

    /// Makes `transaction` depend on the imports that can share files with this one, even if they
    /// change no row.
    pub(super) fn watch_imports(&self, transaction: &Transaction) {
        let key = self.encode_repository_key();
        transaction.watch_range(SETTING_TREE, KeyRange::with_prefix(&key));
        for length in (1..key.len()).filter(|length| key[length - 1] == b'/') {
            let start = key.slice(..length);
            let end = Some(KeyRange::all().after(&start).start);
            transaction.watch_range(SETTING_TREE, KeyRange { start, end });
        }
    }

    /// Stores the record with `details` in the log entry of `transaction`.
    pub(super) async fn attach(
        &self,
        details: &CommitDetails,
        transaction: &mut Transaction,
    ) -> Result<()> {
        let schema = Schema::read(transaction).await?;
        // Only a job that has started reads the record.
        let subjects = match self.file_keys.is_some() && transaction.count_write_jobs(1).await? > 0
        {
            true => list_import_trees(&schema, self.files),
            false => vec![self.files.get_tree(Direction::Outgoing)],
        };
        transaction.put_setting(self.encode_repository_key(), Bytes::new(), subjects);
        details.attach_with(&encode_row(self), transaction);
        Ok(())
    }
}

/// Lists the columns that the `less_than` guards have named in the latest imports that wrote `range`
/// of `files`. Earlier releases have recorded them only in the log.
#[boxed_future]
pub(super) async fn read_logged_generation_columns(
    snapshot: &Snapshot,
    files: &TableSchema,
    range: KeyRange,
) -> Result<BTreeSet<String>> {
    let mut scanner = snapshot.scan(files.get_primary_tree(), range, ScanOptions::default());
    let rows = scanner.next_batch(MAX_SAMPLED_FILE_COUNT).await?;
    let versions = BTreeSet::from_iter(rows.iter().map(|row| row.version));
    let versions = Vec::from_iter(versions.into_iter().rev().take(MAX_SAMPLED_COMMIT_COUNT));
    let read_columns = |index: usize| {
        let before_version = Some(versions[index] + 1);
        async move {
            let entries = snapshot.read_log_within(before_version, 1, MAX_LOG_PAGE_BYTES).await?;
            let attachment = entries.first().map(CommitDetails::decode_attachment).transpose()?;
            let Some((CommitKind::Load, Some(row))) = attachment else { return Ok(None) };
            let record = decode_row::<ImportRecord>("log entry", row).ok();
            Ok(record.filter(|it| it.files == files.id).map(|it| it.generation_columns))
        }
    };
    let columns = run_concurrently((0..versions.len()).map(read_columns)).await?;
    Ok(columns.into_iter().flatten().flatten().collect())
}

/// Lists the primary trees of the tables in which an import omits rows if it skips one of `files`.
fn list_import_trees(schema: &Schema, files: TableId) -> Vec<TreeId> {
    let name = schema.find_table_by_id(files).map_or("", |table| &table.name);
    let prefix = name.strip_suffix(&ScipTable::File.format_name("")).unwrap_or_default();
    let tables = ScipTable::ALL.iter().filter_map(|it| schema.find_table(&it.format_name(prefix)));
    let trees = tables.map(|table| table.get_primary_tree());
    trees.chain([files.get_tree(Direction::Outgoing)]).collect()
}

fn is_file_table(table: &TableSchema) -> bool {
    table.name.ends_with(&ScipTable::File.format_name(""))
        && table.find_column("content_hash").is_some()
}

/// Returns whether a guard of `transaction`, which has made its writes, might have failed after a
/// running import of `files`. That excepts `less_than` on a file that now has the bound as its
/// generation, since the import compares those values itself.
#[boxed_future]
pub(super) async fn has_dependent_guard(
    files: TableId,
    (expected_version, preconditions): (Option<u64>, &[Precondition]),
    transaction: &Transaction,
) -> Result<bool> {
    let schema = Schema::read(transaction).await?;
    let trees = list_import_trees(&schema, files);
    for Precondition { table, key, less_than, .. } in preconditions {
        let Some(table) = schema.find_table(table) else { continue };
        let is_owned = table.owner.is_some_and(|owner| owner.table == files);
        if !is_owned && !trees.contains(&table.get_primary_tree()) {
            continue;
        }
        let (Some(bounds), Ok(key)) = (less_than, table.convert_key(key.clone())) else {
            return Ok(true);
        };
        let value = transaction.get(table.get_primary_tree(), &key).await?;
        let Some(value) = value.filter(|_| table.id == files) else { return Ok(true) };
        for (name, bound) in &bounds.0 {
            let Some(position) = table.find_column(name) else { return Ok(true) };
            let bound = table.convert_value(position, bound.clone()).ok();
            if bound != Some(table.decode_column(position, &key, &value)?) {
                return Ok(true);
            }
        }
    }
    Ok(expected_version.is_some())
}

/// Makes the log entry of `transaction` say that no import may skip a file for it.
fn forbid_skipping(transaction: &mut Transaction) {
    let attachment = CommitDetails::find_attachment(transaction);
    let mut keys: Vec<(TableId, Bytes)> =
        attachment.and_then(|row| decode_row("log entry", row).ok()).unwrap_or_default();
    keys.extend(keys.first().map(|(table, _)| (*table, Bytes::new())));
    CommitDetails::replace_attachment(&encode_row(&keys), transaction);
}

/// Stores the log details of the mutations `encoded_batch`. They list the absent files that those have
/// deleted, since an import may be about to create them, or be resent.
pub(crate) async fn attach_mutation_details(
    BatchOutcome { tables, absent_deletions: mut keys }: BatchOutcome,
    encoded_batch: &[u8],
    transaction: &mut Transaction,
) -> Result<()> {
    let schema = Schema::read(transaction).await?;
    keys.retain(|(id, _)| schema.find_table_by_id(*id).is_some_and(|it| is_file_table(it)));
    let changed = tables.iter().filter_map(|name| schema.find_table(name));
    let mut ids = BTreeSet::from_iter(changed.filter(|it| is_file_table(it)).map(|it| it.id));
    ids.extend(keys.iter().map(|(id, _)| *id));
    let details = CommitDetails::new(CommitKind::Commit, tables);
    details.attach(transaction);
    if ids.is_empty() {
        return Ok(());
    }
    if !keys.is_empty() {
        if Box::pin(transaction.count_write_jobs(1)).await? > 0 {
            let subjects = keys.iter().map(|(id, _)| *id).collect::<BTreeSet<_>>().into_iter();
            let subjects = subjects.flat_map(|id| list_import_trees(&schema, id)).collect();
            transaction.put_setting(IMPORT_KEY_PREFIX.into(), Bytes::new(), subjects);
        }
        details.attach_with(&encode_row(&keys), transaction);
    }
    let MutationBatch { expected_version, preconditions, .. } =
        MutationBatch::decode(encoded_batch)?;
    for &id in &ids {
        if has_dependent_guard(id, (expected_version, &preconditions), transaction).await? {
            forbid_skipping(transaction);
            return Ok(());
        }
    }
    Ok(())
}

/// Keeps the commit `transaction` from making an import skip a file, unless `rights` cover all tables
/// in which the import would omit rows.
#[boxed_future]
pub(crate) async fn restrict_file_deletions(
    rights: &RowRights,
    transaction: &mut Transaction,
) -> Result<()> {
    let (details, _) = CommitDetails::decode(transaction.get_log_details())?;
    let schema = Schema::read(transaction).await?;
    let has_attachment = CommitDetails::find_attachment(transaction).is_some();
    let is_changed = |table: &TableSchema| has_attachment || details.tables.contains(&table.name);
    let mut files = schema.list_tables().iter().filter(|it| is_file_table(it) && is_changed(it));
    let lacks_rights = files.any(|files| {
        let trees = list_import_trees(&schema, files.id);
        let is_forbidden = |it: &TableSchema| rights.check_table(&it.name).is_err();
        schema
            .list_tables()
            .iter()
            .any(|it| trees.contains(&it.get_primary_tree()) && is_forbidden(it))
    });
    if lacks_rights && details.kind == CommitKind::Commit {
        forbid_skipping(transaction);
    }
    Ok(())
}

/// Stores the log details of a commit whose statements have changed `tables`. `statement` is its only
/// statement, unless it is a transaction or a job, or has a guard.
pub(crate) fn attach_statement_details(
    tables: Vec<String>,
    statement: Option<&Statement>,
    transaction: &mut Transaction,
) {
    let suffix = ScipTable::File.format_name("");
    let may_select_files = tables.iter().any(|name| name.ends_with(&suffix))
        && statement.and_then(Statement::find_deletion_property) != Some("path");
    CommitDetails::new(CommitKind::Commit, tables).attach(transaction);
    if may_select_files {
        forbid_skipping(transaction);
    }
}

/// The kind of commit that last wrote a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Writer {
    Import,
    /// Mutations, or a statement that deletes one file by its path.
    Commit,
    /// Any other statements, and commits for which no file may be skipped.
    Statement,
    TableLoad,
    /// A restore, a revert or a merge, whose result depends on the rows that precede it.
    BranchOperation,
    /// The row was removed without a tombstone.
    Unknown,
}

/// The commits after the version that an import was last checked on.
#[derive(Default)]
pub(super) struct ConcurrentCommits {
    /// By version, except for [`Writer::Commit`].
    writers: BTreeMap<u64, Writer>,
    /// The files of the import that other imports have too, or that were deleted while absent, each
    /// with the version of the last such commit.
    pub(super) imported_files: BTreeMap<Bytes, u64>,
    /// The repositories that other imports have pruned.
    pub(super) pruned_repositories: BTreeSet<String>,
    /// The columns that the `less_than` guards of other imports name.
    pub(super) generation_columns: BTreeSet<String>,
}

impl ConcurrentCommits {
    /// Reads the log entries of `snapshot` after `checked_version`.
    pub(super) async fn read(
        snapshot: &Snapshot,
        checked_version: u64,
        scope: &ImportScope,
    ) -> Result<Self> {
        let (mut commits, mut before_version) = (Self::default(), snapshot.version() + 1);
        while before_version > checked_version + 1 {
            let limit = LOG_PAGE_LENGTH.min((before_version - checked_version - 1) as usize);
            let entries =
                snapshot.read_log_within(Some(before_version), limit, MAX_LOG_PAGE_BYTES).await?;
            before_version = entries.last().map_or(0, |entry| entry.version);
            for entry in entries.iter().filter(|entry| entry.version > checked_version) {
                let writer = match CommitDetails::decode_attachment(entry)? {
                    (CommitKind::Commit, None) => continue,
                    (CommitKind::Commit, Some(keys)) => {
                        let keys: Vec<(TableId, Bytes)> = decode_row("log entry", keys)?;
                        if keys.last().is_some_and(|(_, key)| !key.is_empty()) {
                            commits.add_deletions(entry.version, keys, scope);
                            continue;
                        }
                        Self::check_unskippable_deletions(entry.version, &keys, scope)?;
                        Writer::Statement
                    }
                    (CommitKind::Load, None) => Writer::TableLoad,
                    (CommitKind::Load, Some(record)) => {
                        commits.add_import(
                            entry.version,
                            decode_row("log entry", record)?,
                            scope,
                        )?;
                        Writer::Import
                    }
                    _ => Writer::BranchOperation,
                };
                commits.writers.insert(entry.version, writer);
            }
        }
        Ok(commits)
    }

    /// Fails if the import would create one of the absent nodes `keys` that the commit `version` has
    /// deleted, and for which it may skip no file.
    fn check_unskippable_deletions(
        version: u64,
        keys: &[(TableId, Bytes)],
        scope: &ImportScope,
    ) -> Result<()> {
        let is_created = |key| {
            scope.contains_file(key) && !scope.must_overwrite(key) && !scope.kept_keys.contains(key)
        };
        if !keys.iter().any(|(table, key)| *table == scope.record.files && is_created(key)) {
            return Ok(());
        }
        let message = format!(
            "version {version} deleted a file of this import under a guard or with limited rights; \
             run the import again with a new write_id"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// `keys` are the absent nodes that the commit `version` has deleted.
    fn add_deletions(&mut self, version: u64, keys: Vec<(TableId, Bytes)>, scope: &ImportScope) {
        for (table, key) in keys {
            if table == scope.record.files
                && scope.contains_file(&key)
                && !scope.must_overwrite(&key)
            {
                self.imported_files.entry(key).or_insert(version);
            }
        }
    }

    /// Imports must be added newest first.
    fn add_import(&mut self, version: u64, other: ImportRecord, scope: &ImportScope) -> Result<()> {
        let own = &scope.record;
        if scope.is_small || !own.may_share_files(&other) {
            return Ok(());
        }
        let create_conflict = |reason: &str| {
            let message = format!(
                "version {version} imported repository {:?} during this import, and {reason}; run \
                 the import again",
                other.repository
            );
            Error::new(ErrorCode::Conflict, message)
        };
        let keys =
            other.file_keys.ok_or_else(|| create_conflict("the log does not list its files"))?;
        // By skipping its files, this import would also precede commits from before its own start.
        if other.backdated_version.is_some_and(|version| version < scope.first_version)
            && (own.prunes || other.prunes || keys.iter().any(|key| scope.contains_file(key)))
        {
            return Err(create_conflict("must precede it, for a guard or a skipped file"));
        }
        for key in keys {
            // The other import may have created a file that this one would prune.
            let is_pruned = own.prunes && own.repository == other.repository;
            if (is_pruned || scope.contains_file(&key)) && !scope.must_overwrite(&key) {
                self.imported_files.entry(key).or_insert(version);
            }
        }
        self.generation_columns.extend(other.generation_columns);
        self.pruned_repositories.extend(other.prunes.then_some(other.repository));
        Ok(())
    }

    /// `version` is 0 for a row that was removed without a tombstone.
    pub(super) fn get_writer(&self, version: u64) -> Writer {
        match self.writers.get(&version) {
            Some(&writer) => writer,
            None if version == 0 => Writer::Unknown,
            None => Writer::Commit,
        }
    }

    pub(super) fn has_branch_operation(&self) -> bool {
        self.writers.values().any(|&writer| writer == Writer::BranchOperation)
    }
}
