//! Decides what a concurrent change of one of its files means for a large import.
//!
//! | Concurrent change | Outcome |
//! |---|---|
//! | A row is written again with equal values, as by a restore | None |
//! | Another import has the file, even unchanged, or prunes it, or a commit deletes it by its key | The file is kept, and reported |
//! | Only columns of `File` change that the import does not write | They keep their new values |
//! | Any other | A conflict |
//!
//! A small index, and a file that a guard names, are never kept: the import is planned again.
//! Neither is a file that has got an older generation, whose guard would fail after the import.
//! Every plan keeps the other files that have changed since the first job of its write ID was opened.

use std::collections::BTreeSet;

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_formats::scip::ScipTable;
use zograph_graph::{
    Direction, Schema, TableSchema, create_row_error, is_lower_value, run_concurrently,
};
use zograph_store::boxed_future;
use zograph_table::{Entry, KeyRange, ScanOptions};

use super::import_log::{ConcurrentCommits, Writer};
use super::kept_files::FILE_GROUP_LENGTH;
use super::plan::{TableMode, TablePlan, create_definition_conflict};
use super::reconcile::Reconciler;
use super::scip::{is_deletion_marker, is_prunable};
use super::view::TreeView;

const FILE_PAGE_LENGTH: usize = 4_096;

/// The files of an import that the commits since the checked version have changed, by their keys.
#[derive(Default)]
pub(super) struct FileChanges {
    /// Imported or deleted, or changed after that.
    kept: BTreeSet<Bytes>,
    /// Changed in columns that the import does not write.
    annotated: BTreeSet<Bytes>,
    /// Changed in any other way.
    edited: BTreeSet<Bytes>,
    /// The changes precede the base of the plan, which overwrites the files that it must.
    precedes_plan: bool,
    commits: ConcurrentCommits,
}

/// Returns whether the rows `old` and `new` of `current` differ only in columns that the import,
/// whose plan for that table is `files`, does not write.
fn is_annotation(
    files: &TablePlan,
    current: &TableSchema,
    key: &[u8],
    [old, new]: [&[u8]; 2],
) -> Result<bool> {
    let decode = |value| current.decode_row(Direction::Outgoing, key, value);
    let values = decode(old)?.into_iter().zip(decode(new)?);
    Ok(current.columns.iter().zip(values).all(|(column, (old, new))| {
        let position = files.schema.find_column_by_id(column.id);
        old == new || position.is_none_or(|position| files.omissions.is_always_omitted(position))
    }))
}

