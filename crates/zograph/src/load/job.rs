//! Runs a load as a job, and publishes it.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use zograph_commit::{
    Error, ErrorCode, Job, JobProgress, JobRequest, JobStart, Result, WriteError, compute_digest,
};
use zograph_formats::{Input, InputDigest, ReadOptions};
use zograph_graph::Schema;

use super::build::build_plan;
use super::context::LoadContext;
use super::ingest::sort_inputs;
use super::plan::LoadPlan;
use super::publish::LoadResult;
use super::reconcile::{Reconciler, Site};
use super::{
    LoadContent, LoadOptions, LoadProgress, LoadRequest, LoadResources, LoadResponse, ScipOptions,
};
use crate::Database;
use crate::payload::PayloadKind;
use crate::write::{WriteOptions, decode_result};

/// The most inputs of one load.
const MAX_INPUT_COUNT: usize = 100_000;
/// A load is published once a round of catching up has read fewer changes than this.
const CAUGHT_UP_CHANGE_COUNT: usize = 10_000;
const MAX_CATCH_UP_ROUND_COUNT: usize = 8;
const MAX_PUBLISH_ATTEMPT_COUNT: usize = 10;
/// How long a finished load waits out an unavailable store or a slow committer.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(120);
/// A job that has sent no heartbeat for this long may be aborted, so that a retry can start.
const JOB_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What makes two loads the same write, besides the bytes of their inputs. Stored digests depend
/// on the order of variants and fields.
#[derive(Serialize)]
pub(super) enum LoadIdentity {
    Tables(Vec<(String, ReadOptions)>, LoadOptions),
    Scip(ScipOptions),
}

impl LoadIdentity {
    fn from_content(content: &LoadContent) -> Self {
        match content {
            LoadContent::Tables(inputs, options) => {
                let inputs =
                    inputs.iter().map(|(table, input)| (table.clone(), input.options.clone()));
                Self::Tables(inputs.collect(), *options)
            }
            LoadContent::Scip(_, options) => Self::Scip(options.clone()),
        }
    }

    pub(super) fn check_input_count(&self) -> Result<()> {
        let (code, message) = match self {
            Self::Tables(inputs, _) if inputs.is_empty() => {
                (ErrorCode::InvalidRequest, "a load needs at least one input".to_owned())
            }
            Self::Tables(inputs, _) if inputs.len() > MAX_INPUT_COUNT => {
                let count = inputs.len();
                (
                    ErrorCode::LimitExceeded,
                    format!("the load has {count} inputs; the limit is {MAX_INPUT_COUNT}"),
                )
            }
            _ => return Ok(()),
        };
        Err(Error::new(code, message))
    }

    pub(super) fn compute_digest(&self, input_digests: &[InputDigest]) -> [u8; 16] {
        compute_digest(PayloadKind::Load.encode_payload(&(self, input_digests)))
    }
}

/// The write that a load ends with.
#[derive(Clone)]
pub(super) struct LoadWrite {
    pub(super) database: Database,
    pub(super) branch: String,
    pub(super) write_id: String,
    pub(super) message: Option<String>,
    /// For uploaded inputs, the digest that follows from their part IDs.
    pub(super) upload_digest: Option<[u8; 16]>,
}

impl Database {
    /// Loads the content of `request` as one commit, while other writers continue.
    ///
    /// If another job holds the write ID, the call waits until that job has committed, failed or
    /// gone silent. Dropping the future abandons the load, which may or may not have committed.
    pub async fn load(&self, request: LoadRequest) -> Result<LoadResponse> {
        let LoadRequest { branch, write_id, message, content, resources, progress } = request;
        let write_id = write_id.unwrap_or_else(|| self.generate_write_id());
        let write =
            LoadWrite { database: self.clone(), branch, write_id, message, upload_digest: None };
        let identity = LoadIdentity::from_content(&content);
        identity.check_input_count()?;
        let job = loop {
            match write.open_job().await {
                Err(error) if error.code == ErrorCode::WriteInProgress => {
                    progress.start_phase("waiting", None);
                    sleep(RETRY_INTERVAL).await;
                }
                result => break result?,
            }
        };
        if let Some(job) = job {
            return Box::pin(write.run_job(job, async { Ok(content) }, resources, progress)).await;
        }
        let inputs = match content {
            LoadContent::Tables(inputs, _) => inputs.into_iter().map(|(_, input)| input).collect(),
            LoadContent::Scip(input, _) => vec![input],
        };
        let runtime = self.store().runtime();
        let hash_input = |input: Input| runtime.run_blocking(move || input.compute_digest());
        let mut input_digests = Vec::with_capacity(inputs.len());
        for input in inputs {
            input_digests.push(hash_input(input).await?);
        }
        write.replay_load(identity.compute_digest(&input_digests)).await
    }
}

