//! Finds the arrays of a snapshot in the cache, and estimates the cost of the others.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3;
use zograph_commit::Snapshot;
use zograph_graph::Direction;
use zograph_table::{KeyRange, Layer, MemoryClass, Memtable};

use super::adjacency::KeyIndex;
use super::cache::{ArrayKey, ArrayKind, ColumnCache, Reserved};
use super::graph::{MAX_ROW_COUNT, TableArrays};
use super::parts::{KeyOutput, TableScan};
use super::{ChunkReader, ColumnarGraph, Requirements, Sender, TableRequirement, Workers};
use crate::catalog::{Catalog, Table};
use crate::error::{QueryError, Result};

/// The tables that are scanned at once, so that small ones do not wait for the store in turn.
const CONCURRENT_TABLE_COUNT: usize = 4;
/// Arrays that did not fit are not built again for this long. Other requests may have had the memory.
const OVERSIZED_DURATION: Duration = Duration::from_secs(60);
pub(super) const DIRECTIONS: [Direction; 2] = [Direction::Outgoing, Direction::Incoming];

/// What every scan of a table finds.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    pub(super) row_count: usize,
    /// Of a node table. Adjacency lists depend on its keys, but not on its other columns.
    pub(super) key_fingerprint: u128,
}

/// Identifies the rows of a tree in a snapshot.
pub(super) struct Content {
    pub(super) hash: u128,
    pub(super) memtables: Vec<Weak<Memtable>>,
    /// Includes the rows that are overwritten or deleted.
    pub(super) stored_row_count: usize,
}

pub(super) enum LoadError {
    /// The arrays do not fit in memory.
    Oversized,
    Failed(QueryError),
}

impl From<QueryError> for LoadError {
    fn from(error: QueryError) -> Self {
        Self::Failed(error)
    }
}

/// The arrays of one table that have been found so far.
#[derive(Default)]
pub(super) struct TableState {
    pub(super) summary: Option<Summary>,
    pub(super) arrays: TableArrays,
    pub(super) key_index: Option<Arc<Reserved<KeyIndex>>>,
}

/// The summaries of the node tables that are loaded, by position.
pub(super) type Summaries = BTreeMap<usize, Summary>;

/// Returns an upper bound on the rows of `table`, without a read.
pub(crate) fn estimate_row_count(snapshot: &Snapshot, table: &Table) -> usize {
    let counts = snapshot.get_layers(table.get_primary_tree()).iter().map(|layer| match layer {
        Layer::Run(run) => run.row_count(),
        Layer::Memory(memtable) => memtable.get_entry_count(),
    });
    counts.sum::<u64>() as usize
}

fn compute_hash(seed: u64, value: impl Hash) -> u128 {
    let mut hasher = Xxh3::with_seed(seed);
    value.hash(&mut hasher);
    hasher.digest128()
}

/// The arrays of one snapshot.
#[derive(Clone)]
pub(crate) struct Loader {
    pub(super) cache: Arc<ColumnCache>,
    pub(crate) snapshot: Snapshot,
    pub(super) catalog: Arc<Catalog>,
}

impl Loader {
    pub(crate) fn new(snapshot: &Snapshot, catalog: &Arc<Catalog>) -> Self {
        let cache = ColumnCache::get_shared(snapshot.tables());
        Self { cache, snapshot: snapshot.clone(), catalog: Arc::clone(catalog) }
    }

    pub(crate) fn get_workers(&self) -> &Workers {
        &self.cache.workers
    }

    pub(super) fn identify_content(&self, table: &Table) -> Content {
        let (mut run_ids, mut memtables, mut versions) = (Vec::new(), Vec::new(), Vec::new());
        for layer in self.snapshot.get_layers(table.get_primary_tree()) {
            match layer {
                Layer::Run(run) => run_ids.push(run.id()),
                Layer::Memory(memtable) => {
                    if let Some(version) = memtable.get_last_version_at(self.snapshot.version()) {
                        versions.push((run_ids.len(), Arc::as_ptr(memtable).addr(), version));
                        memtables.push(Arc::downgrade(memtable));
                    }
                }
            }
        }
        let hash = compute_hash(self.cache.seed, (table.id, run_ids, versions));
        Content { hash, memtables, stored_row_count: estimate_row_count(&self.snapshot, table) }
    }

