//! Repetitions of a merge on forks, each with one change that must not affect its outcome.

use std::time::Duration;

use serde_json::{Value as Json, json};
use tokio::time::sleep;
use zograph::Result;
use zograph::branches::{MergeResponse, OnConflict};

use super::bases::Commit;
use super::graph::{create_tables, format_rows, read_rows, replace_all_rows};
use super::requests::{Answer, Operation, Request, get_answer, get_other_side};
use super::{History, SIDES};
use crate::harness::*;

#[derive(PartialEq)]
pub(super) struct Outcome {
    pub(super) answer: Answer,
    /// The rows of the target afterwards, unless the merge was refused.
    pub(super) rows: Option<Rows>,
}

impl std::fmt::Debug for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(
            formatter,
            "{:?}{}",
            self.answer,
            self.rows.as_ref().map_or(String::new(), format_rows)
        )
    }
}

/// The numbers of filler rows of the source and of the target, and the bytes of each row.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Padding(usize, usize, usize);

/// Inline; adopting; adopting as a job; a job by its bytes; a job by its rows.
const PADDINGS: [Padding; 5] = [
    Padding(0, 0, 0),
    Padding(1_100, 0, 0),
    Padding(5_100, 0, 0),
    Padding(5, 0, 900_000),
    Padding(5_100, 5_300, 0),
];

/// A merge gives up at its sixth plan, so fewer commits can never make it fail.
const MAX_CONCURRENT_COMMIT_COUNT: usize = 4;

pub(super) fn upsert_fillers(prefix: &str, row_count: usize, row_bytes: usize) -> Json {
    let text = "x".repeat(row_bytes);
    let upsert_filler =
        |index| upsert("Filler", json!({"id": format!("{prefix}/{index}"), "text": text}));
    (0..row_count).map(upsert_filler).collect()
}

impl History {
    /// Forks `branch` at `version`, and returns the name and the version of the fork.
    async fn create_fork(&mut self, branch: &str, version: u64) -> (String, u64) {
        self.fork_count += 1;
        let name = format!("fork{}", self.fork_count);
        let request = json!({"branch": name, "source": branch, "source_version": version});
        (name, self.harness.database.create_branch(parse(request)).await.unwrap().version)
    }

    async fn create_padded_fork(
        &mut self,
        commit: &Commit,
        row_count: usize,
        row_bytes: usize,
    ) -> (String, u64) {
        let (name, mut version) = self.create_fork(&commit.branch, commit.version).await;
        if row_count > 0 {
            version = self.harness.commit(&name, upsert_fillers(&name, row_count, row_bytes)).await;
        }
        (name, version)
    }

    async fn read_outcome(&self, branch: &str, response: &Result<MergeResponse>) -> Outcome {
        let rows = match response {
            Ok(response) => {
                Some(read_rows(&self.harness, branch, Some(response.write.version)).await)
            }
            Err(_) => None,
        };
        Outcome { answer: get_answer(response), rows }
    }

    /// Sends `request` after its dry run, which must give the same response and commit nothing.
    pub(super) async fn run_request(&self, request: &Request) -> Outcome {
        let dry_response = request.send(&self.harness, true).await;
        let response = request.send(&self.harness, false).await;
        assert_eq!(get_answer(&dry_response), get_answer(&response), "dry run of {request:?}");
        if let (Ok(dry), Ok(real)) = (&dry_response, &response) {
            assert_eq!((dry.write.version + 1, &dry.tables), (real.write.version, &real.tables));
        }
        self.read_outcome(&request.branch, &response).await
    }

    /// Returns `request` as a merge of `source` into a fork of `target`.
    pub(super) async fn copy_request(
        &mut self,
        request: &Request,
        [source, target]: [&Commit; 2],
        padding: Padding,
    ) -> (Request, u64) {
        let (source, source_version) = match padding {
            Padding(0, ..) => (source.branch.clone(), source.version),
            _ => self.create_padded_fork(source, padding.0, padding.2).await,
        };
        let (branch, version) = self.create_padded_fork(target, padding.1, padding.2).await;
        let operation = Operation::Merge { source, source_version };
        (Request { branch, operation, ..request.clone() }, version)
    }

    pub(super) async fn run_on_fork(&mut self, request: &Request, sides: [&Commit; 2]) -> Outcome {
        let (request, _) = self.copy_request(request, sides, PADDINGS[0]).await;
        self.run_request(&request).await
    }

    pub(super) async fn run_reversed(
        &mut self,
        request: &Request,
        [source, target]: [&Commit; 2],
    ) -> Outcome {
        let mut request = request.clone();
        for side in request.resolutions.values_mut().chain([&mut request.on_conflict]) {
            *side = get_other_side(*side);
        }
        self.run_on_fork(&request, [target, source]).await
    }

    fn choose_padding(&self) -> Padding {
        // Thousands of rows take far longer than a few large ones.
        let index = self.generator.choose_item(&[0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 3, 3, 3, 3, 4]);
        PADDINGS[index]
    }

    pub(super) async fn run_padded(&mut self, request: &Request, sides: [&Commit; 2]) -> Outcome {
        let padding = self.generator.choose_item(&PADDINGS[1..]);
        let (request, version) = self.copy_request(request, sides, padding).await;
        let outcome = self.run_request(&request).await;
        if outcome.rows.is_some() {
            self.record_method(&request.branch, version).await;
            self.harness.dump(&request.branch, None).await;
        }
        outcome
    }

