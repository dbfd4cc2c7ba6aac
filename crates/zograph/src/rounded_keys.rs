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
/// An edge table whose first rows, this many, have no key above 2^53 is not scanned further.
const MAX_SMALL_KEY_COUNT: usize = 64 * PAGE_LENGTH;

/// Returns `integer` as JavaScript writes it: the shortest digits of its float, padded with zeros.
fn round_integer(integer: i64) -> Option<i64> {
    (integer as f64).to_string().parse().ok()
}

/// Returns the length of the comment with which `text` starts, if it has one.
fn find_comment_end(text: &[u8]) -> Option<usize> {
    let position = match text {
        [b'/', b'/', content @ ..] => content.iter().position(|byte| matches!(byte, b'\n' | b'\r')),
        [b'/', b'*', content @ ..] => {
            // Block comments nest.
            let (mut offset, mut depth) = (0, 1);
            while depth > 0 && offset < content.len() {
                (offset, depth) = match content[offset..] {
                    [b'/', b'*', ..] => (offset + 2, depth + 1),
                    [b'*', b'/', ..] => (offset + 2, depth - 1),
                    _ => (offset + 1, depth),
                };
            }
            Some(offset)
        }
        _ => return None,
    };
    Some(position.map_or(text.len(), |position| position + 2))
}

/// Calls `visit` with each word or number of `text`, and with each string including its quotes. It
/// skips the comments and takes the quoted names of a statement as words; JSON has neither.
fn visit_tokens<'a>(mut text: &'a [u8], quotes: &[u8], mut visit: impl FnMut(&'a [u8])) {
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    while let [first, remainder @ ..] = text {
        let mut length = 1;
        if quotes.contains(first) || *first == b'`' {
            while text.get(length).is_some_and(|byte| byte != first) {
                length += 1 + usize::from(text[length] == b'\\');
            }
            let name = &text[1..text.len().min(length)];
            length = text.len().min(length + 1);
            visit(if *first == b'`' { name } else { &text[..length] });
        } else if let Some(end) = find_comment_end(text) {
            length = end;
        } else if is_word(first)
            || *first == b'.' && remainder.first().is_some_and(u8::is_ascii_digit)
        {
            length += remainder.iter().take_while(|byte| is_word(byte)).count();
            visit(&text[..length]);
        }
        text = &text[length..];
    }
}

/// The integers above 2^53 in a request that may be the results of rounding.
#[derive(Default)]
pub struct RoundedIntegers {
    integers: BTreeSet<i64>,
    /// Whether the request may compare a number with the generated key of an edge.
    names_edge_key: bool,
}

/// The names of the fields of a request, by their value or the first element of their list.
#[derive(Default)]
struct FieldNames<'a> {
    /// An integer above 2^53.
    numbers: BTreeSet<&'a [u8]>,
    /// A string of digits.
    texts: BTreeSet<&'a [u8]>,
}

