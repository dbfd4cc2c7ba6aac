//! Imports a few files as an ordinary commit. The committer compares them with the stored rows, so
//! the import is serializable like any other commit, and needs no job.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_formats::scip::{FileGraph, ScipTable};
use zograph_graph::{Graph, Record, TableSchema, Value, run_concurrently, run_sorted_lookups};

use super::tables::find_preparation;
use super::{ScipImport, encode_changed_file, is_in_repository};
use crate::load::publish::{LoadPayload, LoadResult};
use crate::load::write::LoadWrite;
use crate::load::{LoadResponse, TableSummary};

/// An index with more files than this is a job, and so is one that prunes more files.
const MAX_FILE_COUNT: usize = 64;
/// The largest SCIP index that is imported as an ordinary commit, without a job.
pub const MAX_SMALL_INDEX_BYTES: usize = 2 << 20;
/// Pruning is a job in a repository with more files than this.
const MAX_EXAMINED_FILE_COUNT: usize = 1_000;

/// The payload of an import without a job.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::load) struct FileCommit {
    table_prefix: String,
    /// The repository whose other files are deleted.
    pruned_repository: Option<String>,
    files: Vec<FileGraph>,
}

impl LoadWrite {
    /// Commits `import` if it is small. Returns `None` if it needs a job; nothing is committed then.
    pub(in crate::load) async fn commit_small_import(
        &mut self,
        import: &Arc<ScipImport>,
    ) -> Result<Option<LoadResponse>> {
        let ScipImport { index, options } = &**import;
        let byte_count: u64 =
            index.documents.iter().map(|document| document.get_byte_count()).sum();
        if index.documents.len() > MAX_FILE_COUNT || byte_count > MAX_SMALL_INDEX_BYTES as u64 {
            return Ok(None);
        }
        let task_import = Arc::clone(import);
        let read_files = move || {
            let positions = 0..task_import.index.documents.len();
            positions.map(|position| task_import.read_file_graph(position)).collect::<Result<_>>()
        };
        let payload = LoadPayload::Files(FileCommit {
            table_prefix: options.table_prefix.clone(),
            pruned_repository: options.prune.then(|| index.repository.clone()),
            files: self.database.store().runtime().run_blocking(read_files).await?,
        });
        let digest = self.compute_digest(&[index.digest]);
        let mut result = self.submit_commit(&payload, digest).await;
        if result.as_ref().is_err_and(Error::needs_new_plan) {
            if self.prepare_tables(&options.table_prefix, false).await?.is_none() {
                return Ok(None);
            }
            result = self.submit_commit(&payload, digest).await;
        }
        match result {
            // A job has no limit on rows, and names the document that exceeds any other.
            Err(error) if error.code == ErrorCode::LimitExceeded => Ok(None),
            // Opening a job aborts the holder of the write ID if that has gone silent.
            Err(error) if error.code == ErrorCode::WriteInProgress => Ok(None),
            result => result.map(Some),
        }
    }
}

struct FileWriter<'a, 'g> {
    graph: &'a mut Graph<'g>,
    tables: BTreeMap<ScipTable, Arc<TableSchema>>,
    /// The numbers of written and of deleted rows.
    counts: BTreeMap<ScipTable, [u64; 2]>,
}

impl FileCommit {
    /// Asks for a new plan if the tables are not ready.
    pub(in crate::load) fn check_tables(&self, graph: &Graph<'_>) -> Result<()> {
        if find_preparation(graph.schema(), &self.table_prefix)?.is_none() {
            return Ok(());
        }
        let message = "the tables of the code graph changed during the import; run it again";
        Err(Error::new(ErrorCode::Conflict, message).with_new_plan_request())
    }

    pub(in crate::load) async fn apply_files(self, graph: &mut Graph<'_>) -> Result<LoadResult> {
        let mut tables = BTreeMap::new();
        for table in ScipTable::ALL {
            let name = table.format_name(&self.table_prefix);
            tables.insert(table, Arc::clone(graph.schema().get_table(&name)?));
        }
        let mut writer = FileWriter { graph, tables, counts: BTreeMap::new() };
        let get_path = |graph: &FileGraph| graph.file.get("path").cloned().unwrap_or_default();
        let paths: Vec<_> = self.files.iter().map(get_path).collect();
        let encode_key =
            |path| writer.tables[&ScipTable::File].encode_key(std::slice::from_ref(path));
        let keys = paths.iter().map(encode_key).collect::<Result<Vec<_>>>()?;
        let (mut files, mut symbols) = (self.files, Vec::new());
        files.iter_mut().for_each(|file| symbols.append(&mut file.symbols));
        let (stored_files, new_symbols) =
            futures::try_join!(writer.read_files(&keys), writer.list_new_symbols(symbols))?;
        for (key, value) in new_symbols {
            writer.write_row(ScipTable::Symbol, key, None, value)?;
        }
        for (position, (FileGraph { file, edges, .. }, stored)) in
            files.into_iter().zip(stored_files).enumerate()
        {
            let (key, files) = (&keys[position], &writer.tables[&ScipTable::File]);
            if let Some(value) = encode_changed_file(files, key, file, stored.as_deref())? {
                writer.write_row(ScipTable::File, key.clone(), stored.as_deref(), value)?;
            }
            writer.replace_edges(&paths[position], edges).await?;
        }
        if let Some(repository) = &self.pruned_repository {
            writer.prune_files(repository, &keys.into_iter().collect()).await?;
        }
        let changed_tables = writer.counts.into_iter().filter(|(_, counts)| *counts != [0, 0]);
        let tables = changed_tables.map(|(table, [row_count, deleted_row_count])| TableSummary {
            table: table.format_name(&self.table_prefix),
            row_count,
            deleted_row_count,
            created_node_count: 0,
        });
        Ok(LoadResult { tables: tables.collect(), kept: Default::default(), upload_digest: None })
    }
}

