//! Builds the runs of a large import from the rows that differ from the base snapshot.
//!
//! Every owned row is compared. An equal `content_hash` proves nothing, because commits and the
//! merges of earlier releases may have changed a file's edges without it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::{Result, Transaction};
use zograph_formats::scip::{FileGraph, ScipTable};
use zograph_graph::{Precondition, TableSchema, run_concurrently};
use zograph_table::{Entry, ScanOptions};

use super::{ScipImport, encode_changed_file, is_prunable};
use crate::load::build::build_plan;
use crate::load::cascade::Cascade;
use crate::load::context::{LoadContext, encode_origin};
use crate::load::ingest::{RowSorter, TableInput};
use crate::load::kept_files::ImportScope;
use crate::load::plan::{LoadPlan, TableMode};
use crate::load::sort::Record;
use crate::load::{DuplicatePolicy, LoadOptions};

const MAX_GROUP_FILE_COUNT: usize = 64;

/// The rows of one file before and after the import.
struct FileChange {
    origin: u64,
    key: Bytes,
    old_file: Option<Bytes>,
    /// Encoded edges by table and primary key.
    old_edges: BTreeMap<(ScipTable, Bytes), Bytes>,
    new_rows: Option<FileGraph>,
}

struct ImportJob {
    context: Arc<LoadContext>,
    /// Reads the base snapshot.
    base: Transaction,
    import: Arc<ScipImport>,
    inputs: BTreeMap<ScipTable, Arc<TableInput>>,
}

/// Uploads the rows that differ from the base snapshot.
pub(in crate::load) async fn build_import_plan(
    context: &Arc<LoadContext>,
    import: Arc<ScipImport>,
    preconditions: &[Precondition],
) -> Result<LoadPlan> {
    let ScipImport { index, options } = &*import;
    let mut inputs = BTreeMap::new();
    for table in ScipTable::ALL {
        let mode =
            if table == ScipTable::Symbol { TableMode::AddMissing } else { TableMode::Imported };
        let schema = context.schema.get_table(&table.format_name(&options.table_prefix))?;
        inputs.insert(table, TableInput::new(context, schema.clone(), mode));
    }
    context.register_input(0, index.locator.clone());
    let byte_count = index.documents.iter().map(|document| document.get_byte_count()).sum();
    context.progress.start_phase("reading", Some(byte_count));
    let base = Transaction::read_only(context.base.clone());
    let job =
        Arc::new(ImportJob { context: context.clone(), base, import: import.clone(), inputs });

    let task_job = job.clone();
    let start_group = move |documents| {
        task_job.context.get_runtime().spawn(task_job.clone().compare_documents(documents))
    };
    let groups = stream::iter(job.group_documents()).map(start_group);
    groups.buffered(context.budget.thread_count).boxed().try_collect::<()>().await?;
    let files = job.get_table(ScipTable::File);
    let removed_keys = if options.prune { job.list_removed_files().await? } else { Vec::new() };
    for keys in removed_keys.chunks(MAX_GROUP_FILE_COUNT) {
        let reads = (0..keys.len()).map(|index| job.read_file(keys[index].clone(), 0));
        job.sort_changes(run_concurrently(reads).await?).await?;
    }

    // Many files supply the same symbol, always with the same row.
    let load_options =
        LoadOptions { on_duplicate: DuplicatePolicy::First, ..LoadOptions::default() };
    let mut plan =
        build_plan(context, job.inputs.values().cloned().collect(), load_options).await?;
    let mut cascade = Cascade::new(context);
    cascade.delete_owned_rows(&plan, files.id, &removed_keys).await?;
    cascade.extend_plan(&mut plan).await?;
    let covered_keys = (0..index.documents.len()).map(|position| job.encode_file_key(position));
    let covered_keys = covered_keys.collect::<Result<Vec<_>>>()?;
    let pruned_repository = options.prune.then(|| index.repository.clone());
    let mut scope =
        ImportScope::new(files.id, covered_keys.iter().chain(&removed_keys), pruned_repository);
    scope.guarded_keys = job.list_guarded_files(preconditions)?;
    scope.is_small = import.is_small(removed_keys.len());
    plan.import = Some(scope);
    if let Some(table) = plan.tables.get_mut(&files.id) {
        table.omissions.add_row(&job.list_omitted_positions());
    }
    Ok(plan)
}

