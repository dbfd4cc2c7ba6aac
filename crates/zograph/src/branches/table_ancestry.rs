//! The ancestors that only some tables of a state have, because partial merges have taken those tables.
//!
//! The version vector of a table is that of its state, raised by the [`TableAncestors`] of the state's
//! lineage. Each partial merge also appends the elements that it has raised to a list of its own
//! incarnation. So a comparison reads only the elements of merges that the other side lacks, and never
//! those of every name that was ever merged. See `journal/partial-merges.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zograph_commit::format::encode_row;
use zograph_commit::{ErrorCode, Result, Snapshot, Transaction};
use zograph_graph::{Identity, run_concurrently};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions, Scanner};

use super::{
    ancestry::AncestryComparison,
    commit_ranges::CommitRange,
    decode_stored,
    lineage::{Ancestor, Incarnation, LINEAGE_TREE},
    source_commits::copy_source_commit,
    state::State,
    working_set::reserve_batch,
};
use crate::{Database, history::Revision, load::TreeView};

/// Has an empty value in every state that descends from a partial merge.
const PRESENCE_KEY: Bytes = Bytes::from_static(b"partial");
/// Followed by an incarnation. The value is the number of its partial merges.
const COUNT_PREFIX: &[u8] = b"partial-count/";
/// Followed by an incarnation and the index of one of its partial merges. The value lists the
/// incarnations whose [`TableAncestors`] that merge has raised.
const MERGE_PREFIX: &[u8] = b"partial-merge/";
/// Followed by an incarnation. The value is its [`TableAncestors`].
const TABLES_PREFIX: &[u8] = b"partial-tables/";

/// The memory of one [`Element`] in a comparison, a plan and its payload, besides its name.
const ELEMENT_BYTES: usize = 512;

fn encode_key(prefix: &[u8], suffix: &impl Serialize) -> Bytes {
    [prefix, &encode_row(suffix)].concat().into()
}

fn decode_or_default<T: DeserializeOwned + Default>(row: Option<&Bytes>) -> Result<T> {
    row.map_or_else(|| Ok(T::default()), |row| decode_stored("partial merge", row))
}

/// Returns those of the rows `keys` that the lineage of `state` has.
#[boxed_future]
async fn read_rows(state: &State, keys: &BTreeSet<Bytes>) -> Result<BTreeMap<Bytes, Bytes>> {
    let slices = Vec::from_iter(keys.iter().map(|key| &key[..]));
    let rows = TreeView::from_snapshot(&state.snapshot, LINEAGE_TREE).get_entries(&slices).await?;
    Ok(keys.iter().zip(rows).filter_map(|(key, row)| Some((key.clone(), row??))).collect())
}

/// The latest version of one incarnation that partial merges have taken, by the identity of a table.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TableAncestors(pub(super) BTreeMap<Identity, Ancestor>);

impl TableAncestors {
    pub(super) fn find_ancestor(&self, table: &[Identity]) -> Option<Ancestor> {
        table.iter().filter_map(|identity| self.0.get(identity)).max().copied()
    }

    fn raise_ancestor(&mut self, identity: Identity, ancestor: Ancestor) {
        let known = self.0.entry(identity).or_insert(ancestor);
        *known = ancestor.max(*known);
    }
}

/// Returns the latest version of `incarnation` that partial merges have given a table of `state`, with the
/// version that has written its row.
pub(super) async fn find_table_ancestor(
    state: &State,
    incarnation: &Incarnation,
) -> Result<Option<(Ancestor, u64)>> {
    let cell = state.snapshot.get(LINEAGE_TREE, &encode_key(TABLES_PREFIX, incarnation)).await?;
    let Some(cell) = cell else { return Ok(None) };
    let ancestors: TableAncestors = decode_or_default(cell.value.as_ref())?;
    Ok(ancestors.0.into_values().max().map(|ancestor| (ancestor, cell.version)))
}

/// Reads the [`TableAncestors`] of a state.
pub(super) struct TableAncestorScanner(Scanner);

