//! Random histories of partial and full merges, against a model in which each table has its own graph
//! of commits. The model has explicit sets of ancestors, and no version vectors.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use zograph::ErrorCode;
use zograph_commit::format::JOB_TREE;
use zograph_table::KeyRange;

use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::branch_model::list_seeds;
use crate::harness::*;

const TABLES: [&str; 3] = ["A", "B", "C"];
const BRANCHES: [&str; 4] = ["main", "first", "second", "third"];
const KEY_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Row {
    #[default]
    Absent,
    Present(u64),
    /// The merge bases conflict on the existence of the row, on its value if that is `None`, or on both.
    Ambiguous {
        value: Option<u64>,
        may_be_absent: bool,
    },
}

impl Row {
    fn get_value(self) -> Option<u64> {
        match self {
            Self::Absent => None,
            Self::Present(value) => Some(value),
            Self::Ambiguous { value, .. } => value,
        }
    }
}

/// Returns [`Row::Ambiguous`] for a conflict.
fn merge_row(base: Row, sides: [Row; 2]) -> Row {
    let [base_value, left, right] = [base, sides[0], sides[1]].map(Row::get_value);
    let (value, may_be_absent) = match sides {
        [Row::Absent, Row::Absent] => return Row::Absent,
        [Row::Absent, row] | [row, Row::Absent] => match base {
            Row::Absent => return row,
            Row::Present(_) if base == row => return Row::Absent,
            _ => (row.get_value(), true),
        },
        _ => {
            let value = match base_value {
                Some(_) if base_value == left => right,
                _ if base_value == right || left == right => left,
                _ => None,
            };
            (value, matches!(sides[0], Row::Ambiguous { may_be_absent: true, .. }))
        }
    };
    value.filter(|_| !may_be_absent).map_or(Row::Ambiguous { value, may_be_absent }, Row::Present)
}

/// One version of one table.
struct Commit {
    rows: [Row; KEY_COUNT],
    /// Indexes in [`Model::commits`], with its own.
    ancestors: BTreeSet<usize>,
}

#[derive(Default)]
struct Model {
    commits: Vec<Commit>,
    /// The commit of each table.
    branches: BTreeMap<&'static str, [usize; TABLES.len()]>,
}

impl Model {
    fn add_commit(&mut self, rows: [Row; KEY_COUNT], parents: &[usize]) -> usize {
        let mut ancestors = self.list_ancestors(parents);
        ancestors.insert(self.commits.len());
        self.commits.push(Commit { rows, ancestors });
        self.commits.len() - 1
    }

    fn list_ancestors(&self, commits: &[usize]) -> BTreeSet<usize> {
        commits.iter().flat_map(|&it| &self.commits[it].ancestors).copied().collect()
    }

    fn compute_base(&self, left: &[usize], right: usize) -> [Row; KEY_COUNT] {
        let mut common = &self.list_ancestors(left) & &self.commits[right].ancestors;
        let mut bases = Vec::new();
        while let Some(&latest) = common.last() {
            common = &common - &self.commits[latest].ancestors;
            bases.push(latest);
        }
        (1..bases.len()).fold(self.commits[bases[0]].rows, |rows, index| {
            let (base, added) = (self.compute_base(&bases[..index], bases[index]), bases[index]);
            std::array::from_fn(|key| {
                merge_row(base[key], [rows[key], self.commits[added].rows[key]])
            })
        })
    }
}

struct History {
    cluster: Cluster,
    process: Process,
    model: Model,
    /// Makes the rows large enough for merges to run as jobs.
    padding: String,
    /// The steps so far, for the message of a failure.
    steps: Vec<String>,
}

impl History {
    async fn create(seed: u64, padding_bytes: usize) -> Self {
        let (cluster, process) = Cluster::create(seed).await;
        let columns = json!([{"name": "key", "type": "int64"}, {"name": "value", "type": "int64"},
                             {"name": "padding", "type": "string"}]);
        let tables = TABLES.map(|table| {
            json!({"op": "create_table", "table": table, "kind": "node", "primary_key": "key", "columns": columns})
        });
        process.commit("main", json!(tables)).await;
        let mut model = Model::default();
        let commits = TABLES.map(|_| model.add_commit(Default::default(), &[]));
        model.branches.insert("main", commits);
        let (padding, steps) = ("x".repeat(padding_bytes), vec![format!("seed {seed}")]);
        Self { cluster, process, model, padding, steps }
    }

    fn draw_index(&self, length: usize) -> usize {
        self.cluster.draw_below(length as u64) as usize
    }

