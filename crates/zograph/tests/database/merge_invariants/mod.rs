//! Invariants of merges and reverts on random histories, written from the manual alone.
//!
//! No code here computes the result of a merge with conflicts. [`checks`] judges a result by the
//! conflicts that were listed for it, and [`variants`] compares the product with itself.
//! `ZOGRAPH_TEST_SCALE` and `ZOGRAPH_TEST_SEED` select more seeds. A failure prints its history.

mod bases;
mod checks;
mod examples;
mod graph;
mod requests;
mod variants;

use std::collections::BTreeSet;

use serde_json::{Value as Json, json};
use zograph::branches::{ConflictKind, OnConflict};

use self::bases::{Base, Commit, compute_base, find_bases};
use self::checks::ResolvedMerge;
use self::graph::{Generator, create_tables, format_diff, get_owner, read_rows};
use self::requests::{Operation, Request};
use self::variants::{Outcome, upsert_fillers};
use crate::{branch_model::list_seeds, harness::*, load::fixture::Cluster};

const SIDES: [OnConflict; 2] = [OnConflict::Source, OnConflict::Target];

/// The levels of bases of merge bases that the product reads.
const MAX_BASE_DEPTH: usize = 8;

struct History {
    harness: Harness,
    generator: Generator,
    commits: Vec<Commit>,
    fork_count: usize,
    /// The situations that have occurred.
    cases: BTreeSet<&'static str>,
}

impl History {
    /// Creates forks of `main` named `branches`, with the same random rows.
    async fn create(seed: u64, branches: &[&str]) -> Self {
        println!("seed {seed}");
        let harness = Harness::create_in(Cluster::new(seed).connect().0).await;
        let drop_table = |table| json!({"op": "drop_table", "table": table});
        harness.commit("main", json!([drop_table("Imports"), drop_table("File")])).await;
        harness.commit("main", create_tables()).await;
        harness.commit("main", upsert_fillers("constant", 1, 0)).await;
        let (commits, fork_count, cases) = Default::default();
        let mut history =
            Self { harness, generator: Generator::new(!seed), commits, fork_count, cases };
        let version =
            history.harness.commit("main", history.generator.generate_initial_commit()).await;
        history.record_commit("main", version, None).await;
        for branch in branches {
            let version = history.harness.fork(branch, "main").await;
            history.record_commit(branch, version, Some(&history.get_head("main"))).await;
        }
        history
    }

    fn list_commits(&self, branch: &str) -> Vec<&Commit> {
        self.commits.iter().filter(|commit| commit.branch == branch).collect()
    }

    fn get_head(&self, branch: &str) -> Commit {
        self.list_commits(branch).pop().unwrap().clone()
    }

    async fn record_commit(&mut self, branch: &str, version: u64, source: Option<&Commit>) {
        let parents = self.list_commits(branch).pop().into_iter().chain(source);
        let ancestors =
            parents.flat_map(|it| it.ancestors.clone()).chain([self.commits.len()]).collect();
        let rows = read_rows(&self.harness, branch, Some(version)).await;
        let old_rows =
            self.list_commits(branch).pop().map(|it| it.rows.clone()).unwrap_or_default();
        let source_name = source.map(|it| format!(" from {}@{}", it.branch, it.version));
        println!(
            "{branch}@{version}{}:{}",
            source_name.unwrap_or_default(),
            format_diff(&old_rows, &rows)
        );
        self.commits.push(Commit { branch: branch.to_owned(), version, rows, ancestors });
    }

    async fn commit(&mut self, branch: &str, mutations: Json) {
        let version = self.harness.commit(branch, mutations).await;
        self.record_commit(branch, version, None).await;
    }

    async fn commit_randomly(&mut self, branch: &str, max_commit_count: usize) {
        for _ in 0..self.generator.sample_index(max_commit_count + 1) {
            self.commit(branch, self.generator.generate_commit(&self.get_head(branch).rows)).await;
        }
    }

    /// Resolves each conflict of `request` at random, or for one side if those resolutions are refused.
    async fn resolve_conflicts(&mut self, request: &mut Request, merge: &mut ResolvedMerge) {
        let choose_side = || self.generator.choose_item(&SIDES);
        merge.conflicts = match request.resolve_conflicts(&self.harness, choose_side).await {
            Ok(conflicts) => conflicts,
            Err(_) => {
                self.cases.insert("refused resolution");
                request.resolutions.clear();
                let side = choose_side();
                let result = request.resolve_conflicts(&self.harness, || side).await;
                result.unwrap_or_else(|it| panic!("cannot resolve {request:?}: {it:?}\n{merge}"))
            }
        };
        merge.resolutions = request.resolutions.clone();
    }

