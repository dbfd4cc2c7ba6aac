//! Imports a SCIP index as the difference between its rows and those that the branch has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_formats::Input;
use zograph_formats::scip::{FileGraph, ScipIndex, ScipTable};
use zograph_graph::{
    Direction, Mutation, Schema, TableDefinition, TableSchema, Value, run_concurrently,
};
use zograph_table::{Entry, KeyRange, ScanOptions};

use super::build::build_plan;
use super::context::{LoadContext, encode_origin};
use super::ingest::{RowSorter, TableInput};
use super::job::LoadWrite;
use super::plan::{LoadPlan, TableMode};
use super::reconcile::create_removed_endpoint_error;
use super::sort::Record;
use super::{DuplicatePolicy, LoadMode, LoadOptions, LoadResources, ScipOptions};
use crate::CommitRequest;

/// The rows of a document take about this many times the memory of its encoding.
const DOCUMENT_EXPANSION: u64 = 16;
const MAX_GROUP_FILE_COUNT: usize = 64;

/// The edges between symbols, and the order that starts with the symbol that their file defines.
const SYMBOL_EDGE_ORDERS: [(ScipTable, Direction); 3] = [
    (ScipTable::Calls, Direction::Outgoing),
    (ScipTable::Contains, Direction::Incoming),
    (ScipTable::Implements, Direction::Outgoing),
];

/// Encoded rows by table and primary key.
type Rows = BTreeMap<(ScipTable, Bytes), Bytes>;

impl LoadWrite {
    /// Opens the index, creates the tables that are missing, and returns a snapshot that has them.
    pub(super) async fn prepare_import(
        &self,
        input: Input,
        options: &ScipOptions,
        resources: &LoadResources,
    ) -> Result<(ScipIndex, Snapshot)> {
        let (repository, directory) =
            (options.repository.clone(), resources.temporary_directory.clone());
        let open_index = move || ScipIndex::open(input, repository, &directory);
        let index = self.database.store().runtime().run_blocking(open_index).await?;
        let branch = self.database.get_branch(&self.branch)?;
        let mut conflict = None;
        loop {
            let snapshot = branch.get_snapshot(None).await?;
            let mutations = list_missing_tables(
                &*Schema::read_snapshot(&snapshot).await?,
                &options.table_prefix,
            )?;
            if mutations.is_empty() {
                return Ok((index, snapshot));
            } else if let Some(error) = conflict {
                return Err(error);
            }
            let message = Some("Create the tables of the code graph".to_owned());
            let request = CommitRequest {
                branch: self.branch.clone(),
                message,
                mutations,
                ..Default::default()
            };
            // A conflict means that another import has just created the tables.
            match self.database.commit(request).await {
                Err(error) if error.code == ErrorCode::Conflict => conflict = Some(error),
                result => drop(result?),
            }
        }
    }
}

