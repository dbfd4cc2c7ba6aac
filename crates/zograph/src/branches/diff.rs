//! Diffs between any two states.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{Direction, Row, Schema, TableId, TableSchema, run_concurrently};

use super::{
    DiffRequest, DiffResponse, PAGE_KEY_COUNT, RowChange, SchemaChange, TableChangeCounts,
    candidates::KeyScanner, state::State,
};
use crate::{
    Database, MAIN_BRANCH,
    cursor::{decode_cursor, encode_cursor},
    limits::{DEFAULT_ROW_PAGE_LENGTH, MAX_RESPONSE_BYTES, resolve_page_length},
    page::estimate_row_bytes,
};

/// After this time a page ends early, so that its response beats a proxy's timeout.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(10);

/// What remains of one page's rows, bytes and time.
pub(super) struct PageBudget {
    row_count: usize,
    bytes: usize,
    deadline: Instant,
}

impl PageBudget {
    pub(super) fn new(row_count: usize) -> Self {
        Self { row_count, bytes: MAX_RESPONSE_BYTES, deadline: Instant::now() + MAX_PAGE_DURATION }
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.is_full() || Instant::now() >= self.deadline
    }

    fn is_full(&self) -> bool {
        self.row_count == 0 || self.bytes == 0
    }

    pub(super) fn charge(&mut self, rows: &[Option<Row>; 2]) {
        let bytes = rows.iter().flatten().map(|row| estimate_row_bytes(row)).sum();
        self.bytes = self.bytes.saturating_sub(bytes);
        self.row_count = self.row_count.saturating_sub(1);
    }
}

/// The last key of a table that a page has examined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DiffPosition {
    pub(super) table: TableId,
    pub(super) key: Bytes,
}

/// The definitions of one table in the old and the new state.
pub(super) struct TablePair<'a> {
    /// The newer of the two.
    pub(super) table: &'a TableSchema,
    sides: [Option<&'a TableSchema>; 2],
}

