//! JSON Lines: one object per line, converted exactly as the rows of a commit are.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};
use std::sync::Arc;

use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use zograph_commit::Result;
use zograph_graph::{Name, Record, Row, TableSchema, check_json_integers};

use crate::columns::{Target, reject_repeated_column};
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

/// Skips the fields that match no column, which may hold JSON that no column type has.
struct KnownFieldVisitor<'a>(&'a Target);

impl<'de> Visitor<'de> for KnownFieldVisitor<'_> {
    type Value = Record;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object from column names to values")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Record, A::Error> {
        let mut record = Record::default();
        while let Some(name) = map.next_key::<Name>()? {
            match self.0.find_column(&name) {
                Some(_) => record.0.push((name, map.next_value()?)),
                None => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        Ok(record)
    }
}

impl JsonLinesChunk {
    fn parse_record(&self, line: &str) -> serde_json::Result<Record> {
        if !self.target.options.ignore_unknown_columns {
            return serde_json::from_str(line);
        }
        let mut deserializer = serde_json::Deserializer::from_str(line);
        let record = deserializer.deserialize_map(KnownFieldVisitor(&self.target))?;
        deserializer.end().map(|()| record)
    }

    /// Fails if `line`, a valid record, gives a column an integer that the parser has rounded.
    fn check_integers(&self, line: &str) -> serde_json::Result<()> {
        check_json_integers(line.as_bytes()).or_else(|_| {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(line)?;
            let mut fields =
                fields.iter().filter(|(name, _)| self.target.find_column(name).is_some());
            fields.try_for_each(|(_, value)| check_json_integers(value.get().as_bytes()))
        })
    }

    /// Returns the row, and appends the columns that it omits to `omitted_positions`.
    fn parse_row(&self, line: &str, omitted_positions: &mut Vec<usize>) -> Result<Row> {
        let record = self.parse_record(line).map_err(|error| {
            let position = format!(" at line {} column {}", error.line(), error.column());
            let reason = error.to_string().replace(&position, "");
            let remainder = line.get(error.column().saturating_sub(1)..).unwrap_or_default();
            let is_non_finite = ["NaN", "Infinity"].iter().any(|word| remainder.starts_with(word));
            let advice = match error.is_data() && line.trim_start().starts_with('{') {
                _ if is_non_finite => {
                    "; JSON has no NaN or Infinity: quote the word, or write null"
                }
                true => "",
                false => "; JSON Lines has one whole object on each line, as `jq -c` writes it",
            };
            create_invalid_request_error(format!("{reason} (at byte {}){advice}", error.column()))
        })?;
        self.check_integers(line)
            .map_err(|error| create_invalid_request_error(error.to_string()))?;
        let table = &self.target.table;
        let mut given_values = vec![None; table.columns.len()];
        for (name, mut value) in record.0 {
            let position = self.target.find_column(&name);
            let position = position.ok_or_else(|| self.target.reject_unknown_column(&name))?;
            self.target.add_utc_offset(position, &mut value);
            if given_values[position].replace(value).is_some() {
                return Err(reject_repeated_column(&name));
            }
        }
        let convert_value = |(position, value)| match value {
            Some(value) => table.convert_value(position, value),
            None => {
                omitted_positions.push(position);
                self.target.get_omitted_value(position)
            }
        };
        given_values.into_iter().enumerate().map(convert_value).collect()
    }
}

impl Chunk for JsonLinesChunk {
    fn get_max_row_count(&self) -> u64 {
        self.text.line_count
    }

    fn decode_rows(self: Box<Self>, sink: &mut RowSink<'_>) -> Result<()> {
        let locator = &self.target.locator;
        let lines = self.text.get_text(locator)?.split(char::from(self.text.terminator));
        let mut omitted_positions = Vec::new();
        for (line_number, line) in (self.text.first_line_number..).zip(lines) {
            if !line.trim_ascii().is_empty() {
                let _reservation = self.target.memory.reserve_record(line);
                omitted_positions.clear();
                let row = self.parse_row(line, &mut omitted_positions);
                let result = row.and_then(|row| sink(line_number, &row, &omitted_positions));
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
