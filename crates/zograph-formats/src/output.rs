//! Writing a table to a file that loads back unchanged.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use zograph_graph::{Row, TableSchema};

use crate::columnar::ParquetWriter;
use crate::csv::CsvWriter;
use crate::json_lines::JsonLinesWriter;
use crate::options::Format;

/// How to write one table.
#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    /// The file format.
    pub format: Format,
    /// CSV: puts an apostrophe before text that a spreadsheet would evaluate as a formula.
    pub escape_formulas: bool,
}

/// Writes the rows of one table.
pub trait TableWriter: Send {
    /// Appends `rows`, whose values must have the types of the table's columns.
    fn write_rows(&mut self, rows: &[Row]) -> io::Result<()>;

    /// Returns the number of fields written so far that a spreadsheet would evaluate.
    fn get_formula_count(&self) -> u64 {
        0
    }

    /// Completes and flushes the file.
    fn finish(self: Box<Self>) -> io::Result<()>;
}

/// Starts a file of `table` in `output`.
pub fn create_table_writer(
    table: Arc<TableSchema>,
    options: WriteOptions,
    output: impl Write + Send + 'static,
) -> io::Result<Box<dyn TableWriter>> {
    let output = BufWriter::with_capacity(1 << 20, output);
    Ok(match options.format {
        Format::Csv => Box::new(CsvWriter::create(table, options.escape_formulas, output)?),
        Format::Jsonl => Box::new(JsonLinesWriter { table, output }),
        Format::Parquet => Box::new(ParquetWriter::create(table, output)?),
    })
}