impl TableAncestorScanner {
    /// Reads only those of the name `branch`, if there is one.
    pub(super) fn new(snapshot: &Snapshot, branch: Option<&str>) -> Self {
        let prefix = branch.map_or(TABLES_PREFIX.into(), |name| encode_key(TABLES_PREFIX, &name));
        let range = KeyRange::with_prefix(&prefix);
        Self(snapshot.scan(LINEAGE_TREE, range, ScanOptions::default()))
    }

    /// Returns the next row, with the version that has written it.
    pub(super) async fn next(&mut self) -> Result<Option<(Incarnation, TableAncestors, u64)>> {
        let Some(entry) = self.0.next().await? else { return Ok(None) };
        let incarnation = decode_stored("partial merge", &entry.key[TABLES_PREFIX.len()..])?;
        Ok(Some((incarnation, decode_or_default(entry.value.as_ref())?, entry.version)))
    }
}

/// The ancestors that one or more states have in one incarnation.
#[derive(Default)]
struct Element {
    /// That of all tables.
    shared: Option<Ancestor>,
    tables: TableAncestors,
}

impl Element {
    fn find_ancestor(&self, table: &[Identity]) -> Option<Ancestor> {
        self.shared.max(self.tables.find_ancestor(table))
    }

    /// Returns whether the identities `table` have one ancestor. They may differ if a merge has made
    /// two tables one after a partial merge of either.
    fn has_uniform_ancestor(&self, table: &[Identity]) -> bool {
        table.chunks(1).all(|identity| self.find_ancestor(identity) == self.find_ancestor(table))
    }
}

/// Returns the element that `states` have together in each of `incarnations`.
#[boxed_future]
async fn read_elements(states: &[State], incarnations: &[Incarnation]) -> Result<Vec<Element>> {
    let encode_keys = |it: &Incarnation| [it.encode_key(), encode_key(TABLES_PREFIX, it)];
    let keys = incarnations.iter().flat_map(encode_keys).collect();
    let mut elements = Vec::from_iter(incarnations.iter().map(|_| Element::default()));
    for state in states {
        let (rows, (own, own_ancestor)) = (read_rows(state, &keys).await?, state.to_ancestor());
        for (incarnation, element) in incarnations.iter().zip(&mut elements) {
            let [shared, tables] = encode_keys(incarnation).map(|key| rows.get(&key));
            let shared = match *incarnation == own {
                true => Some(own_ancestor),
                false => shared.map(|row| decode_stored("ancestor", row)).transpose()?,
            };
            element.shared = element.shared.max(shared);
            for (identity, ancestor) in decode_or_default::<TableAncestors>(tables)?.0 {
                element.tables.raise_ancestor(identity, ancestor);
            }
        }
    }
    Ok(elements)
}

/// Returns the identities that the table with one of `identities` has in `state`, or else those.
fn get_own_identities(state: &State, identities: &[Identity]) -> Vec<Identity> {
    state.find_table_by_identities(identities).map_or(identities, |it| &it.identities).to_vec()
}

/// Returns the latest version of `incarnation` that both `elements` have in `table` but not in all
/// tables, and the identities of the table in that version.
async fn find_table_candidate(
    database: &Database,
    incarnation: &Incarnation,
    elements @ [source, target]: [&Element; 2],
    table: &[Identity],
) -> Result<Option<(Ancestor, Vec<Identity>)>> {
    let find_common = |identities: &[Identity]| {
        let common = source.find_ancestor(identities).min(target.find_ancestor(identities));
        common.filter(|_| common > source.shared.min(target.shared))
    };
    let (mut common, mut identities) = (find_common(table), table.to_vec());
    // A version that was merged for one identity can have the table under another, whose rows that
    // merge did not take.
    while let Some(Ancestor { version, .. }) = common
        && !elements.iter().all(|element| element.has_uniform_ancestor(&identities))
    {
        let revision = Revision { branch: incarnation.branch.clone(), version };
        match database.open_merge_base(&revision).await {
            Ok(state) => identities = get_own_identities(&state, table),
            Err(error) if error.code == ErrorCode::VersionExpired => break,
            Err(error) => return Err(error),
        }
        if find_common(&identities) >= common {
            break;
        }
        common = find_common(&identities);
    }
    Ok(common.map(|ancestor| (ancestor, identities)))
}

