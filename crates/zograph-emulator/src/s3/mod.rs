//! The S3 protocol: `s3s` parses requests and encodes responses, and [`Storage`] holds the objects.

mod backend;
pub(crate) mod directory_bucket;
mod listing;
mod payload;

use std::sync::Arc;

use bytes::Bytes;
use hyper::http::request::Parts;
use hyper::{Request, Response, StatusCode, header};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, S3Error, S3Result, s3_error};
use tokio::time::Instant;
use tracing::instrument::WithSubscriber;

pub(crate) use self::payload::read_body;
use crate::limits::RateLimiter;
use crate::storage::Storage;
use crate::{Operation, Profile};

/// Object bodies are read and sent in chunks of this size.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
/// Hashing or copying this much takes about 0.1 ms; more would delay the timers of other requests.
const MAX_INLINE_BYTES: usize = 64 * 1024;

/// When and how the backend applies one request.
#[derive(Clone, Copy)]
pub(crate) struct Execution {
    pub(crate) operation: Operation,
    pub(crate) profile: Profile,
    pub(crate) effect_time: Instant,
    pub(crate) is_partial_delete: bool,
}

pub(crate) fn build_service(storage: Arc<Storage>, limiter: Arc<RateLimiter>) -> S3Service {
    S3ServiceBuilder::new(backend::Backend { storage, limiter }).build()
}

/// Decodes and verifies `body`, then applies the request at `execution.effect_time`.
pub(crate) async fn call_service(
    service: S3Service,
    mut head: Parts,
    body: Bytes,
    execution: Execution,
) -> S3Result<Response<Body>> {
    remove_signature(&mut head)?;
    let request = run_work(body.len() > MAX_INLINE_BYTES, move || {
        let payload = payload::decode_payload(&mut head.headers, body, execution.operation)?;
        let body = Body::from(payload.bytes.clone());
        head.extensions.insert(payload);
        head.extensions.insert(execution);
        Ok(Request::from_parts(head, body))
    });
    // `s3s` logs every 404 and 412 at the error level; here they are ordinary results.
    let response = service.call(request.await?).with_subscriber(tracing::Dispatch::none()).await;
    response.map_err(|error| s3_error!(InternalError, "cannot encode the response: {error:?}"))
}

pub(crate) fn build_error_response(error: S3Error) -> Response<Body> {
    error.to_http_response().unwrap_or_else(|_| {
        let mut response = Response::new(Body::empty());
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    })
}

/// Makes the request anonymous. `s3s` verifies every signature it sees, which needs the secret key,
/// and the emulator accepts any credentials.
fn remove_signature(head: &mut Parts) -> S3Result {
    head.headers.remove(header::AUTHORIZATION);
    if let Some(query) = head.uri.query().filter(|query| query.contains("Signature=")) {
        let parameters = query.split('&').filter(|parameter| {
            !parameter.starts_with("X-Amz-Signature=") && !parameter.starts_with("Signature=")
        });
        let uri = format!("{}?{}", head.uri.path(), parameters.collect::<Vec<_>>().join("&"));
        head.uri = uri.parse().map_err(|_| s3_error!(InvalidURI))?;
    }
    Ok(())
}

/// Runs `work` on the blocking pool if `is_blocking`, and otherwise on the current thread.
async fn run_work<T: Send + 'static>(
    is_blocking: bool,
    work: impl FnOnce() -> S3Result<T> + Send + 'static,
) -> S3Result<T> {
    if is_blocking {
        tokio::task::spawn_blocking(work).await.map_err(S3Error::internal_error)?
    } else {
        work()
    }
}
