//! Converts a text stream to UTF-8.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

use crate::input::ByteStream;

const BUFFER_BYTES: usize = 32 << 10;
/// Replaces a malformed sequence. No UTF-8 has this byte, so the reader of its line refuses it.
const MALFORMED_MARKER: u8 = 0xff;

/// Returns `stream` in UTF-8 without a byte-order mark, and the encoding that it had: that of the
/// mark, or else `encoding`. Whatever is malformed in `stream` is invalid UTF-8 in the result.
pub(crate) fn transcode_stream(
    mut stream: ByteStream,
    encoding: &'static Encoding,
) -> io::Result<(ByteStream, &'static Encoding)> {
    let mut prefix = Vec::new();
    stream.by_ref().take(3).read_to_end(&mut prefix)?;
    let (encoding, mark_length) = Encoding::for_bom(&prefix).unwrap_or((encoding, 0));
    let stream: ByteStream = Box::new(Cursor::new(prefix.split_off(mark_length)).chain(stream));
    if encoding == UTF_8 {
        return Ok((stream, encoding));
    }
    let transcoder = Transcoder {
        input: BufReader::with_capacity(BUFFER_BYTES, stream),
        decoder: Some(encoding.new_decoder_without_bom_handling()),
        output: Cursor::default(),
    };
    Ok((Box::new(transcoder), encoding))
}

struct Transcoder {
    input: BufReader<ByteStream>,
    /// `None` after the end of `input`.
    decoder: Option<Decoder>,
    output: Cursor<Vec<u8>>,
}

impl Read for Transcoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.output.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let (input, output) = (self.input.fill_buf()?, self.output.get_mut());
            let is_last = input.is_empty();
            output.resize(BUFFER_BYTES, 0);
            let (result, read_bytes, written_bytes) =
                decoder.decode_to_utf8_without_replacement(input, output, is_last);
            output.truncate(written_bytes);
            match result {
                DecoderResult::Malformed(..) => output.push(MALFORMED_MARKER),
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
            }
            self.input.consume(read_bytes);
            self.output.set_position(0);
        }
        self.output.read(buffer)
    }
}
