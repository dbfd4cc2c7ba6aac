//! The steps around every handler: authentication, admission, the deadline, metrics and the log.

use std::future::poll_fn;
use std::net::IpAddr;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use zograph::run_with_memory_budget;
use zograph::stream::ErrorEncoder;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::{Phase, Priority, RequestTimer, WorkContext};

use super::admission::ClientId;
use super::caller::Caller;
use super::error::ApiError;
use super::host::has_local_host;
use super::response_body::reserve_response;
use super::slow_log::convert_to_ms;
use super::timeout::{mark_timeout_error, parse_timeout};
use crate::access::{Credential, build_missing_token_error};
use crate::service::{AnonymousAccess, State};

/// The time for which a failed stream stays open, so that the chunk with its error is sent.
const ERROR_FLUSH_DELAY: Duration = Duration::from_millis(50);

/// Runs `request` from `remote_address` through `router`, within the request timeout.
pub(crate) async fn run_request(
    state: &Arc<State>,
    router: &Router,
    remote_address: Option<IpAddr>,
    mut request: Request,
) -> Response {
    let timer = RequestTimer::default();
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let abort_signal = request.extensions_mut().remove();
    let (mut admitted_caller, mut handler_memory) = (None, Weak::new());
    let parsed_timeout = parse_timeout(request.headers());
    let own_timeout = parsed_timeout.clone().ok().flatten();
    let own_timeout = own_timeout.filter(|&timeout| timeout < state.limits.request_timeout);
    let request_timeout = own_timeout.unwrap_or(state.limits.request_timeout);
    let mut work = WorkContext::new(Priority::Read, request_timeout);
    let handle = async {
        parsed_timeout?;
        let credential =
            authenticate_request(state, request.headers(), &uri, remote_address).await?;
        let client = match credential.get_principal() {
            Some(principal) => ClientId::Token(principal.name.clone()),
            None => ClientId::Address(remote_address),
        };
        work.client = client.compute_hash();
        let _guard = work.cancellation.insert(CancellationToken::new()).clone().drop_guard();
        let caller = Caller::new(state.clone(), credential, state.admission.admit_request(client)?);
        let memory = Arc::new(caller.clone());
        handler_memory = Arc::downgrade(&memory);
        let caller = admitted_caller.insert(caller);
        request.extensions_mut().insert(caller.clone());
        let mut handler =
            pin!(work.run(run_with_memory_budget(memory, router.clone().oneshot(request))));
        let Ok(response) = tokio::select! {
            biased;
            result = poll_fn(|context| caller.run_step(|| handler.poll_unpin(context))) => result,
            error = caller.wait_for_revocation() => return Err(error),
        };
        // A long poll returns rows that were committed long after its headers arrived. The outcome
        // of a change is never withheld.
        if !caller.may_have_effect() {
            caller.check_credential().await?;
        }
        let error_encoder = response.extensions().get().cloned();
        Ok(response.map(|body| check_streamed_chunks(caller, body, error_encoder)))
    };
    let result = {
        let handle = pin!(AssertUnwindSafe(handle).catch_unwind());
        timeout(request_timeout, timer.measure_future(handle)).await
    };
    let build_interruption_error = |cause: &str| match &admitted_caller {
        Some(caller) => caller.build_interruption_error(cause),
        None => Error::new(ErrorCode::Unavailable, cause),
    };
    let has_own_timeout_passed = result.is_err() && own_timeout.is_some();
    let result = match result {
        Ok(Ok(result)) => result,
        Ok(Err(_)) => Err(build_interruption_error("the request's handler panicked")),
        Err(_) => {
            let cause = format!("the request did not complete within {request_timeout:?}");
            let error = build_interruption_error(&cause);
            Err(match own_timeout {
                Some(timeout) => mark_timeout_error(error, timeout),
                None => error,
            })
        }
    };
    let build_error_response = |error| ApiError(error).into_response();
    let mut response = result.unwrap_or_else(build_error_response);
    // Work that continues in the background keeps the permit. The response is only a short error.
    let is_detached = handler_memory.strong_count() > 0;
    if let Some(caller) = admitted_caller.as_ref().filter(|_| !is_detached) {
        response =
            reserve_response(caller, response, abort_signal).unwrap_or_else(build_error_response);
    }

    let times = timer.read_times();
    let duration = times.compute_total();
    let error = response.extensions().get::<Error>();
    state.metrics.record_request(&method, uri.path(), error.map(|error| error.code), duration);
    let write = admitted_caller.as_ref().and_then(Caller::get_write);
    let error_code = error.map(|error| serde_json::json!(error.code));
    let get_phase_ms = |phase| convert_to_ms(times.get_duration(phase));
    // Text is recorded as `&str` and never with `%`, so that the text format escapes it.
    macro_rules! log_request {
        ($level:ident, $target:literal, $($remainder:tt)+) => {
            tracing::$level!(
                target: $target,
                %method,
                path = uri.path(),
                status = response.status().as_u16(),
                duration_ms = duration.as_millis() as u64,
                queue_ms = get_phase_ms(Phase::Queue),
                evaluation_ms = get_phase_ms(Phase::Evaluation),
                store_ms = get_phase_ms(Phase::Store),
                committer_ms = get_phase_ms(Phase::Committer),
                forwarding_ms = get_phase_ms(Phase::Forwarding),
                idle_ms = get_phase_ms(Phase::Idle),
                committer_queue_ms = times.committer.map(|it| convert_to_ms(it.queue)),
                committer_evaluation_ms = times.committer.map(|it| convert_to_ms(it.evaluation)),
                committer_publication_ms = times.committer.map(|it| convert_to_ms(it.publication)),
                author = admitted_caller.as_ref().and_then(Caller::get_author),
                branch = admitted_caller.as_ref().and_then(Caller::get_branch),
                write_id = write.map(|write| write.write_id.as_str()),
                error_code = error_code.as_ref().and_then(|code| code.as_str()),
                error = error.and_then(get_loggable_message),
                $($remainder)+
            )
        };
    }
    if let Some(omitted_count) = state.slow_log.admit_line(duration, &times) {
        let query = admitted_caller.as_ref().and_then(Caller::get_query);
        log_request!(info, "zograph::slow_request", query, omitted_count, "slow request");
    }
    // Refusals and clients' own timeouts stay below the default level, because overload produces
    // them by the thousand.
    match error.filter(|_| !has_own_timeout_passed).map(|error| error.code) {
        Some(ErrorCode::OutcomeUnknown | ErrorCode::Damaged | ErrorCode::Internal) => {
            log_request!(warn, "zograph::request", "request answered")
        }
        _ if write.is_some() => log_request!(debug, "zograph::request", "request answered"),
        _ => log_request!(trace, "zograph::request", "request answered"),
    }
    response
}

