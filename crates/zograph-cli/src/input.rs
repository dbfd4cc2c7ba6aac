//! Reads the text files that commands take.

use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// Returns a name for errors and the text of `path`, or of stdin if that is `-`.
///
/// The text is UTF-8, unless a byte-order mark says that it is UTF-16, as PowerShell writes it.
pub(crate) fn read_text(path: &Path) -> Result<(String, String)> {
    let mut bytes = Vec::new();
    let (name, result) = match path == Path::new("-") {
        true => ("stdin".to_owned(), io::stdin().read_to_end(&mut bytes).map(|_| bytes)),
        false => (path.display().to_string(), std::fs::read(path)),
    };
    let bytes = result.with_context(|| format!("cannot read {name}"))?;
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!has_errors, "cannot read {name}: it is not valid {}", encoding.name());
    Ok((name, text.into_owned()))
}