impl LoadWrite {
    /// Returns `None` if the write ID is committed.
    pub(super) async fn open_job(&self) -> Result<Option<Job>> {
        let write_id = Some(self.write_id.clone());
        let request = JobRequest { write_id, timeout: JOB_TIMEOUT, ..JobRequest::new("load") };
        match self.database.get_branch(&self.branch)?.open_job(request).await? {
            JobStart::Opened(job) => Ok(Some(job)),
            JobStart::AlreadyCommitted { .. } => Ok(None),
        }
    }

    /// Returns the receipt of the committed write ID, unless it has another `digest`.
    pub(super) async fn replay_load(&self, digest: [u8; 16]) -> Result<LoadResponse> {
        self.submit_plan(None, digest, None, &mut false).await
    }

    /// Runs the load, and records a failure in the job.
    pub(super) async fn run_job(
        &self,
        job: Job,
        content: impl Future<Output = Result<LoadContent>>,
        resources: LoadResources,
        progress: Arc<LoadProgress>,
    ) -> Result<LoadResponse> {
        let build =
            async { self.build_load(&job, content.await?, resources, progress.clone()).await };
        let report_progress = async {
            loop {
                let JobProgress { phase, completed, total } = progress.get_state();
                job.set_progress(&phase, completed, total);
                sleep(PROGRESS_INTERVAL).await;
            }
        };
        let built = tokio::select! {
            biased;
            built = build => built,
            error = job.wait_for_abort() => Err(error),
            never = report_progress => never,
        };
        let (context, plan, digest) = match job.explain_failure(built).await {
            Ok(built) => built,
            Err(error) => {
                // A job that cannot be closed now is aborted when its heartbeats stop.
                job.fail(error.clone()).await.ok();
                return Err(error);
            }
        };
        progress.start_phase("publishing", None);
        job.set_progress("publishing", 0, None);
        let mut is_uncertain = false;
        let published = self.publish_plan(&job, &context, plan, digest, &mut is_uncertain).await;
        match job.explain_failure(published).await {
            Ok(response) => Ok(response),
            Err(error) => self.settle_failure(&job, digest, error, is_uncertain).await,
        }
    }

    async fn build_load(
        &self,
        job: &Job,
        content: LoadContent,
        resources: LoadResources,
        progress: Arc<LoadProgress>,
    ) -> Result<(Arc<LoadContext>, LoadPlan, [u8; 16])> {
        let (identity, namer) = (LoadIdentity::from_content(&content), job.namer().clone());
        let (context, mut plan, input_digests) = match content {
            LoadContent::Tables(inputs, options) => {
                let context =
                    LoadContext::create(job.base().clone(), namer, resources, progress).await?;
                let (tables, digests) = sort_inputs(&context, inputs, options.into()).await?;
                let plan = build_plan(&context, tables, options).await?;
                (context, plan, digests)
            }
            LoadContent::Scip(input, options) => {
                let (index, base) = self.prepare_import(input, &options, &resources).await?;
                let context = LoadContext::create(base, namer, resources, progress).await?;
                let digests = vec![index.digest];
                let plan = super::scip::build_import_plan(&context, index, &options).await?;
                (context, plan, digests)
            }
        };
        let site = Site::Loader { checked: &context.base, namer: &context.namer };
        Reconciler::new(&mut plan, &context.base, &context.schema, site)
            .check_replaced_nodes()
            .await?;
        let digest = identity.compute_digest(&input_digests);
        plan.upload_digest = self.upload_digest.filter(|&other| other != digest).map(format_digest);
        Ok((context, plan, digest))
    }