/// Returns `fields` with the variables that `AS` or `IN` binds to one of them in `tokens`.
fn add_bound_variables<'a>(fields: &BTreeSet<&'a [u8]>, tokens: &[&'a [u8]]) -> BTreeSet<&'a [u8]> {
    let mut names = fields.clone();
    for window in tokens.windows(3) {
        let (source, variable) = match *window {
            [source, word, variable] if word.eq_ignore_ascii_case(b"AS") => (source, variable),
            [variable, word, source] if word.eq_ignore_ascii_case(b"IN") => (source, variable),
            _ => continue,
        };
        if names.contains(source) {
            names.insert(variable);
        }
    }
    names
}

/// Returns whether `statement` may compare the `_id` of an edge with a number. That excludes
/// `toString(e._id)`, and `_id = toInteger(...)` of a string literal or of a field that holds text.
fn uses_edge_key_as_number(statement: &str, fields: &FieldNames) -> bool {
    let mut tokens = Vec::new();
    visit_tokens(statement.as_bytes(), b"\"'", |token| tokens.push(token));
    let [number_fields, text_fields] =
        [&fields.numbers, &fields.texts].map(|it| add_bound_variables(it, &tokens));
    let has_token = |index: usize, is_match: &dyn Fn(&[u8]) -> bool| {
        tokens.get(index).is_some_and(|it| is_match(it))
    };
    let is_call =
        |index, name: &str| has_token(index, &|it| it.eq_ignore_ascii_case(name.as_bytes()));
    let is_key = |index| has_token(index, &|it| remove_quotes(it) == GENERATED_KEY.as_bytes());
    let is_number =
        |it: &[u8]| number_fields.contains(it) || it.first().is_some_and(u8::is_ascii_digit);
    let converts_number =
        |index| has_token(index + 1, &is_number) || has_token(index + 2, &is_number);
    let formats_number = (0..tokens.len()).any(|it| is_call(it, "toString") && converts_number(it));
    let is_exact = |index: usize| {
        let is_formatted = is_call(index.wrapping_sub(2), "toString")
            && !is_call(index.wrapping_sub(3), "toInteger");
        let is_text = has_token(index + 2, &|it| remove_quotes(it) != it)
            || [2, 3]
                .iter()
                .any(|offset| has_token(index + offset, &|it| text_fields.contains(it)));
        is_formatted && !formats_number
            || is_call(index + 1, "toInteger") && is_text && !converts_number(index + 1)
    };
    statement.contains('[') && (0..tokens.len()).any(|index| is_key(index) && !is_exact(index))
}

fn parse_large_integer(token: &[u8]) -> Option<i64> {
    str::from_utf8(token).ok()?.parse().ok().filter(|it| *it > MAX_EXACT_INTEGER)
}

fn remove_quotes(token: &[u8]) -> &[u8] {
    match token {
        [b'"' | b'\'', content @ .., _] => content,
        _ => token,
    }
}

impl RoundedIntegers {
    /// Finds those among the numbers of the JSON text `json` and of its statements. Returns `None` if it
    /// has none, or has a number that shows that its writer is exact.
    pub fn find_integers(json: &[u8]) -> Option<Self> {
        let (mut found, mut is_exact, mut is_statement) = (Self::default(), false, false);
        let (mut has_key_field, mut has_endpoint_field) = (false, false);
        let (mut fields, mut previous_token) = (FieldNames::default(), &[][..]);
        let mut statements = Vec::new();
        visit_tokens(json, b"\"", |token| {
            let is_digits = |text: &[u8]| !text.is_empty() && text.iter().all(u8::is_ascii_digit);
            let is_text = token.starts_with(b"\"") && is_digits(remove_quotes(token));
            if is_text && fields.texts.len() < MAX_INTEGER_COUNT {
                fields.texts.insert(remove_quotes(previous_token));
            }
            is_exact |= found.add_token(token);
            if parse_large_integer(token).is_some() && fields.numbers.len() < MAX_INTEGER_COUNT {
                fields.numbers.insert(remove_quotes(previous_token));
            }
            previous_token = token;
            has_key_field |= token == b"\"_id\"";
            has_endpoint_field |= token == b"\"from\"" || token == b"\"to\"";
            if is_statement && let Ok(statement) = serde_json::from_slice::<String>(token) {
                visit_tokens(statement.as_bytes(), b"\"'", |token| _ = found.add_token(token));
                statements.push(statement);
            }
            is_statement = token == b"\"query\"";
        });
        if is_exact || found.integers.is_empty() {
            return None;
        }
        found.names_edge_key = has_key_field && has_endpoint_field
            || statements.iter().any(|it| uses_edge_key_as_number(it, &fields));
        Some(found)
    }

    /// Returns whether `token` is a large integer that no rounding gives.
    fn add_token(&mut self, token: &[u8]) -> bool {
        let Some(integer) = parse_large_integer(token) else { return false };
        let is_rounded = round_integer(integer) == Some(integer);
        if is_rounded && self.integers.len() < MAX_INTEGER_COUNT {
            self.integers.insert(integer);
        }
        !is_rounded
    }

    /// Fails if the generated key at `position` of a row in `range` of `table` differs from one of the
    /// integers only by rounding.
    async fn check_rows(
        &self,
        snapshot: &Snapshot,
        (table, position): (&TableSchema, usize),
        range: KeyRange,
    ) -> Result<()> {
        let mut scanner = snapshot.scan(table.get_primary_tree(), range, ScanOptions::default());
        let (mut row_count, mut has_large_key) = (0, false);
        loop {
            let rows = scanner.next_page(PAGE_LENGTH).await?;
            for row in &rows {
                let key = table.decode_key(&row.key)?[position].as_i64().unwrap_or_default();
                has_large_key |= key > MAX_EXACT_INTEGER;
                let rounded = (key > MAX_EXACT_INTEGER).then(|| round_integer(key)).flatten();
                let rounded = rounded.filter(|rounded| *rounded != key);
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
            row_count += rows.len();
            if rows.is_empty() || row_count >= MAX_SMALL_KEY_COUNT && !has_large_key {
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
                if self.names_edge_key {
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
