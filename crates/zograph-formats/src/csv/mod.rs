//! CSV. An unquoted empty field is null, and `""` is the empty string.

mod reader;
mod tokenizer;
mod writer;

pub(crate) use reader::CsvReader;
pub(crate) use writer::CsvWriter;

/// The delimiters that a header may use without the option `delimiter`.
const DELIMITERS: [u8; 4] = *b",;\t|";

/// Returns whether a spreadsheet would evaluate `text`.
fn is_formula(text: &str) -> bool {
    text.starts_with(['=', '+', '-', '@', '\t', '\r'])
}

/// Returns whether the option `escape_formulas` adds an apostrophe to `text`. Text that only looks
/// escaped gets one too, so that removing it is unambiguous.
fn needs_apostrophe(text: &str) -> bool {
    is_formula(text.trim_start_matches('\''))
}
