//! The concurrent writes that can affect a change set. No other write is examined or delayed.
//!
//! A policy describes them with a [`ConflictKeyBuilder`]: rules, and the sets of keys that those name.
//! All sets share one Bloom filter, so the committer can test a write without a read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zograph_commit::{Result, Snapshot, WriteFilter};
use zograph_graph::{Direction, Schema, TableId, TableSchema};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, Layer, Run, RunId, ScanOptions, TableStore, TreeId};

use super::key_filter::{KeyFilter, MAX_KEY_COUNT};
use super::schema_scope::SchemaScope;

/// The rows of a run whose keys are hashed between two yields.
const HASHED_PAGE_LENGTH: usize = 4_096;
/// The filter is not worth reading more of the runs than this.
const MAX_SCANNED_BYTES: u64 = 1 << 30;
/// Room for the keys that catching up adds.
const SPARE_KEY_COUNT: u64 = 64;

/// The keys from the first up to the second, if there is one.
pub(crate) type Bounds = (Bytes, Option<Bytes>);

/// Names a set of keys of one table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum KeySet {
    /// The rows that the change set writes or deletes.
    Written(TableId),
    /// The nodes that it deletes.
    Deleted(TableId),
    /// The endpoints and owners of the rows that it writes.
    Referenced(TableId),
    /// The keys on which a decision of its policy depends.
    Guarded(TableId),
}

