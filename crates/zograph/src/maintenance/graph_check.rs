//! Checks that the trees of one table agree with each other, that its edges have endpoints, and
//! that its rows have their owners.
//!
//! The incoming tree and the indexes are derived from the primary tree. Comparing sums of hashes
//! takes one scan of each; single lookups follow only to name a row that differs.

use std::collections::BTreeMap;

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};
use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_graph::{Direction, IndexState, TableSchema, create_row_error, run_concurrently};
use zograph_store::boxed_future;
use zograph_table::{Entry, KeyRange, ScanOptions, Scanner, TreeId};

use crate::load::is_cleanup_pending;

const PAGE_LENGTH: usize = 256;

/// An order-independent digest of the entries of a tree.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    entry_count: u64,
    hash_sum: u128,
}

impl Digest {
    fn add_entry(&mut self, key: &[u8], value: Option<&[u8]>) {
        let hash = xxh3_128_with_seed(key, xxh3_64(value.unwrap_or_default()));
        self.entry_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(hash);
    }
}

/// The nodes that may lead the keys of one direction of an edge table.
struct NodeScan {
    direction: Direction,
    scanner: Scanner,
    /// The last key read.
    key: Option<Bytes>,
}

struct TableCheck<'a> {
    snapshot: &'a Snapshot,
    table: &'a TableSchema,
}

/// Returns the number of rows, or the first violation as a `ConstraintViolation`.
#[boxed_future]
pub(super) async fn check_table(snapshot: &Snapshot, table: &TableSchema) -> Result<u64> {
    let check = TableCheck { snapshot, table };
    let (mut expected, mut row_count) = (BTreeMap::<TreeId, Digest>::new(), 0);
    let mut scanner = check.scan_tree(table.get_primary_tree());
    let mut nodes = check.scan_nodes(Direction::Outgoing);
    while let Some(page) = read_page(&mut scanner).await? {
        row_count += page.len() as u64;
        check.check_endpoints(&mut nodes, &page).await?;
        check.check_owners(&page).await?;
        for Entry { key, value, .. } in page {
            table.decode_row(Direction::Outgoing, &key, value.as_deref().unwrap_or_default())?;
            table.visit_tree_writes(key, None, value, |tree, key, value| {
                expected.entry(tree).or_default().add_entry(&key, value.as_deref());
            })?;
        }
    }
    let incoming = table.is_edge().then(|| table.get_tree(Direction::Incoming));
    let indexes = table.indexes.iter().filter(|index| index.state == IndexState::Ready);
    let derived_trees =
        incoming.map(|tree| (tree, "the incoming direction".to_owned())).into_iter();
    let derived_trees: Vec<_> = derived_trees
        .chain(indexes.map(|index| (index.tree, format!("index {:?}", index.name))))
        .collect();
    for (tree, label) in derived_trees {
        let (mut digest, mut scanner) = (Digest::default(), check.scan_tree(tree));
        let mut nodes = check.scan_nodes(Direction::Incoming).filter(|_| Some(tree) == incoming);
        while let Some(page) = read_page(&mut scanner).await? {
            page.iter().for_each(|entry| digest.add_entry(&entry.key, entry.value.as_deref()));
            check.check_endpoints(&mut nodes, &page).await?;
        }
        if digest != expected.get(&tree).copied().unwrap_or_default() {
            let expected_count = expected.get(&tree).map_or(0, |digest| digest.entry_count);
            check.check_derived_entries(tree, &label).await?;
            let message = format!(
                "{label} of table {:?} has {} entries; its rows yield {expected_count}",
                table.name, digest.entry_count
            );
            return Err(Error::new(ErrorCode::ConstraintViolation, message));
        }
    }
    Ok(row_count)
}

async fn read_page(scanner: &mut Scanner) -> Result<Option<Vec<Entry>>> {
    // Cached pages never yield, and the job's heartbeats share this thread.
    tokio::task::yield_now().await;
    Ok(Some(scanner.next_batch(PAGE_LENGTH).await?).filter(|page| !page.is_empty()))
}

