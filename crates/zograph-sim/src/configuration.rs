//! Derives the settings of a run from its seed.
//!
//! Each run enables a random subset of the faults and actions, because some bugs need one of them
//! to be absent. Small limits make checkpoints, merges, throttling and eviction common.

use std::time::Duration;

use zograph_commit::NodeOptions;
use zograph_emulator::Profile;
use zograph_table::TableOptions;

use crate::environment::{ClusterOptions, NetworkFaults, Random, StoreFault};
use crate::faults::{Episode, FaultOptions};
use crate::workload::{Action, BRANCHES, CHAIN_BRANCHES, WorkloadOptions};

/// The number of actions that the clients of one run share.
const ACTION_COUNT: usize = 160;

/// The branches of a randomized run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Topology {
    /// `main` and at most two forks
    #[default]
    Flat,
    /// A chain of nine forks, with re-created names and merges in both directions, beside
    /// collections and backups
    Chain,
    /// Forks that are merged into `main`, soon deleted and created again, beside frequent collections
    Agents,
    /// Three branches that merge selected tables and all tables of each other
    Partial,
}

pub(crate) struct Configuration {
    pub(crate) cluster: ClusterOptions,
    pub(crate) workload: WorkloadOptions,
    pub(crate) faults: FaultOptions,
    pub(crate) client_count: usize,
    pub(crate) actions_per_client: usize,
    /// Clients stop, and faults heal, after at most this time.
    pub(crate) duration: Duration,
}

impl Configuration {
    pub(crate) fn generate(random: &Random, topology: Topology) -> Self {
        let client_count = random.choose_item(&[1, 2, 4, 8, 16]);
        let workload = match topology {
            Topology::Flat => generate_workload_options(random),
            Topology::Chain => generate_chain_options(random),
            Topology::Agents => generate_agent_options(random),
            Topology::Partial => generate_partial_merge_options(random),
        };
        let min_duration_ms = if topology == Topology::Flat { 5000 } else { 40_000 };
        let action_count = if workload.filler_count > 0 { ACTION_COUNT / 2 } else { ACTION_COUNT };
        Self {
            cluster: generate_cluster_options(random, workload.filler_count > 0),
            workload,
            faults: generate_fault_options(random),
            client_count,
            actions_per_client: action_count / client_count,
            duration: random.sample_duration(min_duration_ms..=90_000),
        }
    }
}

fn generate_cluster_options(random: &Random, has_large_table: bool) -> ClusterOptions {
    use Profile::{OneWritePerSecond, S3, S3Express, S3Measured};
    let server_count = random.choose_item(&[1, 2, 3, 3, 5]);
    let small_tables = TableOptions {
        block_rows: 4,
        filter_rows: 8,
        fragment_rows: 24,
        chunk_bytes: 400,
        whole_read_bytes: random.choose_item(&[0, 1 << 17]),
        ..TableOptions::default()
    };
    let has_small_tables = !has_large_table && random.sample_bool(0.3);
    let profile = random.choose_item(&[
        S3,
        S3,
        S3,
        S3Measured,
        S3Express,
        S3Express,
        OneWritePerSecond,
        Profile::None,
    ]);
    ClusterOptions {
        server_count,
        store_only_count: random.choose_item(&[0, 0, 0, 1, server_count]),
        profile,
        skips_clock_sample: random.sample_bool(0.3),
        node: NodeOptions {
            cache_bytes: if has_large_table {
                1 << 22
            } else {
                random.choose_item(&[1 << 14, 1 << 20])
            },
            checkpoint_intent_count: random.choose_item(&[4, 12, 40, 128]),
            cold_writes_per_thread_second: if has_small_tables { 0 } else { 2 },
            max_pending_requests: random.choose_item(&[1, 3, 8, 1000, 1000]),
            max_logged_commit_bytes: random.choose_item(&[0, 400, 4 << 20, 4 << 20]),
            ..NodeOptions::default()
        },
        table: if has_small_tables { small_tables } else { TableOptions::default() },
        hardware: None,
    }
}

/// Keeps each item's weight with probability 0.6, and sets it to 0 otherwise.
fn choose_subset<T: Copy>(random: &Random, items: &[(T, u32)]) -> Vec<(T, u32)> {
    items
        .iter()
        .map(|&(item, weight)| (item, weight * u32::from(random.sample_bool(0.6))))
        .collect()
}

