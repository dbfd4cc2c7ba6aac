//! Compares random histories of schema changes, forks, merges, reverts and restores with a model
//! of the manual, and checks every kind of diff against their states.

mod changes;
mod history;
mod merge;
mod state;
mod view;
mod writes;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use serde_json::json;
use zograph::{Error, ErrorCode, Runtime};

use self::{
    history::{Base, Commit, History},
    merge::{Merger, Resolution},
    state::State,
    view::View,
    writes::{CommitBuilder, choose_index, choose_item},
};
use crate::harness::*;

const BRANCH_NAMES: [&str; 4] = ["main", "pr", "pr/1", "x"];
const RESOLUTIONS: [(&str, Resolution); 3] =
    [("fail", Resolution::Fail), ("source", Resolution::Source), ("target", Resolution::Target)];

#[derive(Clone, Copy)]
struct Workload {
    step_count: usize,
    /// One commit in this many changes the schema.
    schema_change_period: usize,
    /// Large commits make merges run as jobs and adopt their source's files.
    is_padded: bool,
}

struct Simulation {
    harness: Harness,
    random: Runtime,
    workload: Workload,
    history: History,
    heads: BTreeMap<&'static str, usize>,
    /// The rare cases that have occurred.
    coverage: BTreeSet<&'static str>,
}

impl Simulation {
    fn choose_index(&self, count: usize) -> usize {
        choose_index(&self.random, count)
    }

