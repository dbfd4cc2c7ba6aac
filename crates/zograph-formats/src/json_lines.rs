//! JSON Lines: one object per line, converted exactly as the rows of a commit are.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use zograph_commit::Result;
use zograph_graph::{Name, Record, Row, TableSchema, Value};

use crate::columns::Target;
use crate::input::{Chunk, ChunkReader, RowSink};
use crate::location::create_invalid_request_error;
use crate::output::TableWriter;
use crate::text::{TextChunk, TextReader};

pub(crate) struct JsonLinesReader {
    text: TextReader,
    target: Arc<Target>,
}

impl JsonLinesReader {
    pub(crate) fn new(text: TextReader, target: Target) -> Self {
        Self { text, target: Arc::new(target) }
    }
}

impl ChunkReader for JsonLinesReader {
    fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Box<dyn Chunk>>> {
        let terminator = self.text.terminator;
        let find_boundary = |bytes: &[u8]| Some(memchr::memrchr(terminator, bytes)? + 1);
        let text = self.text.read_chunk(target_bytes, find_boundary)?;
        Ok(text.map(|text| Box::new(JsonLinesChunk { text, target: self.target.clone() }) as _))
    }
}

struct JsonLinesChunk {
    text: TextChunk,
    target: Arc<Target>,
}

impl JsonLinesChunk {
    fn parse_record(&self, line: &str) -> serde_json::Result<Record> {
        if !self.target.options.ignore_unknown_columns {
            return serde_json::from_str(line);
        }
        // An ignored field may hold JSON that no column type has.
        let fields: BTreeMap<Name, &RawValue> = serde_json::from_str(line)?;
        let known = fields.into_iter().filter(|field| self.target.find_column(&field.0).is_some());
        known.map(|(name, json)| Ok((name, serde_json::from_str::<Value>(json.get())?))).collect()
    }

    fn parse_row(&self, line: &str) -> Result<Row> {
        let mut record = self.parse_record(line).map_err(|error| {
            let position = format!(" at line {} column {}", error.line(), error.column());
            let reason = error.to_string().replace(&position, "");
            let advice = match error.is_data() && line.trim_start().starts_with('{') {
                true => "",
                false => "; JSON Lines has one whole object on each line, as `jq -c` writes it",
            };
            create_invalid_request_error(format!("{reason} (at byte {}){advice}", error.column()))
        })?;
        if self.target.options.assume_utc {
            for (name, value) in &mut record.0 {
                if let Some(position) = self.target.table.find_column(name) {
                    self.target.add_utc_offset(position, value);
                }
            }
        }
        self.target.table.convert_row(record)
    }
}

impl Chunk for JsonLinesChunk {
    fn decode_rows(self: Box<Self>, sink: &mut RowSink<'_>) -> Result<()> {
        let locator = &self.target.locator;
        let lines = self.text.get_text(locator)?.split(char::from(self.text.terminator));
        for (line_number, line) in (self.text.first_line_number..).zip(lines) {
            if !line.trim_ascii().is_empty() {
                let result = self.parse_row(line).and_then(|row| sink(line_number, &row));
                result.map_err(|error| locator.locate_error(line_number, error))?;
            }
        }
        Ok(())
    }
}

pub(crate) struct JsonLinesWriter<W> {
    pub(crate) table: Arc<TableSchema>,
    pub(crate) output: W,
}

struct NamedRow<'a>(&'a TableSchema, &'a Row);

impl Serialize for NamedRow<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.columns.iter().map(|column| &column.name).zip(self.1))
    }
}

impl<W: Write + Send> TableWriter for JsonLinesWriter<W> {
    fn write_rows(&mut self, rows: &[Row]) -> io::Result<()> {
        rows.iter().try_for_each(|row| {
            serde_json::to_writer(&mut self.output, &NamedRow(&self.table, row))?;
            self.output.write_all(b"\n")
        })
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.output.flush()
    }
}
