//! Limits of the data model. Input past a limit is refused with `limit_exceeded`.

/// Longest table, column or index name, in bytes.
pub const MAX_NAME_BYTES: usize = 255;
/// Most tables on a branch.
pub const MAX_TABLE_COUNT: usize = 500;
/// Most secondary indexes on a branch.
pub const MAX_INDEX_COUNT: usize = 500;
/// Most columns in a table.
pub const MAX_COLUMN_COUNT: usize = 1_000;
/// Most `key_columns` of an edge table, and most columns of a secondary index.
pub const MAX_KEY_COLUMN_COUNT: usize = 8;
/// The rows up to which an index is built within the commit that creates it.
pub const MAX_INLINE_INDEX_ROWS: usize = 10_000;
/// Largest encoded schema of a branch, identities aside, in bytes.
pub const MAX_SCHEMA_BYTES: usize = 1 << 20;
/// Most identities of the tables and columns of a branch. An object has one, and gains those of
/// the objects that merges unify with it.
pub const MAX_IDENTITY_COUNT: usize = 400_000;
/// Longest `string` or `bytes` value in a key column or an indexed column, in bytes.
pub const MAX_KEY_VALUE_BYTES: usize = 4_096;
/// Largest encoded row, key aside, in bytes.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// Most mutations and preconditions in one commit.
pub const MAX_MUTATION_COUNT: usize = 100_000;
/// Most rows that one commit writes or deletes, detached and replaced edges included.
pub const MAX_CHANGED_ROW_COUNT: usize = 200_000;