    /// Commits `request` with resolutions for its conflicts, and checks the result.
    async fn run_checked(
        &mut self,
        request: &mut Request,
        base: Base,
        [source, target]: [&Commit; 2],
    ) -> (ResolvedMerge, Outcome) {
        let (source_rows, target_rows) = (source.rows.clone(), target.rows.clone());
        let mut merge =
            ResolvedMerge { base, source: source_rows, target: target_rows, ..Default::default() };
        self.resolve_conflicts(request, &mut merge).await;
        let outcome = self.run_request(request).await;
        merge.result = outcome.rows.clone().unwrap();
        assert_eq!(merge.list_violations(), [], "{request:?}\n{merge}");
        let is_merge = matches!(request.operation, Operation::Merge { .. });
        self.record_commit(&target.branch, target.version + 1, is_merge.then_some(source)).await;
        self.record_cases(&merge);
        (merge, outcome)
    }

    fn record_cases(&mut self, merge: &ResolvedMerge) {
        self.cases.extend(merge.conflicts.iter().map(|conflict| match conflict.kind {
            ConflictKind::Property => "property conflict",
            ConflictKind::Row => "row conflict",
            ConflictKind::Owner => "owner conflict",
            ConflictKind::Constraint => "dangling edge",
            ConflictKind::Schema => "schema conflict",
        }));
        for (id, row) in &merge.source {
            let Some(other) = merge.target.get(id) else { continue };
            match [row, other].map(|row| get_owner(id, row)) {
                [left, right] if left == right => {}
                [Some(_), Some(_)] => _ = self.cases.insert("moved row"),
                _ => _ = self.cases.insert("row without an owner"),
            }
        }
    }

    /// Merges `source` into `branch`, and compares that with one of its variants.
    async fn merge(&mut self, source: &Commit, branch: &str) {
        let target = self.get_head(branch);
        let sides = [source, &target];
        let (base, depth) = compute_base(&self.commits, sides);
        let bases = Vec::from_iter(find_bases(&self.commits, sides).into_iter().cloned());
        self.cases.extend((depth > 0).then_some("several bases"));
        self.cases.extend((depth > MAX_BASE_DEPTH + 1).then_some("unavailable base"));
        let operation =
            Operation::Merge { source: source.branch.clone(), source_version: source.version };
        let mut request = Request::new(branch, operation);
        let (merge, expected) = self.run_checked(&mut request, base, sides).await;
        let context = format!("{} bases, depth {depth}\n{merge}", bases.len());
        match (self.generator.sample_index(12), &bases[..]) {
            (0, _) => {
                assert_eq!(self.run_padded(&request, sides).await, expected, "size, {context}")
            }
            (1 | 2, [base]) => {
                let [source, target] =
                    self.rebuild_states([&base.rows, &source.rows, &target.rows]).await;
                assert_eq!(
                    self.run_on_fork(&request, [&source, &target]).await,
                    expected,
                    "history, {context}"
                );
            }
            (3..=5, _) => assert_eq!(
                self.run_reversed(&request, sides).await,
                expected,
                "direction, {context}"
            ),
            (6 | 7, _) => self.check_policy(&request, &merge, sides).await,
            _ => self.check_concurrent_merge(&request, sides).await,
        }
    }

    /// `on_conflict` must act like a resolution for each conflict, in either direction.
    async fn check_policy(
        &mut self,
        request: &Request,
        merge: &ResolvedMerge,
        sides: [&Commit; 2],
    ) {
        let side = self.generator.choose_item(&SIDES);
        let (mut by_key, _) = self.copy_request(request, sides, Default::default()).await;
        by_key.resolutions.clear();
        let mut by_policy = Request { on_conflict: side, ..by_key.clone() };
        let mut merge = merge.clone();
        merge.conflicts = by_key.resolve_conflicts(&self.harness, || side).await.unwrap();
        // `on_conflict` does not resolve the conflicts of rows whose base is unavailable.
        by_policy.resolve_conflicts(&self.harness, || side).await.unwrap();
        merge.result = self.run_request(&by_key).await.rows.unwrap();
        merge.resolutions = by_key.resolutions;
        assert_eq!(merge.list_violations(), [], "{merge}");
        let outcome = self.run_on_fork(&by_policy, sides).await;
        assert!(outcome.rows.as_ref() == Some(&merge.result), "on_conflict: {outcome:?}{merge}");
        assert_eq!(self.run_reversed(&by_policy, sides).await, outcome, "direction\n{merge}");
    }

