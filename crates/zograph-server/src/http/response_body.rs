//! A response body that holds its request's permit until the connection has written it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use tokio::sync::Notify;
use zograph_commit::Result;

use super::admission::{Direction, Permit};
use super::caller::Caller;

/// The connection asks for the next frame when it has written the last, which shows progress.
const MAX_FRAME_BYTES: usize = 256 << 10;

/// A request extension. Notifying it closes the request's connection.
#[derive(Clone, Default)]
pub(super) struct AbortSignal(pub(super) Arc<Notify>);

struct ReservedBody {
    body: Body,
    /// The rest of the last frame of `body`.
    remainder: Bytes,
    permit: Arc<Permit>,
    /// `None` for a request from this process.
    abort_signal: Option<AbortSignal>,
}

/// The connection drops a frame when it has written it, which may be after the body's end.
struct ReservedFrame {
    bytes: Bytes,
    _permit: Arc<Permit>,
}

impl AsRef<[u8]> for ReservedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Replaces the reservation of `caller` by the size of `response`. If that does not fit, the result
/// is a `throttled` error, unless the request may have had an effect.
pub(super) fn reserve_response(
    caller: &Caller,
    response: Response,
    abort_signal: Option<AbortSignal>,
) -> Result<Response> {
    let permit = caller.get_permit().clone();
    let is_forced = caller.may_have_effect() || !response.status().is_success();
    if !is_forced {
        permit.start_read_response();
    }
    match permit.replace_reservation(response.body().size_hint().lower() as usize, is_forced) {
        Ok(()) => {}
        // Only the permit of an evicted upload cannot be forced. The response is its refusal.
        Err(_) if is_forced => return Ok(response),
        Err(error) => return Err(error),
    }
    Ok(response.map(|body| {
        let body = ReservedBody { body, remainder: Bytes::new(), permit, abort_signal };
        body.record_progress();
        Body::new(body)
    }))
}

impl ReservedBody {
    fn record_progress(&self) {
        if let Some(AbortSignal(signal)) = &self.abort_signal {
            self.permit.start_transfer(Direction::Download, signal);
        }
    }
}

impl HttpBody for ReservedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.remainder.is_empty() {
            let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
                // A stream that waits for its query is no stalled transfer. Its chunks reserve
                // their own memory.
                let _ = self.permit.replace_reservation(0, true);
                return Poll::Pending;
            };
            if self.body.size_hint().exact().is_none() {
                self.record_progress();
            }
            let frame = frame.transpose()?;
            match frame.map(Frame::into_data) {
                Some(Ok(bytes)) => self.remainder = bytes,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        } else {
            self.record_progress();
        }
        let length = self.remainder.len().min(MAX_FRAME_BYTES);
        let frame =
            ReservedFrame { bytes: self.remainder.split_to(length), _permit: self.permit.clone() };
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(frame)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let add_remainder = |length| SizeHint::with_exact(length + self.remainder.len() as u64);
        self.body.size_hint().exact().map(add_remainder).unwrap_or_default()
    }
}