impl Reconciler<'_> {
    /// Reads the log since the checked version, and records the files that other imports have had.
    pub(super) async fn classify_imports(&mut self) -> Result<()> {
        let Some(scope) = &self.plan.import else { return Ok(()) };
        let files = self.plan.get_table(scope.record.files)?.schema.clone();
        let commits =
            ConcurrentCommits::read(self.snapshot, self.changes.base_version, scope).await?;
        let imports = commits.imported_files.iter();
        let imports = Vec::from_iter(imports.filter(|(key, _)| !scope.kept_keys.contains(*key)));
        if commits.has_branch_operation() {
            // A restore can undo an import, and leave the values that the checked version has.
            let tree = files.get_primary_tree();
            let reads = (0..imports.len()).map(|index| self.snapshot.get(tree, imports[index].0));
            for (&(key, &import_version), cell) in
                imports.iter().zip(run_concurrently(reads).await?)
            {
                let version = cell.map_or(self.snapshot.get_purged_version(tree), |it| it.version);
                if version > import_version
                    && commits.get_writer(version) == Writer::BranchOperation
                {
                    return Err(self.create_file_conflict(key));
                }
            }
        }
        self.file_changes.kept.extend(imports.into_iter().map(|(key, _)| key.clone()));
        for repository in &commits.pruned_repositories {
            self.keep_pruned_files(&files, repository).await?;
        }
        self.file_changes.commits = commits;
        Ok(())
    }

    /// Keeps the files absent that this import would create, and that another import would then
    /// have pruned from `repository`.
    async fn keep_pruned_files(&mut self, files: &TableSchema, repository: &str) -> Result<()> {
        let tree = files.get_primary_tree();
        let current_table = self.schema.get_table_by_id(files.id)?;
        let loaded = self.plan.view_loaded_rows(self.snapshot, tree);
        let mut scanner = loaded.scan(KeyRange::all(), ScanOptions::default());
        while let mut rows = scanner.next_batch(FILE_PAGE_LENGTH).await?
            && !rows.is_empty()
        {
            self.changes.count_rows(rows.len(), 0)?;
            let Some(scope) = &self.plan.import else { break };
            rows.retain(|row| {
                !scope.kept_keys.contains(&row.key) && !scope.must_overwrite(&row.key)
            });
            let keys = Vec::from_iter(rows.iter().map(|row| &*row.key));
            let stored_rows =
                TreeView::from_snapshot(self.snapshot, tree).get_entries(&keys).await?;
            for (Entry { key, value, .. }, stored) in rows.into_iter().zip(stored_rows) {
                let is_marker = |stored: Bytes| is_deletion_marker(current_table, &key, &stored);
                if stored.flatten().map_or(Ok(true), is_marker)?
                    && is_prunable(files, &key, &value.unwrap_or_default(), repository)?
                {
                    self.file_changes.kept.insert(key);
                }
            }
        }
        Ok(())
    }

    /// Records the files of the import that the concurrent `changes` of `table` belong to.
    #[boxed_future]
    pub(super) async fn classify_file_changes(
        &mut self,
        table: &TablePlan,
        changes: Vec<Entry>,
    ) -> Result<()> {
        let Some(scope) = &self.plan.import else { return Ok(()) };
        let (schema, is_file) = (&*table.schema, table.schema.id == scope.record.files);
        let mut rows = Vec::new();
        for change in changes {
            // Every table of the code graph has its file in its key.
            let file = schema.extract_owner_key(&change.key, &[])?.unwrap_or(change.key.clone());
            if self.file_changes.precedes_plan && scope.must_overwrite(&file) {
                continue;
            }
            let is_pruned = |value| scope.prunes_file(schema, &file, value);
            let file_value = change.value.as_deref().filter(|_| is_file);
            if scope.contains_file(&file) || file_value.map_or(Ok(false), is_pruned)? {
                rows.push((file, change));
            }
        }
        let mut compared_rows = Vec::new();
        for (file, change) in rows {
            let writer = self.file_changes.commits.get_writer(change.version);
            // After the import, the statement might have matched other files than it has.
            if is_file && writer == Writer::Statement && change.value.is_none() {
                return Err(self.create_file_conflict(&file));
            }
            let is_marker = |value| is_deletion_marker(schema, &file, value);
            let is_deletion = is_file
                && writer == Writer::Commit
                && change.value.as_deref().map_or(Ok(true), is_marker)?;
            // A deletion writes only existing rows.
            let is_kept = (is_deletion && change.value.is_none())
                || scope.kept_keys.contains(&file)
                || self.file_changes.kept.contains(&file);
            if is_kept {
                self.file_changes.kept.insert(file.clone());
            }
            // The removal of a file without a tombstone may be a restore.
            let is_branch_operation =
                writer == Writer::BranchOperation || (writer == Writer::Unknown && is_file);
            if !is_kept || is_branch_operation {
                compared_rows.push((file, change, writer, is_deletion, is_branch_operation));
            }
        }
        if compared_rows.is_empty() {
            return Ok(());
        }

        let base = TreeView::from_snapshot(self.changes.get_base()?, schema.get_primary_tree());
        let keys = Vec::from_iter(compared_rows.iter().map(|(_, change, ..)| &*change.key));
        let old_values = base.get_entries(&keys).await?;
        let current = self.schema.get_table_by_id(schema.id)?;
        for (row, old_value) in compared_rows.into_iter().zip(old_values) {
            let (file, Entry { key, value, .. }, writer, is_deletion, is_branch_operation) = row;
            let files = match (&old_value.flatten(), &value) {
                (None, None) => continue,
                (Some(old), Some(new)) if current.are_values_equal(&key, old, new)? => continue,
                (Some(old), Some(new))
                    if is_file
                        && writer != Writer::Import
                        && is_annotation(table, current, &key, [old, new])? =>
                {
                    &mut self.file_changes.annotated
                }
                _ if is_deletion || writer == Writer::Import => &mut self.file_changes.kept,
                _ if is_branch_operation => return Err(self.create_file_conflict(&file)),
                _ => &mut self.file_changes.edited,
            };
            files.insert(file);
        }
        Ok(())
    }

    /// Returns whether a kept file owned the deleted row `key`, and if so has it corrected again.
    pub(super) fn record_deletion_in_kept_file(
        &mut self,
        table: &TableSchema,
        key: &Bytes,
        old_value: &[u8],
    ) -> Result<bool> {
        let Some(scope) = &self.plan.import else { return Ok(false) };
        let is_owned_by_file = table.owner.is_some_and(|owner| owner.table == scope.record.files);
        let owner = table.extract_owner_key(key, old_value)?;
        let Some(file) = owner.filter(|it| is_owned_by_file && scope.kept_keys.contains(it)) else {
            return Ok(false);
        };
        self.file_changes.kept.insert(file);
        Ok(true)
    }

    /// Corrects the plan for the changes that [`Self::classify_file_changes`] has recorded.
    #[boxed_future]
    pub(super) async fn apply_file_changes(&mut self) -> Result<()> {
        let Some(scope) = &self.plan.import else { return Ok(()) };
        let FileChanges { kept, annotated, edited, commits, .. } =
            std::mem::take(&mut self.file_changes);
        let guarded_key = kept.iter().find(|key| scope.must_overwrite(key));
        if let Some(key) = guarded_key.or(edited.difference(&kept).next()) {
            return Err(self.create_file_conflict(key));
        }
        let files = self.plan.get_table(scope.record.files)?.clone();
        if let Some(key) =
            self.list_older_files(&files, &kept, &commits.generation_columns).await?.first()
        {
            return Err(self.create_file_conflict(key).with_new_plan_request());
        }
        self.keep_added_columns(&files, annotated.difference(&kept).cloned().collect()).await?;
        self.keep_files(kept).await
    }

    /// Makes a plan keep the files that commits have imported or deleted between the base of
    /// the import's first job and its own.
    pub(super) async fn keep_earlier_files(mut self) -> Result<()> {
        let Some(scope) = self.plan.import.as_ref().filter(|it| !it.is_small) else {
            return Ok(());
        };
        let files = self.plan.get_table(scope.record.files)?.clone();
        let tables = self.plan.tables.values().filter(|table| table.mode == TableMode::Imported);
        let mut tables = Vec::from_iter(tables.cloned());
        tables.sort_by_key(|table| table.schema.is_edge());
        let first_schema = Schema::read_snapshot(self.changes.get_base()?).await?;
        for TablePlan { schema, .. } in &tables {
            // A restore removes later columns without a record, so earlier rows may not decode.
            let is_known = |id| {
                schema.find_column_by_id(id).is_some() || schema.dropped_column_ids.contains(&id)
            };
            let first_table = first_schema.find_table_by_id(schema.id);
            if first_table.is_some_and(|it| it.columns.iter().any(|column| !is_known(column.id))) {
                return Err(create_definition_conflict(schema));
            }
        }
        self.file_changes.precedes_plan = true;
        self.classify_imports().await?;
        for table in &tables {
            self.check_changed_rows(table).await?;
        }
        let FileChanges { kept, edited, commits, .. } = std::mem::take(&mut self.file_changes);
        // The edges of a file that is missing throughout are orphans, which an import deletes first.
        let (edited_keys, tree) =
            (Vec::from_iter(&edited - &kept), files.schema.get_primary_tree());
        for snapshot in [self.changes.get_base()?, self.snapshot] {
            let keys = Vec::from_iter(edited_keys.iter().map(|key| &**key));
            let rows = TreeView::from_snapshot(snapshot, tree).get_entries(&keys).await?;
            if let Some(index) = rows.iter().position(|row| matches!(row, Some(Some(_)))) {
                return Err(self.create_file_conflict(&edited_keys[index]));
            }
        }
        let older_keys = self.list_older_files(&files, &kept, &commits.generation_columns).await?;
        self.keep_files(&kept - &older_keys).await?;
        self.upload_patch().await
    }

    /// Lists those of the files `keys` that have a lower value than the import gives them,
    /// in one of `generation_columns` or, for a deletion marker, in any column of `file_values`.
    async fn list_older_files(
        &self,
        files: &TablePlan,
        keys: &BTreeSet<Bytes>,
        generation_columns: &BTreeSet<String>,
    ) -> Result<BTreeSet<Bytes>> {
        let current = self.schema.get_table_by_id(files.schema.id)?;
        let own_columns = ScipTable::File.define_table("").columns;
        let (mut columns, mut older_keys) = (Vec::new(), BTreeSet::new());
        for (position, column) in files.schema.columns.iter().enumerate() {
            if !files.omissions.is_always_omitted(position)
                && own_columns.iter().all(|own| own.name != column.name)
            {
                columns.extend(current.find_column_by_id(column.id).map(|it| (position, it)));
            }
        }
        if columns.is_empty() {
            return Ok(older_keys);
        }
        for keys in Vec::from_iter(keys.iter().cloned()).chunks(FILE_GROUP_LENGTH) {
            for row in self.read_imported_rows(&files.schema, keys).await? {
                let (key, Some(loaded), Some(stored)) = (&row.key, &row.loaded, &row.current)
                else {
                    continue;
                };
                let is_marker = is_deletion_marker(current, key, stored)?;
                for &(loaded_position, position) in &columns {
                    if (is_marker
                        || generation_columns.contains(current.columns[position].name.as_str()))
                        && is_lower_value(
                            &current.decode_column(position, key, stored)?,
                            &files.schema.decode_column(loaded_position, key, loaded)?,
                        )
                    {
                        older_keys.insert(key.clone());
                    }
                }
            }
        }
        Ok(older_keys)
    }

    /// Returns the conflict for the file `key`. It asks for a new plan if the import must overwrite
    /// the file.
    pub(super) fn create_file_conflict(&self, key: &Bytes) -> Error {
        let reason = "or one of its edges was changed by another commit during the import; run it again with a new write_id";
        let Some((scope, Ok(files))) =
            self.plan.import.as_ref().map(|scope| (scope, self.plan.get_table(scope.record.files)))
        else {
            return Error::new(ErrorCode::Conflict, format!("a file {reason}"));
        };
        let error = create_row_error(ErrorCode::Conflict, &files.schema, key, reason);
        if scope.must_overwrite(key) { error.with_new_plan_request() } else { error }
    }
}
