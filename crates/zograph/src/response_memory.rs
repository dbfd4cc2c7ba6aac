//! Lets a server reserve the memory of responses while they are being built.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use zograph_commit::{Error, ErrorCode, Result};

/// Encoding is synchronous, so the number of threads bounds the texts that are shorter than this.
const MIN_RESERVED_JSON_BYTES: usize = 1 << 20;

/// The memory of one request. The request is in flight until this is dropped.
pub trait RequestMemory: Send + Sync {
    /// Reserves `byte_count` further bytes, or returns the error that ends the request.
    fn reserve_bytes(&self, byte_count: usize) -> Result<()>;

    /// Releases all but `byte_count`, which the request has measured that it still holds.
    fn shrink_to(&self, _byte_count: usize) {}
}

impl<F: Fn(usize) -> Result<()> + Send + Sync> RequestMemory for F {
    fn reserve_bytes(&self, byte_count: usize) -> Result<()> {
        self(byte_count)
    }
}

/// The argument of [`run_with_memory_budget`].
pub type ReserveBytes = Arc<dyn RequestMemory>;

tokio::task_local! {
    static REQUEST_MEMORY: ReserveBytes;
}

/// Runs `request`. Its pages of rows, diffs and changes reserve `memory` as they grow, so that
/// many concurrent requests fail before they exhaust the process's memory. Work that continues
/// after the request keeps `memory`.
pub fn run_with_memory_budget<F: Future>(
    memory: ReserveBytes,
    request: F,
) -> impl Future<Output = F::Output> {
    REQUEST_MEMORY.scope(memory, request)
}

/// Returns the memory of the current request, or `None` outside [`run_with_memory_budget`].
pub(crate) fn get_request_memory() -> Option<ReserveBytes> {
    REQUEST_MEMORY.try_get().ok()
}

/// The memory of one growing part of a response. It stays reserved until the request ends.
#[derive(Default)]
pub(crate) struct ResponseReservation {
    reserved_bytes: usize,
}

impl ResponseReservation {
    /// Raises the reservation to at least `total_bytes`. It has no effect outside
    /// [`run_with_memory_budget`].
    #[inline]
    pub(crate) fn reserve_total(&mut self, total_bytes: usize) -> Result<()> {
        if total_bytes <= self.reserved_bytes {
            return Ok(());
        }
        // Growing by a fraction keeps the number of calls logarithmic.
        let added_bytes = (total_bytes - self.reserved_bytes).max(self.reserved_bytes / 4);
        self.reserved_bytes += added_bytes;
        REQUEST_MEMORY.try_with(|memory| memory.reserve_bytes(added_bytes)).unwrap_or(Ok(()))
    }
}

/// A text that reserves its capacity before it grows.
#[derive(Default)]
struct ReservedText {
    bytes: Vec<u8>,
    reservation: ResponseReservation,
    refusal: Option<Error>,
}

impl ReservedText {
    #[cold]
    fn grow_capacity(&mut self, length: usize) -> io::Result<()> {
        let capacity = length.max(2 * self.bytes.capacity()).max(512);
        if capacity >= MIN_RESERVED_JSON_BYTES {
            self.refusal = self.reservation.reserve_total(capacity).err();
        }
        if self.refusal.is_some() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }
}

impl io::Write for ReservedText {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.bytes.capacity() - self.bytes.len() {
            self.grow_capacity(self.bytes.len() + bytes.len())?;
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Encodes `response` as JSON within the memory of the current request. Escapes can make the text
/// six times as large as the rows. A failure of the encoder has the code `failure_code`.
pub fn encode_response(response: &impl Serialize, failure_code: ErrorCode) -> Result<Bytes> {
    let mut text = ReservedText::default();
    match (serde_json::to_writer(&mut text, response), text.refusal) {
        (Ok(()), _) => Ok(text.bytes.into()),
        (Err(_), Some(refusal)) => Err(refusal),
        (Err(error), None) => {
            Err(Error::new(failure_code, format!("cannot encode the response: {error}")))
        }
    }
}
