//! CSV. An unquoted empty field is null, and `""` is the empty string.

mod ambiguity;
mod formulas;
mod reader;
mod spellings;
mod tokenizer;
mod writer;

pub(crate) use formulas::FormulaEscape;
pub(crate) use reader::CsvReader;
pub(crate) use writer::CsvWriter;

/// The delimiters that a header may use without the option `delimiter`.
const DELIMITERS: [u8; 4] = *b",;\t|";
const BYTE_ORDER_MARK: char = '\u{feff}';

/// Returns whether the writer quotes `text` wherever it occurs.
fn needs_quotes(text: &str) -> bool {
    // Every common delimiter is quoted, since a spreadsheet splits at that of its locale.
    let is_special = |byte| matches!(byte, b'"' | b'\r' | b'\n') || DELIMITERS.contains(&byte);
    text.is_empty()
        || text.trim() != text
        || text.starts_with(BYTE_ORDER_MARK)
        || text.bytes().any(is_special)
}