    fn choose_branch(&self) -> &'static str {
        choose_item(&self.random, self.heads.keys()).unwrap()
    }

    fn get_state(&self, id: usize) -> &Rc<State> {
        &self.history.commits[id].state
    }

    /// Records a commit, and checks that the database has its state.
    async fn record_commit(
        &mut self,
        branch: &'static str,
        version: u64,
        parents: &[usize],
        state: Rc<State>,
    ) {
        let (id, commits) = (self.history.commits.len(), &mut self.history.commits);
        let mut ancestors = BTreeSet::from([id]);
        ancestors.extend(parents.iter().flat_map(|parent| &commits[*parent].ancestors));
        let is_creation = self.heads.insert(branch, id).is_none();
        println!("= {branch}@{version}");
        changes::assert_equal_views(&View::read(&self.harness, branch, version).await, &state);
        let (parent, is_merge) = (parents.first().copied(), parents.len() > 1);
        commits.push(Commit { branch, version, parent, is_creation, is_merge, ancestors, state });
    }

    /// With `extension_seed`, adds a table or a column that depends mostly on that seed.
    async fn commit(
        &mut self,
        branch: &'static str,
        padding_count: i64,
        extension_seed: Option<u64>,
    ) {
        let (head, period) = (self.heads[branch], self.workload.schema_change_period);
        let state = State::clone(self.get_state(head));
        let random = &Runtime::seeded(extension_seed.unwrap_or_else(|| self.random.generate_u64()));
        let mut builder =
            CommitBuilder { random, value_random: &self.random, state, mutations: Vec::new() };
        if self.choose_index(8 * period) == 0
            && let Some(query) = builder.change_index()
        {
            println!("{branch}: {query}");
            let request = parse(json!({"branch": branch, "query": query}));
            let version = self.harness.database.query(request).await.unwrap().version;
            return self.record_commit(branch, version, &[head], builder.state.into()).await;
        }
        if extension_seed.is_some() {
            builder.extend_schema();
        } else if builder.state.tables.is_empty() || self.choose_index(period) == 0 {
            builder.change_schema();
        }
        for _ in usize::from(!builder.mutations.is_empty())..=self.choose_index(4) {
            builder.change_row();
        }
        println!("{branch}: {} and {padding_count} more rows", json!(builder.mutations));
        builder.write_padding(10_000 * branch.len() as i64, padding_count);
        let CommitBuilder { state, mutations, .. } = builder;
        if !mutations.is_empty() {
            let version = self.harness.commit(branch, mutations.into()).await;
            self.record_commit(branch, version, &[head], state.into()).await;
        }
    }

    /// Merges the commit `other` into `branch`, or reverts it.
    async fn merge(
        &mut self,
        branch: &'static str,
        other: usize,
        is_revert: bool,
        resolution_index: usize,
    ) {
        let (head, (on_conflict, resolution)) = (self.heads[branch], RESOLUTIONS[resolution_index]);
        let Commit { branch: source_branch, version, parent, .. } = self.history.commits[other];
        let (base, source) = match parent.filter(|_| is_revert) {
            Some(parent) => (Some(Base::from(self.get_state(other).clone())), parent),
            None => (self.history.find_base(head, other), other),
        };
        let Some(base) = base else { return };
        if base.has_differing_side || !base.other_states.is_empty() {
            return self.merge_with_ambiguous_base(branch, other, &base).await;
        }
        let mut merger = Merger::new(resolution, is_revert, 0);
        let state =
            merger.merge_states([&base.state, self.get_state(source), self.get_state(head)]);
        if merger.findings.is_unspecified {
            return;
        }
        let (database, dry_run) = (&self.harness.database, self.choose_index(10) == 0);
        let mut request = json!({"branch": branch, "on_conflict": on_conflict, "dry_run": dry_run});
        let result = if is_revert {
            request["version"] = version.into();
            database.revert_commit(parse(request.clone())).await
        } else {
            (request["source"], request["source_version"]) = (source_branch.into(), version.into());
            database.merge_branch(parse(request.clone())).await
        };
        println!("{request} with {} bases: {result:?}", base.commit_count);
        let (error, findings) = (merger.find_error(&state), merger.findings);
        assert_eq!(result.as_ref().err().map(|error| error.code), error);
        let has_schema_conflict = findings.schema_conflict_count > 0;
        let cases = [
            (error == Some(ErrorCode::ConstraintViolation), "constraint violation"),
            (error == Some(ErrorCode::Conflict) && !findings.is_refused, "conflict"),
            (findings.is_refused, "refused schema"),
            (error.is_none() && base.commit_count > 1, "criss-cross merge"),
            (error.is_none() && base.has_conflict, "conflicting bases"),
            (error.is_none() && findings.row_conflict_count > 0, "resolved row"),
            (error.is_none() && has_schema_conflict, "resolved schema"),
            (error.is_none() && findings.has_unified_object, "added on both sides"),
        ];
        self.coverage.extend(cases.into_iter().filter(|case| case.0).map(|case| case.1));
        let Ok(response) = result else { return };
        match has_schema_conflict {
            true => assert!(response.resolved_conflict_count > findings.row_conflict_count),
            false => assert_eq!(response.resolved_conflict_count, findings.row_conflict_count),
        }
        if !dry_run {
            let parents = if is_revert { vec![head] } else { vec![head, other] };
            self.record_commit(branch, response.write.version, &parents, state.into()).await;
        }
    }

    /// A merge whose base depends on an order is refused, unless all orders give it the same result.
    async fn merge_with_ambiguous_base(
        &mut self,
        branch: &'static str,
        source: usize,
        base: &Base,
    ) {
        let (head, mut results) = (self.heads[branch], Vec::new());
        for base in [&base.state].into_iter().chain(&base.other_states) {
            let mut merger = Merger::new(Resolution::Fail, false, 0);
            let state = merger.merge_states([base, self.get_state(source), self.get_state(head)]);
            if merger.findings.is_unspecified {
                return;
            }
            results.push(merger.find_error(&state).map_or(Ok(state), Err));
        }
        let Commit { branch: source_branch, version, .. } = self.history.commits[source];
        let request = json!({"branch": branch, "source": source_branch, "source_version": version});
        let result = self.harness.database.merge_branch(parse(request.clone())).await;
        println!("{request} with {} results of the bases: {result:?}", results.len());
        self.coverage.insert("base that depends on an order");
        match result {
            Ok(response) => {
                let states = Vec::from_iter(results.into_iter().map(Result::unwrap));
                let view = View::read(&self.harness, branch, response.write.version).await;
                states.iter().for_each(|state| changes::assert_equal_views(&view, state));
                let state = states[0].clone().into();
                self.record_commit(branch, response.write.version, &[head, source], state).await;
            }
            Err(Error { code, .. }) => {
                assert!(code == ErrorCode::Conflict || results.contains(&Err(code)), "{code:?}");
            }
        }
    }

    /// Forks the commit `source`, which may be of a deleted branch or of this very name.
    async fn fork(&mut self, branch: &'static str, source: usize) {
        let Commit { branch: source_branch, version, .. } = self.history.commits[source];
        let request = json!({"branch": branch, "source": source_branch, "source_version": version});
        println!("fork {request}");
        let version = self.harness.database.create_branch(parse(request)).await.unwrap().version;
        self.coverage.extend((branch == source_branch).then_some("fork of the same name"));
        self.record_commit(branch, version, &[source], self.get_state(source).clone()).await;
    }

    async fn run_step(&mut self) {
        let (branch, other_branch) = (self.choose_branch(), self.choose_branch());
        let (head, other_head) = (self.heads[branch], self.heads[other_branch]);
        let own = self.history.list_own_commits(head);
        // Recent commits conflict less often with the latest state.
        let choose_recent = |count| count - 1 - self.choose_index(count).min(self.choose_index(6));
        let any_commit = choose_recent(self.history.commits.len());
        let missing = BRANCH_NAMES.into_iter().find(|name| !self.heads.contains_key(name));
        let resolution_index = self.choose_index(RESOLUTIONS.len());
        match (self.choose_index(35), missing) {
            (0..5, Some(name)) => self.fork(name, any_commit).await,
            (5, _) if branch != "main" => {
                println!("delete {branch}");
                self.harness.delete_branch(branch).await;
                self.heads.remove(branch);
                if self.choose_index(2) == 0 {
                    self.fork(branch, own[self.choose_index(own.len())]).await;
                }
            }
            (6..8, _) if own.len() > 1 => {
                self.merge(branch, own[1 + choose_recent(own.len() - 1)], true, resolution_index)
                    .await;
            }
            (8, _) => {
                let restored = own[choose_recent(own.len())];
                let request =
                    json!({"branch": branch, "version": self.history.commits[restored].version});
                println!("restore {request}");
                let version =
                    self.harness.database.restore_version(parse(request)).await.unwrap().version;
                self.record_commit(branch, version, &[head], self.get_state(restored).clone())
                    .await;
            }
            (9, _) if self.history.commits[any_commit].branch != branch => {
                self.merge(branch, any_commit, false, resolution_index).await;
            }
            (10..15, _) if branch != other_branch => {
                self.merge(branch, other_head, false, resolution_index).await
            }
            (15..20, _) if branch != other_branch => {
                self.merge(branch, other_head, false, 1 + self.choose_index(2)).await;
                self.merge(other_branch, head, false, 1 + self.choose_index(2)).await;
            }
            (20..23, _) if self.workload.is_padded => {
                self.commit(branch, [1_200, 5_200][self.choose_index(2)], None).await;
            }
            (23..25, _) if branch != other_branch => {
                let extension_seed = Some(self.random.generate_u64());
                self.commit(branch, 0, extension_seed).await;
                self.commit(other_branch, 0, extension_seed).await;
            }
            (25, _) => {
                let request = json!({"branch": branch, "drop_tombstones": true, "include_inherited": true, "parallelism": 1});
                println!("compact {branch}");
                self.harness.database.compact_tables(parse(request)).await.unwrap();
            }
            _ => self.commit(branch, 0, None).await,
        }
    }
}

