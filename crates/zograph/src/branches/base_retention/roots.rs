//! Numbers the roots, and reads which of them descend from which.

use std::{collections::BTreeMap, collections::BTreeSet, ops::Range};

use fixedbitset::FixedBitSet;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::{ErrorCode, MAX_CONCURRENT_BRANCHES, Result, Snapshot};
use zograph_graph::{Identity, Schema};
use zograph_maintenance::Inventory;
use zograph_table::Layer;

use super::chains::{Chain, RootOrder};
use crate::{
    Database,
    branches::lineage::{Ancestor, AncestorScanner, Incarnation, LINEAGE_TREE, Lineage},
    branches::table_ancestry::TableAncestorScanner,
    history::Revision,
};

/// A lookup of one name reads a block in each layer, which costs about as much as scanning these rows.
const SCANNED_ROWS_PER_LOOKUP: u64 = 256;
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// The roots of every branch name, numbered in the order of name and version.
pub(super) struct RootIndex<'a> {
    /// The numbers of each name's roots. The last is its oldest retained version. A name with no
    /// readable version has none.
    ranges: BTreeMap<&'a str, Range<usize>>,
    /// The version of each root.
    versions: Vec<u64>,
}

/// The order of the roots.
#[derive(Default)]
pub(super) struct RootAncestries {
    pub(super) order: RootOrder,
    /// The roots that are, for some branch, the latest ancestor in another existing branch. A diff
    /// between the two reads them, even if a later merge has replaced them as the base.
    pub(super) latest_known_roots: BTreeSet<usize>,
    /// The ancestors of all roots, in the names that have roots.
    pub(super) union: VersionVector,
    /// The identities of each table in which partial merges have added to this order.
    pub(super) partially_merged_tables: BTreeSet<Vec<Identity>>,
}

/// A set of commits, as the latest version of each incarnation.
#[derive(Default)]
pub(super) struct VersionVector(BTreeMap<Incarnation, u64>);

impl VersionVector {
    /// Adds the commits of `incarnation` up to `version`.
    fn insert(&mut self, incarnation: Incarnation, version: u64) {
        let latest_version = self.0.entry(incarnation).or_default();
        *latest_version = version.max(*latest_version);
    }

    /// Returns whether the set has `version` of the name `branch`.
    pub(super) fn contains(&self, branch: &str, version: u64) -> bool {
        let latest = Incarnation { branch: branch.to_owned(), created_version: version };
        (self.0.range(..=latest).next_back())
            .is_some_and(|(key, &latest_version)| key.branch == branch && latest_version >= version)
    }
}

/// The roots that one version descends from, which tell those of earlier versions too.
struct AncestorRoots {
    /// The roots of each incarnation, with the version from which they have been ancestors.
    ranges: Vec<(Range<usize>, u64)>,
    /// Before this version, the branch may have descended from only a part of some range.
    min_version: u64,
}

impl<'a> RootIndex<'a> {
    pub(super) fn new(inventory: &'a Inventory) -> Self {
        let (mut ranges, mut versions) = (BTreeMap::new(), Vec::new());
        for (name, readable) in inventory.iter().filter(|(_, it)| it.min_version > 0) {
            let pinned = readable.pins.iter().map(|(pin, _)| pin.version);
            let expired = pinned.filter(|&version| version < readable.min_version);
            let start = versions.len();
            if !readable.has_expired || !readable.pins.is_empty() {
                versions.extend(BTreeSet::from_iter(expired.chain([readable.min_version])));
            }
            ranges.insert(name.as_str(), start..versions.len());
        }
        Self { ranges, versions }
    }

    pub(super) fn list_oldest_retained_roots(&self) -> BTreeSet<usize> {
        self.ranges.values().filter_map(|range| range.clone().next_back()).collect()
    }

    pub(super) fn find_root(&self, branch: &str, version: u64) -> Option<usize> {
        self.select_roots(branch, version, version).next()
    }

    /// Returns whether a scan of the lineage of `snapshot` costs less than a lookup of each name.
    fn is_scan_cheaper(&self, snapshot: &Snapshot) -> bool {
        let count_rows = |layer: &Layer| match layer {
            Layer::Run(run) => run.row_count(),
            Layer::Memory(memtable) => memtable.get_entry_count(),
        };
        let row_count: u64 = snapshot.get_layers(LINEAGE_TREE).iter().map(count_rows).sum();
        row_count <= self.ranges.len() as u64 * SCANNED_ROWS_PER_LOOKUP
    }

