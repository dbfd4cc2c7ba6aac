//! Keeps the connection of a get that its caller has dropped, such as the loser of a hedge.
//!
//! HTTP/1.1 cancels a request by closing its connection. The next request then pays for a new one, and
//! a slow store, which causes many hedges, would cause as many handshakes.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use object_store::client::{HttpError, HttpResponse};
use tokio::runtime::Handle;
use tokio::time::timeout;

/// A response that takes longer is probably lost.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// A larger body costs more than a new connection.
const MAX_DRAINED_BYTES: u64 = 128 << 10;

type Exchange = BoxFuture<'static, Result<HttpResponse, HttpError>>;

struct PendingExchange(Option<Exchange>);

impl Drop for PendingExchange {
    fn drop(&mut self) {
        if let Some((exchange, runtime)) = self.0.take().zip(Handle::try_current().ok()) {
            runtime.spawn(async { timeout(DRAIN_TIMEOUT, drain_response(exchange)).await });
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

/// Awaits `exchange`. If the returned future is dropped, `exchange` ends in the background.
pub(super) async fn drain_if_dropped(
    exchange: impl Future<Output = Result<HttpResponse, HttpError>> + Send + 'static,
) -> Result<HttpResponse, HttpError> {
    let mut pending = PendingExchange(None);
    let response = pending.0.insert(exchange.boxed()).await;
    pending.0 = None;
    response
}

#[cfg(test)]
mod tests {
    use object_store::client::{HttpRequest, HttpRequestBody, HttpService};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::super::http::{ConnectionSettings, SingleRequestClient};
    use super::*;

    #[tokio::test]
    async fn a_dropped_get_keeps_its_connection_unless_its_body_is_large() {
        for (byte_count, is_kept) in [(3, true), (MAX_DRAINED_BYTES + 1, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            let url = format!("http://{}/key", listener.local_addr().unwrap());
            *request.uri_mut() = url.parse().unwrap();
            let settings = ConnectionSettings {
                needs_tls: false,
                bypasses_system_proxy: true,
                proxy: None,
                proxy_certificate: None,
                ca_bundle_path: None,
            };
            let client = SingleRequestClient::new(<_>::default(), &settings).unwrap();
            let mut buffer = [0; 4096];
            let receive_request = async {
                let mut socket = listener.accept().await.unwrap().0;
                assert!(socket.read(&mut buffer).await.unwrap() > 0);
                socket
            };
            let mut socket = tokio::select! {
                socket = receive_request => socket,
                _ = client.call(request) => panic!("the request has ended without a response"),
            };
            let response = format!("HTTP/1.1 200 OK\r\ncontent-length: {byte_count}\r\n\r\nabc");
            socket.write_all(response.as_bytes()).await.unwrap();
            let wait = Duration::from_millis(if is_kept { 200 } else { 30_000 });
            assert_eq!(timeout(wait, socket.read(&mut buffer)).await.is_err(), is_kept);
        }
    }
}