/// Compares the ancestors of the tables of a *source* state with those of some *target* states.
#[derive(Default)]
pub(super) struct TableAncestry {
    /// Whether the source, and whether a target, descends from a partial merge.
    has_partial_merges: [bool; 2],
    /// Those in which the source may have more ancestors than the merge bases of whole states.
    incarnations: Vec<Incarnation>,
    source_elements: Vec<Element>,
    target_elements: Vec<Element>,
    /// The rows of [`COUNT_PREFIX`] and [`MERGE_PREFIX`] that the targets lack.
    missing_rows: BTreeMap<Bytes, Bytes>,
}

impl TableAncestry {
    /// Without a partial merge in any of the states, the result is empty unless `is_partial_merge`.
    #[boxed_future]
    pub(super) async fn read(
        source: &State,
        targets: &[State],
        is_partial_merge: bool,
    ) -> Result<Self> {
        let mut ancestry = Self::default();
        let states = Vec::from_iter([source].into_iter().chain(targets));
        let presence_keys = &[PRESENCE_KEY].into();
        let reads = (0..states.len()).map(|index| read_rows(states[index], presence_keys));
        for (index, rows) in try_join_all(reads).await?.into_iter().enumerate() {
            ancestry.has_partial_merges[index.min(1)] |= !rows.is_empty();
        }
        if ancestry.has_partial_merges == [false; 2] && !is_partial_merge {
            return Ok(ancestry);
        }
        let updates = AncestryComparison::read(source, targets).await?.into_updates();
        let mut incarnations = BTreeSet::from_iter(updates.into_iter().map(|it| it.incarnation));
        if ancestry.has_partial_merges[0] {
            ancestry.add_missing_merges(source, targets, &mut incarnations).await?;
        }
        reserve_batch(incarnations.iter().map(|it| ELEMENT_BYTES + 8 * it.branch.len()).sum())?;
        ancestry.incarnations = Vec::from_iter(incarnations);
        (ancestry.source_elements, ancestry.target_elements) = futures::try_join!(
            read_elements(slice::from_ref(source), &ancestry.incarnations),
            read_elements(targets, &ancestry.incarnations)
        )?;
        Ok(ancestry)
    }

    /// Reads the partial merges of `incarnations` that `targets` lack, and adds what those have raised.
    async fn add_missing_merges(
        &mut self,
        source: &State,
        targets: &[State],
        incarnations: &mut BTreeSet<Incarnation>,
    ) -> Result<()> {
        let count_keys = incarnations.iter().map(|it| encode_key(COUNT_PREFIX, it)).collect();
        let source_counts = read_rows(source, &count_keys).await?;
        let count_keys = &source_counts.keys().cloned().collect();
        let reads = (0..targets.len()).map(|index| read_rows(&targets[index], count_keys));
        let (target_counts, mut merge_keys) = (try_join_all(reads).await?, BTreeSet::new());
        for (key, row) in source_counts {
            let incarnation: Incarnation =
                decode_stored("partial merge", &key[COUNT_PREFIX.len()..])?;
            let (mut known_count, count) = (0, decode_or_default::<u64>(Some(&row))?);
            for counts in &target_counts {
                known_count = known_count.max(decode_or_default(counts.get(&key))?);
            }
            for index in known_count..count {
                reserve_batch(ELEMENT_BYTES)?;
                merge_keys.insert(encode_key(MERGE_PREFIX, &(&incarnation, index)));
            }
            self.missing_rows.extend((known_count < count).then_some((key, row)));
        }
        for (key, row) in read_rows(source, &merge_keys).await? {
            incarnations.extend(decode_or_default::<Vec<Incarnation>>(Some(&row))?);
            self.missing_rows.insert(key, row);
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.incarnations.is_empty()
    }

    fn list_elements(&self) -> impl Iterator<Item = (&Incarnation, (&Element, &Element))> {
        self.incarnations.iter().zip(self.source_elements.iter().zip(&self.target_elements))
    }

    /// Returns whether no partial merge has changed the compared elements between the two comparisons.
    pub(super) fn has_equal_table_ancestors(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|ancestry| {
            let elements = ancestry.source_elements.iter().chain(&ancestry.target_elements);
            elements.flat_map(|element| &element.tables.0)
        });
        left.eq(right)
    }

