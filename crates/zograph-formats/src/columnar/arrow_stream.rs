//! Arrow IPC streams whose batches carry one entry of metadata, and that no reader takes for
//! complete if they end early.
//!
//! A reader accepts the end of its input between two messages as the end of the stream. So each
//! chunk here ends with the marker that starts the next message, and only the last with a length
//! of zero after it.

use arrow_array::RecordBatch;
use arrow_ipc::writer::{
    DictionaryTracker, EncodedData, IpcDataGenerator, IpcWriteOptions, write_message,
};
use arrow_ipc::{KeyValue, KeyValueArgs, Message, MessageArgs, RecordBatchArgs, root_as_message};
use arrow_schema::{ArrowError, SchemaRef};
use flatbuffers::FlatBufferBuilder;

/// Starts every message, and the end of the stream.
pub const ARROW_MESSAGE_MARKER: [u8; 4] = [0xff; 4];

/// Encodes the chunks of one stream.
#[derive(Clone)]
pub struct ArrowStreamEncoder {
    schema: SchemaRef,
}

fn create_malformed_error(cause: impl std::fmt::Display) -> ArrowError {
    ArrowError::IpcError(format!("malformed message: {cause}"))
}

/// Returns the header `message` of a batch with one entry of metadata, which `arrow_ipc` cannot write.
fn add_metadata(message: &[u8], (key, value): (&str, &str)) -> Result<Vec<u8>, ArrowError> {
    let message = root_as_message(message).map_err(create_malformed_error)?;
    let batch =
        message.header_as_record_batch().ok_or_else(|| create_malformed_error("no batch"))?;
    let mut builder = FlatBufferBuilder::new();
    let nodes = batch.nodes().map(|nodes| builder.create_vector(&Vec::from_iter(nodes)));
    let buffers = batch.buffers().map(|buffers| builder.create_vector(&Vec::from_iter(buffers)));
    let arguments = RecordBatchArgs { length: batch.length(), nodes, buffers, ..<_>::default() };
    let header = arrow_ipc::RecordBatch::create(&mut builder, &arguments).as_union_value();
    let [key, value] = [key, value].map(|text| Some(builder.create_string(text)));
    let entry = KeyValue::create(&mut builder, &KeyValueArgs { key, value });
    let arguments = MessageArgs {
        version: message.version(),
        header_type: message.header_type(),
        header: Some(header),
        bodyLength: message.bodyLength(),
        custom_metadata: Some(builder.create_vector(&[entry])),
    };
    let root = Message::create(&mut builder, &arguments);
    builder.finish(root, None);
    Ok(builder.finished_data().to_vec())
}

/// Returns `data` as a message, followed by the marker of the next.
fn frame_message(data: EncodedData) -> Result<Vec<u8>, ArrowError> {
    let mut chunk = Vec::with_capacity(data.ipc_message.len() + data.arrow_data.len() + 128);
    write_message(&mut chunk, data, &IpcWriteOptions::default())?;
    chunk.extend(ARROW_MESSAGE_MARKER);
    Ok(chunk)
}

impl ArrowStreamEncoder {
    /// Completes the stream.
    pub const LAST_CHUNK: [u8; 4] = [0; 4];

    /// Returns the encoder of batches with `schema`, and the first chunk.
    pub fn create(schema: SchemaRef) -> Result<(Self, Vec<u8>), ArrowError> {
        let data = IpcDataGenerator::default().schema_to_bytes_with_dictionary_tracker(
            &schema,
            &mut DictionaryTracker::new(false),
            &IpcWriteOptions::default(),
        );
        Ok((Self { schema }, frame_message(data)?))
    }

    /// Returns the chunk of `batch`, or of a batch without rows, with the key and value `metadata`.
    pub fn encode_batch(
        &self,
        batch: Option<RecordBatch>,
        metadata: (&str, &str),
    ) -> Result<bytes::Bytes, ArrowError> {
        let batch = batch.unwrap_or_else(|| RecordBatch::new_empty(self.schema.clone()));
        let (_, mut data) = IpcDataGenerator::default().encode(
            &batch,
            &mut DictionaryTracker::new(false),
            &IpcWriteOptions::default(),
            &mut Default::default(),
        )?;
        data.ipc_message = add_metadata(&data.ipc_message, metadata)?;
        Ok(bytes::Bytes::from(frame_message(data)?).slice(ARROW_MESSAGE_MARKER.len()..))
    }
}

/// What the header of one message of a stream says.
#[derive(Debug, PartialEq, Eq)]
pub struct ArrowMessage {
    /// The length of the message, from its marker to the end of its body.
    pub byte_count: usize,
    /// The first entry of its metadata.
    pub metadata: Option<(String, String)>,
    /// Whether this is the end of the stream.
    pub is_last: bool,
}

/// Returns the first message in `bytes`, if they hold all of it.
pub fn find_arrow_message(bytes: &[u8]) -> Result<Option<ArrowMessage>, ArrowError> {
    let Some((&[marker @ .., a, b, c, d], remainder)) = bytes.split_first_chunk::<8>() else {
        return Ok(None);
    };
    if marker != ARROW_MESSAGE_MARKER {
        return Err(create_malformed_error("no continuation marker"));
    }
    let Some(header) = remainder.get(..u32::from_le_bytes([a, b, c, d]) as usize) else {
        return Ok(None);
    };
    if header.is_empty() {
        return Ok(Some(ArrowMessage { byte_count: 8, metadata: None, is_last: true }));
    }
    let message = root_as_message(header).map_err(create_malformed_error)?;
    let body_bytes = usize::try_from(message.bodyLength()).map_err(create_malformed_error)?;
    let entry = message.custom_metadata().and_then(|entries| entries.iter().next());
    let metadata = entry.and_then(|it| Some((it.key()?.to_owned(), it.value()?.to_owned())));
    let byte_count = (8 + header.len()).saturating_add(body_bytes);
    Ok((byte_count <= bytes.len()).then_some(ArrowMessage { byte_count, metadata, is_last: false }))
}
