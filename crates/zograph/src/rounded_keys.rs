//! Finds generated keys that a client has rounded to floats.
//!
//! 0.2.0 generated consecutive keys near 2^62, so a rounded key is usually that of another row.

use std::collections::BTreeSet;

use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_graph::{GENERATED_KEY, Schema, TableSchema};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions};

use crate::Database;

/// Every integer up to this one is a float too.
const MAX_EXACT_INTEGER: i64 = 1 << 53;
/// The greatest distance between an `int64` and the shortest decimal of its float.
const MAX_ROUNDING_ERROR: i64 = 1_024;
/// Only this many integers of a request are looked up.
const MAX_INTEGER_COUNT: usize = 256;
const PAGE_LENGTH: usize = 1_024;

/// Returns `integer` as JavaScript writes it: the shortest digits of its float, padded with zeros.
fn round_integer(integer: i64) -> Option<i64> {
    (integer as f64).to_string().parse().ok()
}

/// The integers above 2^53 in a request that may be the results of rounding.
pub struct RoundedIntegers {
    integers: BTreeSet<i64>,
    names_generated_key: bool,
}

impl RoundedIntegers {
    /// Finds those of the JSON text `json`, also within its statements. Returns `None` if it has none,
    /// or has a number that shows that its writer is exact.
    pub fn find_integers(json: &[u8]) -> Option<Self> {
        let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
        let (mut integers, mut names_generated_key) = (BTreeSet::new(), false);
        let (mut is_in_string, mut is_escaped, mut previous_byte) = (false, false, b' ');
        for token in json.chunk_by(|left, right| is_word(left) && is_word(right)) {
            is_in_string ^= token == b"\"" && !is_escaped;
            is_escaped = token == b"\\" && !is_escaped;
            names_generated_key |= token == GENERATED_KEY.as_bytes();
            // Digits after a quote are text, and those after a point are a fraction.
            if token[0].is_ascii_digit()
                && !b"\"'.-".contains(&previous_byte)
                && let Some(integer) = str::from_utf8(token).ok().and_then(|it| it.parse().ok())
                && integer > MAX_EXACT_INTEGER
            {
                match round_integer(integer) == Some(integer) {
                    true if integers.len() < MAX_INTEGER_COUNT => _ = integers.insert(integer),
                    false if !is_in_string => return None,
                    _ => {}
                }
            }
            previous_byte = token[0];
        }
        (!integers.is_empty()).then_some(Self { integers, names_generated_key })
    }

    /// Fails if the generated key at `position` of a row in `range` of `table` differs from one of the
    /// integers only by rounding. Ends after a first page without keys above 2^53.
    async fn check_rows(
        &self,
        snapshot: &Snapshot,
        (table, position): (&TableSchema, usize),
        range: KeyRange,
    ) -> Result<()> {
        let mut scanner = snapshot.scan(table.get_primary_tree(), range, ScanOptions::default());
        let mut has_large_key = false;
        loop {
            let rows = scanner.next_page(PAGE_LENGTH).await?;
            for row in &rows {
                let key = table.decode_key(&row.key)?[position].as_i64().unwrap_or_default();
                has_large_key |= key > MAX_EXACT_INTEGER;
                let rounded = round_integer(key).filter(|rounded| *rounded != key);
                if let Some(integer) = rounded.filter(|it| self.integers.contains(it)) {
                    let message = format!(
                        "{integer} may be the key {key} of table {:?}, as JavaScript rounds it; \
                         return toString(n._id) and match with toInteger($id), or send another \
                         User-Agent if the client reads integers exactly",
                        table.name
                    );
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
            }
            if rows.is_empty() || !has_large_key {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    async fn check_tables(&self, snapshot: Snapshot) -> Result<()> {
        for table in Schema::read_snapshot(&snapshot).await?.list_tables() {
            let Some(position) = table.find_generated_column() else { continue };
            if table.is_edge() {
                // Edges sort by their endpoints, so finding a key takes a scan.
                if self.names_generated_key {
                    self.check_rows(&snapshot, (table, position), KeyRange::all()).await?;
                }
                continue;
            }
            for integer in &self.integers {
                let encode_key =
                    |offset| table.encode_key(&[integer.saturating_add(offset).into()]);
                let start = encode_key(-MAX_ROUNDING_ERROR)?;
                let range = KeyRange { start, end: Some(encode_key(MAX_ROUNDING_ERROR + 1)?) };
                self.check_rows(&snapshot, (table, position), range).await?;
            }
        }
        Ok(())
    }
}

impl Database {
    /// Fails with `invalid_request` if one of `integers` is the rounded form of another generated key
    /// of `branch`. A branch that does not exist has none.
    #[boxed_future]
    pub async fn check_rounded_keys(&self, branch: &str, integers: &RoundedIntegers) -> Result<()> {
        match self.get_branch(branch)?.read(None, |it| integers.check_tables(it)).await {
            Err(error) if error.code == ErrorCode::NotFound => Ok(()),
            result => result,
        }
    }
}