impl<'a> TablePair<'a> {
    pub(super) fn find(states: [&'a State; 2], id: TableId) -> Option<Self> {
        let sides = states.map(|state| state.find_table(id));
        Some(Self { table: sides[1].or(sides[0])?, sides })
    }

    /// Lists the tables of both states by name.
    pub(super) fn list(states: [&'a State; 2]) -> Vec<Self> {
        let tables = states.iter().flat_map(|state| state.schema.list_tables());
        let mut pairs: Vec<_> = tables.filter_map(|table| Self::find(states, table.id)).collect();
        pairs.sort_by_key(|pair| (&pair.table.name, pair.table.id));
        pairs.dedup_by_key(|pair| pair.table.id);
        pairs
    }

    /// Returns the old and the new row of `key`, each in its own columns, if they differ. Adding
    /// or dropping a column changes no row.
    pub(super) async fn read_change(
        &self,
        [old, new]: [&State; 2],
        key: &[u8],
    ) -> Result<Option<[Option<Row>; 2]>> {
        let id = self.table.id;
        let values = futures::try_join!(old.get_value(id, key), new.get_value(id, key))?;
        if values.0 == values.1 {
            return Ok(None);
        }
        let decode = |table: Option<&TableSchema>, value: Option<Bytes>| {
            table
                .zip(value)
                .map(|(table, value)| table.decode_row(Direction::Outgoing, key, &value))
                .transpose()
        };
        let rows = [decode(self.sides[0], values.0)?, decode(self.sides[1], values.1)?];
        if let ([Some(old_row), Some(new_row)], Some(old_table)) = (&rows, self.sides[0]) {
            let is_unchanged = self.table.columns.iter().zip(new_row).all(|(column, value)| {
                let position = old_table.find_column_by_id(column.id);
                value == position.map_or(&column.default, |position| &old_row[position])
            });
            if is_unchanged {
                return Ok(None);
            }
        }
        Ok(Some(rows))
    }

    pub(super) fn describe_change(
        &self,
        version: u64,
        key: &[u8],
        [before, after]: [Option<Row>; 2],
    ) -> Result<RowChange> {
        let to_record = |side: usize, row: Option<Row>| Some(self.sides[side]?.to_record(row?));
        let (table, key) = (self.table.name.clone(), self.table.describe_key(key)?);
        Ok(RowChange {
            version,
            table,
            key,
            before: to_record(0, before),
            after: to_record(1, after),
        })
    }

    pub(super) fn describe_schema_change(
        &self,
        [old, new]: [&Schema; 2],
    ) -> Result<Option<SchemaChange>> {
        if self.sides[0] == self.sides[1] {
            return Ok(None);
        }
        let describe = |schema: &Schema, table: Option<&TableSchema>| {
            table.map(|table| schema.describe_table(table)).transpose()
        };
        let (before, after) = (describe(old, self.sides[0])?, describe(new, self.sides[1])?);
        Ok((before != after).then(|| SchemaChange {
            table: self.table.name.clone(),
            before,
            after,
        }))
    }
}

/// Lists the changed definitions among `pairs`.
pub(super) fn list_schema_changes(
    states: [&State; 2],
    pairs: &[TablePair<'_>],
) -> Result<Vec<SchemaChange>> {
    if Arc::ptr_eq(&states[0].schema, &states[1].schema) {
        return Ok(Vec::new());
    }
    let schemas = states.map(|state| &*state.schema);
    pairs.iter().filter_map(|pair| pair.describe_schema_change(schemas).transpose()).collect()
}

/// Walks through the changed rows of some tables, page by page.
pub(super) struct DiffReader<'a> {
    pub(super) states: [&'a State; 2],
    pub(super) budget: &'a mut PageBudget,
    pub(super) is_summary: bool,
    pub(super) changes: &'a mut Vec<RowChange>,
    pub(super) counts: Vec<TableChangeCounts>,
}

impl DiffReader<'_> {
    /// Reads the changes after `start`. Returns the position reached if the budget ran out.
    pub(super) async fn read_tables(
        &mut self,
        pairs: &[TablePair<'_>],
        start: Option<&DiffPosition>,
        scan_keys: impl Fn(TableId, Option<&[u8]>) -> KeyScanner,
    ) -> Result<Option<DiffPosition>> {
        for pair in
            pairs.iter().skip_while(|pair| start.is_some_and(|start| start.table != pair.table.id))
        {
            let table = pair.table.id;
            let after = start.filter(|start| start.table == table).map(|start| &start.key[..]);
            let mut scanner = scan_keys(table, after);
            // A short page does not pay for the lookups of a long one.
            let page_length = self.budget.row_count.clamp(16, PAGE_KEY_COUNT);
            while let Some(page) = scanner.read_page(page_length).await? {
                let last_key = self.read_keys(pair, &page.keys).await?;
                if self.budget.is_exhausted() {
                    return Ok(Some(DiffPosition {
                        table,
                        key: last_key.unwrap_or(page.last_key),
                    }));
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(None)
    }

    /// Adds the changes at `keys`. Returns the key at which the page became full, if it did.
    async fn read_keys(&mut self, pair: &TablePair<'_>, keys: &[Bytes]) -> Result<Option<Bytes>> {
        let states = self.states;
        let reads = (0..keys.len()).map(|position| pair.read_change(states, &keys[position]));
        for (key, rows) in keys.iter().zip(run_concurrently(reads).await?) {
            let Some(rows) = rows else { continue };
            self.count_change(&pair.table.name, &rows);
            if !self.is_summary {
                self.budget.charge(&rows);
                self.changes.push(pair.describe_change(states[1].revision.version, key, rows)?);
                if self.budget.is_full() {
                    return Ok(Some(key.clone()));
                }
            }
        }
        Ok(None)
    }

    fn count_change(&mut self, table: &str, rows: &[Option<Row>; 2]) {
        let counts = self.counts.pop_if(|counts| counts.table == table);
        let mut counts = counts
            .unwrap_or_else(|| TableChangeCounts { table: table.to_owned(), ..Default::default() });
        match rows {
            [None, _] => counts.inserted += 1,
            [_, None] => counts.deleted += 1,
            _ => counts.updated += 1,
        }
        self.counts.push(counts);
    }
}

impl DiffRequest {
    /// Returns whether the request names its old state, which otherwise is the merge base.
    pub fn has_old_state(&self) -> bool {
        self.from_branch.is_some() || self.from_version.is_some() || self.from_tag.is_some()
    }

    /// Returns the names of the branches of the old and the new state.
    pub fn get_branches(&self) -> [&str; 2] {
        let default_old = if self.has_old_state() { &self.branch } else { MAIN_BRANCH };
        [
            self.from_branch.as_deref().unwrap_or(default_old),
            self.to_branch.as_deref().unwrap_or(&self.branch),
        ]
    }
}

impl Database {
    /// Returns a page of the differences between two states. Its cost depends on the changes
    /// between them, not on the size of their tables.
    pub async fn get_diff(&self, request: DiffRequest) -> Result<DiffResponse> {
        self.node().retry_read(|| self.read_diff_page(&request)).await
    }

    async fn read_diff_page(&self, request: &DiffRequest) -> Result<DiffResponse> {
        let limit = resolve_page_length(request.limit, DEFAULT_ROW_PAGE_LENGTH)?;
        let budget = &mut PageBudget::new(if request.summary { usize::MAX } else { limit });
        let scope = DiffRequest { limit: None, cursor: None, ..request.clone() };
        // Anyone can compute a cursor, so it selects only versions, never branches.
        let cursor = decode_cursor::<([u64; 2], DiffPosition)>(&scope, request.cursor.as_deref())?;
        let (old, new) =
            self.open_diff_states(request, cursor.as_ref().map(|cursor| cursor.0)).await?;
        let versions = [old.revision.version, new.revision.version];
        let old = match request.has_old_state() && !request.merge_base {
            true => old,
            false => {
                let ancestries = futures::try_join!(old.read_ancestry(), new.read_ancestry())?;
                let bases = self.find_merge_bases(&ancestries.0.intersect(&ancestries.1)).await?;
                bases.into_iter().next().unwrap_or(old)
            }
        };
        let path = self.find_change_path(&old, &new).await?;
        let states = [&old, &new];
        let mut pairs = TablePair::list(states);
        if let Some(name) = &request.table {
            pairs.retain(|pair| pair.sides.iter().flatten().any(|table| &table.name == name));
            if pairs.is_empty() {
                new.schema.get_table(name)?;
            }
        }
        let (start, mut changes) = (cursor.as_ref().map(|cursor| &cursor.1), Vec::new());
        let mut reader = DiffReader {
            states,
            budget,
            is_summary: request.summary,
            changes: &mut changes,
            counts: Vec::new(),
        };
        let position = reader
            .read_tables(&pairs, start, |table, after| path.scan_candidates(table, after))
            .await?;
        Ok(DiffResponse {
            from_branch: old.revision.branch.clone(),
            from_version: old.revision.version,
            to_branch: new.revision.branch.clone(),
            to_version: new.revision.version,
            schema_changes: if start.is_some() {
                Vec::new()
            } else {
                list_schema_changes(states, &pairs)?
            },
            tables: reader.counts,
            changes,
            next_cursor: position.map(|position| encode_cursor(&scope, &(versions, position))),
        })
    }

    async fn open_diff_states(
        &self,
        request: &DiffRequest,
        versions: Option<[u64; 2]>,
    ) -> Result<(State, State)> {
        let [old_branch, new_branch] = request.get_branches();
        if !request.has_old_state() && new_branch == MAIN_BRANCH {
            let message = "a diff of `main` needs `from_branch`, `from_version` or `from_tag`";
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let open = |side: usize, branch, version, tag| async move {
            let version = match versions {
                Some(versions) => Some(versions[side]),
                None => self.resolve_version(branch, version, tag).await?,
            };
            self.open_state(branch, version).await
        };
        futures::try_join!(
            open(0, old_branch, request.from_version, request.from_tag.as_deref()),
            open(1, new_branch, request.to_version, request.to_tag.as_deref())
        )
    }
}