    /// Streams at least those elements of the version vector of `snapshot` whose names are in this index.
    /// The vector has every name that was ever merged, so a few names are looked up instead.
    fn scan_ancestors<'b>(
        &'b self,
        snapshot: &'b Snapshot,
    ) -> BoxStream<'b, Result<(Incarnation, Ancestor, u64)>> {
        let scan_elements = |scanner| {
            stream::try_unfold(scanner, |mut scanner: AncestorScanner| async move {
                Ok(scanner.next().await?.map(|element| (element, scanner)))
            })
        };
        if self.is_scan_cheaper(snapshot) {
            return scan_elements(AncestorScanner::new(snapshot)).boxed();
        }
        let scanners = Vec::from_iter(
            self.ranges.keys().map(|name| AncestorScanner::for_branch(snapshot, name)),
        );
        let lookups = stream::iter(scanners)
            .map(move |scanner| scan_elements(scanner).try_collect::<Vec<_>>());
        lookups
            .buffered(MAX_CONCURRENT_LOOKUPS)
            .map_ok(|elements| stream::iter(elements).map(Ok))
            .try_flatten()
            .boxed()
    }

    /// Returns the roots of `branch` from `min_version` to `max_version`, inclusive.
    fn select_roots(&self, branch: &str, min_version: u64, max_version: u64) -> Range<usize> {
        let range = self.ranges.get(branch).cloned().unwrap_or_default();
        let versions = &self.versions[range.clone()];
        let start = versions.partition_point(|&version| version < min_version);
        let end = versions.partition_point(|&version| version <= max_version);
        range.start + start..range.start + end.max(start)
    }
}

impl Database {
    /// Reads the order that the roots have in the table with the identities `table`, or with none, as a whole.
    pub(super) async fn read_root_ancestries(
        &self,
        index: &RootIndex<'_>,
        table: &[Identity],
    ) -> Result<RootAncestries> {
        let names = Vec::from_iter(index.ranges.keys().copied());
        let mut branches = stream::iter(0..names.len())
            .map(|position| self.read_branch_ancestries(index, table, names[position]))
            .buffered(MAX_CONCURRENT_BRANCHES);
        let (mut ancestries, mut created_versions) = (RootAncestries::default(), BTreeMap::new());
        let mut latest_known = BTreeSet::new();
        while let Some(branch) = branches.try_next().await? {
            branch.chains.into_iter().rev().for_each(|chain| ancestries.order.push_chain(chain));
            for (incarnation, version) in branch.union.0 {
                ancestries.union.insert(incarnation, version);
            }
            ancestries.partially_merged_tables.extend(branch.partially_merged_tables);
            latest_known.extend(branch.latest_known);
            created_versions.extend(branch.retained.map(|it| (it.branch, it.created_version)));
        }
        for (name, created_version) in created_versions {
            let roots = index.select_roots(&name, created_version, u64::MAX);
            ancestries.latest_known_roots.extend(latest_known.range(roots));
        }
        Ok(ancestries)
    }

    /// Reconstructing a version reads a segment of the log, so a root is opened only if the lineage
    /// of a later one does not tell its ancestors.
    async fn read_branch_ancestries(
        &self,
        index: &RootIndex<'_>,
        table: &[Identity],
        branch: &str,
    ) -> Result<BranchAncestries> {
        let (mut result, mut later) = (BranchAncestries::default(), None::<AncestorRoots>);
        let mut end = index.ranges[branch].end;
        while end > index.ranges[branch].start {
            let version = index.versions[end - 1];
            if later.as_ref().is_none_or(|later| version < later.min_version) {
                let revision = Revision { branch: branch.to_owned(), version };
                later = self.read_ancestor_roots(index, table, &revision, &mut result).await?;
            }
            let mut ancestors = FixedBitSet::with_capacity(index.versions.len());
            // The roots from this version on have the same ancestors, apart from each other.
            let mut min_version = later.as_ref().map_or(version, |later| later.min_version);
            for (range, since_version) in later.iter().flat_map(|later| &later.ranges) {
                if *since_version <= version {
                    ancestors.insert_range(range.clone());
                    min_version = min_version.max(*since_version);
                }
            }
            ancestors.remove_range(end..index.ranges[branch].end);
            let start = index.select_roots(branch, min_version, version).start.min(end - 1);
            result.chains.push(Chain { roots: start..end, ancestors });
            end = start;
        }
        Ok(result)
    }

