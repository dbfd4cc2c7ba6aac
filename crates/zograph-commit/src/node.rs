//! One process's access to a database: its branches, caches and roles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;
use zograph_store::{Runtime, Store};
use zograph_table::{DiskCache, TableOptions, TableStore};

use crate::branch::{REQUEST_TIMEOUT, retry_after_missing_file};
use crate::identity::Identity;
use crate::reader::{HistoryCache, ReadQuota};
use crate::state::MemoryBudget;
use crate::statistics::Counters;
use crate::{Branch, BranchName, Evaluator, NodeStatistics, Result, Transport, peer};

/// The memory that the states of unused branches may hold.
const MAX_IDLE_BRANCH_BYTES: u64 = 192 << 20;

const EVICTION_INTERVAL: Duration = Duration::from_secs(1);

/// The settings of a [`Node`].
#[derive(Clone)]
pub struct NodeOptions {
    /// Where peers reach this process. Without it, they submit their requests through the store.
    pub address: Option<String>,
    /// How this process reaches peers. Without it, it submits its requests through the store.
    pub transport: Option<Arc<dyn Transport>>,
    /// The capacity of the block cache.
    pub cache_bytes: u64,
    /// Keeps the blocks read on local disk too; four times the cache's size saved 77% of the store
    /// requests of Zipf reads. Off by default, because it needs a disk, and a server that reads
    /// little never fills it. Turn it on if one server makes many reads of data that exceeds its
    /// memory. See `journal/block-cache.md`.
    pub disk_cache: Option<DiskCache>,
    /// A checkpoint is taken after this many intents, which a new reader would have to fetch.
    pub checkpoint_intent_count: usize,
    /// The number of requests that this process queues as the committer of one branch.
    pub max_pending_requests: usize,
    /// A commit that produces more bytes stores its rows as runs before it is sequenced, and the log
    /// refers to them. See `journal/isolation.md`.
    pub max_logged_commit_bytes: usize,
    /// Trades store requests against commit latency.
    pub publishing: PublishOptions,
    /// Whether a process that rarely reads a busy branch sends its reads to the committer instead
    /// of following the log. `journal/read-forwarding.md` has the gains and the costs.
    pub forwards_reads: bool,
    /// Where committers, heavy evaluations and forwarded reads run. Without it, they use the runtime of the store.
    pub thread_pools: Option<ThreadPools>,
}

/// Keeps a flood of requests, or a slow one, from delaying the commits of every other process.
#[derive(Clone)]
pub struct ThreadPools {
    /// Runs the committers of this process.
    pub commits: Runtime,
    /// Runs the reads that other processes forward.
    pub reads: Runtime,
    /// Runs the evaluations that need more than about a millisecond.
    pub evaluations: Runtime,
    /// The number of threads of `evaluations`.
    pub thread_count: usize,
}

/// How a committer spends store requests to cut latency. The defaults spend under one put a commit;
/// `journal/commit-latency.md` has the gain and the cost of each setting.
#[derive(Clone, Copy, Debug)]
pub struct PublishOptions {
    /// The time between intent puts, in median put latencies.
    pub intent_spacing: f64,
    /// Whether an intent repeats the earlier batches that are not yet durable.
    pub repeats_batches: bool,
    /// When a slow swap is raced by another, in median put latencies.
    pub swap_hedge_delay: f64,
    /// Whether the head is read while a swap is in flight, to learn its success early.
    pub probes_head: bool,
}

impl Default for PublishOptions {
    fn default() -> Self {
        Self {
            intent_spacing: 0.4,
            repeats_batches: true,
            swap_hedge_delay: 0.6,
            probes_head: true,
        }
    }
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            address: None,
            transport: None,
            cache_bytes: 256 << 20,
            disk_cache: None,
            checkpoint_intent_count: 128,
            max_pending_requests: 24_576,
            max_logged_commit_bytes: 4 << 20,
            publishing: PublishOptions::default(),
            forwards_reads: true,
            thread_pools: None,
        }
    }
}

/// What all branches of a node share.
pub(crate) struct Context {
    pub(crate) store: Store,
    pub(crate) tables: TableStore,
    pub(crate) evaluator: Arc<dyn Evaluator>,
    pub(crate) options: NodeOptions,
    pub(crate) counters: Counters,
    pub(crate) history: HistoryCache,
    pub(crate) identity: Identity,
    pub(crate) pools: ThreadPools,
    pub(crate) read_quota: ReadQuota,
    pub(crate) evaluation_memory: Arc<MemoryBudget>,
    /// Identifies this process.
    pub(crate) nonce: u64,
    pub(crate) is_shut_down: AtomicBool,
    pub(crate) last_shed_write: Mutex<Option<Instant>>,
}

struct OpenBranches {
    /// Each branch with the time of its last use.
    by_name: BTreeMap<String, (Branch, Instant)>,
    next_eviction: Instant,
}

/// A process's handle to one database. Cheap to clone.
#[derive(Clone)]
pub struct Node {
    pub(crate) context: Arc<Context>,
    branches: Arc<Mutex<OpenBranches>>,
}

impl Node {
    /// Creates a node. It makes no request until a branch is used.
    pub fn new(store: Store, evaluator: Arc<dyn Evaluator>, options: NodeOptions) -> Self {
        let (cache_bytes, disk_cache) = (options.cache_bytes, options.disk_cache.clone());
        let tables =
            TableStore::with_disk_cache(store, cache_bytes, TableOptions::default(), disk_cache);
        Self::with_tables(tables, evaluator, options)
    }