    /// Reverts a random commit of `branch`, which must equal a merge of the same three states.
    async fn revert(&mut self, branch: &str) {
        let commits = self.list_commits(branch);
        if commits.len() < 2 {
            return;
        }
        let index = 1 + self.generator.sample_index(commits.len() - 1);
        let [base, source, target] =
            [index, index - 1, commits.len() - 1].map(|it| commits[it].clone());
        let mut request = Request::new(branch, Operation::Revert { version: base.version });
        let (merge, expected) =
            self.run_checked(&mut request, Base::from_rows(&base.rows), [&source, &target]).await;
        self.cases.extend((!merge.conflicts.is_empty()).then_some("revert with conflicts"));
        if self.generator.sample_index(2) == 0 {
            return self.check_concurrent_revert(&request, [&base, &source, &target]).await;
        }
        let [source, target] = self.rebuild_states([&base.rows, &source.rows, &target.rows]).await;
        assert_eq!(
            self.run_on_fork(&request, [&source, &target]).await,
            expected,
            "revert\n{merge}"
        );
    }

    /// Merges the heads of `left` and `right` into each other.
    async fn merge_both_ways(&mut self) {
        let [left, right] = ["left", "right"].map(|branch| self.get_head(branch));
        self.merge(&left, "right").await;
        self.merge(&right, "left").await;
    }
}

async fn run_three_branches(seed: u64) -> History {
    let branches = ["main", "left", "right"];
    let mut history = History::create(seed, &branches[1..]).await;
    for _ in 0..8 {
        let index = history.generator.sample_index(3);
        let (target, source) =
            (branches[index], branches[(index + 1 + history.generator.sample_index(2)) % 3]);
        let earlier_source = history.get_head(source);
        history.commit_randomly(source, 4).await;
        history.commit_randomly(target, 4).await;
        match history.generator.sample_index(8) {
            0 | 1 if target != "main" => history.revert(target).await,
            2 => history.merge(&earlier_source, target).await,
            3 | 4 => history.merge_both_ways().await,
            _ => history.merge(&history.get_head(source), target).await,
        }
    }
    history
}

async fn run_criss_cross(seed: u64) -> History {
    let mut history = History::create(seed, &["left", "right"]).await;
    let max_commit_count = 1 + history.generator.sample_index(3);
    for round in 0..MAX_BASE_DEPTH + 5 {
        for (index, branch) in ["left", "right"].into_iter().enumerate() {
            history.commit_randomly(branch, max_commit_count).await;
            // Every merge then resolves a conflict, so the product needs the base of its bases.
            let row = json!({"id": "contended", "size": 2 * round + index});
            history.commit(branch, json!([upsert("Counter", row)])).await;
        }
        history.merge_both_ways().await;
    }
    history
}

/// Runs `run_history` for each seed, and requires that `expected_cases` occur.
async fn run_seeds(
    seed_count: u64,
    run_history: impl AsyncFn(u64) -> History,
    expected_cases: &[&str],
) {
    let mut cases = BTreeSet::new();
    for seed in list_seeds(seed_count) {
        let history = run_history(seed).await;
        history.harness.database.close().await;
        cases.extend(history.cases);
    }
    let missing = Vec::from_iter(expected_cases.iter().filter(|case| !cases.contains(*case)));
    assert!(missing.is_empty(), "no history has {missing:?}");
}

#[tokio::test(start_paused = true)]
async fn merges_and_reverts_of_three_branches_keep_the_invariants() {
    let cases = [
        "property conflict",
        "row conflict",
        "owner conflict",
        "dangling edge",
        "moved row",
        "row without an owner",
        "several bases",
        "revert with conflicts",
        "adopting",
        "copying",
        "commit during a merge",
        "commit during a job",
    ];
    run_seeds(20, run_three_branches, &cases).await;
}

#[tokio::test(start_paused = true)]
async fn repeated_criss_cross_merges_keep_the_invariants() {
    run_seeds(3, run_criss_cross, &["unavailable base", "owner conflict", "moved row"]).await;
}
