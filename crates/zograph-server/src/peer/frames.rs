//! The framing of a peer connection: a 4-byte payload length, an 8-byte call ID, the payload.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::timeout;

/// The largest payload of a call or a reply.
pub(super) const MAX_FRAME_BYTES: usize = 256 << 20;
/// Each side sends a heartbeat after this long without a frame.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A connection that delivers no byte for this long is dead.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(6);

const HEARTBEAT_CALL_ID: u64 = 0;
/// A frame whose ID has this bit cancels the call with the remaining bits. It has no reply.
pub(super) const CANCELLATION_BIT: u64 = 1 << 63;
const HEADER_BYTES: usize = 12;
/// Smaller payloads are copied through the buffers, larger ones bypass them.
const BUFFER_BYTES: usize = 64 << 10;
/// The bookkeeping cost of one call, so that a byte limit also bounds the count of empty calls.
const CALL_OVERHEAD_BYTES: usize = 2 << 10;

/// One call, or the reply to the call with the same ID. IDs start at 1.
pub(super) struct Frame {
    pub(super) call_id: u64,
    pub(super) payload: Bytes,
}

/// A frame that holds its share of a queue limit, if any, until it is written.
pub(super) type QueuedFrame = (Frame, Option<OwnedSemaphorePermit>);

/// Returns the number of semaphore permits that a call with `payload` occupies.
pub(super) fn get_permit_count(payload: &Bytes) -> u32 {
    u32::try_from(payload.len() + CALL_OVERHEAD_BYTES).unwrap_or(u32::MAX)
}

/// Returns `length` as the header stores it, or an error above `MAX_FRAME_BYTES`.
pub(super) fn check_payload_length(length: usize) -> io::Result<u32> {
    match u32::try_from(length) {
        Ok(encoded) if length <= MAX_FRAME_BYTES => Ok(encoded),
        _ => Err(io::Error::other(format!(
            "a peer message of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}"
        ))),
    }
}

/// Reads frames and skips heartbeats.
pub(super) struct FrameReader<R> {
    reader: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(super) fn new(reader: R) -> Self {
        Self { reader, buffer: BytesMut::with_capacity(8 << 10) }
    }

    /// Returns the next frame. Fails at the end of the stream and after `READ_TIMEOUT`.
    pub(super) async fn read_frame(&mut self) -> io::Result<Frame> {
        loop {
            self.fill_buffer(HEADER_BYTES).await?;
            let length = check_payload_length(self.buffer.get_u32() as usize)? as usize;
            let call_id = self.buffer.get_u64();
            self.fill_buffer(length).await?;
            // The receiver may keep slices of a payload, which must not pin the read buffer.
            let payload = if length < BUFFER_BYTES {
                let payload = Bytes::copy_from_slice(&self.buffer[..length]);
                self.buffer.advance(length);
                payload
            } else {
                let remainder = BytesMut::from(&self.buffer[length..]);
                self.buffer.truncate(length);
                std::mem::replace(&mut self.buffer, remainder).freeze()
            };
            if call_id != HEARTBEAT_CALL_ID {
                return Ok(Frame { call_id, payload });
            }
        }
    }

    async fn fill_buffer(&mut self, length: usize) -> io::Result<()> {
        while self.buffer.len() < length {
            self.buffer.reserve((length - self.buffer.len()).max(8 << 10));
            if timeout(READ_TIMEOUT, self.reader.read_buf(&mut self.buffer)).await?? == 0 {
                return Err(io::Error::other("the peer closed the connection"));
            }
        }
        Ok(())
    }
}

/// Writes the frames of `queue` until it closes. Frames that are queued together share one write.
pub(super) async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::UnboundedReceiver<QueuedFrame>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    loop {
        let mut next = match timeout(HEARTBEAT_INTERVAL, queue.recv()).await {
            Ok(None) => return writer.shutdown().await,
            Ok(queued) => queued,
            Err(_) => Some((Frame { call_id: HEARTBEAT_CALL_ID, payload: Bytes::new() }, None)),
        };
        while let Some((frame, _permit)) = next {
            buffer.put_u32(check_payload_length(frame.payload.len())?);
            buffer.put_u64(frame.call_id);
            if frame.payload.len() < BUFFER_BYTES {
                buffer.extend_from_slice(&frame.payload);
            } else {
                writer.write_all(&buffer).await?;
                writer.write_all(&frame.payload).await?;
                buffer.clear();
            }
            next = if buffer.len() < BUFFER_BYTES { queue.try_recv().ok() } else { None };
        }
        writer.write_all(&buffer).await?;
        writer.flush().await?;
        buffer.clear();
    }
}