impl FileWriter<'_, '_> {
    fn add_counts(&mut self, table: ScipTable, written_count: u64, deleted_count: u64) {
        let counts = self.counts.entry(table).or_default();
        *counts = [counts[0] + written_count, counts[1] + deleted_count];
    }

    fn write_row(
        &mut self,
        table: ScipTable,
        key: Bytes,
        previous: Option<&[u8]>,
        value: Bytes,
    ) -> Result<()> {
        self.add_counts(table, 1, 0);
        self.graph.replace_entry(&self.tables[&table], key, previous, Some(value))
    }

    /// Returns the `File` rows `keys`. It also loads the first block of each file's edges, so that
    /// their replacements, which run one at a time, seldom wait for the store.
    async fn read_files(&self, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>> {
        let transaction = self.graph.transaction();
        let mut ranges = Vec::new();
        for table in self.tables.values() {
            if let Some(order) = table.find_owner_order() {
                ranges.extend(keys.iter().map(|key| (order.get_tree(table), order.get_range(key))));
            }
        }
        let probes = ranges.into_iter().map(|(tree, range)| transaction.scan(tree, range, 1));
        let probes: Vec<_> = probes.collect();
        let tree = self.tables[&ScipTable::File].get_primary_tree();
        let reads = (0..keys.len()).map(|index| transaction.get(tree, &keys[index]));
        Ok(futures::try_join!(run_concurrently(reads), run_concurrently(probes))?.0)
    }

    /// Encodes those of `symbols` that the branch lacks.
    async fn list_new_symbols(&self, symbols: Vec<Record>) -> Result<Vec<(Bytes, Bytes)>> {
        let table = &self.tables[&ScipTable::Symbol];
        let mut records = BTreeMap::new();
        for symbol in symbols {
            let id = symbol.get("id").unwrap_or(&Value::Null);
            records.insert(table.encode_key(std::slice::from_ref(id))?, symbol);
        }
        let records = Vec::from_iter(records);
        let probe = |index: usize| self.graph.contains_row(table, &records[index].0);
        let exists = run_sorted_lookups(records.len(), probe).await?;
        let missing = records.into_iter().zip(exists).filter(|(_, exists)| !exists);
        let encode =
            |((key, symbol), _)| Ok((key, table.encode_value(&table.convert_row(symbol)?)?));
        missing.map(encode).collect()
    }

    /// Makes `edges` the only edges of the file `path`.
    async fn replace_edges(&mut self, path: &Value, edges: Vec<(ScipTable, Record)>) -> Result<()> {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        edges.into_iter().for_each(|(table, edge)| rows.entry(table).or_default().push(edge));
        for table in ScipTable::ALL {
            let Some(column) = table.get_owner_column() else { continue };
            let filter = Record::from_iter([(column, path.clone())]);
            let rows = rows.remove(&table).unwrap_or_default();
            let replaced = self.graph.replace_rows(&self.tables[&table], filter, rows).await?;
            self.add_counts(table, replaced.written_count, replaced.deleted_count);
        }
        Ok(())
    }

    /// Deletes the files of `repository` other than `kept_keys`.
    async fn prune_files(&mut self, repository: &str, kept_keys: &BTreeSet<Bytes>) -> Result<()> {
        let files = Arc::clone(&self.tables[&ScipTable::File]);
        let range = files.get_key_prefix_range(&format!("{repository}/"));
        let transaction = self.graph.transaction();
        let rows =
            transaction.scan(files.get_primary_tree(), range, MAX_EXAMINED_FILE_COUNT + 1).await?;
        let mut keys = Vec::new();
        for (key, value) in &rows {
            if !kept_keys.contains(key) && is_in_repository(&files, key, value, repository)? {
                keys.push(key.clone());
            }
        }
        if rows.len() > MAX_EXAMINED_FILE_COUNT || keys.len() > MAX_FILE_COUNT {
            let message =
                format!("repository {repository:?} has too many files to prune in a commit");
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        self.read_files(&keys).await?;
        for key in keys {
            self.replace_edges(&files.decode_key(&key)?[0], Vec::new()).await?;
            self.graph.delete_row(&files, &key, false).await?;
            self.add_counts(ScipTable::File, 0, 1);
        }
        Ok(())
    }
}