async fn run_simulation(seed: u64, workload: Workload) -> BTreeSet<&'static str> {
    println!("seed {seed}");
    let (harness, random) = (Harness::create(seed).await, Runtime::seeded(!seed));
    let drops = ["Imports", "File"].map(|table| json!({"op": "drop_table", "table": table}));
    let mut builder = CommitBuilder {
        random: &random,
        value_random: &random,
        state: State::default(),
        mutations: drops.into(),
    };
    for is_edge in [false, true] {
        builder.create_table(None, is_edge);
    }
    for _ in 0..12 {
        builder.change_row();
    }
    let CommitBuilder { state, mutations, .. } = builder;
    println!("main: {}", json!(mutations));
    let version = harness.commit("main", mutations.into()).await;
    let (history, heads, coverage) = Default::default();
    let mut simulation = Simulation { harness, random, workload, history, heads, coverage };
    simulation.record_commit("main", version, &[], state.into()).await;
    for _ in 0..workload.step_count {
        simulation.run_step().await;
    }
    simulation.harness = simulation.harness.open_peer().await;
    simulation.check_changes().await;
    simulation.coverage
}

/// Lists the permutations of `bases`, but only one of two that differ by a swap of their first two.
pub(crate) fn list_orders(bases: &[usize]) -> Vec<Vec<usize>> {
    if bases.len() <= 2 {
        return vec![bases.to_vec()];
    }
    let list_with_last = |index: usize| {
        let orders = list_orders(&[&bases[..index], &bases[index + 1..]].concat());
        orders.into_iter().map(move |order| [&order[..], &bases[index..=index]].concat())
    };
    (0..bases.len()).rev().flat_map(list_with_last).collect()
}

/// Returns the seeds to run. `ZOGRAPH_TEST_SCALE` multiplies their number, and `ZOGRAPH_TEST_SEED`
/// is the first.
pub(crate) fn list_seeds(count: u64) -> std::ops::Range<u64> {
    let read_number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first_seed = read_number("ZOGRAPH_TEST_SEED").unwrap_or(0);
    first_seed..first_seed + count * read_number("ZOGRAPH_TEST_SCALE").unwrap_or(1)
}

#[tokio::test(start_paused = true)]
async fn small_histories_match_the_model() {
    let mut cases = BTreeSet::new();
    for seed in list_seeds(30) {
        let schema_change_period = [2, 4, 12][seed as usize % 3];
        let workload = Workload { step_count: 70, schema_change_period, is_padded: false };
        cases.extend(run_simulation(seed, workload).await);
    }
    let expected = [
        "added on both sides",
        "base that depends on an order",
        "conflict",
        "conflicting bases",
        "constraint violation",
        "criss-cross merge",
        "fork of the same name",
        "refused schema",
        "resolved row",
        "resolved schema",
    ];
    assert_eq!(Vec::from_iter(cases), expected);
}

#[tokio::test(start_paused = true)]
async fn large_histories_match_the_model() {
    for seed in list_seeds(2) {
        run_simulation(seed, Workload { step_count: 40, schema_change_period: 3, is_padded: true })
            .await;
    }
}
