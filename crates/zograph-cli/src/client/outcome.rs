//! Decides the outcome of every request that changes something.
//!
//! A failure is reported only if no copy of the request can take effect: each has been refused, or
//! the write ID is fenced. Anything else is `outcome_unknown`.

use std::collections::BTreeMap;

use axum::http::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value as Json, json};
use zograph::maintenance::{JobAccepted, JobInfo, JobProgress};
use zograph::{
    Error, ErrorCode, Result, Runtime, WriteStatus, WriteStatusRequest, generate_write_id,
};
use zograph_commit::json::PlainJson;
use zograph_server::is_timeout_error;

use super::jobs::format_job_path;
use super::retry::is_transient;
use super::{Client, EncodedRequest, RequestKind, build_invalid_request};

/// How often a write is started if the server of its job stops each time.
const MAX_JOB_COUNT: usize = 5;

pub(crate) fn build_unknown_outcome(branch: &str, write_id: &str, cause: &Error) -> Error {
    let message = format!("the outcome of write {write_id} on branch {branch} is unknown: {cause}");
    let details = json!({"branch": branch, "write_id": write_id});
    Error::new(ErrorCode::OutcomeUnknown, message).with_details(details)
}

/// Returns the job that holds the write ID, if `error` names one.
pub(super) fn find_job_id(error: &Error) -> Option<String> {
    let details = (error.code == ErrorCode::WriteInProgress).then(|| error.get_details())?;
    details["job_id"].as_str().map(str::to_owned)
}

/// Returns whether `error` says that its copy of the request has had no effect, and never will.
pub(super) fn is_refusal(error: &Error) -> bool {
    match error.code {
        ErrorCode::OutcomeUnknown => false,
        ErrorCode::WriteInProgress => error.get_details()["started_by_other_request"] == true,
        _ => true,
    }
}

fn decode_response<T: DeserializeOwned>(response: Json) -> Result<T> {
    serde_json::from_value(response).map_err(|error| {
        Error::new(ErrorCode::Damaged, format!("the reply is not the expected JSON: {error}"))
    })
}

/// The top-level fields of a request.
type Fields<'a> = BTreeMap<String, &'a RawValue>;

/// Refuses any other type than a string or null. In a query string the server would accept it as
/// text, and the status call would name another write.
fn read_text_field(fields: &Fields, name: &str) -> Result<Option<String>> {
    let Some(value) = fields.get(name) else { return Ok(None) };
    serde_json::from_str(value.get()).map_err(|_| {
        let message = format!("`{name}` is {:.100}; it must be a string", value.get());
        Error::new(ErrorCode::InvalidRequest, message)
    })
}

/// One call of [`Client::send_write`].
struct WriteCall<'a, F> {
    client: &'a Client,
    request: EncodedRequest,
    status_request: WriteStatusRequest,
    is_dry_run: bool,
    report_progress: F,
}

