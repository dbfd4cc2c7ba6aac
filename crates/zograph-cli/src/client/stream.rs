//! Reads a streamed result, and continues it on any server after an interruption.

use axum::body::{Body, BodyDataStream};
use axum::http::Method;
use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use serde::Deserialize;
use zograph::stream::{
    ARROW_CURSOR_KEY, ARROW_ERROR_KEY, QueryStreamRequest, StreamFormat, find_arrow_message,
};
use zograph::{Error, ErrorCode, Result};
use zograph_server::{ErrorBody, ErrorResponse};
use zograph_store::boxed_future;

use super::retry::{Failure, is_transient};
use super::{Client, EncodedRequest};

/// One line or message of a stream, after its first.
pub enum Record {
    /// Rows.
    Batch(Bytes),
    /// The result is complete.
    End(Bytes),
}

/// The fields of a line other than its rows.
#[derive(Deserialize)]
struct LineSummary {
    cursor: Option<String>,
    error: Option<ErrorBody>,
    #[serde(default)]
    complete: bool,
}

/// One response.
struct RecordReader {
    server_index: usize,
    chunks: BodyDataStream,
    buffer: BytesMut,
    /// The bytes of `buffer` that are known to hold no newline.
    searched_bytes: usize,
    format: StreamFormat,
    cursor: Option<String>,
}

fn create_interruption_error(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::Unavailable, format!("the result is incomplete: {cause}"))
}

impl RecordReader {
    /// Removes the first record from the buffer, if all of it is there.
    fn split_record(&mut self) -> Result<Option<(Bytes, LineSummary)>> {
        if self.format == StreamFormat::Jsonl {
            let unsearched = &self.buffer[self.searched_bytes..];
            let Some(offset) = memchr::memchr(b'\n', unsearched) else {
                self.searched_bytes = self.buffer.len();
                return Ok(None);
            };
            let line = self.buffer.split_to(std::mem::take(&mut self.searched_bytes) + offset + 1);
            let summary = serde_json::from_slice(&line).map_err(create_interruption_error)?;
            return Ok(Some((line.freeze(), summary)));
        }
        let message = find_arrow_message(&self.buffer).map_err(create_interruption_error)?;
        let Some(message) = message else { return Ok(None) };
        let find_value = |name| message.metadata.clone().filter(|(key, _)| key == name).unzip().1;
        let error = find_value(ARROW_ERROR_KEY).map(|json| serde_json::from_str(&json));
        let summary = LineSummary {
            cursor: find_value(ARROW_CURSOR_KEY),
            error: error.transpose().map_err(create_interruption_error)?,
            complete: message.is_last,
        };
        Ok(Some((self.buffer.split_to(message.byte_count).freeze(), summary)))
    }

    async fn read_record(&mut self, client: &Client) -> Result<Record> {
        loop {
            if let Some((bytes, LineSummary { cursor, error, complete })) = self.split_record()? {
                self.cursor = cursor.or(self.cursor.take());
                return match error {
                    Some(error) => Err(ErrorResponse { error }.into()),
                    None if complete => Ok(Record::End(bytes)),
                    None => Ok(Record::Batch(bytes)),
                };
            }
            let chunk = client.wait_for_server(self.server_index, self.chunks.next()).await?;
            let chunk = chunk.ok_or_else(|| create_interruption_error("the response has ended"))?;
            self.buffer.extend_from_slice(&chunk.map_err(create_interruption_error)?);
        }
    }
}

/// A result that is being received.
pub struct ResultStream<'a> {
    client: &'a Client,
    request: QueryStreamRequest,
    reader: RecordReader,
    header: Bytes,
    pending: Option<Record>,
}

impl ResultStream<'_> {
    /// Returns the first line or message, which describes the columns.
    pub fn get_header(&self) -> &Bytes {
        &self.header
    }

    /// Returns the next record. Do not call it after [`Record::End`].
    #[boxed_future]
    pub async fn read_record(&mut self) -> Result<Record> {
        loop {
            if let Some(record) = self.pending.take() {
                return Ok(record);
            }
            match self.reader.read_record(self.client).await {
                Err(error) if is_transient(error.code) && !self.client.retry_timeout.is_zero() => {}
                result => return result,
            }
            let cursor = self.reader.cursor.clone();
            let request = QueryStreamRequest { cursor, ..self.request.clone() };
            let continuation = self.client.open_result_stream(request).await?;
            if continuation.header != self.header {
                let message = "the result cannot continue, because its column types have changed";
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            *self = continuation;
        }
    }
}

impl Client {
    /// Awaits one `step` of a stream, unless it times out or the server `server_index` freezes.
    async fn wait_for_server<T>(
        &self,
        server_index: usize,
        step: impl Future<Output = T>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            output = tokio::time::timeout(self.request_timeout, step) => {
                output.map_err(create_interruption_error)
            }
            () = self.pool.wait_for_freeze(server_index), if !self.retry_timeout.is_zero() => {
                Err(create_interruption_error("the server does not answer probes"))
            }
        }
    }

    /// Sends `request`, again after a transient failure, and waits for its first rows.
    pub async fn open_result_stream(
        &self,
        request: QueryStreamRequest,
    ) -> Result<ResultStream<'_>> {
        let encoded = EncodedRequest::encode(Method::POST, "/v1/query-stream", &request)?;
        let open = async |server_index: usize| -> Result<_, Failure> {
            let server = &self.pool.servers[server_index];
            let body = Body::from(encoded.body.clone());
            let sending = self.send_once(server, Method::POST, &encoded.path_and_query, body);
            let response = self.wait_for_server(server_index, sending).await??;
            let mut reader = RecordReader {
                server_index,
                chunks: response.into_body().into_data_stream(),
                buffer: BytesMut::new(),
                searched_bytes: 0,
                format: request.format,
                cursor: None,
            };
            let (Record::Batch(header) | Record::End(header)) = reader.read_record(self).await?;
            let pending = Some(reader.read_record(self).await?);
            Ok(ResultStream { client: self, request: request.clone(), reader, header, pending })
        };
        let attempt = || async {
            let server_index = self.pool.choose_server(&[]);
            let server = &self.pool.servers[server_index];
            open(server_index).await.inspect_err(|failure| server.record_failure(&failure.error))
        };
        self.retry_attempts(attempt, |_| true).await.map_err(|mut error| {
            // A read has no outcome that could be unknown.
            if error.code == ErrorCode::OutcomeUnknown {
                error.code = ErrorCode::Unavailable;
            }
            error
        })
    }
}