/// Returns the message of `error` if its cause is the state of a process or of the store. Any other
/// may quote a parameter or a mutation, as may a panic and the cause of an unknown outcome.
fn get_loggable_message(error: &Error) -> Option<&str> {
    (error.code.is_fault() && error.code != ErrorCode::Internal).then_some(&error.message)
}

/// Aborts a streamed `body` once `caller` has lost its rights, also while a chunk is computed. Unless
/// that is its header, the chunk from `error_encoder` replaces it.
fn check_streamed_chunks(caller: &Caller, body: Body, error_encoder: Option<ErrorEncoder>) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let caller = caller.clone();
    let read_chunk = move |state: Option<(BodyDataStream, usize)>| {
        let (caller, encoder) = (caller.clone(), error_encoder.clone());
        async move {
            let (mut chunks, index) = state?;
            let error = tokio::select! {
                biased;
                chunk = chunks.next() => match (chunk?, caller.check_credential().await) {
                    (Ok(_), Err(error)) => error,
                    (chunk, _) => return Some((vec![chunk], Some((chunks, index + 1)))),
                },
                error = caller.wait_for_revocation() => error,
            };
            let description = encoder.filter(|_| index > 0).map(|encode| Ok(encode(&error)));
            Some((description.into_iter().chain([Err(axum::Error::new(error))]).collect(), None))
        }
    };
    let chunks = stream::unfold(Some((body.into_data_stream(), 0)), read_chunk);
    let chunks = chunks.fuse().flat_map(stream::iter);
    Body::from_stream(chunks.or_else(|error| async move {
        tracing::debug!("a streamed result failed");
        tokio::time::sleep(ERROR_FLUSH_DELAY).await;
        Err(error)
    }))
}

async fn authenticate_request(
    state: &State,
    headers: &HeaderMap,
    uri: &Uri,
    remote_address: Option<IpAddr>,
) -> Result<Credential> {
    let reason = match headers.get(header::AUTHORIZATION) {
        Some(value) => match value.to_str().ok().and_then(|value| value.split_once(' ')) {
            Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => {
                return state
                    .authenticator
                    .authenticate(secret.trim())
                    .await
                    .map(Credential::Token);
            }
            _ => "the Authorization header has another scheme",
        },
        None if state.anonymous_access == AnonymousAccess::Denied => "this server requires a token",
        // Otherwise any web page could write to a server that its visitor's browser can reach.
        None if headers.contains_key(header::ORIGIN) => {
            "a request from a web page requires a token"
        }
        None if state.anonymous_access == AnonymousAccess::Local
            && !has_local_host(headers, uri) =>
        {
            "a Host other than localhost or an IP address requires --allow-unauthenticated or a token"
        }
        // A proxy can expose a loopback listener. This process itself has the store's credentials.
        None if state.anonymous_access == AnonymousAccess::Local && remote_address.is_some() => {
            state.authenticator.check_credential(&Credential::Loopback).await?;
            return Ok(Credential::Loopback);
        }
        None => return Ok(Credential::Unrestricted),
    };
    Err(build_missing_token_error(reason))
}
