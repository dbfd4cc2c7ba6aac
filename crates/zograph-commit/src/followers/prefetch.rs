//! Keeps a follower's cache warm across checkpoints and merges.
//!
//! Both replace layers that the follower has in memory by new files. A follower defers such edits,
//! reads the new files in the background, and only then applies them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::time::sleep;
use zograph_store::boxed_future;
use zograph_table::{KeyRange, Layer, Run, ScanOptions, TableStore};

use super::Followers;
use crate::format::is_system_tree;
use crate::{Result, Snapshot};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_RUN_COUNT: usize = 4;
/// All followers prefetch the same files at the same time, over the links that commits need.
const STORED_BYTES_PER_S: f64 = 4e6;
/// Each round reads the files that have appeared during the previous one.
const MAX_ROUND_COUNT: usize = 3;
/// The stored bytes of one prefetch are at most this fraction of the cache. Blocks grow several
/// times when they are decoded.
const CACHE_SHARE_DIVISOR: u64 = 16;
/// One key in this many is looked up, which loads the filters.
const PAGE_LENGTH: usize = 2048;

fn list_runs(layers: &[Layer]) -> impl Iterator<Item = &Run> {
    layers.iter().filter_map(|it| if let Layer::Run(run) = it { Some(run) } else { None })
}

async fn prefetch_run(tables: &TableStore, run: Run) -> Result<()> {
    let layers = [Layer::Run(run)];
    let mut scanner = tables.scan(&layers, KeyRange::all(), u64::MAX, ScanOptions::default());
    while let Some(entry) = scanner.next_page(PAGE_LENGTH).await?.pop() {
        tables.get(&layers, &entry.key, u64::MAX).await?;
    }
    Ok(())
}

impl Followers {
    /// Never returns.
    #[boxed_future]
    pub(super) async fn prefetch_new_runs(&self) {
        loop {
            sleep(CHECK_INTERVAL).await;
            let Some(published) = self.view.get_published() else { continue };
            if !published.has_many_deferred_edits() {
                continue;
            }
            // The standby's samples warm its cache, with only the blocks that validation reads.
            if self.load.lock().has_recent_reads() {
                self.prefetch_runs(&published.snapshot).await;
            }
            self.view.retire_layers().await;
        }
    }

    /// Reads the smallest of the runs that deferred edits introduce into the trees of `snapshot` that
    /// are being read.
    async fn prefetch_runs(&self, snapshot: &Snapshot) {
        let (tables, trees) = (&self.scope.context.tables, &snapshot.layout.trees);
        let mut known_runs = BTreeSet::from_iter(
            trees.values().flat_map(|tree| list_runs(&tree.layers)).map(Run::id),
        );
        let read_trees = trees.iter().filter(|(id, tree)| match list_runs(&tree.layers).next() {
            Some(_) => list_runs(&tree.layers).any(|run| tables.has_cached_index(run)),
            None => !is_system_tree(**id),
        });
        let read_trees = Vec::from_iter(read_trees.map(|(id, _)| *id));
        let mut remaining_bytes =
            tables.get_cache_statistics().capacity_bytes / CACHE_SHARE_DIVISOR;
        for _ in 0..MAX_ROUND_COUNT {
            let Some(published) = self.view.get_published() else { return };
            let exact = published.get_exact_snapshot();
            let trees = read_trees.iter().filter_map(|id| exact.layout.trees.get(id));
            let runs = trees.flat_map(|tree| list_runs(&tree.layers));
            let mut runs = Vec::from_iter(runs.filter(|run| known_runs.insert(run.id())).cloned());
            runs.sort_by_key(Run::stored_bytes);
            runs.retain(|run| {
                let remainder = remaining_bytes.checked_sub(run.stored_bytes());
                remainder.inspect(|&bytes| remaining_bytes = bytes).is_some()
            });
            let tables = tables.clone();
            // A failure only leaves a block to the first read that needs it.
            let prefetch = async move {
                let prefetch = |run| async { drop(prefetch_run(&tables, run).await) };
                let pace = |run: Run| {
                    let duration_s = run.stored_bytes() as f64 / STORED_BYTES_PER_S;
                    sleep(Duration::from_secs_f64(duration_s)).map(|()| run)
                };
                stream::iter(runs)
                    .then(pace)
                    .for_each_concurrent(CONCURRENT_RUN_COUNT, prefetch)
                    .await;
            };
            self.scope.context.pools.reads.spawn(prefetch).await;
        }
    }
}
