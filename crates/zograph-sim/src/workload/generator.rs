//! Chooses the next request of a client.

use zograph::branches::OnConflict;
use zograph::load::LoadMode;

use super::{
    BRANCHES, CHAIN_BRANCHES, Change, Guard, Query, Session, Statement, Step, Table, TableGroup,
    Update,
};

/// The names of the columns that schema changes add, drop and rename.
const ADDED_COLUMNS: [&str; 2] = ["score", "rank"];

/// What a client does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit,
    ReadLatest,
    ReadVersion,
    /// A query that only reads.
    Query,
    /// A query that writes rows.
    WriteQuery,
    /// Adds, drops or renames a column.
    AlterColumn,
    /// Creates or drops an index.
    AlterIndex,
    /// Creates, drops or writes the table of notes.
    WriteNotes,
    Fork,
    Delete,
    Restore,
    Revert,
    Merge,
    PartialMerge,
    /// Merges two branches into each other at once, so that their next merge has two bases.
    CrossMerge,
    Load,
    Pin,
    Compact,
    Collect,
    Backup,
    /// Raises the retention for some seconds, once in a run.
    RaiseRetention,
}

/// The shape of a workload.
#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    /// The relative frequency of each action.
    pub actions: Vec<(Action, u32)>,
    /// The branch names, `main` first. With [`CHAIN_BRANCHES`], most forks extend one chain.
    pub branches: &'static [&'static str],
    /// The number of distinct accounts: the fewer, the more conflicts.
    pub key_count: u64,
    /// The number of rows in the large table.
    pub filler_count: i64,
    /// The target and the source of each possible merge. With several, merges can have several bases.
    pub merge_pairs: Vec<(&'static str, &'static str)>,
    /// Replaces the default retention, under which nothing expires during a run.
    pub retention_s: Option<u64>,
    /// Whether a scripted scenario releases the base of several merge bases, as the collector of
    /// release 0.1.0 did. Only then may a merge be refused for its expiry.
    pub has_released_bases: bool,
    /// The longest delay between two actions of a client.
    pub max_think_time_ms: u64,
    /// The probability of each client fault: a cancellation, a delay in a proxy, a duplicate.
    pub fault_probability: f64,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            actions: vec![(Action::Commit, 1)],
            branches: &BRANCHES,
            key_count: 8,
            filler_count: 0,
            merge_pairs: Vec::new(),
            retention_s: None,
            has_released_bases: false,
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
        let branch = self.random().choose_item(self.options.branches);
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
        let on_conflict = self.choose_conflict_resolution();
        let has_chain = self.options.branches == CHAIN_BRANCHES;
        match action {
            Action::Fork if has_chain => self.generate_chain_fork(),
            Action::Delete if has_chain => {
                (random.choose_item(&CHAIN_BRANCHES[1..]), Change::Delete)
            }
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
            Action::Revert => {
                // Version 2 of `main` creates the tables that every read expects.
                let branch = self.choose_branch();
                (
                    branch,
                    Change::Revert { version: self.choose_version(branch).max(3), on_conflict },
                )
            }
            Action::WriteQuery => (self.choose_branch(), Change::Statement(self.generate_update())),
            Action::AlterColumn => {
                (self.choose_branch(), Change::Statement(self.generate_column_change()))
            }
            Action::AlterIndex => {
                let (table, column) = self.choose_column();
                let statement = match random.sample_bool(0.7) {
                    true => Statement::CreateIndex { table, column },
                    false => Statement::DropIndex { table, column },
                };
                (self.choose_branch(), Change::Statement(statement))
            }
            Action::WriteNotes => {
                let write = self.generate_row_write(Table::Note);
                let steps = match random.sample_index(8) {
                    0 | 1 => vec![Step::CreateNotes, write],
                    2 => vec![Step::DropNotes],
                    3 => vec![Step::DropNotes, Step::CreateNotes, write],
                    _ => vec![write],
                };
                (self.choose_branch(), Change::Commit { guard: None, steps })
            }
            Action::PartialMerge => match self.generate_write(Action::Merge) {
                (branch, Change::Merge { source, version, on_conflict }) => {
                    let group = random.choose_item(&TableGroup::SELECTABLE);
                    (branch, Change::PartialMerge { source, version, on_conflict, group })
                }
                fork => fork,
            },
            Action::Merge => {
                let (branch, source) = random.choose_item(&self.options.merge_pairs);
                if self.cluster.store.get_version(source) == 0 {
                    return self.generate_write(Action::Fork);
                }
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

    /// Returns the merges of the latest versions of two branches into each other.
    pub(super) fn generate_cross_merges(&self) -> Vec<(&'static str, Change)> {
        let (first, second) = self.random().choose_item(&self.options.merge_pairs);
        let generate_merge = |(branch, source)| match self.cluster.store.get_version(source) {
            0 => self.generate_write(Action::Fork),
            version => (
                branch,
                Change::Merge { source, version, on_conflict: self.choose_conflict_resolution() },
            ),
        };
        [(first, second), (second, first)].map(generate_merge).into()
    }

    fn choose_conflict_resolution(&self) -> OnConflict {
        self.random().choose_item(&[OnConflict::Fail, OnConflict::Source, OnConflict::Target])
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
        if self.options.filler_count > 0 {
            steps.push(self.generate_row_write(Table::Filler));
        }
        if self.has_action(Action::AlterColumn) && random.sample_bool(0.15) {
            let (column, value) =
                (random.choose_item(&ADDED_COLUMNS), self.generate_number() as i64);
            steps.push(Step::IncrementBalance { id, amount: 0 });
            steps.push(Step::SetValue { id, column, value });
        }
        Change::Commit { guard, steps }
    }

    pub(super) fn generate_query(&self) -> Query {
        let (random, (table, column)) = (self.random(), self.choose_column());
        match random.sample_index(8) {
            0 => Query::ListIndexes,
            1 => Query::Explain { table, column },
            2 | 3 => {
                Query::Traverse { id: self.generate_key(), is_outgoing: random.sample_bool(0.5) }
            }
            _ => Query::Select { table, column, min: random.choose_item(&[-1000, 1, 100]) },
        }
    }

    /// Returns whether clients perform `action` in this run.
    pub fn has_action(&self, action: Action) -> bool {
        self.options.actions.iter().any(|&(other, weight)| other == action && weight > 0)
    }

    /// Chooses a column that may not exist.
    fn choose_column(&self) -> (Table, &'static str) {
        let weigh = |is_used: bool, weight: u32| weight * u32::from(is_used);
        let added_weight = weigh(self.has_action(Action::AlterColumn), 1);
        let columns = [
            ((Table::Account, "balance"), 2),
            ((Table::Account, "label"), 1),
            ((Table::Link, "label"), 1),
            ((Table::Account, ADDED_COLUMNS[0]), added_weight),
            ((Table::Account, ADDED_COLUMNS[1]), added_weight),
            ((Table::Filler, "label"), weigh(self.options.filler_count > 0, 10)),
            ((Table::Note, "label"), weigh(self.has_action(Action::WriteNotes), 2)),
        ];
        self.random().choose_weighted(&columns).unwrap_or(columns[0].0)
    }

    fn generate_update(&self) -> Statement {
        let (id, to, label) =
            (self.generate_key(), self.generate_key(), self.generate_number() as i64);
        let min = self.random().sample_range(0..=2) as i64;
        match self.random().sample_index(16) {
            0..=2 => Statement::Deposit { id, label },
            3..=5 => Statement::Transfer { from: id, to },
            6 | 7 => Statement::Connect { from: id, to, label },
            8 | 9 => Statement::LabelByBalance { min, label },
            10 => Statement::LabelReachable { id, label },
            11 => Statement::DeleteByBalance { min: min + 2 },
            12 | 13 => Statement::Job(Update::IncrementByBalance { min }),
            14 => Statement::Job(Update::LabelTargets { min, label }),
            _ => Statement::Job(Update::DeleteByBalance { min: min + 2 }),
        }
    }

    fn generate_column_change(&self) -> Statement {
        let random = self.random();
        let table =
            random.choose_item(&[Table::Account, Table::Account, Table::Account, Table::Link]);
        let index = random.sample_index(2);
        let (column, new_name) = (ADDED_COLUMNS[index], ADDED_COLUMNS[1 - index]);
        match random.sample_index(5) {
            0 | 1 => Statement::AddColumn { table, column },
            2 | 3 => Statement::DropColumn { table, column },
            _ => Statement::RenameColumn { table, column, new_name },
        }
    }

    fn generate_row_write(&self, table: Table) -> Step {
        let label = self.random().sample_bool(0.75).then(|| self.generate_number() as i64);
        Step::WriteRow { table, id: -self.generate_key(), label }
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
            2 => vec![Step::SetValue { id, column: "label", value: label }],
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
