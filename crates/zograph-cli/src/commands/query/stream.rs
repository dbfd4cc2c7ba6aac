//! Prints a result of any size while it arrives. What is printed before a failure is never a
//! complete document, and a table has no summary line.

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};

use anyhow::Result;
use clap::ValueEnum;
use serde::Deserialize;
use serde_json::value::RawValue;
use zograph::query::QueryRequest;
use zograph::stream::{ARROW_MESSAGE_MARKER, QueryStreamRequest, StreamFormat};
use zograph_commit::json::PlainJson;
use zograph_store::boxed_future;

use super::{format_row_count, format_rows};
use crate::client::{Client, Record, ResultStream};

/// The values of `--format`.
#[derive(Clone, Copy, ValueEnum)]
pub(in crate::commands) enum ResultFormat {
    /// One JSON object for each row
    Jsonl,
    /// An Arrow IPC stream
    Arrow,
    #[value(skip)]
    Table,
    /// The response of `/v1/query`.
    #[value(skip)]
    Json,
}

#[derive(Deserialize)]
struct Header {
    version: u64,
    columns: Vec<String>,
}

#[derive(Deserialize)]
struct Batch<Rows> {
    rows: Rows,
}

#[boxed_future]
pub(super) async fn print_stream(
    request: QueryRequest,
    format: ResultFormat,
    client: &Client,
) -> Result<()> {
    let mut request = QueryStreamRequest::from(request);
    if matches!(format, ResultFormat::Arrow) {
        request.format = StreamFormat::Arrow;
    }
    let mut stream = client.open_result_stream(request).await?;
    let output = &mut BufWriter::with_capacity(1 << 20, io::stdout());
    match format {
        ResultFormat::Arrow => copy_arrow(&mut stream, output).await?,
        ResultFormat::Table => print_table(&mut stream, output).await?,
        ResultFormat::Json => print_response(&mut stream, output).await?,
        ResultFormat::Jsonl => {
            // Whole lines would be a valid file.
            let result = print_lines(&mut stream, output).await;
            result.inspect_err(|_| drop(output.write_all(b"{")))?;
        }
    }
    Ok(output.flush()?)
}

/// Writes the marker of the next message with each, so that the output never ends between two.
async fn copy_arrow(stream: &mut ResultStream<'_>, output: &mut impl Write) -> Result<()> {
    output.write_all(stream.get_header())?;
    loop {
        output.write_all(&ARROW_MESSAGE_MARKER)?;
        output.flush()?;
        let record = stream.read_record().await?;
        let (Record::Batch(message) | Record::End(message)) = &record;
        output.write_all(&message[ARROW_MESSAGE_MARKER.len()..])?;
        if matches!(record, Record::End(_)) {
            return Ok(());
        }
    }
}

/// Aligns each batch by itself.
async fn print_table(stream: &mut ResultStream<'_>, output: &mut impl Write) -> Result<()> {
    let Header { version, columns } = serde_json::from_slice(stream.get_header())?;
    let mut row_count = 0;
    while let Record::Batch(line) = stream.read_record().await? {
        let Batch::<Vec<Vec<PlainJson>>> { rows } = serde_json::from_slice(&line)?;
        let rows =
            Vec::from_iter(rows.into_iter().map(|row| row.into_iter().map(|it| it.0).collect()));
        if rows.is_empty() {
            continue;
        }
        let table = format_rows(&columns, &rows);
        let without_header = table.split_once('\n').filter(|_| row_count > 0);
        writeln!(output, "{}", without_header.map_or(&*table, |(_, lines)| lines))?;
        row_count += rows.len();
    }
    Ok(writeln!(output, "({}, version {version})", format_row_count(row_count))?)
}

/// Returns the JSON text of each value in the batch `line`.
fn split_values(line: &[u8]) -> Result<Vec<Vec<Cow<'_, str>>>> {
    if let Ok(Batch::<Vec<Vec<&RawValue>>> { rows }) = serde_json::from_slice(line) {
        return Ok(rows
            .iter()
            .map(|row| row.iter().map(|&it| it.get().into()).collect())
            .collect());
    }
    // A `RawValue` cannot hold an object with the private key of `serde_json`.
    let Batch::<Vec<Vec<PlainJson>>> { rows } = serde_json::from_slice(line)?;
    Ok(rows.iter().map(|row| row.iter().map(|it| it.0.to_string().into()).collect()).collect())
}

async fn print_response(stream: &mut ResultStream<'_>, output: &mut impl Write) -> Result<()> {
    let Header { version, columns } = serde_json::from_slice(stream.get_header())?;
    write!(output, r#"{{"version":{version},"columns":{},"rows":["#, serde_json::json!(columns))?;
    let mut separator = "";
    while let Record::Batch(line) = stream.read_record().await? {
        for row in split_values(&line)? {
            write!(output, "{}[{}]", std::mem::replace(&mut separator, ","), row.join(","))?;
        }
    }
    Ok(writeln!(output, "]}}")?)
}

async fn print_lines(stream: &mut ResultStream<'_>, output: &mut impl Write) -> Result<()> {
    let Header { columns, .. } = serde_json::from_slice(stream.get_header())?;
    let format_prefix = |(index, name): (usize, String)| {
        format!("{}{}:", if index == 0 { '{' } else { ',' }, serde_json::json!(name))
    };
    let prefixes: Vec<_> = columns.into_iter().enumerate().map(format_prefix).collect();
    while let Record::Batch(line) = stream.read_record().await? {
        for row in split_values(&line)? {
            for (prefix, value) in prefixes.iter().zip(row) {
                output.write_all(prefix.as_bytes())?;
                output.write_all(value.as_bytes())?;
            }
            output.write_all(b"}\n")?;
        }
        output.flush()?;
    }
    Ok(())
}
