//! Chooses the next request of a client.

use zograph::branches::OnConflict;
use zograph::load::LoadMode;

use super::{BRANCHES, Change, Guard, Session, Step};

/// What a client does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit,
    ReadLatest,
    ReadVersion,
    Fork,
    Delete,
    Restore,
    Merge,
    Load,
    Pin,
    Compact,
    Collect,
}

/// The shape of a workload.
#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    /// The relative frequency of each action.
    pub actions: Vec<(Action, u32)>,
    /// The number of distinct accounts: the fewer, the more conflicts.
    pub key_count: u64,
    /// The number of rows in the large table.
    pub filler_count: i64,
    /// Merges go in one direction per run, so that every merge has a single base.
    pub merges_into_main: bool,
    /// Replaces the default retention, under which nothing expires during a run.
    pub retention_s: Option<u64>,
    /// The longest delay between two actions of a client.
    pub max_think_time_ms: u64,
    /// The probability of each client fault: a cancellation, a delay in a proxy, a duplicate.
    pub fault_probability: f64,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            actions: vec![(Action::Commit, 1)],
            key_count: 8,
            filler_count: 0,
            merges_into_main: true,
            retention_s: None,
            max_think_time_ms: 100,
            fault_probability: 0.0,
        }
    }
}

impl Session {
    pub(super) fn generate_key(&self) -> i64 {
        self.random().sample_range(1..=self.options.key_count) as i64
    }

    /// Chooses among the branches that have ever existed.
    pub(super) fn choose_branch(&self) -> &'static str {
        let branch = self.random().choose_item(&BRANCHES);
        if self.cluster.store.get_version(branch) > 0 { branch } else { BRANCHES[0] }
    }

    /// Chooses a version that has the tables, usually a recent one.
    pub(super) fn choose_version(&self, branch: &str) -> u64 {
        let first = if branch == BRANCHES[0] { 2 } else { 1 };
        let last = self.cluster.store.get_version(branch).max(first);
        let max_age = self.random().choose_item(&[0, 0, 3, u64::MAX]);
        self.random().sample_range(last.saturating_sub(max_age).max(first)..=last)
    }

    /// Returns the branch and the payload of a write.
    pub(super) fn generate_write(&self, action: Action) -> (&'static str, Change) {
        let random = self.random();
        let [main, fork, second_fork] = BRANCHES;
        match action {
            // A source version must be published before the call, or its absence proves nothing.
            Action::Fork | Action::Merge if self.cluster.store.get_version(fork) == 0 => {
                (fork, Change::Fork { source: main, version: self.choose_version(main) })
            }
            Action::Fork => {
                let pairs = [(fork, main), (fork, main), (second_fork, fork), (second_fork, main)];
                let (branch, source) = random.choose_item(&pairs);
                (branch, Change::Fork { source, version: self.choose_version(source) })
            }
            Action::Load => {
                let mode = random.choose_item(&[
                    LoadMode::Upsert,
                    LoadMode::Upsert,
                    LoadMode::Insert,
                    LoadMode::Replace,
                ]);
                let id = self.generate_key();
                let link = (id, random.choose_item(&[id + 1, self.generate_key()]));
                let label = self.generate_number() as i64;
                (self.choose_branch(), Change::Load { mode, ids: [id, id + 1], link, label })
            }
            Action::Delete => (random.choose_item(&[fork, second_fork]), Change::Delete),
            Action::Restore => {
                let branch = self.choose_branch();
                (branch, Change::Restore { version: self.choose_version(branch) })
            }
            Action::Merge => {
                let (branch, source) =
                    if self.options.merges_into_main { (main, fork) } else { (fork, main) };
                let on_conflict =
                    random.choose_item(&[OnConflict::Fail, OnConflict::Source, OnConflict::Target]);
                (
                    branch,
                    Change::Merge { source, version: self.choose_version(source), on_conflict },
                )
            }
            _ => {
                let branch = self.choose_branch();
                (branch, self.generate_commit(branch))
            }
        }
    }

    pub(super) fn generate_commit(&self, branch: &str) -> Change {
        let random = self.random();
        let (id, version) = (self.generate_key(), self.choose_version(branch));
        let guard = match random.sample_index(16) {
            0 => Some(Guard::Version(version)),
            1 => Some(Guard::Exists { id, exists: random.sample_bool(0.5) }),
            2 => Some(Guard::Balance { id, balance: random.sample_range(0..=2) as i64 }),
            3 | 4 => Some(Guard::UnchangedSince { id, version }),
            _ => None,
        };
        let mut steps: Vec<_> =
            (0..random.sample_range(1..=3)).flat_map(|_| self.generate_steps()).collect();
        if self.options.filler_count > 0 && random.sample_bool(0.05) {
            let label = self.generate_number() as i64;
            steps.push(Step::Fill { row_count: self.options.filler_count, label });
        }
        Change::Commit { guard, steps }
    }

    fn generate_steps(&self) -> Vec<Step> {
        let random = self.random();
        let (id, to, label) =
            (self.generate_key(), self.generate_key(), self.generate_number() as i64);
        let from = id;
        let increment = |id, amount| Step::IncrementBalance { id, amount };
        match random.sample_index(16) {
            0 => vec![Step::UpsertAccount { id, label }],
            1 => vec![Step::InsertAccount { id, label }],
            2 => vec![Step::SetLabel { id, label }],
            3 => vec![Step::DeleteAccount { id, detach: false }],
            4 => vec![Step::DeleteAccount { id, detach: true }],
            5 | 6 => vec![Step::UpsertLink { from, to, label }],
            7 => vec![Step::DeleteLink { from, to }],
            8 => vec![Step::ReplaceLinks { from, to, label }],
            9..=11 => vec![increment(id, 1)],
            _ => vec![increment(from, -1), increment(to, 1), Step::UpsertLink { from, to, label }],
        }
    }
}
