//! Writes a table as CSV with a header.

use std::io::{self, Write};
use std::sync::Arc;

use zograph_graph::{Row, TableSchema, Value};

use super::{DELIMITERS, is_formula, needs_apostrophe};
use crate::output::TableWriter;

pub(crate) struct CsvWriter<W> {
    table: Arc<TableSchema>,
    escape_formulas: bool,
    formula_count: u64,
    output: W,
}

impl<W: Write> CsvWriter<W> {
    pub(crate) fn create(
        table: Arc<TableSchema>,
        escape_formulas: bool,
        output: W,
    ) -> io::Result<Self> {
        let names: Row = table.columns.iter().map(|column| column.name.as_str().into()).collect();
        let mut writer = Self { table, escape_formulas, formula_count: 0, output };
        writer.write_record(&names, true)?;
        Ok(writer)
    }

    fn write_record(&mut self, row: &[Value], is_header: bool) -> io::Result<()> {
        for (position, value) in row.iter().enumerate() {
            if position > 0 {
                self.output.write_all(b",")?;
            }
            match value {
                Value::Null => {}
                Value::String(text) => {
                    // The reader refuses a line that equals the header.
                    let repeats_header = !is_header && self.table.columns[position].name == text;
                    self.write_text(text, repeats_header)?;
                }
                Value::Bytes(_) | Value::List(_) => self.write_text(&value.to_string(), false)?,
                _ => write!(self.output, "{value}")?,
            }
        }
        self.output.write_all(b"\n")
    }

    fn write_text(&mut self, text: &str, is_quote_forced: bool) -> io::Result<()> {
        let apostrophe = if self.escape_formulas && needs_apostrophe(text) { "'" } else { "" };
        self.formula_count += u64::from(!self.escape_formulas && is_formula(text));
        // Every common delimiter is quoted, since a spreadsheet splits at that of its locale.
        let is_special = |byte| matches!(byte, b'"' | b'\r' | b'\n') || DELIMITERS.contains(&byte);
        let is_plain = !text.is_empty() && text.trim() == text && !text.bytes().any(is_special);
        if is_plain && !is_quote_forced {
            write!(self.output, "{apostrophe}{text}")
        } else {
            write!(self.output, "\"{apostrophe}{}\"", text.replace('"', "\"\""))
        }
    }
}

impl<W: Write + Send> TableWriter for CsvWriter<W> {
    fn write_rows(&mut self, rows: &[Row]) -> io::Result<()> {
        rows.iter().try_for_each(|row| self.write_record(row, false))
    }

    fn get_formula_count(&self) -> u64 {
        self.formula_count
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.output.flush()
    }
}
