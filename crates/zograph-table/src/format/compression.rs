//! Zstandard with one reusable context per thread: creating one costs more than a small page.

use std::cell::RefCell;

use zstd::zstd_safe::{self, CCtx, DCtx};

use super::create_write_error;
use crate::Result;

const COMPRESSION_LEVEL: i32 = 1;
/// The bound of both directions. Writers stay far below it, but the block keys of an index of
/// format 1 were limited only by their 32-bit offsets.
const MAX_CONTENT_BYTES: u64 = u32::MAX as u64 + (64 << 20);
/// A block of a frame has at least 4 bytes, and expands to at most 128 KiB.
const MAX_COMPRESSION_RATIO: u64 = 32 << 10;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

pub(super) fn compress(content: &[u8]) -> Result<Vec<u8>> {
    if content.len() as u64 > MAX_CONTENT_BYTES {
        let reason =
            format!("a page has {} bytes; the limit is {MAX_CONTENT_BYTES}", content.len());
        return Err(create_write_error(reason));
    }
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(content.len()));
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut frame, content, COMPRESSION_LEVEL))
        .map_err(|code| create_write_error(zstd_safe::get_error_name(code)))?;
    Ok(frame)
}

pub(super) fn decompress(frame: &[u8]) -> Option<Vec<u8>> {
    let length = zstd_safe::get_frame_content_size(frame).ok()??;
    if length > MAX_CONTENT_BYTES.min(frame.len() as u64 * MAX_COMPRESSION_RATIO) {
        return None;
    }
    let mut content = Vec::new();
    content.try_reserve_exact(length as usize).ok()?;
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut content, frame)).ok()?;
    Some(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_and_most_compressible_content_is_within_both_bounds() {
        for length in [0, 1, 128 << 10, (128 << 10) + 1, (1 << 30) + 1] {
            let content = vec![0; length];
            assert!(decompress(&compress(&content).unwrap()) == Some(content), "{length}");
        }
    }
}