    pub(super) fn create_column_key(
        &self,
        table: &Table,
        content: &Content,
        position: usize,
    ) -> ArrayKey {
        let column = &table.columns[position];
        let definition = format!("{:?} {:?}", column.column_type, column.default);
        let hash = compute_hash(self.cache.seed, (content.hash, definition));
        (table.get_primary_tree(), ArrayKind::Column(column.id), hash)
    }

    /// Returns `None` unless `summaries` has the tables of both endpoints.
    pub(super) fn create_adjacency_key(
        &self,
        table: &Table,
        content: &Content,
        direction: Direction,
        summaries: &Summaries,
    ) -> Option<ArrayKey> {
        let [sources, targets] = DIRECTIONS.map(|it| summaries.get(&table.get_origin(it)));
        let fingerprints = (content.hash, sources?.key_fingerprint, targets?.key_fingerprint);
        Some((
            table.get_primary_tree(),
            direction.into(),
            compute_hash(self.cache.seed, fingerprints),
        ))
    }

    pub(super) fn find_arrays(
        &self,
        table: &Table,
        content: &Content,
        requirement: &TableRequirement,
        summaries: &Summaries,
    ) -> TableState {
        let (cache, tree) = (&self.cache, table.get_primary_tree());
        let summary = cache.find_array::<Summary>((tree, ArrayKind::Summary, content.hash));
        let mut state = TableState { summary: summary.map(|it| **it), ..TableState::default() };
        state.arrays.columns.resize(table.columns.len(), None);
        for &position in &requirement.columns {
            let key = self.create_column_key(table, content, position);
            state.arrays.columns[position] = cache.find_array(key);
        }
        for side in (0..2).filter(|&side| requirement.adjacency[side]) {
            let key = self.create_adjacency_key(table, content, DIRECTIONS[side], summaries);
            state.arrays.adjacency[side] = key.and_then(|key| cache.find_array(key));
        }
        state
    }

