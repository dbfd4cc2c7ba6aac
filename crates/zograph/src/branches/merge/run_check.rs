//! Checks the graph constraints for the runs of a merge job, several pages of keys at once.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::{Error, Job, Result, Snapshot, Transaction};
use zograph_graph::{Direction, Graph, TableId, TableSchema};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions, TreeId};

use super::{apply::MergePlan, conflicts::Conflicts};
use crate::{branches::PAGE_KEY_COUNT, load::TreeView};

const SCANNED_KEY_COUNT: usize = 16_384;
const SCANNED_KEY_BYTES: usize = 2 << 20;
/// Each page waits for the store a few times.
const MAX_CONCURRENT_PAGES: usize = 8;

/// The keys of one sort order, each with whether it is written or else deleted.
type Page = Vec<(Bytes, bool)>;

struct RunCheck {
    plan: MergePlan,
    kept: Snapshot,
}

impl MergePlan {
    /// `deleting_tables` are those of which the runs delete a row.
    #[boxed_future]
    pub(super) async fn check_runs(
        &self,
        kept: &Snapshot,
        deleting_tables: &BTreeSet<TableId>,
        job: &Job,
    ) -> Result<()> {
        let check = Arc::new(RunCheck { plan: self.clone(), kept: kept.clone() });
        let mut orders = Vec::new();
        for table in self.tables.iter().map(|plan| &plan.merger.result) {
            if table.is_edge() || table.owner.is_some() || deleting_tables.contains(&table.id) {
                orders.push((Arc::clone(table), Direction::Outgoing));
            }
            if has_only_endpoints(table) {
                orders.push((Arc::clone(table), Direction::Incoming));
            }
        }
        let start_checks = move |(table, direction): (Arc<TableSchema>, Direction)| {
            let (pages, check) = (check.scan_pages(table.get_tree(direction)), Arc::clone(&check));
            pages.map_ok(move |page| {
                let task = Arc::clone(&check).check_page(Arc::clone(&table), direction, page);
                check.kept.tables().store().runtime().spawn(task)
            })
        };
        let checks = stream::iter(orders).flat_map(start_checks);
        let mut results = checks.try_buffered(MAX_CONCURRENT_PAGES).boxed();
        let (mut conflicts, mut row_count) = (Conflicts::with_policy(Arc::clone(&self.policy)), 0);
        while let Some((key_count, violations)) = results.try_next().await? {
            violations.into_iter().for_each(|error| conflicts.report_violation(error));
            conflicts.check_partial()?;
            row_count += key_count as u64;
            job.set_progress("check constraints", row_count, None);
        }
        Ok(())
    }
}

/// Whether the rows of `table` need their endpoints, and no other node.
fn has_only_endpoints(table: &TableSchema) -> bool {
    table.is_edge() && !table.needs_owner_check()
}

impl RunCheck {
    fn view_runs(&self, tree: TreeId) -> TreeView {
        let runs = self.plan.runs.iter().flat_map(|runs| runs.trees.get(&tree)).flatten();
        TreeView::from_runs(&self.kept, runs)
    }

    fn scan_pages(&self, tree: TreeId) -> stream::BoxStream<'static, Result<Page>> {
        let options = ScanOptions {
            include_tombstones: true,
            bypass_cache: true,
            limit_hint: Some(usize::MAX),
            ..ScanOptions::default()
        };
        let scanner = self.view_runs(tree).scan(KeyRange::all(), options);
        let pages = stream::try_unfold(scanner, |mut scanner| async move {
            let (mut page, mut byte_count) = (Page::new(), 0);
            let add_key = |key: &[u8], value: Option<&[u8]>| {
                page.push((Bytes::copy_from_slice(key), value.is_some()));
                byte_count += key.len();
                match page.len() < SCANNED_KEY_COUNT && byte_count < SCANNED_KEY_BYTES {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                }
            };
            scanner.visit_entries(add_key).await?;
            tokio::task::yield_now().await;
            Ok((!page.is_empty()).then_some((page, scanner)))
        });
        pages.boxed()
    }

    /// Returns the length of `page`, and its first violations.
    async fn check_page(
        self: Arc<Self>,
        table: Arc<TableSchema>,
        direction: Direction,
        mut page: Page,
    ) -> Result<(usize, Vec<Error>)> {
        let (key_count, mut violations) = (page.len(), Vec::new());
        if has_only_endpoints(&table) {
            page = self.list_dangling_edges(&table, direction, &page).await?;
        }
        let mut transaction = Transaction::read_only(self.kept.clone());
        let mut graph = Graph::open(&mut transaction).await?;
        self.plan.install_tables(&mut graph);
        // Each deleted node is a scan of every edge table.
        for keys in page.chunks(if table.is_edge() { SCANNED_KEY_COUNT } else { PAGE_KEY_COUNT }) {
            keys.iter()
                .for_each(|(key, is_written)| graph.recheck_change(&table, key, *is_written));
            violations = graph.list_violations().await?;
            if !violations.is_empty() {
                break;
            }
            tokio::task::yield_now().await;
        }
        Ok((key_count, violations))
    }

    /// Returns, by their primary keys, the written edges of `page` whose leading node the result
    /// lacks. Those nodes ascend, so this is a merge join.
    async fn list_dangling_edges(
        &self,
        table: &TableSchema,
        direction: Direction,
        page: &Page,
    ) -> Result<Page> {
        let Some(endpoints) = table.endpoints else { return Ok(Page::new()) };
        let mut edges = Vec::with_capacity(page.len());
        for (key, _) in page.iter().filter(|(_, is_written)| *is_written) {
            edges.push((table.split_edge_key(direction, key)?[0], key));
        }
        let groups = Vec::from_iter(edges.chunk_by(|left, right| left.0 == right.0));
        let node_keys = Vec::from_iter(groups.iter().map(|group| group[0].0));
        let tree = endpoints.get_origin(direction).get_tree(Direction::Outgoing);
        let nodes = self.view_runs(tree).add_lower_layers(&self.kept, tree);
        let groups = groups.into_iter().zip(nodes.probe_entries(&node_keys).await?);
        let dangling = groups.filter(|(_, node)| !matches!(node, Some(Some(_))));
        let to_primary_key = |&(_, key): &(&[u8], &Bytes)| match direction {
            Direction::Outgoing => Ok((key.clone(), true)),
            Direction::Incoming => Ok((table.reverse_edge_key(direction, key)?, true)),
        };
        dangling.flat_map(|(group, _)| group).map(to_primary_key).collect()
    }
}
