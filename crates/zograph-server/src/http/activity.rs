//! Counts the requests in flight on one connection.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::watch;
use tokio::time::timeout;

/// The number of [`ActiveRequest`]s.
#[derive(Default)]
pub(super) struct Activity(watch::Sender<usize>);

/// Counts until it is dropped.
pub(super) struct ActiveRequest(watch::Sender<usize>);

/// The connection drops a frame when it has written it, which may be after the body's end.
struct ActiveFrame {
    bytes: Bytes,
    _request: Arc<ActiveRequest>,
}

impl Activity {
    pub(super) fn start_request(&self) -> ActiveRequest {
        self.0.send_modify(|count| *count += 1);
        ActiveRequest(self.0.clone())
    }

    /// Waits until no request has been in flight for `duration`, counted from this call.
    pub(super) async fn wait_until_idle(&self, duration: Duration) {
        let mut count = self.0.subscribe();
        loop {
            _ = count.wait_for(|count| *count == 0).await;
            if timeout(duration, count.changed()).await.is_err() {
                return;
            }
        }
    }
}

impl ActiveRequest {
    /// Keeps the request in flight until the body of `response` is written.
    pub(super) fn attach_to_response(self, mut response: Response) -> Response {
        // `map_frame` hides the length, from which hyper would set this header.
        if let Some(length @ 1..) = response.body().size_hint().exact() {
            response.headers_mut().entry(header::CONTENT_LENGTH).or_insert(length.into());
        }
        let request = Arc::new(self);
        let attach =
            move |bytes| Bytes::from_owner(ActiveFrame { bytes, _request: request.clone() });
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach))))
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl AsRef<[u8]> for ActiveFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