impl<F: FnMut(&JobProgress)> WriteCall<'_, F> {
    async fn decide_outcome<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut job_count = 0;
        let error = loop {
            let (job_id, is_own_job) = match self.client.send_with_retries(&self.request).await {
                Ok(PlainJson(response)) => match serde::Deserialize::deserialize(&response) {
                    Ok(JobAccepted { job_id }) => {
                        self.request.add_undecided_copy();
                        (job_id, true)
                    }
                    Err(_) => match decode_response(response) {
                        Ok(response) => return Ok(response),
                        Err(error) => {
                            self.request.add_undecided_copy();
                            break error;
                        }
                    },
                },
                // Asking the status would fence the ID, and take as long as the write.
                Err(error) if is_timeout_error(&error) => return Err(self.convert_error(error)),
                Err(error) => match find_job_id(&error) {
                    Some(job_id) => (job_id, !is_refusal(&error)),
                    None => break error,
                },
            };
            // A resend would start the job again if it has failed.
            let job = self.follow_job(&job_id).await?;
            let Some(error) = job.error.map(Error::from) else {
                return match self.is_dry_run {
                    true => decode_response(job.result.unwrap_or_default()),
                    false => self.fetch_receipt(is_own_job).await,
                };
            };
            if is_own_job {
                self.request.remove_undecided_copy();
            }
            job_count += 1;
            // The job of an earlier call may have had another payload.
            let is_unrelated = !is_own_job && !self.request.has_undecided_copy();
            let is_restarted = error.code == ErrorCode::Unavailable && job_count < MAX_JOB_COUNT;
            if !is_unrelated && !is_restarted {
                break error;
            }
        };
        if self.is_dry_run
            || error.code == ErrorCode::WriteIdReused
            || (is_refusal(&error) && !self.request.has_undecided_copy())
        {
            return Err(error);
        }
        match self.fence_write().await? {
            WriteStatus::Committed { .. } => self.fetch_receipt(false).await,
            WriteStatus::NotCommitted if is_transient(error.code) => {
                let write_id = &self.status_request.write_id;
                let message =
                    format!("write {write_id} is not committed and needs a new ID: {error}");
                Err(Error::new(ErrorCode::WriteIdFenced, message))
            }
            WriteStatus::NotCommitted => Err(error),
        }
    }

    /// Converts the failure of a step that says nothing about the write.
    fn convert_error(&self, cause: Error) -> Error {
        let WriteStatusRequest { branch, write_id, .. } = &self.status_request;
        if self.is_dry_run { cause } else { build_unknown_outcome(branch, write_id, &cause) }
    }

    async fn follow_job(&mut self, job_id: &str) -> Result<JobInfo> {
        let job = self.client.wait_for_job(job_id, &mut self.report_progress).await;
        job.map_err(|error| self.convert_error(error))
    }

    /// Asks the write's status, after which no copy of the request can take effect.
    async fn fence_write(&mut self) -> Result<WriteStatus> {
        let request =
            EncodedRequest::encode(Method::POST, "/v1/write-status", &self.status_request);
        let request = request?.with_kind(RequestKind::Write);
        loop {
            let error = match self.client.send_with_retries(&request).await {
                Ok(status) => return Ok(status),
                Err(error) => error,
            };
            let job_id = find_job_id(&error).ok_or_else(|| self.convert_error(error))?;
            self.follow_job(&job_id).await?;
        }
    }

    /// Resends a write whose ID is committed. Only a replay shows that the commit has this payload,
    /// and returns its whole answer.
    async fn fetch_receipt<T: DeserializeOwned>(&mut self, is_own_commit: bool) -> Result<T> {
        let response = self.client.send_with_retries(&self.request).await;
        let response = response.and_then(|PlainJson(mut response)| {
            if let Some(replayed) = response.get_mut("replayed").filter(|_| is_own_commit) {
                *replayed = false.into();
            }
            decode_response(response)
        });
        response.map_err(|error| match error.code {
            ErrorCode::WriteIdReused => error,
            _ => self.convert_error(error),
        })
    }
}

impl Client {
    /// Sends a write whose `parameters` have the fields `branch` and `write_id`, and generates the
    /// ID if it is absent. If the write runs as a job, waits for its result. Any error but
    /// `outcome_unknown` means that no attempt took effect, or ever will.
    pub async fn send_write<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        parameters: &impl Serialize,
    ) -> Result<T> {
        self.send_write_with_progress(method, path, parameters, |_| {}).await
    }

    /// Like [`Self::send_write`], and passes the progress of the write's job to `report_progress`.
    pub async fn send_write_with_progress<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        parameters: &impl Serialize,
        report_progress: impl FnMut(&JobProgress),
    ) -> Result<T> {
        // The fields stay text, because a JSON map would drop all but the last of repeated columns.
        let body = zograph::encode_request_json(parameters).map_err(build_invalid_request)?;
        let mut fields: Fields = serde_json::from_slice(&body).map_err(build_invalid_request)?;
        let branch = read_text_field(&fields, "branch")?.unwrap_or_else(zograph::get_main_branch);
        let write_id = read_text_field(&fields, "write_id")?
            .unwrap_or_else(|| generate_write_id(&Runtime::system()));
        let encoded_id = to_raw_value(&write_id).map_err(build_invalid_request)?;
        fields.insert("write_id".to_owned(), &encoded_id);
        let mut call = WriteCall {
            client: self,
            request: EncodedRequest::encode(method, path, &fields)?.with_kind(RequestKind::Write),
            status_request: WriteStatusRequest { branch, write_id, cancel: false },
            is_dry_run: fields.get("dry_run").is_some_and(|value| value.get() == "true"),
            report_progress,
        };
        call.decide_outcome().await
    }

    /// Sends a change that has no write ID: one of a token, or the start of a maintenance job. It is
    /// resent only after a refusal. Any error but `outcome_unknown` means that it had no effect.
    pub async fn send_change<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        parameters: &impl Serialize,
    ) -> Result<T> {
        let request = EncodedRequest::encode(method, path, parameters)?;
        self.send_without_status(&request.with_kind(RequestKind::Unrepeatable)).await
    }

    /// Aborts a job unless it has ended, and returns its final status.
    pub async fn cancel_job(&self, job_id: &str) -> Result<JobInfo> {
        let request = EncodedRequest::encode(Method::DELETE, &format_job_path(job_id)?, &())?;
        self.send_without_status(&request).await
    }

    async fn send_without_status<T: DeserializeOwned>(
        &self,
        request: &EncodedRequest,
    ) -> Result<T> {
        self.send_with_retries(request).await.map_err(|error| {
            if !request.has_undecided_copy() {
                return error;
            }
            let message = format!("the request may have taken effect: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
        })
    }
}