    async fn publish_plan(
        &self,
        job: &Job,
        context: &LoadContext,
        mut plan: LoadPlan,
        digest: [u8; 16],
        is_uncertain: &mut bool,
    ) -> Result<LoadResponse> {
        let (mut checked, mut attempt_count) = (context.base.clone(), 0);
        loop {
            for _ in 0..MAX_CATCH_UP_ROUND_COUNT {
                let latest = job.branch().get_snapshot(None).await?;
                let schema = Schema::read_snapshot(&latest).await?;
                let site = Site::Loader { checked: &checked, namer: &context.namer };
                let (change_count, _) =
                    Reconciler::new(&mut plan, &latest, &schema, site).apply_changes().await?;
                checked = latest;
                if change_count < CAUGHT_UP_CHANGE_COUNT {
                    break;
                }
            }
            attempt_count += 1;
            match self.submit_plan(Some(&plan), digest, Some(job), is_uncertain).await {
                Err(error)
                    if error.needs_new_plan() && attempt_count < MAX_PUBLISH_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }

    /// Closes the job. A refusal says nothing of an earlier attempt with an unknown outcome, but
    /// once the job is closed, that attempt has either committed or never will.
    async fn settle_failure(
        &self,
        job: &Job,
        digest: [u8; 16],
        error: Error,
        is_uncertain: bool,
    ) -> Result<LoadResponse> {
        let mut refusal = error.clone();
        if refusal.code == ErrorCode::OutcomeUnknown {
            refusal.code = ErrorCode::Unavailable;
        }
        let is_closed = job.fail(refusal.clone()).await.is_ok();
        if !is_uncertain {
            return Err(error);
        } else if is_closed {
            match self.submit_plan(None, digest, Some(job), &mut false).await {
                Ok(response) => return Ok(response),
                Err(cause) if cause.code.is_fault() || cause.code == ErrorCode::OutcomeUnknown => {}
                Err(_) => return Err(refusal),
            }
        }
        let message = format!("the outcome of load {:?} is unknown: {error}", self.write_id);
        let details = serde_json::json!({"branch": self.branch, "write_id": self.write_id});
        Err(Error::new(ErrorCode::OutcomeUnknown, message).with_details(details))
    }

    /// Sends the write until it is decided. Without a plan it can only be replayed.
    async fn submit_plan(
        &self,
        plan: Option<&LoadPlan>,
        digest: [u8; 16],
        job: Option<&Job>,
        is_uncertain: &mut bool,
    ) -> Result<LoadResponse> {
        let payload = PayloadKind::Load.encode_payload(&plan);
        let options = WriteOptions {
            branch: self.branch.clone(),
            write_id: Some(self.write_id.clone()),
            message: self.message.clone(),
            digest,
            job: job.map(Job::id),
            creates_branch: false,
        };
        let deadline =
            Instant::now() + if plan.is_some() { PUBLISH_TIMEOUT } else { Duration::ZERO };
        let (receipt, result) = loop {
            let result = self.database.submit_write(options.clone(), payload.clone()).await;
            *is_uncertain |= matches!(result, Err(WriteError::Undecided(_)));
            let result = result.map_err(Error::from);
            if !result.as_ref().is_err_and(is_transient) || Instant::now() >= deadline {
                break result?;
            }
            sleep(RETRY_INTERVAL).await;
        };
        let result: LoadResult = decode_result(&receipt, &result)?;
        let (version, write_id, replayed) = (receipt.version, receipt.write_id, receipt.replayed);
        Ok(LoadResponse { version, write_id, replayed, tables: result.tables })
    }
}

pub(super) fn format_digest(digest: [u8; 16]) -> String {
    format!("{:032x}", u128::from_be_bytes(digest))
}

fn is_transient(error: &Error) -> bool {
    use ErrorCode::{OutcomeUnknown, StoreDenied, Throttled, Unavailable};
    matches!(error.code, OutcomeUnknown | Throttled | Unavailable | StoreDenied)
}
