//! Prints results as text for people or as JSON for programs.

use std::io::{self, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};
use serde::Serialize;
use unicode_width::UnicodeWidthStr;
use zograph::WriteResponse;

/// A longer cell is printed whole, but does not widen its column.
const MAX_COLUMN_WIDTH: usize = 100;

/// The first failure of [`print_line`], after which it prints nothing.
static PRINT_ERROR: OnceLock<anyhow::Error> = OnceLock::new();

/// The format that `--json` selects.
#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or the result of `format_text`.
    pub(crate) fn print_value<T: Serialize>(
        self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        let text = if self.is_json { serde_json::to_string(value)? } else { format_text(value) };
        print_line(&text);
        Ok(())
    }

    /// Prints the receipt of a write.
    pub(crate) fn print_receipt(self, receipt: &WriteResponse) -> Result<()> {
        self.print_value(receipt, |receipt| {
            let action = if receipt.replayed { "already committed as" } else { "committed" };
            let write_id = escape_controls(&receipt.write_id);
            format!("{action} version {} (write ID {write_id})", receipt.version)
        })
    }
}

/// Prints a line if stdout takes it. The command continues either way, so that its effects do not
/// depend on its output. [`check_printed_lines`] reports a failure other than a closed stdout.
pub(crate) fn print_line(text: &str) {
    if PRINT_ERROR.get().is_none()
        && let Err(error) = print_streamed_line(text)
        && !is_closed_stdout(&error)
    {
        PRINT_ERROR.get_or_init(|| error);
    }
}

/// Returns why [`print_line`] has lost output, if it has.
pub(crate) fn find_print_error() -> Option<&'static anyhow::Error> {
    PRINT_ERROR.get()
}

/// Fails if [`print_line`] has lost output of a command that has succeeded.
pub(crate) fn check_printed_lines() -> Result<()> {
    match find_print_error() {
        Some(error) => bail!(
            "the command has succeeded and any write of it has taken effect, but its output was \
             not printed: {error}"
        ),
        None => Ok(()),
    }
}

/// Prints a line to stderr. Unlike `eprintln!`, it does not panic if that fails.
pub(crate) fn print_notice(text: &str) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Fails if stdout is closed, so that a command that streams a read can stop.
pub(crate) fn print_streamed_line(text: &str) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Returns whether the reader of stdout has closed it, as in `zograph changes | head`.
pub(crate) fn is_closed_stdout(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

/// Escapes control characters, so that stored text cannot forge lines or control the terminal.
pub(crate) fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Aligns `rows` under `header`, with control characters escaped.
pub(crate) fn format_table(
    header: &[impl AsRef<str>],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let header = header.iter().map(|name| name.as_ref().to_owned()).collect();
    let escape_row = |row: Vec<String>| row.iter().map(|cell| escape_controls(cell)).collect();
    let rows: Vec<Vec<String>> = std::iter::once(header).chain(rows).map(escape_row).collect();
    let mut widths = vec![0; rows[0].len()];
    for row in &rows {
        for (width, cell) in widths.iter_mut().zip(row) {
            *width = cell.width().clamp(*width, MAX_COLUMN_WIDTH);
        }
    }
    let format_row = |row: &Vec<String>| {
        let pad_cell = |(cell, width): (&String, &usize)| {
            format!("{cell}{}  ", " ".repeat(width.saturating_sub(cell.width())))
        };
        row.iter().zip(&widths).map(pad_cell).collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_wide_characters_and_escapes_controls() {
        let rows = [vec!["名前".into(), "1".into()], vec!["a\n\u{1b}".into(), "2".into()]];
        let expected = "NAME       N\n名前       1\na\\n\\u{1b}  2";
        assert_eq!(format_table(&["NAME", "N"], rows), expected);
    }
}
