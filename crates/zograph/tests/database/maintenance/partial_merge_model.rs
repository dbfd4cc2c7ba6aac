//! Random histories of partial and full merges, against a model in which each table has its own graph
//! of commits. The model has explicit sets of ancestors, and no version vectors. Its results depend on
//! no name of a branch, and on no order of the merge bases.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};
use zograph::ErrorCode;
use zograph_commit::format::JOB_TREE;
use zograph_table::KeyRange;

use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::branch_model::{list_orders, list_seeds};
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

/// Returns the row that is ambiguous wherever one of `rows` is, or they differ.
fn unite_rows(rows @ [left, right]: [Row; 2]) -> Row {
    let is_optional =
        |row: &Row| matches!(row, Row::Absent | Row::Ambiguous { may_be_absent: true, .. });
    match left == right {
        true => left,
        false => Row::Ambiguous {
            value: left.get_value().filter(|value| right.get_value() == Some(*value)),
            may_be_absent: rows.iter().any(is_optional),
        },
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CommitKind {
    Creation,
    /// `span` identifies consecutive writes of one branch.
    Write {
        parent: usize,
        span: usize,
        /// The first commit of the branch.
        incarnation: usize,
    },
    /// It may have omitted this table.
    Merge {
        /// Whether each row of this table had a conflict.
        conflicts: [bool; KEY_COUNT],
    },
}

/// One version of one table.
struct Commit {
    rows: [Row; KEY_COUNT],
    /// Indexes in [`Model::commits`], with its own.
    ancestors: BTreeSet<usize>,
    kind: CommitKind,
}

#[derive(Default)]
struct Model {
    commits: Vec<Commit>,
    /// The commit of each table.
    branches: BTreeMap<&'static str, [usize; TABLES.len()]>,
    /// The first commit of each branch.
    incarnations: BTreeMap<&'static str, usize>,
    /// The span of each branch whose last commit is a write.
    open_spans: BTreeMap<&'static str, usize>,
    /// The commits before this index may have expired.
    first_retained_index: usize,
}

impl Model {
    fn add_commit(&mut self, rows: [Row; KEY_COUNT], parents: &[usize], kind: CommitKind) -> usize {
        let mut ancestors = self.list_ancestors(parents);
        ancestors.insert(self.commits.len());
        self.commits.push(Commit { rows, ancestors, kind });
        self.commits.len() - 1
    }

    fn add_write(&mut self, branch: &'static str, tables: [[Row; KEY_COUNT]; TABLES.len()]) {
        let span = *self.open_spans.entry(branch).or_insert(self.commits.len());
        let (parents, incarnation) = (self.branches[branch], self.incarnations[branch]);
        let commits = std::array::from_fn(|index| {
            let parent = parents[index];
            self.add_commit(
                tables[index],
                &[parent],
                CommitKind::Write { parent, span, incarnation },
            )
        });
        self.branches.insert(branch, commits);
    }

    fn get_tables(&self, branch: &str) -> [[Row; KEY_COUNT]; TABLES.len()] {
        self.branches[branch].map(|commit| self.commits[commit].rows)
    }

    /// Returns the conflicts of each merge that `side` has and `other` lacks.
    fn list_own_merges(&self, [side, other]: [usize; 2]) -> Vec<[bool; KEY_COUNT]> {
        let indexes = self.commits[side].ancestors.difference(&self.commits[other].ancestors);
        let find_merge = |index: &usize| match self.commits[*index].kind {
            CommitKind::Merge { conflicts } => Some(conflicts),
            _ => None,
        };
        indexes.filter_map(find_merge).collect()
    }

    fn list_ancestors(&self, commits: &[usize]) -> BTreeSet<usize> {
        commits.iter().flat_map(|&it| &self.commits[it].ancestors).copied().collect()
    }

    fn list_bases(&self, left: &[usize], right: usize) -> Vec<usize> {
        let mut common = &self.list_ancestors(left) & &self.commits[right].ancestors;
        let mut bases = Vec::new();
        while let Some(&latest) = common.last() {
            common = &common - &self.commits[latest].ancestors;
            bases.push(latest);
        }
        bases
    }

    /// Merges `bases` in every order.
    fn compute_base(&self, bases: &[usize]) -> [Row; KEY_COUNT] {
        let merge_in_order = |order: Vec<usize>| {
            (1..order.len()).fold(self.commits[order[0]].rows, |rows, index| {
                let base = self.compute_base(&self.list_bases(&order[..index], order[index]));
                let added = self.commits[order[index]].rows;
                std::array::from_fn(|key| merge_row(base[key], [rows[key], added[key]]))
            })
        };
        let results = list_orders(bases).into_iter().map(merge_in_order);
        let unite = |left: [Row; KEY_COUNT], right: [Row; KEY_COUNT]| {
            std::array::from_fn(|key| unite_rows([left[key], right[key]]))
        };
        results.reduce(unite).unwrap()
    }

    /// Lists the commits before and after each span of the writes that `side` has and `other` lacks.
    fn list_own_spans(&self, [side, other]: [usize; 2]) -> Vec<[usize; 2]> {
        let mut spans = BTreeMap::new();
        for index in &self.commits[side].ancestors - &self.commits[other].ancestors {
            if let CommitKind::Write { parent, span, .. } = self.commits[index].kind {
                spans.entry(span).or_insert([parent, index])[1] = index;
            }
        }
        spans.into_values().collect()
    }

    /// Makes `base` ambiguous where the first of `sides` has changed another row to that of the merged
    /// `bases`, or differs from that only through merges.
    fn verify_base(&self, base: &mut [Row; KEY_COUNT], bases: &[usize], sides: [usize; 2]) {
        let (spans, merges) = (self.list_own_spans(sides), self.list_own_merges(sides));
        let merged_rows = self.compute_base(bases);
        let has_bases = |span: &&[usize; 2]| {
            bases.iter().all(|it| self.commits[span[0]].ancestors.contains(it))
        };
        for (key, base) in base.iter_mut().enumerate().filter(|_| merges.len() > 1) {
            let (get_row, merged) =
                (|index: usize| self.commits[index].rows[key], merged_rows[key]);
            // `project` returns the part of a row that is compared, if the row has it.
            let is_different = |project: fn(Row) -> Option<u64>| {
                let differs = |index| {
                    project(get_row(index)).zip(project(merged)).is_some_and(|it| it.0 != it.1)
                };
                let changes =
                    spans.iter().filter(|it| project(get_row(it[0])) != project(get_row(it[1])));
                let mut last_values = BTreeMap::new();
                for &[_, after] in changes.clone() {
                    if let CommitKind::Write { incarnation, .. } = self.commits[after].kind {
                        last_values.insert(incarnation, project(get_row(after)));
                    }
                }
                let is_merged = differs(sides[0])
                    && last_values.values().all(|value| *value != project(get_row(sides[0])));
                is_merged && !merges.iter().any(|conflicts| conflicts[key])
                    || !differs(sides[0])
                        && changes.clone().next().is_some_and(|span| differs(span[0]))
                        && changes.into_iter().all(|span| has_bases(&span))
            };
            let is_optional = |row| matches!(row, Row::Ambiguous { may_be_absent: true, .. });
            if bases.iter().all(|it| get_row(*it) == get_row(bases[0])) {
                continue;
            }
            if !is_optional(merged) && is_different(|row| Some(u64::from(row == Row::Absent))) {
                let own_value = get_row(sides[0]).get_value();
                let value =
                    base.get_value().filter(|value| own_value.is_some_and(|it| it != *value));
                *base = Row::Ambiguous { value, may_be_absent: true };
            }
            if get_row(sides[0]) != Row::Absent && is_different(Row::get_value) {
                *base = Row::Ambiguous { value: None, may_be_absent: is_optional(*base) };
            }
        }
    }

    /// Returns the merged rows, and the keys that may be refused because own commits have expired.
    fn merge_commits(
        &self,
        sides @ [target, source]: [usize; 2],
    ) -> ([Row; KEY_COUNT], Vec<usize>) {
        let bases = self.list_bases(&[target], source);
        let mut base = self.compute_base(&bases);
        let mut has_expired_commits = false;
        for sides in [sides, [source, target]] {
            self.verify_base(&mut base, &bases, sides);
            has_expired_commits |= self.list_own_merges(sides).len() > 1
                && self.list_own_spans(sides).iter().any(|it| it[0] < self.first_retained_index);
        }
        let rows: [Row; KEY_COUNT] = std::array::from_fn(|key| {
            merge_row(base[key], sides.map(|it| self.commits[it].rows[key]))
        });
        if self.list_own_spans([source, target]).is_empty()
            && !self.list_own_merges([source, target]).as_flattened().contains(&true)
        {
            let mut pairs = rows.iter().zip(self.commits[target].rows);
            let is_kept =
                pairs.all(|(row, old)| *row == old || matches!(row, Row::Ambiguous { .. }));
            assert!(is_kept, "a source without a change of its own changes {rows:?}");
        }
        let differ = |commits: &[usize], key: usize| {
            commits
                .iter()
                .any(|it| self.commits[*it].rows[key] != self.commits[commits[0]].rows[key])
        };
        let keys = (0..KEY_COUNT).filter(|&key| differ(&bases, key) && differ(&sides, key));
        (rows, keys.filter(|_| has_expired_commits).collect())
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
        let commits =
            TABLES.map(|_| model.add_commit(Default::default(), &[], CommitKind::Creation));
        model.branches.insert("main", commits);
        model.incarnations.insert("main", commits[0]);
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
        let (mut tables, mut mutations) = (self.model.get_tables(branch), Vec::new());
        for (table, rows) in TABLES.iter().zip(&mut tables) {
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
        }
        self.process.commit(branch, mutations.into()).await;
        self.model.add_write(branch, tables);
    }

    async fn merge_branches(&mut self, target: &'static str, source: &'static str) {
        let (mask, takes_source) = (1 + self.draw_index(9).min(6), self.draw_index(2) == 0);
        let selected = Vec::from_iter((0..TABLES.len()).filter(|index| mask >> index & 1 == 1));
        let [commits, source_commits] = [target, source].map(|it| self.model.branches[it]);
        let names = Vec::from_iter(selected.iter().map(|&index| TABLES[index]));
        let take = if takes_source { "source" } else { "target" };
        let mut request = json!({"branch": target, "source": source, "dry_run": true,
                                 "tables": (names.len() < TABLES.len()).then_some(names)});
        self.steps.push(format!("merge {request} {take}"));
        let (database, steps) = (&self.process.database, &self.steps);
        let conflicts = match database.merge_branch(parse(request.clone())).await {
            Ok(_) => Vec::new(),
            Err(error) if error.code == ErrorCode::Conflict => {
                parse::<Vec<Json>>(error.get_details()["conflicts"].take())
            }
            Err(error) => panic!("{error:?} after {steps:#?}"),
        };
        // Only a resolution with its key applies to such a row.
        let is_unknown = |it: &&Json| it["message"].as_str().unwrap().contains("unavailable");
        let resolutions = conflicts.iter().filter(is_unknown);
        let resolutions = Vec::from_iter(
            resolutions.map(|it| json!({"table": it["table"], "key": it["key"], "take": take})),
        );
        let (mut tables, mut conflict_count) = (self.model.get_tables(target), 0);
        let mut row_conflicts = [[false; KEY_COUNT]; TABLES.len()];
        for &index in &selected {
            let parents = [commits[index], source_commits[index]];
            let (merged_rows, unverified_keys) = self.model.merge_commits(parents);
            tables[index] = std::array::from_fn(|key| {
                let sides = parents.map(|parent| self.model.commits[parent].rows[key]);
                let resolution = json!({"table": TABLES[index], "key": {"key": key}, "take": take});
                let is_conflict = matches!(merged_rows[key], Row::Ambiguous { .. })
                    || unverified_keys.contains(&key) && resolutions.contains(&resolution);
                row_conflicts[index][key] = is_conflict;
                conflict_count += u64::from(is_conflict);
                if is_conflict { sides[usize::from(takes_source)] } else { merged_rows[key] }
            });
        }
        let commits = std::array::from_fn(|index| {
            let parents = [commits[index], source_commits[index]];
            let parents = &parents[..1 + usize::from(selected.contains(&index))];
            let kind = CommitKind::Merge { conflicts: row_conflicts[index] };
            self.model.add_commit(tables[index], parents, kind)
        });
        self.model.branches.insert(target, commits);
        self.model.open_spans.remove(target);
        assert_eq!(conflicts.len() as u64, conflict_count, "{conflicts:?} after {steps:#?}");
        request["dry_run"] = false.into();
        (request["on_conflict"], request["resolutions"]) = (take.into(), resolutions.into());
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
        for branch in Vec::from_iter(self.model.branches.keys().copied()) {
            self.process.commit(branch, json!([])).await;
            self.model.add_write(branch, self.model.get_tables(branch));
            self.model.first_retained_index = self.model.commits.len();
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
                let commits = self.model.branches[other].map(|parent| {
                    let rows = self.model.commits[parent].rows;
                    self.model.add_commit(rows, &[parent], CommitKind::Creation)
                });
                self.model.branches.insert(branch, commits);
                self.model.incarnations.insert(branch, commits[0]);
            }
            0 | 1 if branch != "main" => {
                self.steps.push(format!("delete {branch}"));
                self.process.delete_branch(branch).await;
                self.model.branches.remove(branch);
                self.model.open_spans.remove(branch);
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
