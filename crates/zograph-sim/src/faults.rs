//! Injects faults at random until the run heals.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::environment::{
    Cluster, NetworkFaults, Partition, ProcessId, Random, StoreFault, StoreOperation, StoreRequest,
};
use crate::workload::BRANCHES;

/// A fault with a start and an end. Most aim at a committer or a follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Episode {
    Crash,
    /// A crash of any process, just before or just after it sends a write to the store.
    CrashAtWrite,
    Pause,
    PauseAtWrite,
    GracefulRestart,
    /// Some directions between one server and the others fail.
    Partition,
    /// Some or all requests of one server to the store fail in one way.
    StoreCutoff,
    /// The same for all processes.
    StoreOutage,
    ClockJump,
}

impl Episode {
    pub(crate) const ALL: [Self; 9] = [
        Self::Crash,
        Self::CrashAtWrite,
        Self::Pause,
        Self::PauseAtWrite,
        Self::GracefulRestart,
        Self::Partition,
        Self::StoreCutoff,
        Self::StoreOutage,
        Self::ClockJump,
    ];
}

#[derive(Clone, Debug)]
pub(crate) struct FaultOptions {
    pub(crate) episodes: Vec<(Episode, u32)>,
    pub(crate) max_episode_interval_ms: u64,
    pub(crate) store_faults: Vec<(StoreFault, u32)>,
    pub(crate) store_fault_probability: f64,
    pub(crate) network: NetworkFaults,
    pub(crate) stall_probability: f64,
}

/// Gives every matching request one fault. `None` matches everything.
#[derive(Clone, Copy, PartialEq, Eq)]
struct StoreRule {
    process: Option<ProcessId>,
    operation: Option<StoreOperation>,
    fault: StoreFault,
}

/// Crashes or pauses the process that sends a later write.
struct Trigger {
    skipped_write_count: u64,
    is_crash: bool,
    target_process: oneshot::Sender<ProcessId>,
}

#[derive(Default)]
struct StoreFaults {
    rules: Vec<StoreRule>,
    triggers: Vec<Trigger>,
}

pub(crate) struct FaultInjector {
    cluster: Arc<Cluster>,
    options: FaultOptions,
    store_faults: Arc<Mutex<StoreFaults>>,
    /// Every running episode holds a receiver.
    is_healed: watch::Sender<bool>,
}

impl FaultInjector {
    /// Starts the faults of single requests and messages.
    pub(crate) fn start(cluster: Arc<Cluster>, options: FaultOptions) -> Arc<Self> {
        cluster.network.set_faults(options.network);
        cluster.simulator.set_stall_probability(options.stall_probability);
        let store_faults = Arc::<Mutex<StoreFaults>>::default();
        let injector =
            Self { cluster, options, store_faults, is_healed: watch::Sender::new(false) };
        injector.install_interceptor();
        Arc::new(injector)
    }

    /// Starts the episodes.
    pub(crate) fn start_episodes(self: &Arc<Self>) {
        let injector = self.clone();
        self.cluster.simulator.spawn_detached(async move {
            let (simulator, options) = (&injector.cluster.simulator, &injector.options);
            while let Some(episode) = simulator.random().choose_weighted(&options.episodes)
                && !injector.sleep_unless_healed(100, options.max_episode_interval_ms).await
            {
                simulator.count_events(format!("episode/{episode:?}"), 1);
                let (injector, guard) = (injector.clone(), injector.is_healed.subscribe());
                simulator.spawn_detached(async move {
                    injector.run_episode(episode).await;
                    drop(guard);
                });
            }
        });
    }

    /// Ends every fault, and returns when all servers are running. Late requests may still land.
    pub(crate) async fn heal(&self) {
        tracing::info!("heal");
        self.is_healed.send_replace(true);
        self.cluster.store.clear_interceptor();
        self.cluster.network.heal();
        self.cluster.simulator.set_stall_probability(0.0);
        self.store_faults.lock().triggers.clear();
        self.is_healed.closed().await;
    }

    fn random(&self) -> &Random {
        self.cluster.simulator.random()
    }

    /// Returns whether the run has healed.
    async fn sleep_unless_healed(&self, min_ms: u64, max_ms: u64) -> bool {
        let mut is_healed = self.is_healed.subscribe();
        let duration = self.random().sample_duration(min_ms..=max_ms);
        timeout(duration, is_healed.wait_for(|is_healed| *is_healed)).await.is_ok()
    }