    fn draw_branch(&self) -> &'static str {
        let names = Vec::from_iter(self.model.branches.keys().copied());
        names[self.draw_index(names.len())]
    }

    async fn commit_rows(&mut self, branch: &'static str) {
        let (mut commits, mut mutations) = (self.model.branches[branch], Vec::new());
        for (table, commit) in TABLES.iter().zip(&mut commits) {
            let mut rows = self.model.commits[*commit].rows;
            for _ in 0..self.draw_index(3) {
                // Few values, so that rows often return to that of a base.
                let (key, value) = (self.draw_index(KEY_COUNT), self.cluster.draw_below(4));
                if value > 0 {
                    let row = json!({"key": key, "value": value, "padding": self.padding});
                    mutations.push(upsert(table, row));
                    rows[key] = Row::Present(value);
                } else if std::mem::take(&mut rows[key]) != Row::Absent {
                    mutations.push(json!({"op": "delete", "table": table, "key": {"key": key}}));
                }
            }
            self.steps.push(format!("commit {branch} {table} {rows:?}"));
            *commit = self.model.add_commit(rows, &[*commit]);
        }
        self.process.commit(branch, mutations.into()).await;
        self.model.branches.insert(branch, commits);
    }

    async fn merge_branches(&mut self, target: &'static str, source: &'static str) {
        let (mask, takes_source) = (1 + self.draw_index(9).min(6), self.draw_index(2) == 0);
        let selected = Vec::from_iter((0..TABLES.len()).filter(|index| mask >> index & 1 == 1));
        let (mut commits, mut conflict_count) = (self.model.branches[target], 0);
        for &index in &selected {
            let parents = [commits[index], self.model.branches[source][index]];
            let base = self.model.compute_base(&parents[..1], parents[1]);
            let rows = std::array::from_fn(|key| {
                let sides = parents.map(|parent| self.model.commits[parent].rows[key]);
                let merged = merge_row(base[key], sides);
                let is_conflict = matches!(merged, Row::Ambiguous { .. });
                conflict_count += u64::from(is_conflict);
                if is_conflict { sides[usize::from(takes_source)] } else { merged }
            });
            commits[index] = self.model.add_commit(rows, &parents);
        }
        self.model.branches.insert(target, commits);
        let names = Vec::from_iter(selected.iter().map(|&index| TABLES[index]));
        let mut request = json!({"branch": target, "source": source, "dry_run": true,
                                 "tables": (names.len() < TABLES.len()).then_some(names)});
        self.steps.push(format!("merge {request} {takes_source}"));
        let (database, steps) = (&self.process.database, &self.steps);
        let reported_count = match database.merge_branch(parse(request.clone())).await {
            Ok(_) => json!(0),
            Err(error) if error.code == ErrorCode::Conflict => {
                error.get_details()["total_count"].take()
            }
            Err(error) => panic!("{error:?} after {steps:#?}"),
        };
        assert_eq!(reported_count, conflict_count, "{steps:#?}");
        request["dry_run"] = false.into();
        request["on_conflict"] = if takes_source { "source" } else { "target" }.into();
        let response = database.merge_branch(parse(request)).await.unwrap();
        assert_eq!(response.resolved_conflict_count, conflict_count, "{steps:#?}");
        self.assert_rows(target).await;
    }

    async fn assert_rows(&self, branch: &str) {
        for (table, commit) in TABLES.iter().zip(self.model.branches[branch]) {
            let scan = json!({"op": "scan", "table": table});
            let response = self.process.read(json!({"branch": branch, "requests": [scan]})).await;
            let mut rows = [Row::Absent; KEY_COUNT];
            for row in response.unwrap()["results"][0]["rows"].as_array().unwrap() {
                let [key, value] = ["key", "value"].map(|name| row[name].as_u64().unwrap());
                rows[key as usize] = Row::Present(value);
            }
            assert_eq!(rows, self.model.commits[commit].rows, "{table} after {:#?}", self.steps);
        }
    }

    async fn collect_garbage(&mut self) {
        self.steps.push("gc".to_owned());
        for branch in self.model.branches.keys() {
            self.process.commit(branch, json!([])).await;
            self.process.compact(json!({"branch": branch, "include_inherited": true})).await;
        }
        for _ in 0..2 {
            self.cluster.advance_time(EIGHT_DAYS).await;
            self.process.collect_all().await;
        }
        // A cache could hide an expired base.
        self.cluster.advance_time(Default::default()).await;
        self.process = self.cluster.start_process();
    }

    /// Returns whether the step was a merge that ran as a job.
    async fn run_step(&mut self) -> bool {
        let (branch, other) = (BRANCHES[self.draw_index(BRANCHES.len())], self.draw_branch());
        match self.draw_index(24) {
            _ if !self.model.branches.contains_key(branch) => {
                self.steps.push(format!("fork {branch} from {other}"));
                self.process.fork(branch, other).await;
                self.model.branches.insert(branch, self.model.branches[other]);
            }
            0 | 1 if branch != "main" => {
                self.steps.push(format!("delete {branch}"));
                self.process.delete_branch(branch).await;
                self.model.branches.remove(branch);
            }
            2 | 3 => self.collect_garbage().await,
            4..17 if branch != other => {
                let job_count = self.count_merge_jobs(branch).await;
                self.merge_branches(branch, other).await;
                return self.count_merge_jobs(branch).await > job_count;
            }
            _ => self.commit_rows(branch).await,
        }
        false
    }

    async fn count_merge_jobs(&self, branch: &str) -> usize {
        let (_, snapshot) = self.process.get_branch(branch).read_state().await.unwrap();
        let mut rows = snapshot.scan(JOB_TREE, KeyRange::all(), Default::default());
        rows.collect_entries(usize::MAX, usize::MAX).await.unwrap().len()
    }
}

/// Returns the number of merges that ran as jobs.
async fn check_histories(seed_count: u64, step_count: usize, padding_bytes: usize) -> usize {
    let mut job_count = 0;
    for seed in list_seeds(seed_count) {
        let mut history = History::create(seed, padding_bytes).await;
        for _ in 0..step_count {
            job_count += usize::from(history.run_step().await);
        }
        for (name, _) in
            Vec::from_iter(history.model.branches.extract_if(.., |it, _| *it != "main"))
        {
            history.process.delete_branch(name).await;
        }
        history.collect_garbage().await;
        history.collect_garbage().await;
        for name in history.process.database.node().list_branch_names(None, 10).await.unwrap() {
            assert_eq!(history.process.count_pins(name.as_str()).await, 0, "seed {seed}: {name}");
        }
        history.cluster.assert_undamaged().await;
    }
    job_count
}

#[tokio::test(start_paused = true)]
async fn small_partial_merges_match_the_model() {
    assert_eq!(check_histories(16, 70, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn partial_merges_that_run_as_jobs_match_the_model() {
    assert!(check_histories(2, 50, 900_000).await > 3);
}
