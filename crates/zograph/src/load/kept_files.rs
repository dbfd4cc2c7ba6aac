//! Corrects an import for the files that other commits change while it runs.
//!
//! A commit that imports or deletes a file is newer than the index, so the import withdraws its own
//! rows of that file: it writes the current rows above them. Each further change of the file needs
//! another such correction, so the loading process also removes the file's edges from the runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_graph::{Direction, Schema, SortOrder, TableSchema, run_concurrently};
use zograph_store::boxed_future;
use zograph_table::{Entry, FileNamer, KeyRange, Run, RunWriter, ScanOptions, Scanner, TreeId};

use super::KeptFiles;
use super::import_log::{ImportRecord, MAX_RECORDED_KEY_BYTES};
use super::plan::{LoadPlan, TableMode, TablePlan};
use super::reconcile::Reconciler;
use super::scip::{RepositoryUpdate, is_deletion_marker, is_prunable};
use super::view::TreeView;
use crate::rebase::{ConflictKeyBuilder, KeyPart, KeyRule, KeySet, WriteKind, hash_key};

/// The most bytes of paths that a receipt lists.
const MAX_LISTED_BYTES: usize = 256 << 10;
/// The files whose rows are read at once.
pub(super) const FILE_GROUP_LENGTH: usize = 64;

/// The correction of one row takes about as long as copying this many rows into a new run.
const COPIED_ROWS_PER_CORRECTION: u64 = 16;

/// The files that an import writes or deletes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ImportScope {
    pub(super) record: ImportRecord,
    pub(super) repository: RepositoryUpdate,
    /// The base of the import's first job.
    pub(super) first_version: u64,
    /// The hashes of their keys. A collision only adds a file that the index does not have.
    key_hashes: BTreeSet<u64>,
    /// The hashes of those that it prunes.
    pruned_hashes: BTreeSet<u64>,
    /// Those that another commit has imported or deleted since the import began.
    pub(super) kept_keys: BTreeSet<Bytes>,
    /// The files that the guards of the import name.
    pub(super) guarded_keys: BTreeSet<Bytes>,
    /// Whether the index is as small as those that are ordinary commits.
    pub(super) is_small: bool,
    /// The rows that were corrected since the edges of kept files were last removed.
    #[serde(skip)]
    corrected_row_count: u64,
}

impl ImportScope {
    /// `file_keys` are the files of the index, and `pruned_keys` those that the import deletes.
    pub(super) fn new(
        mut record: ImportRecord,
        repository: RepositoryUpdate,
        file_keys: Vec<Bytes>,
        pruned_keys: &[Bytes],
    ) -> Self {
        let key_hashes = file_keys.iter().chain(pruned_keys).map(|key| hash_key(key)).collect();
        let byte_count: usize = file_keys.iter().map(Bytes::len).sum();
        record.file_keys = (byte_count <= MAX_RECORDED_KEY_BYTES).then_some(file_keys);
        Self {
            record,
            repository,
            first_version: 0,
            key_hashes,
            pruned_hashes: pruned_keys.iter().map(|key| hash_key(key)).collect(),
            kept_keys: BTreeSet::new(),
            guarded_keys: BTreeSet::new(),
            is_small: false,
            corrected_row_count: 0,
        }
    }

    pub(super) fn contains_file(&self, key: &Bytes) -> bool {
        self.key_hashes.contains(&hash_key(key)) || self.kept_keys.contains(key)
    }

    /// Adds the writes to `table`, a table of the code graph, that concern a file of the import.
    pub(super) fn add_file_keys(&self, table: &TableSchema, keys: &mut ConflictKeyBuilder) {
        let set = KeySet::Guarded(self.record.files);
        if table.id != self.record.files {
            return keys.add_members(table, WriteKind::Any, KeyPart::Owner, set);
        }
        keys.add_members(table, WriteKind::Any, KeyPart::Key, set);
        keys.add_key_hashes(set, self.key_hashes.iter().copied());
        keys.add_key_hashes(set, self.kept_keys.iter().map(|key| hash_key(key)));
        if self.record.prunes {
            let range = table.get_key_prefix_range(&format!("{}/", self.record.repository));
            let rule = KeyRule::Ranges(vec![(range.start, range.end)]);
            keys.add_rule(table.get_primary_tree(), WriteKind::Any, rule);
        }
    }

