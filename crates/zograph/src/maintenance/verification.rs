//! Verification of stored objects and graph constraints.

use futures::{StreamExt, stream};
use zograph_commit::{Branch, Error, ErrorCode, Job, JobRequest, Result, VerificationReport};
use zograph_graph::{Schema, TableId};

use super::graph_check::check_table;
use super::jobs::encode_result;
use super::{StartedJob, VerifyRequest, VerifyResponse};
use crate::Database;

/// Keeps the result of a job below its size limit, whatever the keys in the findings.
const MAX_PROBLEM_CHARACTERS: usize = 1000;

/// Each takes one core.
const MAX_CONCURRENT_TABLES: usize = 4;

impl Database {
    /// Reads and checks every object of the retained and pinned versions, and both edge directions,
    /// the endpoints and the indexes of the latest. It writes nothing, so it also works on a
    /// database that is too damaged to commit.
    pub async fn verify(&self, request: VerifyRequest) -> Result<VerifyResponse> {
        self.verify_branches(request, None).await
    }

    /// Opens a job that runs [`verify`](Self::verify). It succeeds even if it finds problems.
    pub async fn start_verification(
        &self,
        request: VerifyRequest,
    ) -> Result<StartedJob<VerifyResponse>> {
        let (database, branch) = (self.clone(), self.get_branch(&request.branch)?);
        branch.read_state().await?;
        let job_request = JobRequest { creates_branch: true, ..JobRequest::new("verify") };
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
        let mut names = vec![request.branch];
        if request.all_branches {
            let listed = self.node().list_branch_names(None, usize::MAX).await?;
            names = listed.iter().map(ToString::to_string).collect();
        }
        let (mut report, mut row_count) = (VerificationReport::default(), 0);
        for (index, name) in names.iter().enumerate() {
            job.inspect(|job| {
                job.set_progress("verify branches", index as u64, Some(names.len() as u64));
            });
            let branch = self.get_branch(name)?;
            branch.verify_storage(&mut report).await?;
            row_count += verify_graph(&branch, &mut report).await?;
        }
        let truncate = |problem: &String| problem.chars().take(MAX_PROBLEM_CHARACTERS).collect();
        Ok(VerifyResponse {
            branch_count: names.len() as u64,
            commit_count: report.commit_count,
            intent_count: report.intent_count,
            fragment_count: report.fragment_count,
            row_count,
            problems: report.problems.iter().map(truncate).collect(),
        })
    }
}

/// Checks each table at the version that is the latest when its turn comes, so that a long
/// verification needs no pin. Returns the number of rows.
async fn verify_graph(branch: &Branch, report: &mut VerificationReport) -> Result<u64> {
    let read_schema = |snapshot| async move { Schema::read_snapshot(&snapshot).await };
    let schema = report.record_damage(branch.read_system_trees(read_schema).await)?;
    let ids: Vec<_> = schema.unwrap_or_default().list_tables().iter().map(|it| it.id).collect();
    let start_check = |id| branch.store().runtime().spawn(verify_table(branch.clone(), id));
    let mut checks = stream::iter(ids).map(start_check).buffer_unordered(MAX_CONCURRENT_TABLES);
    let mut row_count = 0;
    while let Some(result) = checks.next().await {
        row_count += report.record_damage(result)?.unwrap_or(0);
    }
    Ok(row_count)
}

async fn verify_table(branch: Branch, id: TableId) -> Result<u64> {
    let name = branch.name().as_str();
    let check = branch.read_system_trees(|snapshot| async move {
        let schema = Schema::read_snapshot(&snapshot).await?;
        let Some(table) = schema.find_table_by_id(id) else { return Ok(Ok(0)) };
        // A violation is no reason to read again, so it is not an error of the read.
        match check_table(&snapshot, table).await {
            Err(error) if error.code == ErrorCode::ConstraintViolation => {
                let message = format!("version {} of branch {name:?}: {error}", snapshot.version());
                Ok(Err(Error::new(ErrorCode::Damaged, message)))
            }
            result => result.map(Ok),
        }
    });
    check.await.flatten()
}