    /// Lists the commits that only the source has in `table`, or returns `None` if its identities have
    /// different ancestors.
    pub(super) fn list_missing_commits(&self, table: &[Identity]) -> Option<Vec<CommitRange>> {
        let mut ranges = Vec::new();
        for (incarnation, (source, target)) in self.list_elements() {
            (source.has_uniform_ancestor(table) && target.has_uniform_ancestor(table))
                .then_some(())?;
            let known = target.find_ancestor(table);
            let ancestor = source.find_ancestor(table).filter(|it| Some(*it) > known);
            ranges.extend(ancestor.map(|it| CommitRange::new(incarnation, known, it)));
        }
        Some(ranges)
    }

    /// Returns the merge bases of `table`, or `None` if they are `shared_bases`, those of the whole states.
    #[boxed_future]
    pub(super) async fn find_table_bases(
        &self,
        database: &Database,
        shared_bases: &[State],
        table: &[Identity],
    ) -> Result<Option<Vec<State>>> {
        let mut candidates = Vec::new();
        for (incarnation, (source, target)) in self.list_elements() {
            let candidate =
                find_table_candidate(database, incarnation, [source, target], table).await?;
            candidates.extend(candidate.map(|it| ((incarnation.clone(), it.0), it.1)));
        }
        // One shared base can descend from another in this table alone.
        if candidates.is_empty() && shared_bases.len() < 2 {
            return Ok(None);
        }
        // In this order, most ancestors of a base are excluded before they would be opened.
        candidates.sort_by_key(|((_, ancestor), _)| std::cmp::Reverse(ancestor.commit_count));
        let shared =
            shared_bases.iter().map(|it| (it.to_ancestor(), get_own_identities(it, table)));
        let ((incarnations, ancestors), identities): ((Vec<_>, Vec<_>), Vec<_>) =
            shared.chain(candidates).unzip();
        let (mut opened, mut excluded_indexes) = (BTreeMap::new(), BTreeSet::new());
        for (index, Incarnation { branch, .. }) in incarnations.iter().enumerate() {
            let revision = Revision { branch: branch.clone(), version: ancestors[index].version };
            let result = match shared_bases.get(index) {
                _ if excluded_indexes.contains(&index) => continue,
                Some(state) => Ok(state.clone()),
                None => database.open_merge_base(&revision).await,
            };
            match &result {
                Ok(state) => {
                    let elements = read_elements(slice::from_ref(state), &incarnations).await?;
                    excluded_indexes.extend((0..elements.len()).filter(|&other| {
                        other != index
                            && elements[other].find_ancestor(&identities[other])
                                >= Some(ancestors[other])
                    }));
                }
                // A later candidate may descend from this one.
                Err(error) if error.code == ErrorCode::VersionExpired => {}
                Err(error) => return Err(error.clone()),
            }
            opened.insert(index, result);
        }
        opened.retain(|index, _| !excluded_indexes.contains(index));
        let has_other_bases = opened.keys().copied().ne(0..shared_bases.len());
        has_other_bases.then(|| opened.into_values().collect()).transpose()
    }

