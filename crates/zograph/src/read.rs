//! Reads of rows.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_graph::{Direction, Schema, TableSchema, run_concurrently};
use zograph_table::{KeyRange, ScanOptions};

use crate::{
    Database, ReadOperation, ReadRequest, ReadResponse, ReadResult,
    cursor::{decode_cursor, encode_cursor},
    limits::{
        DEFAULT_ROW_PAGE_LENGTH, MAX_READ_OPERATION_COUNT, MAX_RESPONSE_BYTES, resolve_page_length,
    },
    page::{JsonPage, Page},
};

/// The version of a paged read, and the last key that it returned.
type PagePosition = (u64, Bytes);

impl ReadOperation {
    /// Identifies the pages of this read, whatever their `limit`.
    fn get_cursor_scope<'a>(&'a self, branch: &'a str) -> impl serde::Serialize + Sync {
        match self {
            Self::Get { table, .. } | Self::Scan { table, .. } => (branch, table, &None, &None),
            Self::Edges { table, from, to, .. } => (branch, table, from, to),
        }
    }

    fn decode_position(&self, branch: &str) -> Result<Option<PagePosition>> {
        let (Self::Edges { cursor, .. } | Self::Scan { cursor, .. }) = self else {
            return Ok(None);
        };
        decode_cursor(&self.get_cursor_scope(branch), cursor.as_deref())
    }
}

/// The state that the operations of one read share.
struct Reader<'a> {
    request: &'a ReadRequest,
    snapshot: &'a Snapshot,
    schema: &'a Schema,
    response_bytes: AtomicUsize,
}

impl Reader<'_> {
    async fn read_page<P: Page>(&self, index: usize, position: Option<&PagePosition>) -> Result<P> {
        let (operation, version) = (&self.request.requests[index], self.snapshot.version());
        let (table, direction, range, limit) = match operation {
            ReadOperation::Get { table, key } => {
                let table = self.schema.get_table(table)?;
                let key = table.convert_key(key.clone())?;
                let cell = self.snapshot.get(table.get_primary_tree(), &key).await?;
                let mut page = P::new(table, version, index)?;
                if let Some(value) = cell.and_then(|cell| cell.value) {
                    self.push_row(&mut page, table, Direction::Outgoing, &key, &value)?;
                }
                return page.finish(None);
            }
            ReadOperation::Edges { table, from, to, limit, .. } => {
                let table = self.schema.get_table(table)?;
                let (direction, prefix) = table.convert_edge_prefix(from.clone(), to.clone())?;
                (table, direction, KeyRange::with_prefix(&prefix), limit)
            }
            ReadOperation::Scan { table, limit, .. } => {
                (self.schema.get_table(table)?, Direction::Outgoing, KeyRange::all(), limit)
            }
        };
        let limit = resolve_page_length(*limit, DEFAULT_ROW_PAGE_LENGTH)?;
        let range = match position {
            Some((_, last_key)) => range.after(last_key),
            None => range,
        };
        let options = ScanOptions { limit_hint: Some(limit + 1), ..ScanOptions::default() };
        let mut scanner = self.snapshot.scan(table.get_tree(direction), range, options);
        // Equal shares keep the page boundaries independent of the order in which reads complete.
        let max_page_bytes = MAX_RESPONSE_BYTES / self.request.requests.len();
        let (mut page, mut row_count, mut page_bytes) = (P::new(table, version, index)?, 0, 0);
        let last_key = scanner.visit_entries(|key, value| {
            match self.push_row(&mut page, table, direction, key, value.unwrap_or_default()) {
                Ok(row_bytes) => (row_count, page_bytes) = (row_count + 1, page_bytes + row_bytes),
                Err(error) => return ControlFlow::Break(Err(error)),
            }
            if row_count == limit || page_bytes >= max_page_bytes {
                return ControlFlow::Break(Ok(Bytes::copy_from_slice(key)));
            }
            ControlFlow::Continue(())
        });
        if let Some(last_key) = last_key.await?.transpose()?
            && scanner.visit_entries(|_, _| ControlFlow::Break(())).await?.is_some()
        {
            let scope = operation.get_cursor_scope(&self.request.branch);
            return page.finish(Some(encode_cursor(&scope, &(version, last_key))));
        }
        page.finish(None)
    }

    /// Appends a row to `page` and returns its size. Every operation may pass its share by one
    /// row, so the total has a limit of its own.
    fn push_row(
        &self,
        page: &mut impl Page,
        table: &TableSchema,
        direction: Direction,
        key: &[u8],
        value: &[u8],
    ) -> Result<usize> {
        let row_bytes = page.push_row(table, &table.split_row(direction, key, value)?)?;
        if self.response_bytes.fetch_add(row_bytes, Ordering::Relaxed) > 2 * MAX_RESPONSE_BYTES {
            let message = format!(
                "the rows of the response exceed {} bytes; send fewer `requests`",
                2 * MAX_RESPONSE_BYTES
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        Ok(row_bytes)
    }
}

impl Database {
    /// Runs the reads of `request` on one snapshot.
    pub async fn read(&self, request: ReadRequest) -> Result<ReadResponse> {
        self.read_pages::<ReadResult>(&request).await
    }

    /// Returns the JSON of what [`read`](Self::read) returns, without allocating for each row.
    pub async fn read_json(&self, request: ReadRequest) -> Result<Bytes> {
        self.read_pages::<JsonPage>(&request).await.map(Bytes::from)
    }

    async fn read_pages<P: Page>(&self, request: &ReadRequest) -> Result<P::Response> {
        let operation_count = request.requests.len();
        if operation_count > MAX_READ_OPERATION_COUNT {
            let message = format!(
                "`requests` has {operation_count} elements; the limit is {MAX_READ_OPERATION_COUNT}"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        let branch = self.get_branch(&request.branch)?;
        let tag = request.tag.as_deref();
        let mut version = self.resolve_version(&request.branch, request.version, tag).await?;
        if version.is_some() && request.time.is_some() {
            return Err(Error::new(
                ErrorCode::InvalidRequest,
                "give only one of `version`, `tag` and `time`",
            ));
        }
        let mut positions = Vec::with_capacity(operation_count);
        for operation in &request.requests {
            let position = operation.decode_position(&request.branch)?;
            if let Some((cursor_version, _)) = position {
                let version = *version.get_or_insert(cursor_version);
                if version != cursor_version {
                    let message = format!(
                        "`cursor` reads version {cursor_version}, but the request reads version {version}"
                    );
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
            }
            positions.push(position);
        }
        // A cursor has the version that `time` selected for its first page.
        if let (None, Some(time)) = (version, &request.time) {
            version = Some(Box::pin(self.resolve_time(&request.branch, time)).await?);
        }
        let positions = &positions;
        let read_snapshot = |snapshot: Snapshot| async move {
            let schema = Schema::read_snapshot(&snapshot).await?;
            let response_bytes = AtomicUsize::new(0);
            let reader = Reader { request, snapshot: &snapshot, schema: &schema, response_bytes };
            let reads = (0..operation_count)
                .map(|index| reader.read_page::<P>(index, positions[index].as_ref()));
            P::build_response(snapshot.version(), run_concurrently(reads).await?)
        };
        branch.read(version, read_snapshot).await
    }
}