/// What a rule looks up for an entry of a table's tree.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeyPart {
    Key,
    /// The first or the second node in an edge's key of this direction.
    Endpoint(Direction, usize),
    /// The owner of a row. A deletion has one only if it is part of the key.
    Owner,
    /// The owner in an entry of the table's index of owners.
    IndexedOwner,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WriteKind {
    Any,
    Put,
    Deletion,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeyRule {
    All,
    /// Sorted and disjoint.
    Ranges(Vec<Bounds>),
    Member(KeyPart, KeySet),
    /// The row of the schema, if it changes this scope.
    Schema(SchemaScope),
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct TreeRules {
    /// Present if a rule needs it to split an entry.
    table: Option<Arc<TableSchema>>,
    rules: Vec<(WriteKind, KeyRule)>,
}

/// A superset of the writes that can affect a change set, for the trees that have a rule.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ConflictKeys {
    trees: BTreeMap<TreeId, TreeRules>,
    filter: Arc<KeyFilter>,
    /// `filter` contains every key only because the job has seen no concurrent write yet.
    pub(super) is_deferred: bool,
}

/// Returns the hash that an entry of a run adds to the filter, if any.
type KeyExtractor = Box<dyn Fn(&[u8], Option<&[u8]>) -> Option<u64> + Send + Sync>;

#[derive(Default)]
pub(crate) struct ConflictKeyBuilder {
    trees: BTreeMap<TreeId, TreeRules>,
    hashes: Vec<u64>,
    runs: BTreeMap<RunId, (Run, Vec<(KeySet, KeyExtractor)>)>,
}

/// The filter of one plan. It keeps its keys from one round to the next, so each run is read once.
#[derive(Default)]
pub(super) struct FilterCache {
    filter: Arc<KeyFilter>,
    capacity: u64,
    inserted_runs: BTreeSet<(RunId, KeySet)>,
}

/// Returns the hash of `key` that [`ConflictKeyBuilder::add_key_hashes`] takes.
pub(crate) fn hash_key(key: &[u8]) -> u64 {
    xxh3_64(key)
}

pub(crate) fn is_in_bounds(bounds: &[Bounds], key: &[u8]) -> bool {
    let preceding = &bounds[..bounds.partition_point(|(start, _)| start <= key)];
    preceding.last().is_some_and(|(_, end)| end.as_deref().is_none_or(|end| key < end))
}

impl KeySet {
    fn hash_member(self, key_hash: u64) -> u64 {
        let (tag, table) = match self {
            Self::Written(table) => (0, table),
            Self::Deleted(table) => (1, table),
            Self::Referenced(table) => (2, table),
            Self::Guarded(table) => (3, table),
        };
        xxh3_64_with_seed([key_hash, table.0].map(u64::to_le_bytes).as_flattened(), tag)
    }
}

impl WriteKind {
    fn includes_write(self, value: Option<&[u8]>) -> bool {
        self == Self::Any || (self == Self::Put) == value.is_some()
    }
}

impl KeyPart {
    /// Returns the hash of this part of an entry of `table`, unless it has none.
    fn hash_part(
        self,
        table: &TableSchema,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<Option<u64>> {
        let owner = match self {
            Self::Key => return Ok(Some(hash_key(key))),
            Self::Endpoint(direction, index) => {
                return Ok(table.split_edge_key(direction, key)?.get(index).map(|it| hash_key(it)));
            }
            Self::Owner if value.is_none() && !table.has_owner_in_key() => None,
            Self::Owner => {
                table.extract_owner_key(&Bytes::copy_from_slice(key), value.unwrap_or_default())?
            }
            Self::IndexedOwner => {
                let key = Bytes::copy_from_slice(key);
                table
                    .find_owner_order()
                    .map(|it| it.extract_first_value(table, &key))
                    .transpose()?
            }
        };
        Ok(owner.as_deref().map(hash_key))
    }
}

impl ConflictKeys {
    pub(super) fn list_trees(&self) -> impl Iterator<Item = TreeId> {
        self.trees.keys().copied()
    }
}

impl WriteFilter for ConflictKeys {
    /// Every write of a tree without rules matches, and so does an entry that does not decode.
    fn matches_write(&self, tree: TreeId, key: &[u8], value: Option<&[u8]>) -> bool {
        let Some(TreeRules { table, rules }) = self.trees.get(&tree) else { return true };
        let is_member = |part: KeyPart, set: KeySet| {
            let hash = match table {
                Some(table) => part.hash_part(table, key, value),
                None => Ok(Some(hash_key(key))),
            };
            let is_contained = |hash| self.filter.may_contain_hash(set.hash_member(hash));
            hash.map_or(true, |hash| hash.is_some_and(is_contained))
        };
        rules.iter().filter(|(kind, _)| kind.includes_write(value)).any(|(_, rule)| match rule {
            KeyRule::All => true,
            KeyRule::Ranges(bounds) => is_in_bounds(bounds, key),
            KeyRule::Member(part, set) => is_member(*part, *set),
            KeyRule::Schema(scope) => {
                key == Schema::ROW_KEY.1
                    && !Schema::decode(value.map(Bytes::copy_from_slice))
                        .is_ok_and(|schema| scope.is_unchanged_in(&schema))
            }
        })
    }
}

/// Lists the parts of a row of `table` that name a node, each with the table of that node.
fn list_references(table: &TableSchema) -> Vec<(KeyPart, TableId)> {
    let endpoints = table.endpoints.iter().flat_map(|ends| [ends.from, ends.to]).enumerate();
    let endpoints =
        endpoints.map(|(index, id)| (KeyPart::Endpoint(Direction::Outgoing, index), id));
    let owner = table.owner.filter(|_| table.needs_owner_check());
    endpoints.chain(owner.map(|owner| (KeyPart::Owner, owner.table))).collect()
}

impl ConflictKeyBuilder {
    /// Adds a rule for `tree`. Once it has one, the writes that match none are ignored.
    pub(crate) fn add_rule(&mut self, tree: TreeId, kind: WriteKind, rule: KeyRule) {
        let (rules, rule) = (&mut self.trees.entry(tree).or_default().rules, (kind, rule));
        if !rules.contains(&rule) {
            rules.push(rule);
        }
    }

    /// Adds the writes of exactly `keys`.
    pub(crate) fn add_exact_keys(&mut self, tree: TreeId, keys: BTreeSet<Bytes>) {
        let to_bounds = |key: Bytes| (key.clone(), Some([&key[..], &[0]].concat().into()));
        self.add_rule(
            tree,
            WriteKind::Any,
            KeyRule::Ranges(keys.into_iter().map(to_bounds).collect()),
        );
    }

    pub(crate) fn add_whole_tree(&mut self, tree: TreeId) {
        self.add_rule(tree, WriteKind::Any, KeyRule::All);
    }

    /// Adds the writes of `table` whose `part` is in `set`.
    pub(crate) fn add_members(
        &mut self,
        table: &TableSchema,
        kind: WriteKind,
        part: KeyPart,
        set: KeySet,
    ) {
        let tree = match (part, table.find_owner_order()) {
            (KeyPart::Endpoint(direction, _), _) => table.get_tree(direction),
            (KeyPart::IndexedOwner, Some(order)) => order.get_tree(table),
            _ => table.get_primary_tree(),
        };
        self.add_rule(tree, kind, KeyRule::Member(part, set));
        if part != KeyPart::Key {
            let rules = self.trees.entry(tree).or_default();
            rules.table.get_or_insert_with(|| Arc::new(table.clone()));
        }
    }

    pub(crate) fn add_key_hashes(&mut self, set: KeySet, hashes: impl IntoIterator<Item = u64>) {
        self.hashes.extend(hashes.into_iter().map(|hash| set.hash_member(hash)));
    }

    /// Adds the keys of `runs` to `set`.
    pub(crate) fn add_run_keys(&mut self, set: KeySet, runs: &[Run]) {
        self.add_extractor(set, runs, move |key, _| Some(set.hash_member(hash_key(key))));
    }

    /// Like [`Self::add_run_keys`], for keys that follow the big-endian ID of their table.
    pub(crate) fn add_prefixed_run_keys(&mut self, get_set: fn(TableId) -> KeySet, runs: &[Run]) {
        self.add_extractor(get_set(TableId(0)), runs, move |key, _| {
            let (id, key) = key.split_first_chunk()?;
            Some(get_set(TableId(u64::from_be_bytes(*id))).hash_member(hash_key(key)))
        });
    }

    /// `set` identifies `extract` among the extractors of one run.
    fn add_extractor(
        &mut self,
        set: KeySet,
        runs: &[Run],
        extract: impl Fn(&[u8], Option<&[u8]>) -> Option<u64> + Clone + Send + Sync + 'static,
    ) {
        for run in runs {
            let entry = self.runs.entry(run.id()).or_insert_with(|| (run.clone(), Vec::new()));
            entry.1.push((set, Box::new(extract.clone())));
        }
    }

    /// Adds the writes of `kind` to the endpoints and owners of the rows in `runs`, which belong to
    /// the primary tree of `table`.
    pub(crate) fn add_referenced_nodes(
        &mut self,
        table: &Arc<TableSchema>,
        runs: &[Run],
        kind: WriteKind,
    ) {
        for (part, nodes) in list_references(table) {
            let (set, table) = (KeySet::Referenced(nodes), Arc::clone(table));
            let rule = KeyRule::Member(KeyPart::Key, set);
            self.add_rule(nodes.get_tree(Direction::Outgoing), kind, rule);
            // The job has encoded these rows itself.
            let extract = move |key: &[u8], value: Option<&[u8]>| {
                Some(set.hash_member(part.hash_part(&table, key, Some(value?)).ok()??))
            };
            self.add_extractor(set, runs, extract);
        }
    }

    /// Adds the writes of edges and owned rows of the nodes that `runs` delete from the table `nodes`.
    pub(crate) fn add_references_to_deleted_nodes(
        &mut self,
        schema: &Schema,
        nodes: TableId,
        runs: &[Run],
    ) {
        if self.add_reference_rules(schema, nodes) {
            let set = KeySet::Deleted(nodes);
            self.add_extractor(set, runs, move |key, value| {
                value.is_none().then(|| set.hash_member(hash_key(key)))
            });
        }
    }

    /// Adds the writes that would leave a reference dangling if `rows` of `table` are committed. Each has
    /// its key, and its value unless it is deleted.
    pub(crate) fn add_dangling_references<'a>(
        &mut self,
        schema: &Schema,
        table: &TableSchema,
        rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) {
        let (references, mut deleted_hashes) = (list_references(table), Vec::new());
        for (key, value) in rows {
            deleted_hashes.extend(value.is_none().then(|| hash_key(key)));
            for &(part, nodes) in references.iter().filter(|_| value.is_some()) {
                let set = KeySet::Referenced(nodes);
                let rule = KeyRule::Member(KeyPart::Key, set);
                self.add_rule(nodes.get_tree(Direction::Outgoing), WriteKind::Deletion, rule);
                // A row that does not decode fails its commit.
                self.add_key_hashes(set, part.hash_part(table, key, value).ok().flatten());
            }
        }
        if !deleted_hashes.is_empty() && self.add_reference_rules(schema, table.id) {
            self.add_key_hashes(KeySet::Deleted(table.id), deleted_hashes);
        }
    }

    /// Adds the writes that refer to the deleted rows of `nodes`. Returns whether any table can.
    fn add_reference_rules(&mut self, schema: &Schema, nodes: TableId) -> bool {
        let (set, mut has_references) = (KeySet::Deleted(nodes), false);
        for table in schema.list_tables() {
            for (part, _) in list_references(table).into_iter().filter(|(_, id)| *id == nodes) {
                has_references = true;
                self.add_members(table, WriteKind::Put, part, set);
                if part == KeyPart::Endpoint(Direction::Outgoing, 1) {
                    let part = KeyPart::Endpoint(Direction::Incoming, 0);
                    self.add_members(table, WriteKind::Put, part, set);
                }
            }
        }
        has_references
    }

    /// Reading the runs pays only beside concurrent commits. Until a tree with a rule has changed
    /// between `base_version` and `latest`, or `is_contended`, every set contains every key.
    #[boxed_future]
    pub(super) async fn build_keys(
        self,
        cache: &mut FilterCache,
        latest: &Snapshot,
        base_version: u64,
        is_contended: bool,
    ) -> Result<Arc<ConflictKeys>> {
        let Self { trees, hashes, runs } = self;
        let has_changes = trees.keys().any(|&tree| latest.get_tree_version(tree) > base_version);
        let run_key_counts = runs.values().map(|(run, sets)| run.row_count() * sets.len() as u64);
        let key_count = run_key_counts.sum::<u64>() + hashes.len() as u64 + SPARE_KEY_COUNT;
        let byte_count: u64 = runs.values().map(|(run, _)| run.stored_bytes()).sum();
        let is_needed = has_changes || is_contended || runs.is_empty() || cache.capacity > 0;
        let is_too_large = key_count > MAX_KEY_COUNT || byte_count > MAX_SCANNED_BYTES;
        if !is_needed || is_too_large {
            let (filter, is_deferred) = (Arc::default(), !is_too_large);
            return Ok(Arc::new(ConflictKeys { trees, filter, is_deferred }));
        }
        if key_count > 2 * cache.capacity {
            let filter = Arc::new(KeyFilter::with_capacity(key_count));
            *cache = FilterCache { filter, capacity: key_count, inserted_runs: BTreeSet::new() };
        }
        let mut filter = KeyFilter::clone(&cache.filter);
        hashes.into_iter().for_each(|hash| filter.insert_hash(hash));
        let (filter, tables) = (Arc::new(Mutex::new(filter)), latest.tables());
        let (mut tasks, mut new_runs) = (Vec::new(), Vec::new());
        for (id, (run, mut extractors)) in runs {
            extractors.retain(|(set, _)| !cache.inserted_runs.contains(&(id, *set)));
            new_runs.extend(extractors.iter().map(|(set, _)| (id, *set)));
            if !extractors.is_empty() {
                let insertion = insert_run_keys(tables.clone(), run, extractors, filter.clone());
                tasks.push(tables.store().runtime().spawn(insertion));
            }
        }
        futures::future::try_join_all(tasks).await?;
        cache.filter = Arc::new(std::mem::take(&mut filter.lock()));
        cache.inserted_runs.extend(new_runs);
        Ok(Arc::new(ConflictKeys { trees, filter: Arc::clone(&cache.filter), is_deferred: false }))
    }
}

async fn insert_run_keys(
    tables: TableStore,
    run: Run,
    extractors: Vec<(KeySet, KeyExtractor)>,
    filter: Arc<Mutex<KeyFilter>>,
) -> Result<()> {
    let options = ScanOptions {
        include_tombstones: true,
        bypass_cache: true,
        limit_hint: Some(usize::MAX),
        ..ScanOptions::default()
    };
    let mut scanner = tables.scan(&[Layer::Run(run)], KeyRange::all(), u64::MAX, options);
    let (mut hashes, mut has_more_rows) = (Vec::new(), true);
    while has_more_rows {
        let mut row_count = 0;
        let hash_row = |key: &[u8], value: Option<&[u8]>| {
            hashes.extend(extractors.iter().filter_map(|(_, extract)| extract(key, value)));
            row_count += 1;
            match row_count < HASHED_PAGE_LENGTH {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        };
        has_more_rows = scanner.visit_entries(hash_row).await?.is_some();
        {
            let mut filter = filter.lock();
            hashes.drain(..).for_each(|hash| filter.insert_hash(hash));
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}
