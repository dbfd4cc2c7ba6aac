//! Decompresses a Parquet page into a buffer of its declared size. The library ignores that size
//! for gzip, Brotli and LZ4 frames, and reads them to their end.

use std::io::{self, Read};

use parquet::basic::Compression;

/// The first 7 bits of a stream with Brotli's extension for windows of up to 1 GiB.
const BROTLI_LARGE_WINDOW_BITS: u8 = 0x11;

/// Fills `output`, and returns a larger count than its length if `decoder` has more.
fn read_stream(mut decoder: impl Read, output: &mut [u8]) -> io::Result<usize> {
    decoder.read_exact(output)?;
    Ok(output.len() + decoder.read(&mut [0])?)
}

/// Decompresses Hadoop's frames: an uncompressed size, then blocks that each follow their size.
fn decompress_hadoop_lz4(mut input: &[u8], output: &mut [u8]) -> Option<usize> {
    fn read_size(input: &mut &[u8]) -> Option<usize> {
        Some(u32::from_be_bytes(input.split_off(..4)?.try_into().ok()?) as usize)
    }
    let mut length = 0;
    while !input.is_empty() {
        let end = length + read_size(&mut input)?;
        while length < end {
            let block_bytes = read_size(&mut input)?;
            let block = input.split_off(..block_bytes)?;
            length += lz4_flex::decompress_into(block, output.get_mut(length..end)?).ok()?;
        }
    }
    (length == output.len()).then_some(length)
}

/// Fails unless `input` decompresses to exactly the length of `output`.
pub(super) fn decompress(codec: Compression, input: &[u8], output: &mut [u8]) -> io::Result<()> {
    let decompress_lz4_block =
        |output: &mut [u8]| lz4_flex::decompress_into(input, output).map_err(io::Error::other);
    let length = match codec {
        _ if output.is_empty() => 0,
        Compression::SNAPPY => snap::raw::Decoder::new().decompress(input, output)?,
        Compression::ZSTD(_) => zstd::bulk::decompress_to_buffer(input, output)?,
        Compression::GZIP(_) => read_stream(flate2::bufread::MultiGzDecoder::new(input), output)?,
        Compression::BROTLI(_) => {
            if input.first().is_some_and(|byte| byte & 0x7f == BROTLI_LARGE_WINDOW_BITS) {
                return Err(io::Error::other("a page has a Brotli window of more than 16 MiB"));
            }
            read_stream(brotli::Decompressor::new(input, 64 << 10), output)?
        }
        Compression::LZ4_RAW => decompress_lz4_block(output)?,
        // Writers have used this name for three formats.
        Compression::LZ4 => match decompress_hadoop_lz4(input, output) {
            Some(length) => length,
            None => read_stream(lz4_flex::frame::FrameDecoder::new(input), output)
                .or_else(|_| decompress_lz4_block(output))?,
        },
        other => return Err(io::Error::other(format!("the codec {other} is not supported"))),
    };
    if length != output.len() {
        let reason = format!("a page does not decompress to its declared {} bytes", output.len());
        return Err(io::Error::other(reason));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn every_format_named_lz4_is_read_up_to_its_declared_size() {
        let expected = b"abc".repeat(100);
        let mut hadoop_frame = 300_u32.to_be_bytes().to_vec();
        for block in expected.chunks(128).map(lz4_flex::compress) {
            hadoop_frame.extend((block.len() as u32).to_be_bytes().into_iter().chain(block));
        }
        let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
        encoder.write_all(&expected).unwrap();
        for input in [hadoop_frame, encoder.finish().unwrap(), lz4_flex::compress(&expected)] {
            let mut output = [0; 300];
            decompress(Compression::LZ4, &input, &mut output).unwrap();
            assert_eq!(output[..], expected);
            assert!(decompress(Compression::LZ4, &input, &mut [0; 299]).is_err());
        }
    }
}
