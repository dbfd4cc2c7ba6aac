//! Compares random histories of forks, commits, merges, reverts and restores with a model that
//! keeps every version in full and finds merge bases in the graph of commits.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use serde_json::{Value as Json, json};
use zograph::{ErrorCode, Runtime};

use crate::harness::*;

/// The value of a property on which the merge bases conflict, and the field that marks a row whose
/// existence they conflict on.
const AMBIGUOUS: &str = "ambiguous";
const BRANCH_NAMES: [&str; 4] = ["main", "pr", "pr/1", "x"];

struct Commit {
    branch: &'static str,
    version: u64,
    /// The previous commit of the branch, or the fork's source.
    parent: Option<usize>,
    /// Includes this commit.
    ancestors: BTreeSet<usize>,
    rows: Rc<Rows>,
}

fn merge_value<'a>(base: Option<&Json>, source: &'a Json, target: &'a Json) -> Option<&'a Json> {
    if source == target || base == Some(source) {
        Some(target)
    } else {
        (base == Some(target)).then_some(source)
    }
}

/// Returns the merged rows and the number of conflicts. Without `prefers_source`, a conflict is
/// marked as `AMBIGUOUS`.
fn merge_rows(
    base: &Rows,
    source: &Rows,
    target: &Rows,
    prefers_source: Option<bool>,
) -> (Rows, usize) {
    let (mut rows, mut conflict_count) = (Rows::new(), 0);
    for key in source.keys().chain(target.keys()).collect::<BTreeSet<_>>() {
        let mut resolve = |source: Option<&Json>, target: Option<&Json>| {
            conflict_count += 1;
            match (prefers_source, source.xor(target).cloned()) {
                (Some(prefers_source), _) => if prefers_source { source } else { target }.cloned(),
                (None, None) => Some(AMBIGUOUS.into()),
                (None, Some(mut row)) => {
                    row[AMBIGUOUS] = true.into();
                    Some(row)
                }
            }
        };
        let row = match (base.get(key), source.get(key), target.get(key)) {
            (base, Some(source), Some(target)) => {
                let merge_property = |(name, value): (&String, &Json)| {
                    let merged =
                        merge_value(base.and_then(|base| base.get(name)), value, &target[name])
                            .cloned();
                    (
                        name.clone(),
                        merged.or_else(|| resolve(Some(value), Some(&target[name]))).unwrap(),
                    )
                };
                Some(source.as_object().unwrap().iter().map(merge_property).collect())
            }
            (None, source, target) => source.or(target).cloned(),
            (base, source, target) if base == source.or(target) => None,
            (_, source, target) => resolve(source, target),
        };
        rows.extend(row.map(|row| (key.clone(), row)));
    }
    (rows, conflict_count)
}

fn get_file_key(path: &Json) -> (String, String) {
    ("File".to_owned(), json!({"path": path}).to_string())
}

fn has_dangling_edge(rows: &Rows) -> bool {
    let mut edges = rows.iter().filter(|((table, _), _)| table == "Imports");
    edges.any(|(_, edge)| {
        ["from", "to"].iter().any(|end| !rows.contains_key(&get_file_key(&edge[end])))
    })
}

/// Applies the `changes` of a diff or of the feed to `rows`, and checks each one's `before`.
fn apply_changes(rows: &mut Rows, changes: &[Json]) {
    for change in changes {
        assert_ne!(change["before"], change["after"]);
        let key = (change["table"].as_str().unwrap().to_owned(), change["key"].to_string());
        assert_eq!(rows.remove(&key).unwrap_or_default(), change["before"]);
        rows.extend(Some((key, change["after"].clone())).filter(|(_, row)| !row.is_null()));
    }
}

struct Simulation {
    harness: Harness,
    random: Runtime,
    commits: Vec<Commit>,
    heads: BTreeMap<&'static str, usize>,
    /// How often each rare case occurred.
    coverage: BTreeMap<&'static str, usize>,
}

impl Simulation {
    fn choose(&self, count: usize) -> usize {
        (self.random.generate_u64() % count as u64) as usize
    }

