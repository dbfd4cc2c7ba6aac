//! Keeps the connection of a request that its caller has dropped, such as the loser of a hedge.
//!
//! HTTP/1.1 cancels a request by closing its connection. A slow store, which causes many hedges,
//! would then cause as many handshakes, and MinIO would unlock the object of an unfinished put.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use object_store::client::{HttpError, HttpResponse};
use tokio::runtime::Handle;
use tokio::time::timeout;

/// The response to a get that takes longer is probably lost.
pub(super) const GET_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Twice the time that MinIO allows an operation on a drive.
pub(super) const PUT_DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// A larger body costs more than a new connection.
const MAX_DRAINED_BYTES: u64 = 128 << 10;

type Exchange = BoxFuture<'static, Result<HttpResponse, HttpError>>;

struct PendingExchange {
    exchange: Option<Exchange>,
    drain_timeout: Duration,
}

impl Drop for PendingExchange {
    fn drop(&mut self) {
        if let Some((exchange, runtime)) = self.exchange.take().zip(Handle::try_current().ok()) {
            let drain_timeout = self.drain_timeout;
            runtime.spawn(async move { timeout(drain_timeout, drain_response(exchange)).await });
        }
    }
}

async fn drain_response(exchange: Exchange) -> Result<(), HttpError> {
    let response = exchange.await?;
    let header = response.headers().get(reqwest::header::CONTENT_LENGTH);
    let byte_count = header.and_then(|value| value.to_str().ok()?.parse::<u64>().ok());
    if byte_count.is_some_and(|count| count <= MAX_DRAINED_BYTES) {
        response.into_body().bytes_stream().try_for_each(async |_| Ok(())).await?;
    }
    Ok(())
}

/// Awaits `exchange`. If the returned future is dropped, `exchange` continues in the background for
/// up to `drain_timeout`.
pub(super) async fn drain_if_dropped(
    exchange: impl Future<Output = Result<HttpResponse, HttpError>> + Send + 'static,
    drain_timeout: Duration,
) -> Result<HttpResponse, HttpError> {
    let mut pending = PendingExchange { exchange: None, drain_timeout };
    let response = pending.exchange.insert(exchange.boxed()).await;
    pending.exchange = None;
    response
}
