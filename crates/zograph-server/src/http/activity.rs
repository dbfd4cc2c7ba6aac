//! Counts the requests in flight on one connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

/// Written bytes may still be in the kernel's send buffer, which discards them if the client sends a
/// frame to a closed socket. They are assumed to leave at this rate, and within `MAX_DELIVERY_TIME`.
const MIN_BYTES_PER_SECOND: f64 = 16_384.0;
const MAX_DELIVERY_TIME: Duration = Duration::from_secs(30);
/// A client that sends a frame to a closing connection is still reading, and has this long for the next.
const MAX_FRAME_INTERVAL: Duration = Duration::from_secs(10);

/// The requests of one connection. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Activity {
    /// The number of [`ActiveRequest`]s.
    request_count: watch::Sender<usize>,
    /// When the client has received every written frame, even over a slow link.
    delivery_time: Arc<Mutex<Option<Instant>>>,
    is_closing: Arc<AtomicBool>,
}

/// Counts until it is dropped.
pub(super) struct ActiveRequest(Activity);

/// The connection drops a frame when it has written it, which may be after the body's end.
struct ActiveFrame {
    bytes: Bytes,
    request: Arc<ActiveRequest>,
}

impl Activity {
    pub(super) fn start_request(&self) -> ActiveRequest {
        self.request_count.send_modify(|count| *count += 1);
        ActiveRequest(self.clone())
    }

    /// Waits until no request has been in flight for `duration`, counted from this call.
    pub(super) async fn wait_until_idle(&self, duration: Duration) {
        let mut count = self.request_count.subscribe();
        loop {
            _ = count.wait_for(|count| *count == 0).await;
            if timeout(duration, count.changed()).await.is_err() {
                return;
            }
        }
    }

    /// Like `wait_until_idle`, and also waits for the delivery of every written frame.
    pub(super) async fn wait_until_delivered(&self, idle_duration: Duration) {
        loop {
            self.wait_until_idle(idle_duration).await;
            let Some(delivery_time) = self.delivery_time.lock().filter(|&it| it > Instant::now())
            else {
                return;
            };
            sleep_until(delivery_time).await;
        }
    }

    pub(super) fn start_closing(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
    }

    /// Whether the connection is closing after an HTTP/2 response, so that
    /// [`wait_until_delivered`](Self::wait_until_delivered) decides when it ends.
    pub(super) fn should_linger(&self) -> bool {
        self.is_closing.load(Ordering::Relaxed) && self.delivery_time.lock().is_some()
    }

    pub(super) fn record_input(&self) {
        if self.is_closing.load(Ordering::Relaxed)
            && let Some(time) = &mut *self.delivery_time.lock()
        {
            *time = (*time).max(Instant::now() + MAX_FRAME_INTERVAL);
        }
    }

    fn record_written_bytes(&self, byte_count: usize) {
        let (now, mut delivery_time) = (Instant::now(), self.delivery_time.lock());
        let start_time = delivery_time.map_or(now, |time| time.max(now));
        let duration = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        *delivery_time = Some((start_time + duration).min(now + MAX_DELIVERY_TIME));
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
            move |bytes| Bytes::from_owner(ActiveFrame { bytes, request: request.clone() });
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach))))
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.0.request_count.send_modify(|count| *count -= 1);
    }
}

impl Drop for ActiveFrame {
    fn drop(&mut self) {
        self.request.0.record_written_bytes(self.bytes.len());
    }
}

impl AsRef<[u8]> for ActiveFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