    fn choose_branch(&self) -> &'static str {
        self.heads.keys().nth(self.choose(self.heads.len())).unwrap()
    }

    fn record_commit(
        &mut self,
        branch: &'static str,
        version: u64,
        parents: &[usize],
        rows: Rc<Rows>,
    ) {
        let mut ancestors = BTreeSet::from([self.commits.len()]);
        ancestors.extend(parents.iter().flat_map(|parent| &self.commits[*parent].ancestors));
        self.heads.insert(branch, self.commits.len());
        self.commits.push(Commit {
            branch,
            version,
            parent: parents.first().copied(),
            ancestors,
            rows,
        });
    }

    /// Lists the commits from the creation of the branch of `head` to `head`.
    fn list_own_commits(&self, head: usize) -> Vec<usize> {
        let find_previous = |id: &usize| {
            let commit = &self.commits[*id];
            commit.parent.filter(|parent| {
                (self.commits[*parent].branch, self.commits[*parent].version + 1)
                    == (commit.branch, commit.version)
            })
        };
        let mut ids: Vec<_> = std::iter::successors(Some(head), find_previous).collect();
        ids.reverse();
        ids
    }

    /// Returns `None` for more than two bases, whose merge depends on their order.
    fn compute_base(&mut self, left: usize, right: usize) -> Option<Rc<Rows>> {
        let common = &self.commits[left].ancestors & &self.commits[right].ancestors;
        let is_latest = |id: &usize| {
            common.iter().all(|other| other == id || !self.commits[*other].ancestors.contains(id))
        };
        match common.iter().copied().filter(is_latest).collect::<Vec<_>>()[..] {
            [base] => Some(self.commits[base].rows.clone()),
            [first, second] => {
                *self.coverage.entry("criss-cross").or_default() += 1;
                let base = self.compute_base(first, second)?;
                Some(
                    merge_rows(&base, &self.commits[first].rows, &self.commits[second].rows, None)
                        .0
                        .into(),
                )
            }
            _ => None,
        }
    }

    async fn commit(&mut self, branch: &'static str, padding_count: usize) {
        let mut rows = Rows::clone(&self.commits[self.heads[branch]].rows);
        let mut mutations = Vec::new();
        let mut write = |rows: &mut Rows, table: &str, key: Json, row: Json| {
            mutations.push(upsert(table, row.clone()));
            rows.insert((table.to_owned(), key.to_string()), row);
        };
        let choose_path = || Json::from(format!("f{}", self.choose(12)));
        for _ in 0..=self.choose(3) {
            let (from, to) = (choose_path(), choose_path());
            let mut file = rows
                .get(&get_file_key(&from))
                .cloned()
                .unwrap_or(json!({"path": from, "size": 0, "owner": null}));
            match self.choose(3) {
                0 => file["size"] = self.choose(4).into(),
                1 => file["owner"] = self.choose(4).to_string().into(),
                _ if rows.contains_key(&get_file_key(&to)) => {
                    write(
                        &mut rows,
                        "Imports",
                        json!({"from": from, "to": to}),
                        json!({"from": from, "to": to, "size": self.choose(2)}),
                    );
                }
                _ => {}
            }
            write(&mut rows, "File", json!({"path": from}), file);
        }
        let size = self.choose(2);
        for path in (0..padding_count).map(|index| format!("{branch} {index}")) {
            write(
                &mut rows,
                "File",
                json!({"path": path}),
                json!({"path": path, "size": size, "owner": null}),
            );
        }
        if self.choose(4) == 0 {
            let path = choose_path();
            mutations.push(delete_file(path.as_str().unwrap()));
            rows.retain(|_, row| ["path", "from", "to"].iter().all(|column| row[column] != path));
        }
        let version = self.harness.commit(branch, mutations.into()).await;
        self.record_commit(branch, version, &[self.heads[branch]], rows.into());
    }

    /// Merges the commit `other` into `branch`, or reverts it.
    async fn merge(&mut self, branch: &'static str, other: usize, is_revert: bool) {
        let head = self.heads[branch];
        let (base, source) = match self.commits[other].parent {
            Some(parent) if is_revert => (Some(self.commits[other].rows.clone()), parent),
            _ => (self.compute_base(head, other), other),
        };
        let Some(base) = base else { return };
        let on_conflict = ["fail", "source", "target"][self.choose(3)];
        let (rows, conflict_count) = merge_rows(
            &base,
            &self.commits[source].rows,
            &self.commits[head].rows,
            Some(on_conflict == "source"),
        );
        let expected = match has_dangling_edge(&rows) {
            _ if conflict_count > 0 && on_conflict == "fail" => Err(ErrorCode::Conflict),
            true => Err(ErrorCode::ConstraintViolation),
            false => Ok(conflict_count as u64),
        };
        let Commit { branch: source_branch, version, .. } = self.commits[other];
        let (database, dry_run) = (&self.harness.database, self.choose(8) == 0);
        let mut request = json!({"branch": branch, "on_conflict": on_conflict, "dry_run": dry_run});
        let result = if is_revert {
            request["version"] = version.into();
            database.revert_commit(parse(request.clone())).await
        } else {
            (request["source"], request["source_version"]) = (source_branch.into(), version.into());
            database.merge_branch(parse(request.clone())).await
        };
        let outcome = result
            .as_ref()
            .map(|response| response.resolved_conflict_count)
            .map_err(|error| error.code);
        assert_eq!(outcome, expected, "{request}: {result:?}");
        let case = match expected {
            Ok(0) => "clean",
            Ok(_) => "resolved",
            Err(ErrorCode::Conflict) => "conflict",
            Err(_) => "dangling",
        };
        *self.coverage.entry(case).or_default() += 1;
        if let Some(response) = result.ok().filter(|_| !dry_run) {
            let parents = if is_revert { vec![head] } else { vec![head, other] };
            self.record_commit(branch, response.write.version, &parents, rows.into());
        }
    }

    async fn run_step(&mut self, is_padded: bool) {
        let (branch, other_branch) = (self.choose_branch(), self.choose_branch());
        let own = self.list_own_commits(self.heads[branch]);
        let others = self.list_own_commits(self.heads[other_branch]);
        let missing = BRANCH_NAMES.into_iter().find(|name| !self.heads.contains_key(name));
        let database = self.harness.database.clone();
        match (self.choose(20), missing) {
            (0..4, Some(name)) => {
                let source = others[self.choose(others.len())];
                let request = json!({"branch": name, "source": other_branch, "source_version": self.commits[source].version});
                let version = database.create_branch(parse(request)).await.unwrap().version;
                self.record_commit(name, version, &[source], self.commits[source].rows.clone());
            }
            (4, _) if branch != "main" => {
                self.harness.delete_branch(branch).await;
                self.heads.remove(branch);
            }
            (5, _) if own.len() > 1 => {
                self.merge(branch, own[1 + self.choose(own.len() - 1)], true).await
            }
            (6, _) => {
                let restored = &self.commits[own[self.choose(own.len())]];
                let request = parse(json!({"branch": branch, "version": restored.version}));
                let (rows, response) =
                    (restored.rows.clone(), database.restore_version(request).await.unwrap());
                self.record_commit(branch, response.version, &[self.heads[branch]], rows);
            }
            (7..11, _) if branch != other_branch => {
                self.merge(branch, self.heads[other_branch], false).await
            }
            (11..13, _) if branch != other_branch => {
                let head = self.heads[branch];
                self.merge(branch, self.heads[other_branch], false).await;
                self.merge(other_branch, head, false).await;
            }
            (13..15, _) if is_padded => self.commit(branch, [1_200, 5_200][self.choose(2)]).await,
            _ => self.commit(branch, 0).await,
        }
    }

    async fn check_diff(&self, harness: &Harness) {
        let [old, new] = [(); 2].map(|()| &self.commits[self.choose(self.commits.len())]);
        let request = json!({"from_branch": old.branch, "from_version": old.version, "to_branch": new.branch,
            "to_version": new.version, "limit": 3 + (old.rows.len() + new.rows.len()) / 4});
        let mut rows = Rows::clone(&old.rows);
        apply_changes(&mut rows, &harness.diff(request.clone()).await);
        assert!(rows == *new.rows, "{request}");
    }

    async fn check_feed(&self, harness: &Harness, head: usize) {
        let ids = self.list_own_commits(head);
        let (creation, branch) = (&self.commits[ids[0]], self.commits[head].branch);
        let limit = 2 + self.commits.iter().map(|commit| commit.rows.len() / 4).max().unwrap();
        let mut request =
            json!({"branch": branch, "after_version": creation.version, "limit": limit});
        let (mut rows, mut versions) = (Rows::clone(&creation.rows), Vec::new());
        while versions.len() + 1 < ids.len() {
            let page = harness.database.get_changes(parse(request.clone())).await.unwrap();
            apply_changes(&mut rows, &page.changes.iter().map(to_json).collect::<Vec<_>>());
            versions.extend(page.commits.iter().map(|commit| commit.commit.version));
            request["cursor"] = page.next_cursor.into();
        }
        assert_eq!(
            versions,
            ids[1..].iter().map(|id| self.commits[*id].version).collect::<Vec<_>>()
        );
        assert!(rows == *self.commits[head].rows, "the feed of {branch} differs");
    }

    async fn check_row_history(&self, harness: &Harness, head: usize) {
        let path = Json::from(format!("f{}", self.choose(12)));
        let get_row = |id: usize| self.commits[id].rows.get(&get_file_key(&path));
        let describe = |id: usize| {
            let Commit { branch, version, parent, .. } = self.commits[id];
            let before = get_row(parent?);
            (before != get_row(id)).then(|| json!([branch, version, before, get_row(id)]))
        };
        let expected: Vec<_> = std::iter::successors(Some(head), |id| self.commits[*id].parent)
            .filter_map(describe)
            .collect();
        let mut request = json!({"branch": self.commits[head].branch, "table": "File", "key": {"path": path}, "limit": 2});
        let mut changes = Vec::new();
        loop {
            let page = harness.database.get_row_history(parse(request.clone())).await.unwrap();
            let describe = |entry: zograph::branches::RowHistoryEntry| {
                json!([entry.commit.branch, entry.commit.version, entry.before, entry.after])
            };
            changes.extend(page.changes.into_iter().map(describe));
            let Some(cursor) = page.next_cursor else { break };
            request["cursor"] = cursor.into();
        }
        assert_eq!(changes, expected);
    }
}