impl TableCheck<'_> {
    fn scan_tree(&self, tree: TreeId) -> Scanner {
        let options = ScanOptions { bypass_cache: true, ..ScanOptions::default() };
        self.snapshot.scan(tree, KeyRange::all(), options)
    }

    async fn get_value(&self, tree: TreeId, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.snapshot.get(tree, key).await?.and_then(|cell| cell.value))
    }

    fn create_violation(&self, key: &[u8], reason: &str) -> Error {
        create_row_error(ErrorCode::ConstraintViolation, self.table, key, reason)
    }

    /// `None` for a node table.
    fn scan_nodes(&self, direction: Direction) -> Option<NodeScan> {
        let tree = self.table.endpoints?.get_origin(direction).get_tree(Direction::Outgoing);
        Some(NodeScan { direction, scanner: self.scan_tree(tree), key: None })
    }

    /// A merge join. Lookups of ascending keys would wait for one block at a time.
    async fn check_endpoints(&self, nodes: &mut Option<NodeScan>, page: &[Entry]) -> Result<()> {
        let Some(NodeScan { direction, scanner, key: node_key }) = nodes else { return Ok(()) };
        for Entry { key, .. } in page {
            let origin = Some(self.table.split_edge_key(*direction, key)?[0]);
            while node_key.as_deref() < origin
                && let Some(node) = scanner.next().await?
            {
                *node_key = Some(node.key);
            }
            if node_key.as_deref() != origin {
                return Err(match direction {
                    Direction::Outgoing => self.create_violation(key, "has no `from` node"),
                    Direction::Incoming => {
                        let key = self.table.reverse_edge_key(*direction, key)?;
                        self.create_violation(&key, "has no `to` node")
                    }
                });
            }
        }
        Ok(())
    }

    /// A code graph of format 1 may have rows without their owners until its first import.
    async fn check_owners(&self, page: &[Entry]) -> Result<()> {
        let table = self.table;
        let is_checked = table.needs_owner_check()
            && table.find_owner_order().is_some()
            && !is_cleanup_pending(self.snapshot, table).await?;
        let Some(ownership) = table.owner.filter(|_| is_checked) else { return Ok(()) };
        let mut rows = BTreeMap::new();
        for Entry { key, value, .. } in page {
            let owner = table.extract_owner_key(key, value.as_deref().unwrap_or_default())?;
            rows.extend(owner.map(|owner| (owner, key)));
        }
        let (rows, tree) = (Vec::from_iter(rows), ownership.table.get_tree(Direction::Outgoing));
        let lookups = (0..rows.len()).map(|index| self.get_value(tree, &rows[index].0));
        let missing = run_concurrently(lookups).await?.iter().position(Option::is_none);
        missing.map_or(Ok(()), |index| Err(self.create_violation(rows[index].1, "has no owner")))
    }

    /// Fails for the first row whose entry in `tree` is missing or different.
    async fn check_derived_entries(&self, tree: TreeId, label: &str) -> Result<()> {
        let mut scanner = self.scan_tree(self.table.get_primary_tree());
        while let Some(page) = read_page(&mut scanner).await? {
            let mut entries = Vec::new();
            for Entry { key: row_key, value, .. } in page {
                self.table.visit_tree_writes(
                    row_key.clone(),
                    None,
                    value,
                    |other, key, value| {
                        entries.extend((other == tree).then(|| (row_key.clone(), key, value)));
                    },
                )?;
            }
            let lookups = (0..entries.len()).map(|index| self.get_value(tree, &entries[index].1));
            for (stored, (row_key, _, value)) in
                run_concurrently(lookups).await?.iter().zip(&entries)
            {
                if stored != value {
                    let reason = format!("is missing from, or differs in, {label}");
                    return Err(self.create_violation(row_key, &reason));
                }
            }
        }
        Ok(())
    }
}
