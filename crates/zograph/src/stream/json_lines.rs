//! A result as JSON Lines: the version and the columns, one line a batch, and the end or an error.

use bytes::Bytes;
use futures::stream;
use serde::Serialize;
use serde_json::{Value as Json, json};
use zograph_commit::{Error, Result};
use zograph_query::{Value, annotate_list};
use zograph_store::boxed_future;

use super::{EncodedStream, QueryStream, assemble_stream, describe_error};

#[derive(Serialize)]
struct BatchLine<'a> {
    /// First, so that a client can find it without parsing the rows.
    cursor: &'a str,
    rows: &'a [Vec<Value>],
    #[serde(skip_serializing_if = "Option::is_none")]
    column_types: Option<Vec<Json>>,
}

#[expect(clippy::expect_used, reason = "only a key that is not a string fails")]
fn encode_line(line: &impl Serialize) -> Bytes {
    let mut bytes = serde_json::to_vec(line).expect("every key of a result is a string");
    bytes.push(b'\n');
    bytes.into()
}

fn encode_batch(rows: &[Vec<Value>], cursor: &str, typed_column_count: Option<usize>) -> Bytes {
    let annotate_column = |index: usize| annotate_list(rows.iter().map(|row| &row[index]));
    let column_types = typed_column_count.map(|count| (0..count).map(annotate_column).collect());
    encode_line(&BatchLine { cursor, rows, column_types })
}

#[boxed_future]
pub(super) async fn encode_rows(rows: QueryStream, is_typed: bool) -> Result<EncodedStream> {
    let header =
        encode_line(&json!({"version": rows.get_version(), "columns": rows.list_columns()}));
    let typed_column_count = is_typed.then(|| rows.list_columns().len());
    let memory = rows.database.node().tables().memory().clone();
    let batches = stream::try_unfold(rows, move |mut rows| async move {
        let encode = move |rows: &[Vec<Value>], cursor: &str| {
            Ok(encode_batch(rows, cursor, typed_column_count))
        };
        Ok(rows.encode_next_batch(encode).await?.map(|chunk| (chunk, rows)))
    });
    let encode_end = |error: Option<&Error>| match error {
        Some(error) => encode_line(&json!({"error": describe_error(error)})),
        None => encode_line(&json!({"complete": true})),
    };
    assemble_stream(memory, header, batches, encode_end).await
}