/// Returns the mutations that create the missing tables, and checks that the others fit.
fn list_missing_tables(schema: &Schema, prefix: &str) -> Result<Vec<Mutation>> {
    let mut mutations = Vec::new();
    for expected in ScipTable::ALL.map(|table| table.define_table(prefix)) {
        let Some(table) = schema.find_table(&expected.table) else {
            mutations.push(Mutation::CreateTable(Box::new(expected)));
            continue;
        };
        let actual = schema.describe_table(table)?;
        let has_columns = expected.columns.iter().all(|column| actual.columns.contains(column));
        if !has_columns
            || (TableDefinition { columns: expected.columns.clone(), ..actual }) != expected
        {
            let message = format!(
                "table {:?} exists with another definition than that of the code graph; pass --table-prefix",
                table.name
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
    }
    Ok(mutations)
}

/// The rows of one file before and after the import.
struct FileChange {
    origin: u64,
    old_rows: Rows,
    new_rows: Option<FileGraph>,
}

struct Import {
    context: Arc<LoadContext>,
    index: ScipIndex,
    inputs: BTreeMap<ScipTable, Arc<TableInput>>,
}

/// Uploads the rows that differ from the base snapshot.
pub(super) async fn build_import_plan(
    context: &Arc<LoadContext>,
    index: ScipIndex,
    options: &ScipOptions,
) -> Result<LoadPlan> {
    let mut inputs = BTreeMap::new();
    for table in ScipTable::ALL {
        // A file's edges change only together with its row, so guarding that row guards them.
        let mode = match table {
            ScipTable::File => TableMode::Guarded,
            ScipTable::Symbol => TableMode::AddMissing,
            _ => TableMode::Load(LoadMode::Upsert),
        };
        let schema = context.schema.get_table(&table.format_name(&options.table_prefix))?;
        inputs.insert(table, TableInput::new(context, schema.clone(), mode));
    }
    context.register_input(0, index.locator.clone());
    let byte_count = index.documents.iter().map(|document| document.get_byte_count()).sum();
    context.progress.start_phase("reading", Some(byte_count));
    let import = Arc::new(Import { context: context.clone(), index, inputs });

    let task_import = import.clone();
    let start_group = move |documents| {
        task_import.context.get_runtime().spawn(task_import.clone().compare_documents(documents))
    };
    let groups = stream::iter(import.group_documents()).map(start_group);
    groups.buffered(context.budget.thread_count).boxed().try_collect::<()>().await?;
    let removed_keys = if options.prune { import.list_removed_files().await? } else { Vec::new() };
    for keys in removed_keys.chunks(MAX_GROUP_FILE_COUNT) {
        let reads = (0..keys.len()).map(|index| import.read_owned_rows(&keys[index]));
        let changes = run_concurrently(reads).await?.into_iter();
        import
            .sort_changes(
                changes
                    .map(|old_rows| FileChange { origin: 0, old_rows, new_rows: None })
                    .collect(),
            )
            .await?;
    }

    // Many files supply the same symbol, always with the same row.
    let load_options =
        LoadOptions { on_duplicate: DuplicatePolicy::First, ..LoadOptions::default() };
    let plan = build_plan(context, import.inputs.values().cloned().collect(), load_options).await?;
    let files = import.get_table(ScipTable::File);
    for (edges, direction) in context.schema.list_incident_tables(files.id) {
        let remaining_edges = plan.view_result(&context.base, edges.id, direction);
        let probes = (0..removed_keys.len())
            .map(|index| remaining_edges.find_first_key(&removed_keys[index]));
        if let Some(index) = run_concurrently(probes).await?.iter().position(Option::is_some) {
            return Err(create_removed_endpoint_error(files, &removed_keys[index], edges));
        }
    }
    Ok(plan)
}

impl Import {
    fn get_table(&self, table: ScipTable) -> &TableSchema {
        &self.inputs[&table].table
    }

    /// Divides the documents into groups that one thread holds in memory.
    fn group_documents(&self) -> Vec<Range<usize>> {
        let (mut groups, mut start, mut byte_count) = (Vec::new(), 0, 0);
        for (end, document) in (1..).zip(&self.index.documents) {
            byte_count += document.get_byte_count() * DOCUMENT_EXPANSION;
            let is_full = byte_count >= self.context.budget.chunk_bytes as u64
                || end - start == MAX_GROUP_FILE_COUNT;
            if is_full || end == self.index.documents.len() {
                groups.push(start..end);
                (start, byte_count) = (end, 0);
            }
        }
        groups
    }

    async fn compare_documents(self: Arc<Self>, indexes: Range<usize>) -> Result<()> {
        let (import, range) = (self.clone(), indexes.clone());
        let read_graphs = move || {
            let documents = import.index.documents[range].iter();
            documents
                .map(|document| import.index.read_file_graph(document))
                .collect::<Result<Vec<_>>>()
        };
        let graphs = self.context.run_on_thread(read_graphs).await?;
        let comparisons: Vec<_> =
            indexes.zip(graphs).map(|(index, graph)| self.compare_file(index, graph)).collect();
        self.sort_changes(run_concurrently(comparisons).await?.into_iter().flatten().collect())
            .await
    }

    /// Returns `None` if the branch has the file with the same content hash.
    async fn compare_file(
        &self,
        document_index: usize,
        mut graph: FileGraph,
    ) -> Result<Option<FileChange>> {
        let (files, document) =
            (self.get_table(ScipTable::File), &self.index.documents[document_index]);
        self.context.progress.add_completed(document.get_byte_count());
        let origin = encode_origin(0, document_index as u64 + 1);
        let key = files
            .encode_key(&[document.path.as_str().into()])
            .map_err(|error| self.context.locate_error(origin, error))?;
        let stored = self.context.base.get(files.get_primary_tree(), &key).await?;
        let Some(value) = stored.and_then(|cell| cell.value) else {
            return Ok(Some(FileChange { origin, old_rows: Rows::new(), new_rows: Some(graph) }));
        };
        let stored = files.to_record(files.decode_row(Direction::Outgoing, &key, &value)?);
        if graph.file.0.iter().all(|(name, value)| stored.get(name) == Some(value)) {
            return Ok(None);
        }
        // Columns that users have added to the table keep their values.
        let added_fields: Vec<_> =
            stored.0.into_iter().filter(|(name, _)| graph.file.get(name).is_none()).collect();
        graph.file.0.extend(added_fields);
        Ok(Some(FileChange {
            origin,
            old_rows: self.read_owned_rows(&key).await?,
            new_rows: Some(graph),
        }))
    }

    async fn scan_prefix(
        &self,
        table: ScipTable,
        direction: Direction,
        prefix: &[u8],
    ) -> Result<Vec<Entry>> {
        let tree = self.get_table(table).get_tree(direction);
        let mut scanner =
            self.context.base.scan(tree, KeyRange::with_prefix(prefix), ScanOptions::default());
        Ok(scanner.next_page(usize::MAX).await?)
    }

    /// Reads the row of a file and the edges that it owns.
    async fn read_owned_rows(&self, file_key: &[u8]) -> Result<Rows> {
        let mut rows = Rows::new();
        let mut defined_symbols = BTreeSet::new();
        for table in [ScipTable::File, ScipTable::Defines, ScipTable::References] {
            for Entry { key, value, .. } in
                self.scan_prefix(table, Direction::Outgoing, file_key).await?
            {
                if table == ScipTable::Defines {
                    defined_symbols.insert(key.slice_ref(
                        self.get_table(table).split_edge_key(Direction::Outgoing, &key)?[1],
                    ));
                }
                rows.insert((table, key), value.unwrap_or_default());
            }
        }
        let symbols = Vec::from_iter(defined_symbols);
        for (table, direction) in SYMBOL_EDGE_ORDERS {
            let scans =
                (0..symbols.len()).map(|index| self.scan_prefix(table, direction, &symbols[index]));
            for Entry { mut key, value, .. } in run_concurrently(scans).await?.into_iter().flatten()
            {
                if self.get_table(table).split_edge_key(direction, &key)?[2] == file_key {
                    if direction == Direction::Incoming {
                        key = self.get_table(table).reverse_edge_key(direction, &key)?;
                    }
                    rows.insert((table, key), value.unwrap_or_default());
                }
            }
        }
        Ok(rows)
    }

    /// Lists the keys of the repository's files that the index does not have.
    async fn list_removed_files(&self) -> Result<Vec<Bytes>> {
        let (files, ScipIndex { repository, documents, .. }) =
            (self.get_table(ScipTable::File), &self.index);
        let range = files.get_key_prefix_range(&format!("{repository}/"));
        let mut scanner =
            self.context.base.scan(files.get_primary_tree(), range, ScanOptions::default());
        let (repository_position, mut keys) =
            (files.get_column_position("repository")?, Vec::new());
        while let Some(Entry { key, value, .. }) = scanner.next().await? {
            let row = files.decode_row(Direction::Outgoing, &key, &value.unwrap_or_default())?;
            let is_indexed = documents
                .binary_search_by_key(&row[0].as_str(), |document| Some(&document.path))
                .is_ok();
            // The name of another repository may start with this one's and a slash.
            if !is_indexed && row[repository_position] == Value::from(repository.as_str()) {
                keys.push(key);
            }
        }
        Ok(keys)
    }

    async fn sort_changes(self: &Arc<Self>, changes: Vec<FileChange>) -> Result<()> {
        let import = self.clone();
        let sort_changes = move || {
            let inputs = import.inputs.values();
            let mut sorters: Vec<_> = inputs.map(|input| RowSorter::new(input)).collect();
            for change in changes {
                let origin = change.origin;
                import
                    .push_change(change, &mut sorters)
                    .map_err(|error| import.context.locate_error(origin, error))?;
            }
            sorters.iter_mut().try_for_each(RowSorter::flush_rows)
        };
        self.context.run_on_thread(sort_changes).await
    }

    /// `sorters` are in the order of [`ScipTable::ALL`].
    fn push_change(&self, change: FileChange, sorters: &mut [RowSorter]) -> Result<()> {
        let FileChange { origin, mut old_rows, new_rows } = change;
        let records = new_rows.into_iter().flat_map(|FileGraph { file, symbols, edges }| {
            let symbols = symbols.into_iter().map(|symbol| (ScipTable::Symbol, symbol));
            [(ScipTable::File, file)].into_iter().chain(symbols).chain(edges)
        });
        for (table, record) in records {
            let schema = self.get_table(table);
            let row = schema.convert_row(record)?;
            let (key, value) = (schema.encode_key(&row)?, schema.encode_value(&row)?);
            if old_rows.remove(&(table, key.clone())).as_ref() != Some(&value) {
                sorters[table as usize].push_record(Record {
                    key: &key,
                    value: Some(&value),
                    origin,
                })?;
            }
        }
        old_rows.into_keys().try_for_each(|(table, key)| {
            sorters[table as usize].push_record(Record { key: &key, value: None, origin })
        })
    }
}
