//! Decompresses a zstd stream, and reserves the window of each frame before the decoder allocates it.

use std::io::{self, Read};
use std::sync::Arc;

use zstd::stream::raw::{Decoder, Operation};
use zstd::zstd_safe::get_frame_content_size;

use crate::input::ByteStream;
use crate::memory::{DecodeMemory, InputReservation, MAX_SMALL_INPUT_BYTES};

/// RFC 8878, section 3.1.1.
const MAX_HEADER_BYTES: usize = 18;
const SINGLE_SEGMENT_FLAG: u8 = 0x20;
/// The decoder refuses a frame with a larger window.
const MAX_WINDOW_BYTES: u64 = 128 << 20;
const BUFFER_BYTES: usize = 128 << 10;

/// Returns the memory of the window of the frame that starts with `header`, or 0 if it has none.
fn measure_window(header: &[u8]) -> u64 {
    let [0x28, 0xb5, 0x2f, 0xfd, flags, descriptor, ..] = *header else { return 0 };
    let content_bytes = get_frame_content_size(header).ok().flatten().unwrap_or(u64::MAX);
    if flags & SINGLE_SEGMENT_FLAG != 0 {
        return content_bytes;
    }
    let base_bytes = 1_u64 << (10 + (descriptor >> 3));
    content_bytes.min(base_bytes + base_bytes / 8 * u64::from(descriptor & 7))
}

/// How a frame with a window above [`MAX_SMALL_INPUT_BYTES`] is handled.
pub(crate) enum LargeWindowPolicy {
    Reserve(Arc<DecodeMemory>),
    /// For an input that is decompressed completely before any thread decodes it.
    ReserveWindowOnly {
        memory: Arc<DecodeMemory>,
        idle_buffer_bytes: usize,
    },
    Reject,
    /// For a command that reads one input and has no memory budget.
    Allow,
}

pub(crate) struct ZstdReader {
    input: ByteStream,
    /// The compressed bytes from `offset` on are still to be decoded.
    buffer: Vec<u8>,
    offset: usize,
    is_in_frame: bool,
    decoder: Decoder<'static>,
    policy: LargeWindowPolicy,
    /// The largest window so far, which `decoder` keeps.
    window_bytes: u64,
    reservation: Option<InputReservation>,
}

impl ZstdReader {
    pub(crate) fn new(input: ByteStream, policy: LargeWindowPolicy) -> io::Result<Self> {
        let (buffer, offset, is_in_frame, window_bytes, reservation) = Default::default();
        let decoder = Decoder::new()?;
        Ok(Self { input, buffer, offset, is_in_frame, decoder, policy, window_bytes, reservation })
    }

    /// Buffers at least `min_bytes` unless the input ends, and returns whether any are buffered.
    fn fill_buffer(&mut self, min_bytes: usize) -> io::Result<bool> {
        while self.buffer.len() - self.offset < min_bytes {
            self.buffer.drain(..std::mem::take(&mut self.offset));
            let length = self.buffer.len();
            self.buffer.resize(BUFFER_BYTES, 0);
            let result = self.input.read(&mut self.buffer[length..]);
            self.buffer.truncate(length + result.as_ref().unwrap_or(&0));
            if result? == 0 {
                break;
            }
        }
        Ok(self.offset < self.buffer.len())
    }

    /// Replaces the decoder by one with a reserved window, so that it holds nothing while it waits.
    fn replace_decoder(&mut self, window_bytes: u64) -> io::Result<()> {
        (self.decoder, self.reservation, self.window_bytes) = (Decoder::new()?, None, window_bytes);
        match &self.policy {
            LargeWindowPolicy::Reserve(memory) => {
                self.reservation = memory.reserve_input(window_bytes as _)
            }
            LargeWindowPolicy::ReserveWindowOnly { memory, idle_buffer_bytes } => {
                self.reservation = memory
                    .reserve_input_without_threads(window_bytes as _, *idle_buffer_bytes)
                    .map_err(io::Error::other)?
            }
            LargeWindowPolicy::Reject if window_bytes > MAX_SMALL_INPUT_BYTES as u64 => {
                return Err(io::Error::other(format!(
                    "a zstd window has {window_bytes} bytes; the limit is {MAX_SMALL_INPUT_BYTES}"
                )));
            }
            LargeWindowPolicy::Reject | LargeWindowPolicy::Allow => {}
        }
        Ok(())
    }
}

impl Read for ZstdReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        while !output.is_empty() {
            if !self.is_in_frame {
                if !self.fill_buffer(MAX_HEADER_BYTES)? {
                    return self.replace_decoder(0).map(|()| 0);
                }
                let window_bytes = measure_window(&self.buffer[self.offset..]);
                if (self.window_bytes + 1..=MAX_WINDOW_BYTES).contains(&window_bytes) {
                    self.replace_decoder(window_bytes)?;
                }
            }
            let status = self.decoder.run_on_buffers(&self.buffer[self.offset..], output)?;
            self.offset += status.bytes_read;
            self.is_in_frame = status.remaining > 0;
            if status.bytes_written > 0 {
                return Ok(status.bytes_written);
            }
            if self.is_in_frame && !self.fill_buffer(1)? {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "incomplete frame"));
            }
        }
        Ok(0)
    }
}
