//! The limits of one query. `docs/query.md` states them.

use std::time::Duration;

pub(crate) const MEBIBYTE: usize = 1 << 20;

/// Bytes of query text.
pub(crate) const MAX_TEXT_BYTES: usize = MEBIBYTE;
/// Tokens in a statement. The binder copies its scope, so its time can be quadratic in this number.
pub(crate) const MAX_TOKENS: usize = 24_576;
/// Nesting of brackets in the text, and of lists and maps in a value.
pub(crate) const MAX_NESTING: usize = 64;
/// `UNION` operators in a statement.
pub(crate) const MAX_UNIONS: usize = 128;
/// Height of an expression, in which a chain of `AND` or `OR` is one level.
pub(crate) const MAX_EXPRESSION_DEPTH: usize = 128;
/// Nodes and relationships in the patterns of one `MATCH`.
pub(crate) const MAX_PATTERN_ELEMENTS: usize = 128;
/// Read operators between two writes. Each one polls its input recursively.
pub(crate) const MAX_PIPELINE_OPERATORS: usize = 400;
/// Size of one string, list or map, with every occurrence of a shared element counted.
pub(crate) const MAX_VALUE_BYTES: usize = 64 * MEBIBYTE;
/// Bytes of a regular expression.
pub(crate) const MAX_REGEX_BYTES: usize = 4_096;
/// The length of a regular expression times the length of the text that it is matched against.
pub(crate) const MAX_REGEX_WORK: usize = 100_000_000;

/// The limits that differ between queries.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The execution time, including waits for the store.
    pub timeout: Duration,
    /// Whether `timeout` also includes the time in which other work has the threads.
    pub counts_queueing: bool,
    /// The bytes held by sorts, groups, traversals, large values and pending writes.
    pub memory_bytes: usize,
    /// The size of the result rows in memory.
    pub result_bytes: usize,
}

impl Limits {
    /// The limits of a read query.
    pub const READ: Self = Self {
        timeout: Duration::from_secs(20),
        counts_queueing: true,
        memory_bytes: 256 * MEBIBYTE,
        result_bytes: 32 * MEBIBYTE,
    };

    /// The limits of a write query, which runs on the committer and whose result is stored with
    /// the commit for replays.
    pub const WRITE: Self = Self {
        timeout: Duration::from_secs(5),
        counts_queueing: false,
        memory_bytes: 128 * MEBIBYTE,
        result_bytes: MEBIBYTE,
    };
}