    /// Lists the tables of users in which the pruned files can own rows.
    fn list_owned_tables(&self, plan: &LoadPlan, schema: &Schema) -> Vec<Arc<TableSchema>> {
        let is_imported =
            |id| plan.tables.get(&id).is_some_and(|it| it.mode == TableMode::Imported);
        let tables = schema.list_owned_tables(self.record.files);
        tables.filter(|it| !self.pruned_hashes.is_empty() && !is_imported(it.id)).cloned().collect()
    }

    /// Adds the writes of rows that a pruned file owns. Its marker does not count as a deletion.
    pub(super) fn add_owned_row_keys(
        &self,
        plan: &LoadPlan,
        schema: &Schema,
        keys: &mut ConflictKeyBuilder,
    ) {
        let (tables, set) =
            (self.list_owned_tables(plan, schema), KeySet::Deleted(self.record.files));
        if !tables.is_empty() {
            keys.add_key_hashes(set, self.pruned_hashes.iter().copied());
        }
        tables
            .iter()
            .for_each(|table| keys.add_members(table, WriteKind::Put, KeyPart::Owner, set));
    }

    /// Returns whether the import would delete this row of `files`, which its index lacks.
    pub(super) fn prunes_file(
        &self,
        files: &TableSchema,
        key: &[u8],
        value: &[u8],
    ) -> Result<bool> {
        Ok(self.record.prunes && is_prunable(files, key, value, &self.record.repository)?)
    }

    /// Returns whether the import must be ordered after every other change of the file `key`.
    pub(super) fn must_overwrite(&self, key: &Bytes) -> bool {
        self.is_small || self.guarded_keys.contains(key)
    }

    pub(super) fn describe_kept_files(&self, schema: &Schema) -> Result<KeptFiles> {
        let files = schema.get_table_by_id(self.record.files)?;
        let (mut kept_files, mut byte_count) = (Vec::new(), 0);
        for key in &self.kept_keys {
            byte_count += key.len();
            if byte_count > MAX_LISTED_BYTES {
                break;
            }
            kept_files.extend(files.decode_key(key)?[0].as_str().map(str::to_owned));
        }
        Ok(KeptFiles { kept_files, kept_file_count: self.kept_keys.len() as u64 })
    }
}

/// One row that the import would write or delete.
pub(super) struct ImportedRow {
    file_index: usize,
    pub(super) key: Bytes,
    pub(super) loaded: Option<Bytes>,
    /// What the runs hold with their corrections.
    planned: Option<Bytes>,
    pub(super) current: Option<Bytes>,
}

impl LoadPlan {
    /// Rewrites the runs of an import without the edges of kept files, once their corrections have
    /// cost as much as that.
    #[boxed_future]
    pub(super) async fn remove_kept_edges(
        &mut self,
        snapshot: &Snapshot,
        namer: &FileNamer,
    ) -> Result<()> {
        let Some(scope) = &mut self.import else { return Ok(()) };
        let mut trees = Vec::new();
        for TablePlan { schema, mode, .. } in self.tables.values() {
            if *mode == TableMode::Imported && schema.is_edge() {
                trees.extend(schema.list_trees().into_iter().map(|tree| (schema.clone(), tree)));
            }
        }
        let runs = trees.iter().filter_map(|(_, tree)| self.loaded_runs.get(tree));
        if scope.corrected_row_count * COPIED_ROWS_PER_CORRECTION <= runs.map(Run::row_count).sum()
        {
            return Ok(());
        }
        scope.corrected_row_count = 0;
        let (kept_keys, mut tasks) = (Arc::new(scope.kept_keys.clone()), Vec::new());
        for (table, tree) in trees {
            let options = ScanOptions {
                include_tombstones: true,
                bypass_cache: true,
                limit_hint: Some(usize::MAX),
                ..ScanOptions::default()
            };
            // All corrections of these trees belong to kept files.
            let scanner = self.view_runs(snapshot, tree).scan(KeyRange::all(), options);
            let writer = snapshot.tables().create_writer(namer);
            let copy = copy_imported_edges(table, tree, kept_keys.clone(), scanner, writer);
            tasks.push((tree, snapshot.tables().store().runtime().spawn(copy)));
        }
        for (tree, task) in tasks {
            let (run, removed_count) = task.await?;
            self.identical_row_count = self.identical_row_count.saturating_sub(removed_count);
            self.patch_runs.remove(&tree);
            self.loaded_runs.remove(&tree);
            self.loaded_runs.extend(run.map(|run| (tree, run)));
        }
        Ok(())
    }
}

