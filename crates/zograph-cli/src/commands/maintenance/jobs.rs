//! `zograph job`, and running a maintenance job.

use std::io::{IsTerminal, stderr};

use anyhow::Context;
use axum::http::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zograph::maintenance::{
    BranchRequest, JobAccepted, JobInfo, JobProgress, JobState, ListJobsResponse,
};
use zograph::{Error, ErrorCode};
use zograph_store::boxed_future;

use super::{BranchArgument, Client, Output, Result, Subcommand};
use crate::output::{escape_controls, format_table, print_notice};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// List a branch's running jobs
    List {
        #[command(flatten)]
        branch: BranchArgument,
    },
    /// Show a job's state, progress and result
    Show {
        job_id: String,
        /// Wait until the job has ended, and fail if it has failed
        #[arg(long)]
        wait: bool,
    },
    /// Abort a job unless it has ended
    Cancel { job_id: String },
}

#[derive(clap::Args)]
pub(crate) struct WaitArgument {
    /// Print the job's ID instead of waiting for its result; needs --server
    #[arg(long)]
    no_wait: bool,
}

impl WaitArgument {
    /// Starts a job at `path`. Returns its result, or prints its ID and returns `None`.
    pub(super) async fn run_job<T: DeserializeOwned>(
        self,
        client: &Client,
        output: Output,
        path: &str,
        request: &impl Serialize,
    ) -> Result<Option<T>> {
        if self.no_wait && client.is_local() {
            let message = "--no-wait needs --server: with --store, the job runs in this process";
            return Err(Error::new(ErrorCode::InvalidRequest, message).into());
        }
        let accepted: JobAccepted = client.send_change(Method::POST, path, request).await?;
        if self.no_wait {
            return output.print_value(&accepted, |job| job.job_id.clone()).map(|()| None);
        }
        let job_id = &accepted.job_id;
        let job = client.wait_for_job(job_id, print_progress()).await.map_err(|error| {
            let message = format!("the outcome of job {job_id} is unknown: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
                .with_details(serde_json::json!({ "job_id": job_id }))
        });
        let job = require_success(job?)?;
        let result = serde_json::from_value(job.result.unwrap_or_default());
        Ok(Some(result.context("cannot decode the result of the job")?))
    }
}

#[boxed_future]
pub(super) async fn run_command(command: Command, client: &Client, output: Output) -> Result<()> {
    let job = match command {
        Command::List { branch: BranchArgument { branch } } => {
            let list: ListJobsResponse =
                client.get_json("/v1/jobs", &BranchRequest { branch }).await?;
            return output.print_value(&list, |list| format_jobs(&list.jobs));
        }
        Command::Show { job_id, wait: true } => {
            require_success(client.wait_for_job(&job_id, print_progress()).await?)?
        }
        Command::Show { job_id, .. } => client.get_job(&job_id).await?,
        Command::Cancel { job_id } => client.cancel_job(&job_id).await?,
    };
    output.print_value(&job, |job| format_jobs(std::slice::from_ref(job)))
}

/// Returns the error of a job that has failed.
fn require_success(job: JobInfo) -> Result<JobInfo, Error> {
    job.error.clone().map_or(Ok(job), |error| Err(error.into()))
}

/// Returns a reporter that prints each new progress on a terminal.
pub(crate) fn print_progress() -> impl FnMut(&JobProgress) {
    let mut last_text = String::new();
    move |progress| {
        let text = escape_controls(&format_progress(progress));
        if text != last_text && stderr().is_terminal() {
            print_notice(&text);
            last_text = text;
        }
    }
}

fn format_progress(JobProgress { phase, completed, total }: &JobProgress) -> String {
    match total {
        Some(total) => format!("{phase}: {completed} of {total}"),
        None if *completed > 0 => format!("{phase}: {completed}"),
        None => phase.clone(),
    }
}

fn format_jobs(jobs: &[JobInfo]) -> String {
    let rows = jobs.iter().map(|job| {
        let (state, detail) = match (&job.error, job.state) {
            (Some(error), _) => ("failed", error.message.clone()),
            (None, JobState::Running) => ("running", format_progress(&job.progress)),
            (None, _) => {
                ("succeeded", job.result.as_ref().map(ToString::to_string).unwrap_or_default())
            }
        };
        vec![job.job_id.clone(), job.kind.clone(), state.to_owned(), detail]
    });
    format_table(&["JOB_ID", "KIND", "STATE", "DETAIL"], rows)
}