fn generate_workload_options(random: &Random) -> WorkloadOptions {
    use Action::*;
    let mut actions = vec![(Commit, 60)];
    actions.extend(choose_subset(
        random,
        &[(ReadLatest, 15), (ReadVersion, 15), (Load, 4), (Compact, 2)],
    ));
    actions.extend(choose_subset(random, &[(Query, 20), (WriteQuery, 25)]));
    let has_schema_changes = random.sample_bool(0.6);
    if has_schema_changes {
        actions.extend(choose_subset(random, &[(AlterColumn, 12), (WriteNotes, 12)]));
        actions.push((AlterIndex, 8));
    }
    let retention_s = random.choose_item(&[None, None, None, Some(0), Some(0), Some(5)]);
    if retention_s.is_some() {
        actions.extend([(Collect, 4), (RaiseRetention, 1), (Pin, random.choose_item(&[0, 3]))]);
    }
    actions.push((Backup, random.choose_item(&[0, 0, 6])));
    let has_forks = random.sample_bool(0.5);
    if has_forks {
        actions.push((Fork, 8));
        actions.extend(choose_subset(random, &[(Delete, 4), (Restore, 3), (Revert, 3)]));
        actions.push((Merge, random.choose_item(&[0, 10, 10, 40])));
        actions.push((CrossMerge, random.choose_item(&[0, 0, 20])));
    }
    let [main, fork, second_fork] = BRANCHES;
    let pairs = [
        (main, fork),
        (fork, main),
        (main, second_fork),
        (second_fork, main),
        (fork, second_fork),
        (second_fork, fork),
    ];
    WorkloadOptions {
        actions,
        branches: &BRANCHES,
        key_count: random.choose_item(&[2, 6, 20]),
        // Above 1,000 changed rows a merge adopts files, and above 5,000 it is a job. Above
        // 10,000 rows an index is built by a job.
        filler_count: match random.sample_index(100) {
            0..=2 if has_forks => 1100,
            3 if has_forks => 5100,
            4 | 5 if has_schema_changes => 10_100,
            _ => 0,
        },
        retention_s,
        has_released_bases: false,
        merge_pairs: pairs[random.choose_item(&[0..1, 1..2, 0..2, 0..2, 0..6])].to_vec(),
        max_think_time_ms: random.choose_item(&[10, 300, 8000]),
        fault_probability: random.choose_item(&[0.0, 0.03, 0.2]),
    }
}

fn generate_chain_options(random: &Random) -> WorkloadOptions {
    use Action::*;
    let mut options = generate_workload_options(random);
    let branch_actions = [
        (Fork, 50),
        (Delete, 8),
        (Merge, 50),
        (CrossMerge, 6),
        (Collect, 10),
        (Backup, 6),
        (Compact, 4),
    ];
    options.actions.retain(|(action, _)| branch_actions.iter().all(|(other, _)| other != action));
    options.actions.extend(branch_actions);
    // A distance of 1 pairs each fork with its source.
    let max_distance = random.choose_item(&[1, 3, CHAIN_BRANCHES.len()]);
    let pairs = (1..=max_distance).flat_map(|distance| {
        CHAIN_BRANCHES.into_iter().zip(CHAIN_BRANCHES.into_iter().skip(distance))
    });
    WorkloadOptions {
        branches: &CHAIN_BRANCHES,
        merge_pairs: pairs.flat_map(|(first, second)| [(first, second), (second, first)]).collect(),
        retention_s: options.retention_s.or(Some(0)),
        max_think_time_ms: options.max_think_time_ms.min(1000),
        ..options
    }
}

fn generate_partial_merge_options(random: &Random) -> WorkloadOptions {
    use Action::*;
    let mut options = generate_workload_options(random);
    let branch_actions = [(Fork, 12), (Merge, 20), (PartialMerge, 60), (CrossMerge, 6)];
    options.actions.retain(|(action, _)| branch_actions.iter().all(|(other, _)| other != action));
    options.actions.extend(branch_actions);
    let pairs = BRANCHES.into_iter().flat_map(|branch| BRANCHES.map(|source| (branch, source)));
    WorkloadOptions {
        merge_pairs: pairs.filter(|(branch, source)| branch != source).collect(),
        filler_count: options.filler_count.max(3),
        max_think_time_ms: options.max_think_time_ms.min(1000),
        ..options
    }
}

/// Most names are deleted most of the time, so that collections finalize them during the faults.
fn generate_agent_options(random: &Random) -> WorkloadOptions {
    use Action::*;
    let [main, forks @ ..] = CHAIN_BRANCHES;
    WorkloadOptions {
        actions: vec![
            (Commit, 15),
            (ReadVersion, 10),
            (Fork, 20),
            (Delete, 50),
            (Merge, 30),
            (Collect, 20),
            (Backup, 3),
            (RaiseRetention, 1),
            (Pin, 1),
        ],
        merge_pairs: forks.map(|fork| (main, fork)).to_vec(),
        max_think_time_ms: random.choose_item(&[1000, 4000]),
        ..generate_chain_options(random)
    }
}

fn generate_fault_options(random: &Random) -> FaultOptions {
    let sample_probability = || random.choose_item(&[0.0, 0.0, 0.02, 0.2]);
    FaultOptions {
        episodes: choose_subset(random, &Episode::ALL.map(|episode| (episode, 1))),
        max_episode_interval_ms: random.choose_item(&[1000, 4000, 15_000]),
        store_faults: choose_subset(random, &StoreFault::TRANSIENT.map(|fault| (fault, 1))),
        store_fault_probability: random.choose_item(&[0.0, 0.01, 0.05, 0.25]),
        network: NetworkFaults {
            loss: sample_probability(),
            duplication: sample_probability(),
            delay: sample_probability(),
        },
        stall_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.02]),
    }
}