async fn run_simulation(seed: u64, is_padded: bool) -> BTreeMap<&'static str, usize> {
    println!("seed {seed}");
    let harness = Harness::create(seed).await;
    harness.create_index("main", "File", "size").await.unwrap();
    let version = harness.create_index("main", "Imports", "size").await.unwrap();
    let (heads, coverage) = Default::default();
    let mut simulation = Simulation {
        harness,
        random: Runtime::seeded(!seed),
        commits: Vec::new(),
        heads,
        coverage,
    };
    simulation.record_commit("main", version, &[], Rc::default());
    for _ in 0..if is_padded { 40 } else { 80 } {
        simulation.run_step(is_padded).await;
        let last = simulation.commits.last().unwrap();
        let rows = simulation.harness.dump(last.branch, Some(last.version)).await;
        assert!(rows == *last.rows, "{}@{} differs from the model", last.branch, last.version);
    }
    let peer = simulation.harness.open_peer().await;
    for &head in simulation.heads.values() {
        assert!(
            peer.dump(simulation.commits[head].branch, None).await
                == *simulation.commits[head].rows
        );
        simulation.check_feed(&peer, head).await;
        for _ in 0..3 {
            simulation.check_diff(&peer).await;
            simulation.check_row_history(&peer, head).await;
        }
    }
    simulation.coverage
}

/// Returns the seeds to run; `ZOGRAPH_TEST_SCALE` multiplies their number.
pub(crate) fn list_seeds(count: u64) -> std::ops::Range<u64> {
    0..count * std::env::var("ZOGRAPH_TEST_SCALE").map_or(1, |scale| scale.parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn small_histories_match_the_model() {
    let mut cases = BTreeSet::new();
    for seed in list_seeds(20) {
        cases.extend(run_simulation(seed, false).await.into_keys());
    }
    assert_eq!(Vec::from_iter(cases), ["clean", "conflict", "criss-cross", "dangling", "resolved"]);
}

/// Large commits make merges run as jobs and adopt their source's files.
#[tokio::test(start_paused = true)]
async fn large_histories_match_the_model() {
    for seed in list_seeds(2) {
        assert!(run_simulation(seed, true).await.contains_key("clean"));
    }
}