impl ImportJob {
    fn get_table(&self, table: ScipTable) -> &TableSchema {
        &self.inputs[&table].table
    }

    fn encode_file_key(&self, position: usize) -> Result<Bytes> {
        let path = self.import.index.documents[position].path.as_str();
        let key = self.get_table(ScipTable::File).encode_key(&[path.into()]);
        key.map_err(|error| self.context.locate_error(encode_document_origin(position), error))
    }

    /// Lists the positions of the columns that users have added to `File`, except `file_values`.
    fn list_omitted_positions(&self) -> Vec<usize> {
        let own_columns = ScipTable::File.define_table("").columns;
        let is_written = |name: &str| {
            own_columns.iter().any(|column| column.name == name)
                || self.import.options.file_values.contains_key(name)
        };
        let columns = &self.get_table(ScipTable::File).columns;
        (0..columns.len()).filter(|&position| !is_written(&columns[position].name)).collect()
    }

    /// Returns the keys of the files whose rows or edges `preconditions` name.
    fn list_guarded_files(&self, preconditions: &[Precondition]) -> Result<BTreeSet<Bytes>> {
        let (files, mut keys) = (self.get_table(ScipTable::File).id, BTreeSet::new());
        for precondition in preconditions {
            let table = self.context.schema.get_table(&precondition.table)?;
            let key = table.convert_key(precondition.key.clone())?;
            if table.id == files {
                keys.insert(key);
            } else if table.owner.is_some_and(|it| it.table == files) && table.has_owner_in_key() {
                keys.extend(table.extract_owner_key(&key, &[])?);
            }
        }
        Ok(keys)
    }

    /// Divides the documents into groups that one thread holds in memory.
    fn group_documents(&self) -> Vec<Range<usize>> {
        let (mut groups, mut start, mut byte_count) = (Vec::new(), 0, 0);
        let documents = &self.import.index.documents;
        for (end, document) in (1..).zip(documents) {
            byte_count += document.estimate_memory_bytes();
            let is_full = byte_count >= self.context.budget.chunk_bytes
                || end - start == MAX_GROUP_FILE_COUNT;
            if is_full || end == documents.len() {
                groups.push(start..end);
                (start, byte_count) = (end, 0);
            }
        }
        groups
    }

    async fn compare_documents(self: Arc<Self>, positions: Range<usize>) -> Result<()> {
        let (import, range) = (self.import.clone(), positions.clone());
        let memory = self.context.decode_memory.clone();
        let read_graphs = move || {
            let reservation = import.index.reserve_documents(range.clone(), &memory);
            let graphs = range.map(|position| import.read_file_graph(position));
            graphs.collect::<Result<Vec<_>>>().map(|graphs| (graphs, reservation))
        };
        let (graphs, _reservation) = self.context.run_on_thread(read_graphs).await?;
        let job = &self;
        let read_file = |position: usize| async move {
            let document = &job.import.index.documents[position];
            job.context.progress.add_completed(document.get_byte_count());
            job.read_file(job.encode_file_key(position)?, encode_document_origin(position)).await
        };
        let mut changes = run_concurrently(positions.map(read_file)).await?;
        changes.iter_mut().zip(graphs).for_each(|(change, graph)| change.new_rows = Some(graph));
        self.sort_changes(changes).await
    }

