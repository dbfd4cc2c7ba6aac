//! Writes the rows of a table at one version to a file.

use std::io::{self, Write};
use std::sync::Arc;

use serde::Serialize;
use zograph_commit::{Branch, Error, ErrorCode, Result, Snapshot};
use zograph_formats::{TableWriter, WriteOptions, create_table_writer};
use zograph_graph::{Direction, Row, TableSchema};
use zograph_store::boxed_future;
use zograph_table::{Entry, KeyRange, MAX_BATCH_BYTES, ScanOptions, Scanner, TreeId};

use crate::Database;
use crate::page::estimate_row_bytes;

const PAGE_BYTES: usize = 4 << 20;

/// One table at one version.
#[derive(Clone, Debug)]
pub struct ExportRequest {
    /// The branch.
    pub branch: String,
    /// The version. Export several tables at the same one to get a consistent graph.
    pub version: u64,
    /// The table's name.
    pub table: String,
    /// The format of the file.
    pub options: WriteOptions,
}

/// What an export wrote for one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    /// The table's name.
    pub table: String,
    /// The number of rows.
    pub row_count: u64,
    /// The CSV fields that were escaped, because a spreadsheet would evaluate them.
    pub escaped_count: u64,
}

/// Writes one table from rows that the caller reads, such as the pages of a server.
pub struct TableExporter {
    table: Arc<TableSchema>,
    writer: Box<dyn TableWriter>,
    row_count: u64,
}

fn create_write_error(table: &str, error: io::Error) -> Error {
    Error::new(
        ErrorCode::Unavailable,
        format!("cannot write the export of table {table:?}: {error}"),
    )
}

impl TableExporter {
    /// Starts a file of `table` in `output`.
    pub fn create(
        table: Arc<TableSchema>,
        options: WriteOptions,
        output: impl Write + Send + 'static,
    ) -> Result<Self> {
        let writer = create_table_writer(table.clone(), options, output);
        let writer = writer.map_err(|error| create_write_error(&table.name, error))?;
        Ok(Self { table, writer, row_count: 0 })
    }

    /// Appends `rows`, whose values must have the types of the table's columns. Blocks.
    pub fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        self.row_count += rows.len() as u64;
        self.writer.write_rows(rows).map_err(|error| create_write_error(&self.table.name, error))
    }

    /// Completes the file. Blocks.
    pub fn finish(self) -> Result<ExportSummary> {
        let (table, escaped_count) = (self.table.name.clone(), self.writer.get_escaped_count());
        self.writer.finish().map_err(|error| create_write_error(&table, error))?;
        Ok(ExportSummary { table, row_count: self.row_count, escaped_count })
    }

    fn write_entries(&mut self, mut entries: &[Entry]) -> Result<()> {
        while !entries.is_empty() {
            let rows = decode_entries(&self.table, entries)?;
            entries = &entries[rows.len()..];
            self.write_rows(&rows)?;
        }
        Ok(())
    }
}

/// Decodes as many of the first `entries` as fill one batch. Defaults and lists make a decoded row
/// far larger than its entry.
pub(crate) fn decode_entries(table: &TableSchema, entries: &[Entry]) -> Result<Vec<Row>> {
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    for Entry { key, value, .. } in entries {
        let row =
            table.decode_row(Direction::Outgoing, key, value.as_deref().unwrap_or_default())?;
        byte_count += estimate_row_bytes(&row);
        rows.push(row);
        if byte_count >= MAX_BATCH_BYTES {
            break;
        }
    }
    Ok(rows)
}

async fn read_page(scanner: &mut Scanner) -> Result<Vec<Entry>> {
    let (mut page, mut byte_count) = (Vec::new(), 0);
    while byte_count < PAGE_BYTES
        && let Some(entry) = scanner.next().await?
    {
        byte_count += size_of::<Entry>()
            + entry.key.len()
            + entry.value.as_ref().map_or(0, |value| value.len());
        page.push(entry);
    }
    Ok(page)
}

/// A scan of one version that continues in newer files if the collector deletes the ones it reads.
pub(crate) struct TableScan {
    branch: Branch,
    version: u64,
    tree: TreeId,
    remaining: KeyRange,
    scanner: Option<Scanner>,
}

impl TableScan {
    pub(crate) fn new(branch: Branch, version: u64, tree: TreeId, range: KeyRange) -> Self {
        Self { branch, version, tree, remaining: range, scanner: None }
    }

    /// Returns the next entries, or none at the end.
    #[boxed_future]
    pub(crate) async fn read_next_page(&mut self) -> Result<Vec<Entry>> {
        let result = match &mut self.scanner {
            Some(scanner) => Some(read_page(scanner).await),
            None => None,
        };
        let page = match result {
            Some(Err(Error { code: ErrorCode::Damaged, .. })) | None => self.open_scanner().await?,
            Some(result) => result?,
        };
        if let Some(last) = page.last() {
            self.remaining = KeyRange::all().after(&last.key);
        }
        Ok(page)
    }

    /// Returns the first page of the new scanner.
    async fn open_scanner(&mut self) -> Result<Vec<Entry>> {
        let (tree, remaining) = (self.tree, &self.remaining);
        let open = |snapshot: Snapshot| async move {
            let options = ScanOptions {
                bypass_cache: true,
                limit_hint: Some(usize::MAX),
                ..ScanOptions::default()
            };
            let mut scanner = snapshot.scan(tree, remaining.clone(), options);
            Ok((read_page(&mut scanner).await?, scanner))
        };
        let (page, scanner) = self.branch.continue_read(Some(self.version), open).await?;
        self.scanner = Some(scanner);
        Ok(page)
    }
}

impl Database {
    /// Writes a table to `output`, in primary key order and in bounded memory.
    pub async fn export_table(
        &self,
        request: ExportRequest,
        output: impl Write + Send + 'static,
    ) -> Result<ExportSummary> {
        let (branch, version) = (self.get_branch(&request.branch)?, request.version);
        let schema = self.read_schema(&request.branch, Some(version)).await?;
        let table = schema.get_table(&request.table)?.clone();
        let mut scan = TableScan::new(branch, version, table.get_primary_tree(), KeyRange::all());
        let mut exporter = TableExporter::create(table, request.options, output)?;
        let runtime = self.store().runtime();
        let mut page = scan.read_next_page().await?;
        while !page.is_empty() {
            let write_page =
                runtime.run_blocking(move || exporter.write_entries(&page).map(|()| exporter));
            (exporter, page) = futures::try_join!(write_page, scan.read_next_page())?;
        }
        runtime.run_blocking(move || exporter.finish()).await
    }
}