    /// Returns `None` if the branch does not exist at `revision`.
    async fn read_ancestor_roots(
        &self,
        index: &RootIndex<'_>,
        table: &[Identity],
        revision: &Revision,
        result: &mut BranchAncestries,
    ) -> Result<Option<AncestorRoots>> {
        let snapshot =
            match self.get_branch(&revision.branch)?.get_snapshot(Some(revision.version)).await {
                Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
                snapshot => snapshot?,
            };
        let (own, ancestor) = Lineage::read_snapshot(&snapshot).await?.to_ancestor(revision);
        let own_roots = index.select_roots(&own.branch, own.created_version, revision.version);
        let mut roots =
            AncestorRoots { ranges: vec![(own_roots, 0)], min_version: own.created_version };
        let is_retained = result.chains.is_empty();
        if is_retained {
            result.retained = Some(own.clone());
        }
        result.union.insert(own, ancestor.version);
        let mut elements = index.scan_ancestors(&snapshot);
        while let Some((incarnation, ancestor, since_version)) = elements.try_next().await? {
            let Incarnation { branch, created_version } = &incarnation;
            let range = index.select_roots(branch, *created_version, ancestor.version);
            if !range.is_empty() {
                if index.versions[range.start] < ancestor.version {
                    roots.min_version = roots.min_version.max(since_version);
                }
                if is_retained && index.versions[range.end - 1] == ancestor.version {
                    result.latest_known.push(range.end - 1);
                }
                roots.ranges.push((range, since_version));
            }
            if index.ranges.contains_key(branch.as_str()) {
                result.union.insert(incarnation, ancestor.version);
            }
        }
        add_table_ancestors(index, table, &snapshot, &mut roots, result).await?;
        Ok(Some(roots))
    }
}

/// Adds the ancestors that partial merges have given to `table` in `snapshot`.
async fn add_table_ancestors(
    index: &RootIndex<'_>,
    table: &[Identity],
    snapshot: &Snapshot,
    roots: &mut AncestorRoots,
    result: &mut BranchAncestries,
) -> Result<()> {
    if TableAncestorScanner::new(snapshot, None).next().await?.is_none() {
        return Ok(());
    }
    let create_scanner = |branch| TableAncestorScanner::new(snapshot, branch);
    let mut scanners = match index.is_scan_cheaper(snapshot) {
        true => vec![create_scanner(None)],
        false => index.ranges.keys().map(|name| create_scanner(Some(*name))).collect(),
    };
    let mut identities = BTreeSet::new();
    while let Some(scanner) = scanners.last_mut() {
        let Some((incarnation, ancestors, since_version)) = scanner.next().await? else {
            scanners.pop();
            continue;
        };
        let Incarnation { branch, created_version } = &incarnation;
        if !index.ranges.contains_key(branch.as_str()) {
            continue;
        }
        if let Some(ancestor) = ancestors.find_ancestor(table) {
            let range = index.select_roots(branch, *created_version, ancestor.version);
            roots.ranges.push((range, since_version));
            // The row does not tell which ancestors the table had before.
            roots.min_version = roots.min_version.max(since_version);
            result.union.insert(incarnation, ancestor.version);
        }
        identities.extend(ancestors.0.into_keys());
    }
    if !identities.is_empty() {
        let schema = Schema::read_snapshot(snapshot).await?;
        for identity in identities {
            let table = schema.list_tables().iter().find(|it| it.identities.contains(&identity));
            // The bases of a table that was two tables can be those of either.
            let unified = table.map(|table| table.identities.clone());
            result.partially_merged_tables.extend(unified.into_iter().chain([vec![identity]]));
        }
    }
    Ok(())
}

/// One branch name's part of [`RootAncestries`].
#[derive(Default)]
struct BranchAncestries {
    /// Latest first.
    chains: Vec<Chain>,
    /// The incarnation of the oldest retained version, unless that is a deletion.
    retained: Option<Incarnation>,
    /// The roots that are the latest ancestor of that version in their incarnation.
    latest_known: Vec<usize>,
    partially_merged_tables: BTreeSet<Vec<Identity>>,
    union: VersionVector,
}