    /// Reads the row of a file and the edges that it owns, and returns their deletion.
    async fn read_file(&self, key: Bytes, origin: u64) -> Result<FileChange> {
        let files = self.get_table(ScipTable::File);
        let old_file = self.base.get(files.get_primary_tree(), &key).await?;
        let file_key = &key;
        let read_edges = |index: usize| async move {
            let table = self.get_table(ScipTable::ALL[index]);
            let Some(order) = table.find_owner_order() else { return Ok(Vec::new()) };
            table.list_rows(&self.base, order, order.get_range(file_key), usize::MAX).await
        };
        let mut old_edges = BTreeMap::new();
        let tables = run_concurrently((0..ScipTable::ALL.len()).map(read_edges)).await?;
        for (table, rows) in ScipTable::ALL.into_iter().zip(tables) {
            old_edges.extend(rows.into_iter().map(|(key, value)| ((table, key), value)));
        }
        Ok(FileChange { origin, key, old_file, old_edges, new_rows: None })
    }

    /// Lists the keys of the repository's files that the index does not have.
    async fn list_removed_files(&self) -> Result<Vec<Bytes>> {
        let (files, index) = (self.get_table(ScipTable::File), &self.import.index);
        let range = files.get_key_prefix_range(&format!("{}/", index.repository));
        let mut scanner =
            self.context.base.scan(files.get_primary_tree(), range, ScanOptions::default());
        let mut keys = Vec::new();
        while let Some(Entry { key, value, .. }) = scanner.next().await? {
            let path = files.decode_key(&key)?.remove(0);
            let position = index
                .documents
                .binary_search_by_key(&path.as_str(), |document| Some(&document.path));
            let value = value.unwrap_or_default();
            if position.is_err() && is_prunable(files, &key, &value, &index.repository)? {
                keys.push(key);
            }
        }
        Ok(keys)
    }

    async fn sort_changes(self: &Arc<Self>, changes: Vec<FileChange>) -> Result<()> {
        let job = self.clone();
        let sort_changes = move || {
            let mut sorters: Vec<_> = job.inputs.values().map(|it| RowSorter::new(it)).collect();
            for change in changes {
                let origin = change.origin;
                job.push_change(change, &mut sorters)
                    .map_err(|error| job.context.locate_error(origin, error))?;
            }
            sorters.iter_mut().try_for_each(RowSorter::flush_rows)
        };
        self.context.run_on_thread(sort_changes).await
    }

    fn encode_row(&self, table: ScipTable, record: zograph_graph::Record) -> Result<[Bytes; 2]> {
        let table = self.get_table(table);
        let row = table.convert_row(record)?;
        Ok([table.encode_key(&row)?, table.encode_value(&row)?])
    }

    /// `sorters` are in the order of [`ScipTable::ALL`].
    fn push_change(&self, change: FileChange, sorters: &mut [RowSorter]) -> Result<()> {
        let FileChange { origin, key, old_file, mut old_edges, new_rows } = change;
        let mut push_row = |table: ScipTable, key: &[u8], value: Option<&[u8]>| {
            sorters[table as usize].push_record(Record { key, value, origin })
        };
        match new_rows {
            None => push_row(ScipTable::File, &key, None)?,
            Some(FileGraph { file, symbols, edges }) => {
                let files = self.get_table(ScipTable::File);
                if let Some(value) = encode_changed_file(files, &key, file, old_file.as_deref())? {
                    push_row(ScipTable::File, &key, Some(&value))?;
                }
                let mut has_new_edges = false;
                for (table, edge) in edges {
                    let [key, value] = self.encode_row(table, edge)?;
                    let old_value = old_edges.remove(&(table, key.clone()));
                    has_new_edges |= old_value.is_none();
                    let is_equal =
                        |old: Bytes| self.get_table(table).are_values_equal(&key, &old, &value);
                    if !old_value.map_or(Ok(false), is_equal)? {
                        push_row(table, &key, Some(&value))?;
                    }
                }
                // Each symbol is an endpoint of one of the edges.
                for symbol in symbols.into_iter().filter(|_| has_new_edges) {
                    let [key, value] = self.encode_row(ScipTable::Symbol, symbol)?;
                    push_row(ScipTable::Symbol, &key, Some(&value))?;
                }
            }
        }
        old_edges.into_keys().try_for_each(|(table, key)| push_row(table, &key, None))
    }
}

fn encode_document_origin(position: usize) -> u64 {
    encode_origin(0, position as u64 + 1)
}