/// Copies the entries of `tree`, a tree of `table`, except those of the files `kept_keys`. Also
/// returns how many rows, other than deletions, it has omitted from a primary tree.
async fn copy_imported_edges(
    table: Arc<TableSchema>,
    tree: TreeId,
    kept_keys: Arc<BTreeSet<Bytes>>,
    mut scanner: Scanner,
    mut writer: RunWriter,
) -> Result<(Option<Run>, u64)> {
    let is_primary = tree == table.get_primary_tree();
    let direction = if is_primary { Direction::Outgoing } else { Direction::Incoming };
    let index = table.indexes.iter().find(|index| index.tree == tree);
    let (order, mut removed_count) = (index.map_or(SortOrder::Key(direction), SortOrder::Index), 0);
    while let Some(Entry { key, value, .. }) = scanner.next().await? {
        // Every table of the code graph has its file in its key.
        let file = table.extract_owner_key(&order.to_primary_key(&table, &key)?, &[])?;
        if file.is_some_and(|file| kept_keys.contains(&file)) {
            removed_count += u64::from(is_primary && value.is_some());
        } else {
            writer.push(&key, value.as_deref(), 0)?;
            writer.wait_for_uploads().await?;
        }
        tokio::task::consume_budget().await;
    }
    Ok((writer.finish().await?, removed_count))
}

