//! Keeps a follower's cache warm across checkpoints and merges.
//!
//! Both replace layers that the follower has in memory by new files. A follower defers such edits,
//! reads the new files in the background, and only then applies them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use zograph_table::{KeyRange, Layer, Run, RunId, ScanOptions, TableStore};

use super::Followers;
use crate::{Result, Snapshot};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_RUN_COUNT: usize = 8;
/// Each round reads the files that have appeared during the previous one.
const MAX_ROUND_COUNT: usize = 3;
/// The stored bytes of one prefetch are at most this fraction of the cache. Blocks grow several
/// times when they are decoded.
const CACHE_SHARE_DIVISOR: u64 = 16;
/// One key in this many is looked up, which loads the filters.
const PAGE_LENGTH: usize = 2048;

fn list_runs(snapshot: &Snapshot) -> impl Iterator<Item = &Run> {
    let layers = snapshot.layout.trees.values().flat_map(|tree| &tree.layers);
    layers.filter_map(|layer| if let Layer::Run(run) = layer { Some(run) } else { None })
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
    pub(super) async fn prefetch_new_runs(&self) {
        loop {
            sleep(CHECK_INTERVAL).await;
            let Some(published) = self.view.get_published() else { continue };
            if !published.has_many_deferred_edits() {
                continue;
            }
            // The standby's samples warm its cache, with only the blocks that validation reads.
            if self.load.lock().has_recent_reads() {
                self.prefetch_runs(list_runs(&published.snapshot).map(Run::id).collect()).await;
            }
            self.view.retire_layers().await;
        }
    }

    /// Reads the smallest of the runs that deferred edits introduce beside `known_runs`.
    async fn prefetch_runs(&self, mut known_runs: BTreeSet<RunId>) {
        let tables = &self.scope.context.tables;
        let mut remaining_bytes =
            tables.get_cache_statistics().capacity_bytes / CACHE_SHARE_DIVISOR;
        for _ in 0..MAX_ROUND_COUNT {
            let Some(published) = self.view.get_published() else { return };
            let exact = published.get_exact_snapshot();
            let mut runs = Vec::from_iter(
                list_runs(&exact).filter(|run| known_runs.insert(run.id())).cloned(),
            );
            runs.sort_by_key(Run::stored_bytes);
            runs.retain(|run| {
                let remainder = remaining_bytes.checked_sub(run.stored_bytes());
                remainder.inspect(|&bytes| remaining_bytes = bytes).is_some()
            });
            let tables = tables.clone();
            // A failure only leaves a block to the first read that needs it.
            let prefetch = async move {
                let prefetch = |run| async { drop(prefetch_run(&tables, run).await) };
                stream::iter(runs).for_each_concurrent(CONCURRENT_RUN_COUNT, prefetch).await;
            };
            self.scope.context.pools.reads.spawn(prefetch).await;
        }
    }
}
