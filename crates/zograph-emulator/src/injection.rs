//! The path of one S3 request through latency, limits and faults.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use hyper::http::request::Parts;
use hyper::{Request, Response, StatusCode, header};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use s3s::{Body, S3Error, S3ErrorCode, S3Result, StdError, s3_error};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::emulator::State;
use crate::listener::{Disconnect, NewConnection, Reply, spawn_until_shutdown, wait_for_deadline};
use crate::operation::{RequestSummary, copy_range_header};
use crate::s3::directory_bucket::{check_session, create_session};
use crate::s3::{self, Execution};
use crate::statistics::RequestRecord;
use crate::{Fault, Faults, Operation, Outage, Profile, ReadHistory, Timing};

/// Larger response bodies are paced chunk by chunk; smaller ones are delayed as a whole.
const MAX_UNPACED_BYTES: u64 = s3::CHUNK_BYTES;

/// Draws the latency and the fault of each request, in order of arrival.
pub(crate) struct Scheduler {
    pub(crate) profile: Profile,
    faults: Faults,
    latency_random: StdRng,
    fault_random: StdRng,
    burst_end: Option<Instant>,
}

/// The random decisions for one request.
struct Plan {
    profile: Profile,
    timing: Timing,
    /// Whether the status is 409, not 412, if a conditional put loses to one that overlaps it.
    has_conflict_status: bool,
    fault: Option<Fault>,
}

impl Scheduler {
    pub(crate) fn new(profile: Profile, latency_seed: u64) -> Self {
        let faults = Faults::default();
        Self {
            profile,
            latency_random: StdRng::seed_from_u64(latency_seed),
            fault_random: StdRng::seed_from_u64(faults.seed),
            faults,
            burst_end: None,
        }
    }

    pub(crate) fn get_faults(&self) -> Faults {
        self.faults.clone()
    }

    pub(crate) fn set_faults(&mut self, faults: Faults) -> Result<()> {
        faults.validate()?;
        // The complement keeps the two sequences independent when the user gives both one seed.
        self.fault_random = StdRng::seed_from_u64(!faults.seed);
        (self.faults, self.burst_end) = (faults, None);
        Ok(())
    }

    fn draw_plan(
        &mut self,
        summary: &RequestSummary,
        request_bytes: u64,
        history: ReadHistory,
        now: Instant,
    ) -> Plan {
        let RequestSummary { operation, ref path, is_conditional_put, .. } = *summary;
        let mut fault =
            self.faults.draw_fault(operation, path, is_conditional_put, &mut self.fault_random);
        if self.burst_end.is_some_and(|end| now < end) && path.contains(&self.faults.key_contains) {
            fault = Some(Fault::SlowDownBurst);
        } else if fault == Some(Fault::SlowDownBurst) {
            self.burst_end = Some(now + Duration::from_millis(self.faults.burst_duration_ms));
        }
        let (profile, random) = (self.profile, &mut self.latency_random);
        let mut timing = profile.sample_timing(operation, request_bytes, history, random);
        if let Some(Fault::Stall(duration)) = fault {
            timing.latency += duration;
        }
        let probability = profile.get_parameters().overlap_conflict_probability;
        let has_conflict_status =
            is_conditional_put && probability > 0.0 && random.random_bool(probability);
        Plan { profile, timing, has_conflict_status, fault }
    }
}

/// Starts `request` in its own task, so that it takes effect even if the client disconnects.
pub(crate) fn start_request(
    state: Arc<State>,
    request: Request<Incoming>,
) -> impl Future<Output = Reply> {
    let (sender, receiver) = oneshot::channel();
    let (arrival_time, shutdown) = (Instant::now(), state.shutdown.clone());
    spawn_until_shutdown(&shutdown, async move {
        sender.send(process_request(&state, request, arrival_time).await)
    });
    async move {
        match receiver.await {
            Ok(Some(reply)) => reply,
            Ok(None) => std::future::pending().await,
            Err(_) => Err(Disconnect::Close),
        }
    }
}

/// Returns the reply at its scheduled time, or `None` to leave the request unanswered.
async fn process_request(
    state: &State,
    request: Request<Incoming>,
    arrival_time: Instant,
) -> Option<Reply> {
    let (head, body) = request.into_parts();
    let summary = RequestSummary::parse(&head);
    let object = state.storage.find_object(&summary.path);
    let history = object.as_ref().map(|it| it.get_read_history(&copy_range_header(&head.headers)));
    let (declared_bytes, history) = (body.size_hint().lower(), history.unwrap_or_default());
    let mut plan =
        state.scheduler.lock().draw_plan(&summary, declared_bytes, history, arrival_time);
    let connection_time = match head.extensions.get() {
        Some(NewConnection) => plan.profile.get_parameters().connection_time,
        None => Duration::ZERO,
    };
    let body = s3::read_body(body, summary.operation).await;
    let request_bytes = body.as_ref().map_or(0, |body| body.len() as u64);
    // The latency starts when the upload ends, at the profile's rate or the client's if it is lower.
    let start_time = Instant::now()
        .max(arrival_time + connection_time + plan.profile.compute_transfer_time(request_bytes));
    let response = match body {
        Ok(body) => execute_plan(state, &summary, &mut plan, start_time, head, body).await,
        Err(error) => Err(error),
    };
    let mut response = response.unwrap_or_else(s3::build_error_response);
    if plan.has_conflict_status
        && response.status() == StatusCode::PRECONDITION_FAILED
        && state.storage.find_object(&summary.path).as_ref().map(Arc::as_ptr)
            != object.as_ref().map(Arc::as_ptr)
    {
        response = s3::build_error_response(build_conflict_error());
    }
    drop(object);

    let response_bytes = get_body_length(&response, summary.operation);
    let mut response_time = start_time + plan.timing.latency;
    let response = if response_bytes <= MAX_UNPACED_BYTES {
        response_time += plan.profile.compute_transfer_time(response_bytes);
        response
    } else {
        response.map(|body| pace_body(body, plan.profile))
    };
    let reply = match plan.fault {
        Some(Fault::ApplyThenClose) => Some(Err(Disconnect::Close)),
        Some(Fault::ApplyThenReset | Fault::Outage(Outage::Reset)) => Some(Err(Disconnect::Reset)),
        Some(Fault::Outage(Outage::Hang)) => None,
        Some(Fault::ListFailure) if response.status().is_success() => {
            Some(Ok(truncate_body(response).await))
        }
        _ => Some(Ok(response)),
    };
    wait_for_deadline(response_time).await;

    let (status, response_bytes) = match &reply {
        Some(Ok(response)) => (response.status().as_u16(), response_bytes),
        _ => (0, 0),
    };
    let overdue_time = response_time.elapsed();
    let record =
        RequestRecord { status, request_bytes, response_bytes, overdue_time, fault: plan.fault };
    state.recorder.lock().record_request(&summary, &record);
    reply
}