    fn install_interceptor(&self) {
        let (simulator, options) = (self.cluster.simulator.clone(), self.options.clone());
        let store_faults = self.store_faults.clone();
        self.cluster.store.set_interceptor(move |request| {
            let (random, mut faults) = (simulator.random(), store_faults.lock());
            if let Some(trigger) = faults.take_trigger(request) {
                let _ = trigger.target_process.send(request.process);
                if trigger.is_crash {
                    simulator.crash_process(request.process);
                } else {
                    simulator.set_paused(request.process, true);
                }
                return random.choose_item(&[
                    None,
                    None,
                    Some(StoreFault::Drop),
                    Some(StoreFault::ApplyLate),
                ]);
            }
            let rule = faults.rules.iter().find(|rule| {
                rule.process.is_none_or(|process| process == request.process)
                    && rule.operation.is_none_or(|operation| operation == request.operation)
            });
            rule.map(|rule| rule.fault).or_else(|| {
                let has_fault = random.sample_bool(options.store_fault_probability);
                has_fault.then(|| random.choose_weighted(&options.store_faults))?
            })
        });
    }

    async fn run_episode(&self, episode: Episode) {
        let (cluster, random) = (&self.cluster, self.random());
        let committer =
            cluster.find_committer(random.choose_item(&[BRANCHES[0], BRANCHES[0], BRANCHES[1]]));
        let followers = cluster.list_followers();
        let index = if !followers.is_empty() && random.sample_bool(0.75) {
            cluster.simulator.count_events(format!("follower_episode/{episode:?}"), 1);
            Some(random.choose_item(&followers))
        } else {
            committer.filter(|_| random.sample_bool(0.8))
        };
        let index = index.unwrap_or_else(|| random.sample_index(cluster.count_servers()));
        let server = cluster.get_server(index);
        tracing::info!(?episode, index, "episode");
        match episode {
            Episode::Crash => self.crash_process(server.process).await,
            Episode::Pause => self.pause_process(server.process).await,
            Episode::CrashAtWrite | Episode::PauseAtWrite => {
                let (target_process, receiver) = oneshot::channel();
                let is_crash = episode == Episode::CrashAtWrite;
                let trigger = Trigger {
                    skipped_write_count: random.sample_range(0..=8),
                    is_crash,
                    target_process,
                };
                if !*self.is_healed.borrow() {
                    self.store_faults.lock().triggers.push(trigger);
                    match receiver.await {
                        Ok(process) if is_crash => self.crash_process(process).await,
                        Ok(process) => self.pause_process(process).await,
                        Err(_) => {}
                    }
                }
            }
            Episode::GracefulRestart => {
                let close = server.call(|database| async move { database.close().await });
                let _ = timeout(Duration::from_secs(15), close).await;
                self.crash_process(server.process).await;
            }
            Episode::Partition => self.partition_server(index).await,
            Episode::StoreCutoff => self.fail_store_requests(Some(server.process)).await,
            Episode::StoreOutage => self.fail_store_requests(None).await,
            Episode::ClockJump => {
                let offset_ms = random.choose_item(&[-1, 0, 1])
                    * cluster.get_max_clock_error().as_millis() as i64;
                cluster.simulator.set_clock_offset(server.process, offset_ms);
            }
        }
    }

    async fn crash_process(&self, process: ProcessId) {
        self.cluster.simulator.crash_process(process);
        self.sleep_unless_healed(1, 5000).await;
        let mut indexes = 0..self.cluster.count_servers();
        if let Some(index) =
            indexes.find(|&index| self.cluster.get_server(index).process == process)
        {
            self.cluster.restart_server(index);
        }
    }

    async fn pause_process(&self, process: ProcessId) {
        self.cluster.simulator.set_paused(process, true);
        self.sleep_unless_healed(200, 40_000).await;
        self.cluster.simulator.set_paused(process, false);
    }

    async fn partition_server(&self, index: usize) {
        let (network, random) = (&self.cluster.network, self.random());
        let partition = random.choose_item(&[Partition::Silent, Partition::Refusing]);
        let directions: Vec<_> = (0..self.cluster.count_servers())
            .flat_map(|other| [(index, other), (other, index)])
            .filter(|_| random.sample_bool(0.6))
            .collect();
        directions.iter().for_each(|&(from, to)| network.set_partition(from, to, Some(partition)));
        self.sleep_unless_healed(200, 30_000).await;
        directions.iter().for_each(|&(from, to)| network.set_partition(from, to, None));
    }

    async fn fail_store_requests(&self, process: Option<ProcessId>) {
        use StoreOperation::{Get, List, Put, Swap};
        let operation =
            self.random().choose_item(&[None, None, Some(Get), Some(List), Some(Put), Some(Swap)]);
        let rule = StoreRule {
            process,
            operation,
            fault: self.random().choose_item(&StoreFault::TRANSIENT),
        };
        self.store_faults.lock().rules.push(rule);
        self.sleep_unless_healed(100, 40_000).await;
        self.store_faults.lock().rules.retain(|other| *other != rule);
    }
}

impl StoreFaults {
    fn take_trigger(&mut self, request: &StoreRequest<'_>) -> Option<Trigger> {
        if matches!(request.operation, StoreOperation::Get | StoreOperation::List) {
            return None;
        }
        let count = &mut self.triggers.last_mut()?.skipped_write_count;
        *count = count.wrapping_sub(1);
        self.triggers.pop_if(|trigger| trigger.skipped_write_count == u64::MAX)
    }
}
