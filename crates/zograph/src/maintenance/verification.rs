//! Verification of stored objects and graph constraints.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use xxhash_rust::xxh3::xxh3_128;
use zograph_commit::format::encode_row;
use zograph_commit::{
    Branch, BranchQueue, Error, ErrorCode, Job, JobRequest, MAIN_BRANCH, MAX_CONCURRENT_BRANCHES,
    Result, Snapshot,
};
use zograph_graph::{Direction, Schema, TableId, TableSchema};
use zograph_maintenance::{VerificationReport, verify_storage};
use zograph_store::boxed_future;
use zograph_table::{Layer, RunVerifier};

use super::graph_check::check_table;
use super::jobs::{encode_result, format_job_kind};
use super::{StartedJob, VerifyRequest, VerifyResponse};
use crate::Database;

/// Keeps the result of a job below its size limit, whatever the keys in the findings.
const MAX_PROBLEM_CHARACTERS: usize = 1000;
const MAX_HEADLESS_BRANCH_COUNT: usize = 100;

/// The check of a table this large takes one core. Smaller ones mostly wait for the store.
const LARGE_TABLE_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_LARGE_TABLES: usize = 4;
const MIN_TABLE_BYTES: usize = 32 << 10;

/// What the checks of all branches share.
struct Verification {
    database: Database,
    branch_queue: BranchQueue,
    /// One permit for each byte of the tables that are being checked.
    table_permits: Semaphore,
    runs: RunVerifier,
    /// The row counts of the valid tables, by the hash of their definitions and runs. A fork shares
    /// these for each table that it has not changed.
    valid_tables: Mutex<BTreeMap<u128, Arc<OnceCell<u64>>>>,
}

impl Database {
    /// Reads and checks every object of the retained and pinned versions, and both edge directions,
    /// the endpoints and the indexes of the latest. It writes nothing, so it also works on a
    /// database that is too damaged to commit.
    pub async fn verify(&self, request: VerifyRequest) -> Result<VerifyResponse> {
        self.verify_branches(request, None).await
    }

    /// Opens a job that runs [`verify`](Self::verify). It succeeds even if it finds problems.
    #[boxed_future]
    pub async fn start_verification(
        &self,
        request: VerifyRequest,
    ) -> Result<StartedJob<VerifyResponse>> {
        let (database, branch) = (self.clone(), self.get_branch(&request.branch)?);
        branch.read_state().await?;
        let kind = format_job_kind("verify", request.all_branches);
        if branch.would_detach_backup().await? {
            let job = branch.open_unlogged_job(&kind).await?;
            return Ok(StartedJob::new(job.format_id(), async move {
                job.run_to_end(database.verify_branches(request, None), encode_result).await
            }));
        }
        let job_request = JobRequest { creates_branch: true, ..JobRequest::new(&kind) };
        let job = branch.open_maintenance_job(job_request).await?;
        Ok(StartedJob::new(job.format_id(), async move {
            job.run_to_end(database.verify_branches(request, Some(&job)), encode_result).await
        }))
    }

    async fn verify_branches(
        &self,
        request: VerifyRequest,
        job: Option<&Job>,
    ) -> Result<VerifyResponse> {
        let node = self.node().clone();
        let has_main = request.all_branches || request.branch == MAIN_BRANCH;
        let tokens = self.store().runtime().spawn(async move {
            match node.read_tokens_object().await? {
                (Some(tokens), _) if has_main => node.list_damaged_token_records(&tokens).await,
                _ => Ok(Vec::new()),
            }
        });
        let node = self.node().clone();
        let check_lost_heads = async move {
            node.check_lost_heads().await?;
            node.list_headless_prefixes().await
        };
        let lost_heads =
            request.all_branches.then(|| self.store().runtime().spawn(check_lost_heads));
        let mut names = vec![request.branch];
        if request.all_branches {
            let listed = self.node().list_branch_names(None, usize::MAX).await?;
            names = listed.iter().map(ToString::to_string).collect();
        }
        let verification = Arc::new(Verification {
            database: self.clone(),
            branch_queue: BranchQueue::default(),
            table_permits: Semaphore::new(MAX_CONCURRENT_LARGE_TABLES * LARGE_TABLE_BYTES),
            runs: RunVerifier::new(self.node().tables().clone()),
            valid_tables: Mutex::default(),
        });
        let start = |name| self.store().runtime().spawn(verification.clone().verify_branch(name));
        let branch_count = names.len() as u64;
        let mut results = stream::iter(names).map(start).buffer_unordered(MAX_CONCURRENT_BRANCHES);
        let (mut report, mut row_count) = (VerificationReport::default(), 0);
        for index in 0..branch_count {
            job.inspect(|job| job.set_progress("verify branches", index, Some(branch_count)));
            if let Some((branch_report, branch_row_count)) = results.next().await.transpose()? {
                report.add_report(branch_report);
                row_count += branch_row_count;
            }
        }
        for error in report.record_damage(tokens.await)?.into_iter().flatten() {
            report.record_damage::<()>(Err(error))?;
        }
        let mut headless_branches = Vec::new();
        if let Some(lost_heads) = lost_heads {
            headless_branches = report.record_damage(lost_heads.await)?.unwrap_or_default();
            headless_branches.truncate(MAX_HEADLESS_BRANCH_COUNT);
        }
        let truncate = |problem: &String| problem.chars().take(MAX_PROBLEM_CHARACTERS).collect();
        Ok(VerifyResponse {
            branch_count,
            commit_count: report.commit_count,
            intent_count: report.intent_count,
            fragment_count: verification.runs.get_fragment_count(),
            row_count,
            problems: report.problems.iter().map(truncate).collect(),
            headless_branches,
        })
    }
}