impl Reconciler<'_> {
    /// Fails if a concurrent commit has written a row that a pruned file owns, since the import has
    /// not deleted it.
    #[boxed_future]
    pub(super) async fn check_rows_of_pruned_files(&self) -> Result<()> {
        let Some(scope) = &self.plan.import else { return Ok(()) };
        for table in scope.list_owned_tables(self.plan, self.schema) {
            let scanner =
                self.changes.scan_conflicts(self.transaction, table.get_primary_tree())?;
            let mut scanner = scanner.skip_lost_tombstones();
            let deleted_rows = self.plan.view_loaded_rows(self.snapshot, table.get_primary_tree());
            while let Some(changes) = scanner.read_page(self.transaction).await? {
                for Entry { key, value, .. } in changes {
                    if let Some(value) = value
                        && let Some(file) = table.extract_owner_key(&key, &value)?
                        && scope.pruned_hashes.contains(&hash_key(&file))
                        && !scope.kept_keys.contains(&file)
                        && deleted_rows.get_entry(&key).await?.is_none()
                    {
                        return Err(self.create_file_conflict(&file));
                    }
                }
            }
        }
        Ok(())
    }

    /// Withdraws the import's rows of the files `keys`, except its deletions of edges whose
    /// endpoints it deletes too.
    #[boxed_future]
    pub(super) async fn keep_files(&mut self, keys: BTreeSet<Bytes>) -> Result<()> {
        let Some(scope) = &mut self.plan.import else { return Ok(()) };
        let (keys, files) = (Vec::from_iter(keys), scope.record.files);
        let is_new: Vec<_> = keys.iter().map(|key| scope.kept_keys.insert(key.clone())).collect();
        let has_files = |table: &&TablePlan| {
            table.schema.id == files || table.schema.owner.is_some_and(|owner| owner.table == files)
        };
        let tables = self.plan.tables.values().filter(has_files);
        let mut tables = Vec::from_iter(tables.map(|table| (table.schema.clone(), table.mode)));
        // The nodes that remain decide which edges can.
        tables.sort_by_key(|(table, _)| table.is_edge());
        for (table, mode) in tables {
            let mut withdrawn_counts = [0, 0];
            for (keys, is_new) in
                keys.chunks(FILE_GROUP_LENGTH).zip(is_new.chunks(FILE_GROUP_LENGTH))
            {
                let rows = self.read_imported_rows(&table, keys).await?;
                self.changes.count_rows(rows.len(), 0)?;
                tokio::task::consume_budget().await;
                if let Some(scope) = &mut self.plan.import {
                    scope.corrected_row_count += rows.len() as u64;
                }
                let is_left_deleted = |index: usize| {
                    let (row, reconciler, table) = (&rows[index], &*self, &table);
                    async move {
                        Ok(mode == TableMode::Cascaded
                            && row.planned.is_none()
                            && (!is_new[row.file_index]
                                || reconciler.removes_endpoint(table, &row.key).await?))
                    }
                };
                let are_left_deleted =
                    run_concurrently((0..rows.len()).map(is_left_deleted)).await?;
                let rows = rows.into_iter().zip(are_left_deleted).filter(|it| !it.1).map(|it| it.0);
                for ImportedRow { file_index, key, loaded, planned, current } in rows {
                    withdrawn_counts[usize::from(loaded.is_none())] +=
                        u64::from(is_new[file_index]);
                    let was_identical = !is_new[file_index] && planned.is_some();
                    self.add_identical_rows(
                        i64::from(current.is_some()) - i64::from(was_identical),
                    );
                    if planned == current {
                        continue;
                    }
                    self.patch_indexes(&table, &key, planned.as_deref(), current.as_deref())?;
                    if table.is_edge() {
                        let incoming_key = table.reverse_edge_key(Direction::Outgoing, &key)?;
                        self.patch_row(
                            table.get_tree(Direction::Incoming),
                            incoming_key,
                            current.clone(),
                        );
                    }
                    self.patch_row(table.get_primary_tree(), key, current);
                }
                self.upload_large_patch().await?;
            }
            if let Some(TablePlan { summary, .. }) = self.plan.tables.get_mut(&table.id) {
                summary.row_count -= withdrawn_counts[0];
                summary.deleted_row_count -= withdrawn_counts[1];
            }
        }
        Ok(())
    }

    /// Makes the import's rows of the files `keys` take the current values of the columns that
    /// users have added to `files`.
    pub(super) async fn keep_added_columns(
        &mut self,
        files: &TablePlan,
        keys: Vec<Bytes>,
    ) -> Result<()> {
        for keys in keys.chunks(FILE_GROUP_LENGTH) {
            for row in self.read_imported_rows(&files.schema, keys).await? {
                let ImportedRow { key, loaded, planned, current, .. } = row;
                let loaded = match loaded {
                    Some(loaded) if !is_deletion_marker(&files.schema, &key, &loaded)? => loaded,
                    _ => return Err(self.create_file_conflict(&key)),
                };
                let value = self.complete_row(files, &key, &loaded, None, current.as_deref())?;
                self.patch_indexes(&files.schema, &key, current.as_deref(), Some(&value))?;
                self.patch_node(&files.schema, key, planned.as_deref(), value)?;
            }
            self.upload_large_patch().await?;
        }
        Ok(())
    }

    #[boxed_future]
    pub(super) async fn read_imported_rows(
        &self,
        table: &TableSchema,
        files: &[Bytes],
    ) -> Result<Vec<ImportedRow>> {
        let order = match table.owner {
            None => SortOrder::Key(Direction::Outgoing),
            Some(_) => table.find_owner_order().ok_or_else(|| {
                let message = format!(
                    "a file changed during the import, and table {:?} has no index of its owners",
                    table.name
                );
                Error::new(ErrorCode::Conflict, message)
            })?,
        };
        let entries = &self.plan.view_loaded_rows(self.snapshot, order.get_tree(table));
        let list_entries = |index: usize| async move {
            let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
            let range: KeyRange = order.get_range(&files[index]);
            Ok(entries.scan(range, options).next_page(usize::MAX).await?)
        };
        let mut keys = Vec::new();
        let pages = run_concurrently((0..files.len()).map(list_entries)).await?;
        for (file_index, page) in pages.into_iter().enumerate() {
            for entry in page {
                keys.push((order.to_primary_key(table, &entry.key)?, file_index));
            }
        }
        keys.sort_unstable();
        keys.dedup();
        let (tree, slices) =
            (table.get_primary_tree(), Vec::from_iter(keys.iter().map(|key| &*key.0)));
        let views = [
            self.plan.view_loaded_rows(self.snapshot, tree),
            self.plan.view_patches(self.snapshot, tree),
            TreeView::from_snapshot(self.snapshot, tree),
        ];
        let (loaded, patched, current) = futures::try_join!(
            views[0].get_entries(&slices),
            views[1].get_entries(&slices),
            views[2].get_entries(&slices)
        )?;
        let values = loaded.into_iter().zip(patched).zip(current);
        let rows = keys.into_iter().zip(values).map(
            |((key, file_index), ((loaded, patched), current))| {
                let loaded = loaded.flatten();
                let planned = patched.unwrap_or_else(|| loaded.clone());
                ImportedRow { file_index, key, loaded, planned, current: current.flatten() }
            },
        );
        Ok(rows.collect())
    }
}