/// Refuses or applies the request. Clears `plan.fault` if a rate limit refuses the request first.
async fn execute_plan(
    state: &State,
    summary: &RequestSummary,
    plan: &mut Plan,
    start_time: Instant,
    head: Parts,
    body: Bytes,
) -> S3Result<Response<Body>> {
    match plan.fault {
        Some(Fault::Denied | Fault::Outage(Outage::Denied)) => {
            return Err(s3_error!(AccessDenied, "injected denial"));
        }
        Some(Fault::Outage(Outage::ExpiredToken)) => {
            return Err(s3_error!(ExpiredToken, "injected token expiry"));
        }
        Some(Fault::BadRequest) => return Err(s3_error!(InvalidArgument, "injected bad request")),
        Some(Fault::Outage(_)) => return Err(s3_error!(ServiceUnavailable, "injected outage")),
        Some(Fault::SlowDownBurst) => return Err(s3_error!(SlowDown, "injected 503 burst")),
        _ => {}
    }
    if summary.creates_session {
        return create_session(&state.storage, summary.get_bucket());
    }
    check_session(summary, &head)?;
    let admission = state.limiter.admit_request(plan.profile, summary.operation, &summary.path);
    admission.inspect_err(|_| plan.fault = None)?;
    let mut execution = Execution {
        operation: summary.operation,
        profile: plan.profile,
        effect_time: start_time + plan.timing.get_effect_delay(),
        is_partial_delete: plan.fault == Some(Fault::PartialDelete),
    };
    let service = state.service.clone();
    match plan.fault {
        Some(Fault::Conflict) => Err(build_conflict_error()),
        Some(Fault::ListFailure) if summary.is_list_continuation => {
            Err(s3_error!(InternalError, "injected listing failure"))
        }
        Some(Fault::ApplyLate(delay)) => {
            execution.effect_time = start_time + plan.timing.latency + delay;
            spawn_until_shutdown(&state.shutdown, s3::call_service(service, head, body, execution));
            Err(build_error(StatusCode::GATEWAY_TIMEOUT, "GatewayTimeout"))
        }
        Some(Fault::ApplyThenError) => {
            s3::call_service(service, head, body, execution).await?;
            Err(s3_error!(InternalError, "injected error"))
        }
        Some(Fault::ApplyThenDenied) => {
            s3::call_service(service, head, body, execution).await?;
            Err(s3_error!(AccessDenied, "injected denial"))
        }
        _ => s3::call_service(service, head, body, execution).await,
    }
}

fn build_conflict_error() -> S3Error {
    build_error(StatusCode::CONFLICT, "ConditionalRequestConflict")
}

fn build_error(status: StatusCode, code: &'static str) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), "injected fault");
    error.set_status_code(status);
    error
}

fn get_body_length(response: &Response<Body>, operation: Operation) -> u64 {
    if operation == Operation::Head {
        return 0;
    }
    let header = response.headers().get(header::CONTENT_LENGTH);
    let length = header.and_then(|value| value.to_str().ok()?.parse().ok());
    length.unwrap_or_else(|| response.body().size_hint().lower())
}

/// Releases each chunk when its last byte would have arrived at the rate of `profile`.
fn pace_body(body: Body, profile: Profile) -> Body {
    let (mut start_time, mut byte_count) = (None, 0);
    let frames = body.into_data_stream().and_then(move |chunk| {
        byte_count += chunk.len() as u64;
        let release_time = *start_time.get_or_insert_with(Instant::now)
            + profile.compute_transfer_time(byte_count);
        async move {
            wait_for_deadline(release_time).await;
            Ok(Frame::data(chunk))
        }
    });
    Body::http_body_unsync(StreamBody::new(frames))
}

/// Sends the first half of the body, then closes the connection.
async fn truncate_body(response: Response<Body>) -> Response<Body> {
    let (head, body) = response.into_parts();
    let bytes = BodyExt::collect(body).await.map(|body| body.to_bytes());
    let first_half = bytes.map(|bytes| Frame::data(bytes.slice(..bytes.len() / 2)));
    let failure = async {
        // The server flushes the first half only when the body is pending.
        tokio::task::yield_now().await;
        Err(StdError::from(Disconnect::Close))
    };
    let frames = stream::iter([first_half]).chain(stream::once(failure));
    Response::from_parts(head, Body::http_body_unsync(StreamBody::new(frames)))
}