impl Verification {
    /// Returns the findings, and the number of rows.
    async fn verify_branch(self: Arc<Self>, name: String) -> Result<(VerificationReport, u64)> {
        let _permit = self.branch_queue.wait_for_memory(self.database.node(), &name).await;
        let branch = self.database.get_branch(&name)?;
        let (report, entry_result) = futures::join!(
            verify_storage(&branch, &self.runs),
            self.database.node().verify_name_entry(&branch)
        );
        let (mut report, mut row_count) = (report?, 0);
        report.record_damage(entry_result)?;
        let read_schema =
            |snapshot| async { Ok((Schema::read_snapshot(&snapshot).await?, snapshot)) };
        let state = report.record_damage(branch.read_system_trees(read_schema).await)?;
        let Some((schema, snapshot)) = state else { return Ok((report, 0)) };
        let start_check = |id| {
            let check = self.clone().verify_table(branch.clone(), snapshot.clone(), id);
            branch.store().runtime().spawn(check)
        };
        let ids: Vec<_> = schema.list_tables().iter().map(|table| table.id).collect();
        let mut checks =
            stream::iter(ids).map(start_check).buffer_unordered(MAX_CONCURRENT_LARGE_TABLES);
        while let Some(result) = checks.next().await {
            row_count += report.record_damage(result)?.unwrap_or(0);
        }
        Ok((report, row_count))
    }

    /// Checks the table in `snapshot`, or in the latest version if a collector has deleted a file of
    /// that, so that a long verification needs no pin. Returns the number of rows.
    async fn verify_table(
        self: Arc<Self>,
        branch: Branch,
        snapshot: Snapshot,
        id: TableId,
    ) -> Result<u64> {
        let (verification, name) = (&*self, branch.name().as_str());
        let check = |snapshot: Snapshot| async move {
            let schema = Schema::read_snapshot(&snapshot).await?;
            let Some(table) = schema.find_table_by_id(id) else { return Ok(Ok(0)) };
            // A violation is no reason to read again, so it is not an error of the read.
            match verification.check_table_once(&snapshot, table).await {
                Err(error) if error.code == ErrorCode::ConstraintViolation => {
                    let message =
                        format!("version {} of branch {name:?}: {error}", snapshot.version());
                    Ok(Err(Error::new(ErrorCode::Damaged, message)))
                }
                result => result.map(Ok),
            }
        };
        match check(snapshot).await {
            Err(error) if error.code == ErrorCode::Damaged => {
                branch.read_system_trees(check).await?
            }
            result => result?,
        }
    }

    async fn check_table_once(&self, snapshot: &Snapshot, table: &TableSchema) -> Result<u64> {
        let nodes = table.endpoints.iter().flat_map(|endpoints| [endpoints.from, endpoints.to]);
        let nodes = nodes.chain(table.owner.map(|owner| owner.table));
        let trees =
            table.list_trees().into_iter().chain(nodes.map(|id| id.get_tree(Direction::Outgoing)));
        let (mut run_ids, mut byte_count, mut has_memtable_rows) = (Vec::new(), 0, false);
        for tree in trees {
            let mut ids = Vec::new();
            for layer in snapshot.get_layers(tree) {
                match layer {
                    Layer::Run(run) => {
                        ids.push(run.id());
                        byte_count += run.stored_bytes();
                    }
                    Layer::Memory(memtable) if memtable.is_empty() => {}
                    Layer::Memory(memtable) => {
                        has_memtable_rows = true;
                        byte_count += memtable.get_byte_count();
                    }
                }
            }
            run_ids.push(ids);
        }
        let check = async {
            let weight = (byte_count as usize).clamp(MIN_TABLE_BYTES, LARGE_TABLE_BYTES);
            let _permit = self.table_permits.acquire_many(weight as u32).await;
            check_table(snapshot, table).await
        };
        if has_memtable_rows {
            return check.await;
        }
        let hash = xxh3_128(&encode_row(&(table, run_ids)));
        let row_count = Arc::clone(self.valid_tables.lock().entry(hash).or_default());
        row_count.get_or_try_init(|| check).await.copied()
    }
}