    /// Like [`new`](Self::new), on a table store with its own cache and size limits.
    pub fn with_tables(
        tables: TableStore,
        evaluator: Arc<dyn Evaluator>,
        options: NodeOptions,
    ) -> Self {
        let store = tables.store().clone();
        let shared_pools = || {
            let [commits, reads, evaluations] = [(); 3].map(|()| store.runtime().clone());
            let thread_count = Handle::try_current().map_or(1, |it| it.metrics().num_workers());
            ThreadPools { commits, reads, evaluations, thread_count }
        };
        let context = Context {
            pools: options.thread_pools.clone().unwrap_or_else(shared_pools),
            read_quota: ReadQuota::default(),
            evaluation_memory: Arc::default(),
            nonce: store.runtime().generate_u64(),
            store,
            tables,
            evaluator,
            options,
            counters: Counters::default(),
            history: HistoryCache::default(),
            identity: Identity::default(),
            is_shut_down: AtomicBool::new(false),
            last_shed_write: Mutex::default(),
        };
        let branches = OpenBranches { by_name: BTreeMap::new(), next_eviction: Instant::now() };
        Self { context: Arc::new(context), branches: Arc::new(Mutex::new(branches)) }
    }

    /// The object store.
    pub fn store(&self) -> &Store {
        &self.context.store
    }

    /// The reader and writer of runs.
    pub fn tables(&self) -> &TableStore {
        &self.context.tables
    }

    /// Returns the handle of a branch name, whether or not the branch exists.
    pub fn get_branch(&self, name: &str) -> Result<Branch> {
        let now = Instant::now();
        let mut branches = self.branches.lock();
        if now >= branches.next_eviction {
            branches.next_eviction = now + EVICTION_INTERVAL;
            branches.evict_idle_branches();
        }
        if let Some((branch, last_use)) = branches.by_name.get_mut(name) {
            *last_use = now;
            return Ok(branch.clone());
        }
        let branch = Branch::new(self.context.clone(), BranchName::new(name)?);
        branches.by_name.insert(name.to_owned(), (branch.clone(), now));
        Ok(branch)
    }

    /// Whether a write has been refused for overload within a second, so that
    /// [`Branch::check_write_capacity`] is worth its cost.
    pub fn is_shedding_writes(&self) -> bool {
        self.context.last_shed_write.lock().is_some_and(|time| time.elapsed().as_secs() < 1)
    }

    /// Answers a message that a peer's [`Transport`] sent.
    pub async fn handle_peer_request(&self, request: Bytes) -> Bytes {
        let find_branch = |name: &str| Some(self.branches.lock().by_name.get(name)?.0.clone());
        peer::handle_request(request, find_branch).await
    }

    /// Runs `read`, which may use several branches, and repeats it as [`Branch::read`] does if the
    /// collector has deleted a file that it needed.
    pub async fn retry_read<T, F>(&self, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        retry_after_missing_file(|| Box::pin(read()), || self.refresh_snapshots()).await
    }

    /// Makes later snapshots of every recently used branch refer to the latest files of their
    /// versions.
    pub async fn refresh_snapshots(&self) {
        let is_recent = |entry: &&(Branch, Instant)| entry.1.elapsed() < REQUEST_TIMEOUT;
        let recent: Vec<_> =
            self.branches.lock().by_name.values().filter(is_recent).cloned().collect();
        join_all(recent.iter().map(|(branch, _)| branch.refresh_snapshots())).await;
    }

    /// Finishes the accepted requests and gives up every committer role, so that other processes
    /// need not wait for a timeout. Later writes only succeed through another committer.
    pub async fn shut_down(&self) {
        self.context.is_shut_down.store(true, Ordering::SeqCst);
        join_all(self.list_open_branches().iter().map(Branch::release_role)).await;
    }

    /// Returns the counters and the present roles.
    pub fn get_statistics(&self) -> NodeStatistics {
        let mut statistics = self.context.counters.read();
        for branch in self.list_open_branches() {
            if let Some(committer) = branch.0.role.get_committer() {
                statistics.committer_branches.push(branch.name().to_string());
                statistics.pending_request_count += committer.count_pending() as u64;
                statistics.compaction_backlog += committer.count_unmerged_runs() as u64;
            }
        }
        statistics
    }

    fn list_open_branches(&self) -> Vec<Branch> {
        self.branches.lock().by_name.values().map(|(branch, _)| branch.clone()).collect()
    }
}

impl OpenBranches {
    /// Drops the least recently used branches that nothing refers to, beyond the memory limit.
    fn evict_idle_branches(&mut self) {
        let idle = self.by_name.iter().filter(|(_, (branch, _))| Arc::strong_count(&branch.0) == 1);
        let mut idle: Vec<_> = idle.collect();
        idle.sort_by_key(|(_, (_, last_use))| std::cmp::Reverse(*last_use));
        let mut total_bytes = 0;
        let evicted = idle.into_iter().enumerate().filter_map(|(index, (name, (branch, _)))| {
            total_bytes += branch.0.view.get_byte_count();
            (index > 0 && total_bytes > MAX_IDLE_BRANCH_BYTES).then(|| name.clone())
        });
        for name in evicted.collect::<Vec<_>>() {
            self.by_name.remove(&name);
        }
    }
}