    /// Returns what a merge of the source changes in the only target. `selection` has the identities of
    /// the tables of a partial merge.
    #[boxed_future]
    pub(super) async fn into_update(
        self,
        [source, target]: [&State; 2],
        selection: Option<&[Identity]>,
    ) -> Result<TableAncestryUpdate> {
        let [is_in_source, is_in_target] = self.has_partial_merges;
        let mut update = TableAncestryUpdate::default();
        if self.is_empty() && !is_in_target {
            update.expected_rows.push((PRESENCE_KEY, None));
        }
        let mut raised_incarnations = Vec::new();
        for (incarnation, (source, known)) in self.list_elements() {
            let mut tables = known.tables.clone();
            let mut offered = Vec::new();
            for identity in selection.into_iter().flatten() {
                let ancestor = source.find_ancestor(slice::from_ref(identity));
                offered.extend(ancestor.map(|ancestor| (*identity, ancestor)));
            }
            if selection.is_none() {
                offered.extend(source.tables.0.clone());
            }
            for (identity, ancestor) in offered.into_iter().filter(|it| Some(it.1) > known.shared) {
                tables.raise_ancestor(identity, ancestor);
            }
            let key = encode_key(TABLES_PREFIX, incarnation);
            let known_row = (!known.tables.0.is_empty()).then(|| encode_row(&known.tables));
            update.expected_rows.push((key.clone(), known_row));
            if *incarnation != target.to_ancestor().0 {
                let shared_row = known.shared.map(|ancestor| encode_row(&ancestor));
                update.expected_rows.push((incarnation.encode_key(), shared_row));
            }
            if tables != known.tables {
                update.written_rows.push((key, encode_row(&tables)));
                raised_incarnations.push(incarnation.clone());
            }
        }
        for incarnation in &raised_incarnations {
            update.written_rows.extend(copy_source_commit([source, target], incarnation).await?);
        }
        if selection.is_none() {
            update.written_rows.extend(self.missing_rows);
        } else if !raised_incarnations.is_empty() {
            update.partial_merge = Some((target.to_ancestor().0, raised_incarnations));
        }
        if !is_in_target && (is_in_source || update.partial_merge.is_some()) {
            update.written_rows.push((PRESENCE_KEY, Bytes::new()));
        }
        Ok(update)
    }
}

/// What one merge assumes and changes of the target's table ancestry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TableAncestryUpdate {
    /// The rows of the lineage from which the merge bases were computed.
    expected_rows: Vec<(Bytes, Option<Bytes>)>,
    written_rows: Vec<(Bytes, Bytes)>,
    /// The target, and the incarnations in which this partial merge adds ancestors.
    partial_merge: Option<(Incarnation, Vec<Incarnation>)>,
}

impl TableAncestryUpdate {
    /// Returns whether the source becomes an ancestor of selected tables.
    pub(super) fn adds_source(&self) -> bool {
        self.partial_merge.is_some()
    }

    pub(super) fn list_expected_keys(&self) -> impl Iterator<Item = Bytes> {
        self.expected_rows.iter().map(|row| row.0.clone())
    }

    /// Returns whether another merge may have changed the merge base of a table.
    #[boxed_future]
    pub(super) async fn is_stale(&self, transaction: &Transaction) -> Result<bool> {
        let rows = &self.expected_rows;
        let reads = (0..rows.len()).map(|index| transaction.get(LINEAGE_TREE, &rows[index].0));
        Ok(run_concurrently(reads).await?.iter().ne(rows.iter().map(|row| &row.1)))
    }

    #[boxed_future]
    pub(super) async fn write(&self, transaction: &mut Transaction) -> Result<()> {
        for (key, row) in &self.written_rows {
            transaction.put(LINEAGE_TREE, key.clone(), row.clone());
        }
        if let Some((target, raised_incarnations)) = &self.partial_merge {
            let count_key = encode_key(COUNT_PREFIX, target);
            let count_row = transaction.get(LINEAGE_TREE, &count_key).await?;
            let count: u64 = decode_or_default(count_row.as_ref())?;
            let merge_key = encode_key(MERGE_PREFIX, &(target, count));
            transaction.put(LINEAGE_TREE, merge_key, encode_row(raised_incarnations));
            transaction.put(LINEAGE_TREE, count_key, encode_row(&count.saturating_add(1)));
        }
        Ok(())
    }
}