    /// Records whether the merge after `version` adopted the files of its source.
    async fn record_method(&mut self, branch: &str, version: u64) {
        let guard =
            json!({"table": "Filler", "key": {"id": "constant/0"}, "unchanged_since": version});
        let request = json!({"branch": branch, "preconditions": [guard], "mutations": []});
        let has_adopted = self.harness.database.commit(parse(request)).await.is_err();
        self.cases.insert(if has_adopted { "adopting" } else { "copying" });
    }

    /// Writes the base, the source and the target anew, each in one commit that rewrites all rows.
    pub(super) async fn rebuild_states(
        &mut self,
        [base, source, target]: [&Rows; 3],
    ) -> [Commit; 2] {
        let (branch, _) = self.create_fork("main", 1).await;
        self.harness.commit(&branch, create_tables()).await;
        self.harness.commit(&branch, upsert_fillers("constant", 1, 0)).await;
        let version = self.harness.commit(&branch, replace_all_rows(&Rows::new(), base)).await;
        let mut rebuild = async |rows: &Rows| {
            let (branch, _) = self.create_fork(&branch, version).await;
            let version = self.harness.commit(&branch, replace_all_rows(base, rows)).await;
            assert_eq!(&read_rows(&self.harness, &branch, None).await, rows);
            Commit { branch, version, rows: rows.clone(), ancestors: Default::default() }
        };
        [rebuild(source).await, rebuild(target).await]
    }

    /// Sends `request` from another process while `commits` land on its branch. Returns its outcome,
    /// and the versions of the branch on which it may have been decided.
    async fn run_beside_commits(
        &mut self,
        request: &Request,
        rows: &Rows,
        version: u64,
    ) -> (Outcome, Vec<u64>) {
        let peer = self.harness.open_peer().await;
        let branch = self.harness.database.node().get_branch(&request.branch).unwrap();
        let (mut versions, mut has_job) = (vec![version], false);
        let commit = async {
            for _ in 0..=self.generator.sample_index(MAX_CONCURRENT_COMMIT_COUNT) {
                sleep(Duration::from_millis(self.generator.sample_index(400) as u64)).await;
                has_job |=
                    !branch.read_head().await.unwrap().unwrap().head.state.control.jobs.is_empty();
                // An earlier commit or the merge may have deleted the row of an update.
                let mutations = self.generator.generate_commit(rows);
                versions.extend(self.harness.try_commit(&request.branch, mutations).await);
            }
        };
        let (response, ()) = tokio::join!(biased; request.send(&peer, false), commit);
        peer.database.close().await;
        if let Ok(response) = &response {
            versions = vec![response.write.version - 1];
            let is_overtaken = versions[0] > version;
            self.cases.extend(is_overtaken.then_some("commit during a merge"));
            self.cases.extend((is_overtaken && has_job).then_some("commit during a job"));
        }
        (self.read_outcome(&request.branch, &response).await, versions)
    }

    /// A commit that lands during a merge must give the same outcome as if it had landed before.
    pub(super) async fn check_concurrent_merge(&mut self, request: &Request, sides: [&Commit; 2]) {
        let mut request = request.clone();
        request.on_conflict = self.generator.choose_item(&[SIDES[0], SIDES[1], OnConflict::Fail]);
        request.resolutions.retain(|_, _| {
            request.on_conflict == OnConflict::Fail || self.generator.sample_index(2) == 0
        });
        let padding = self.choose_padding();
        let (request, version) = self.copy_request(&request, sides, padding).await;
        let (actual, versions) = self.run_beside_commits(&request, &sides[1].rows, version).await;
        let mut serial_outcomes = Vec::new();
        for version in versions {
            let (branch, _) = self.create_fork(&request.branch, version).await;
            serial_outcomes.push(self.run_on_branch(&request, branch).await);
        }
        assert!(
            serial_outcomes.contains(&actual),
            "concurrent {request:?} {padding:?}: {actual:?}serial: {serial_outcomes:?}"
        );
    }

    async fn run_on_branch(&self, request: &Request, branch: String) -> Outcome {
        let request = Request { branch, ..request.clone() };
        self.read_outcome(&request.branch, &request.send(&self.harness, false).await).await
    }

    /// The same for a revert of the change from `source` to `base`, which is large at times.
    pub(super) async fn check_concurrent_revert(
        &mut self,
        request: &Request,
        [base, source, target]: [&Commit; 3],
    ) {
        let Padding(row_count, _, row_bytes) = self.choose_padding();
        let (branch, _) = self.create_fork(&source.branch, source.version).await;
        let mut mutations: Vec<Json> = parse(replace_all_rows(&source.rows, &base.rows));
        mutations.extend(parse::<Vec<Json>>(upsert_fillers(&branch, row_count, row_bytes)));
        let operation =
            Operation::Revert { version: self.harness.commit(&branch, mutations.into()).await };
        let version =
            self.harness.commit(&branch, replace_all_rows(&base.rows, &target.rows)).await;
        let on_conflict = self.generator.choose_item(&[SIDES[0], SIDES[1], OnConflict::Fail]);
        let request = Request { branch, operation, on_conflict, ..request.clone() };
        let (actual, versions) = self.run_beside_commits(&request, &target.rows, version).await;
        let mut serial_outcomes = Vec::new();
        for version in versions {
            let rows = read_rows(&self.harness, &request.branch, Some(version)).await;
            let [source, target] = self.rebuild_states([&base.rows, &source.rows, &rows]).await;
            serial_outcomes.push(self.run_on_fork(&request, [&source, &target]).await);
        }
        assert!(
            serial_outcomes.contains(&actual),
            "concurrent {request:?} {row_count}: {actual:?}serial: {serial_outcomes:?}"
        );
    }
}