    /// Lists the node tables of `requirements`, or the edge tables.
    fn list_tables<'a>(
        &'a self,
        requirements: &'a Requirements,
        is_edge: bool,
    ) -> impl Iterator<Item = (&'a Arc<Table>, &'a TableRequirement)> {
        let tables = requirements.0.iter().map(|(&table, it)| (&self.catalog.tables[table], it));
        tables.filter(move |(table, _)| table.is_edge() == is_edge)
    }

    /// Lists the contents of the tables that must be scanned for `requirements`.
    fn list_missing_contents(&self, requirements: &Requirements) -> Vec<Content> {
        let (mut summaries, mut missing) = (Summaries::new(), Vec::new());
        for (table, requirement) in
            self.list_tables(requirements, false).chain(self.list_tables(requirements, true))
        {
            let content = self.identify_content(table);
            let state = self.find_arrays(table, &content, requirement, &summaries);
            summaries.extend(state.summary.map(|summary| (table.position, summary)));
            // Most changes to a node table keep its keys, and with them the lists of unchanged edges.
            let has_endpoints =
                DIRECTIONS.iter().all(|&it| summaries.contains_key(&table.get_origin(it)));
            let adjacency = requirement.adjacency.map(|is_required| is_required && has_endpoints);
            let requirement = TableRequirement { adjacency, ..requirement.clone() };
            missing.extend(state.needs_scan(&requirement).then_some(content));
        }
        missing
    }

    /// Returns the rows that must be scanned for `requirements`, and the work that queries have done
    /// without the arrays of each of those tables, at least.
    pub(crate) fn estimate_build(&self, requirements: &Requirements) -> (usize, usize) {
        let contents = self.list_missing_contents(requirements);
        let work_units = self.cache.update_records(|records| {
            contents.iter().map(|it| records.work_units.get(&it.hash).copied().unwrap_or(0)).min()
        });
        (contents.iter().map(|it| it.stored_row_count).sum(), work_units.unwrap_or(0))
    }

    /// Records that a query did `work_units` without the arrays of `requirements`.
    pub(crate) fn record_work(&self, requirements: &Requirements, work_units: usize) {
        for content in self.list_missing_contents(requirements) {
            self.cache
                .update_records(|it| *it.work_units.entry(content.hash).or_default() += work_units);
        }
    }

    fn compute_signature(&self, requirements: &Requirements) -> u128 {
        // Only the magnitude of a table's size counts, so that the record outlasts small changes.
        let sizes = requirements.0.keys().map(|&table| {
            (
                self.catalog.tables[table].id,
                (estimate_row_count(&self.snapshot, &self.catalog.tables[table]) + 1).ilog2(),
            )
        });
        compute_hash(self.cache.seed, (requirements, sizes.collect::<Vec<_>>()))
    }

    /// Returns false if the arrays of `requirements` are known to exceed the memory for arrays.
    pub(crate) fn can_fit(&self, requirements: &Requirements) -> bool {
        let min_bytes =
            requirements.0.iter().map(|(&table, TableRequirement { columns, adjacency })| {
                let word_count =
                    columns.len() + usize::from(adjacency[0]) + 2 * usize::from(adjacency[1]);
                size_of::<u32>()
                    * word_count
                    * estimate_row_count(&self.snapshot, &self.catalog.tables[table])
            });
        let signature = self.compute_signature(requirements);
        let row_counts = requirements
            .0
            .keys()
            .map(|&it| estimate_row_count(&self.snapshot, &self.catalog.tables[it]));
        min_bytes.sum::<usize>() <= self.cache.budget.get_max_bytes(MemoryClass::Columns)
            && row_counts.sum::<usize>() <= MAX_ROW_COUNT
            && !self.cache.update_records(|records| {
                records
                    .oversized
                    .get(&signature)
                    .is_some_and(|it| it.elapsed() < OVERSIZED_DURATION)
            })
    }

    /// Returns `None` if the arrays do not fit in memory.
    pub(crate) async fn load_graph(
        &self,
        requirements: &Requirements,
    ) -> Result<Option<Arc<ColumnarGraph>>> {
        let (mut summaries, mut loaded) = (Summaries::new(), Vec::new());
        for is_edge in [false, true] {
            let load_table = |(table, requirement): (&Arc<Table>, &TableRequirement)| {
                let is_endpoint = self.list_tables(requirements, true).any(|(edges, it)| {
                    it.adjacency[0]
                        && DIRECTIONS.iter().any(|&it| edges.get_origin(it) == table.position)
                });
                let (loader, table) = (self.clone(), Arc::clone(table));
                let (requirement, summaries) = (requirement.clone(), summaries.clone());
                self.get_workers().clone().run_future(Box::pin(async move {
                    let state =
                        loader.load_table(&table, &requirement, is_endpoint, &summaries).await?;
                    Ok((table.position, state))
                }))
            };
            let loads: Vec<_> = self.list_tables(requirements, is_edge).map(load_table).collect();
            let states = stream::iter(loads).buffer_unordered(CONCURRENT_TABLE_COUNT);
            match states.try_collect::<Vec<_>>().await {
                Ok(states) => {
                    summaries.extend(
                        states.iter().filter_map(|(table, it)| Some((*table, it.summary?))),
                    );
                    loaded.extend(states);
                }
                Err(LoadError::Failed(error)) => return Err(error),
                Err(LoadError::Oversized) => {
                    let signature = self.compute_signature(requirements);
                    self.cache.update_records(|records| {
                        records.oversized.insert(signature, Instant::now())
                    });
                    return Ok(None);
                }
            }
        }
        let arrays = loaded.into_iter().map(|(table, state)| (table, state.arrays));
        Ok(ColumnarGraph::new(&self.catalog, arrays.collect()))
    }

    /// Calls `convert` for each part of `ranges` of `table`, and caches nothing.
    pub(crate) fn read_parts<T: Send + 'static, F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        table: usize,
        columns: Vec<usize>,
        ranges: Vec<KeyRange>,
        convert: impl Fn(ChunkReader, Sender<T>) -> F + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let (snapshot, table) = (self.snapshot.clone(), Arc::clone(&self.catalog.tables[table]));
        let scan = TableScan {
            snapshot,
            table,
            columns,
            key_output: KeyOutput::Nothing,
            is_repeated: false,
        };
        scan.read_parts(self.get_workers().clone(), ranges, convert)
    }
}

impl TableState {
    pub(super) fn needs_scan(&self, requirement: &TableRequirement) -> bool {
        self.summary.is_none()
            || requirement.columns.iter().any(|&it| self.arrays.columns[it].is_none())
            || requirement.adjacency[0] && self.arrays.adjacency[0].is_none()
    }
}
