//! Writes a table as CSV with a header.

use std::fmt::Write as _;
use std::io::{self, Write};

use zograph_graph::{ColumnType, Row, ScalarType, TableSchema, Value};

use super::{FormulaEscape, needs_quotes};
use crate::output::TableWriter;

/// A file that starts with one of these is read as JSON Lines, Parquet or bzip2.
const FORMAT_SIGNATURES: [&str; 4] = ["{", "[", "PAR1", "BZh"];

pub(crate) struct CsvWriter<W> {
    /// The names that the header has without quotes. The reader refuses a line that equals the
    /// header, so a value that equals its column's is quoted.
    unquoted_names: Vec<Option<String>>,
    escape: FormulaEscape,
    escaped_count: u64,
    /// The text of a value that is not a string.
    formatted: String,
    output: W,
}

impl<W: Write> CsvWriter<W> {
    pub(crate) fn create(
        table: &TableSchema,
        escape: FormulaEscape,
        output: W,
    ) -> io::Result<Self> {
        let (unquoted_names, formatted) = Default::default();
        let mut writer = Self { unquoted_names, escape, escaped_count: 0, formatted, output };
        for (position, column) in table.columns.iter().enumerate() {
            let name = column.name.as_str();
            // In a single column of text, only the header can show that quotes enclose fields.
            let is_text_list = table.columns.len() == 1
                && column.column_type == ColumnType::Scalar(ScalarType::String);
            let is_quoted = is_text_list
                || position == 0 && FORMAT_SIGNATURES.iter().any(|prefix| name.starts_with(prefix));
            writer.write_delimiter(position)?;
            writer.write_field(name, escape.select_affixes(name), is_quoted)?;
            writer.unquoted_names.push((!is_quoted).then(|| name.to_owned()));
        }
        writer.output.write_all(b"\n")?;
        Ok(writer)
    }

    fn write_record(&mut self, row: &[Value]) -> io::Result<()> {
        let mut formatted = std::mem::take(&mut self.formatted);
        // With unquoted values, each of these lines could also be a row of a file without quoting.
        let has_several_lines = row.iter().filter_map(Value::as_str).any(|it| it.contains('\n'));
        for (position, value) in row.iter().enumerate() {
            self.write_delimiter(position)?;
            let text = match value {
                Value::Null => continue,
                Value::String(text) => text,
                _ => {
                    formatted.clear();
                    write!(formatted, "{value}").map_err(io::Error::other)?;
                    &formatted
                }
            };
            // The sign of a number is not a formula, but Base64 may start with a plus.
            let is_text = matches!(value, Value::String(_) | Value::Bytes(_));
            let affixes = self.escape.select_affixes(text).filter(|_| is_text);
            let equals_name = self.unquoted_names[position].as_ref() == Some(text);
            self.write_field(text, affixes, has_several_lines || equals_name)?;
        }
        self.formatted = formatted;
        self.output.write_all(b"\n")
    }

    fn write_delimiter(&mut self, position: usize) -> io::Result<()> {
        if position > 0 { self.output.write_all(b",") } else { Ok(()) }
    }

    fn write_field(
        &mut self,
        text: &str,
        affixes: Option<[&str; 2]>,
        is_quote_forced: bool,
    ) -> io::Result<()> {
        self.escaped_count += u64::from(affixes.is_some());
        let [prefix, suffix] = affixes.unwrap_or_default();
        if is_quote_forced || !suffix.is_empty() || needs_quotes(text) {
            write!(self.output, "\"{prefix}{}{suffix}\"", text.replace('"', "\"\""))
        } else {
            write!(self.output, "{prefix}{text}")
        }
    }
}

impl<W: Write + Send> TableWriter for CsvWriter<W> {
    fn write_rows(&mut self, rows: &[Row]) -> io::Result<()> {
        rows.iter().try_for_each(|row| self.write_record(row))
    }

    fn get_escaped_count(&self) -> u64 {
        self.escaped_count
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.output.flush()
    }
}
