//! Online construction of a secondary index on a large table.
//!
//! A job writes the entries of one snapshot as a sorted run while commits continue. It then
//! catches up: each further run holds the entry changes between two snapshots. One commit adds the
//! index with its runs and applies the last few changes, so no version has a partial index, and a
//! crash leaves only files for the collector.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Job, Result, Snapshot, Transaction};
use zograph_graph::{Direction, Graph, IndexSchema, Schema, TableSchema, check_expected_version};
use zograph_query::{IndexDefinition, QueryOutput};
use zograph_store::boxed_future;
use zograph_table::{Cell, Entry, KeyRange, Layer, Run, ScanOptions, Scanner, TombstonePolicy};

use super::QueryPayload;
use super::changed_rows::{
    FIRST_MAX_CHANGE_COUNT, compute_max_change_bytes, measure_cells, measure_entry, read_cells,
    read_changes, split_changes,
};
use crate::WriteResponse;
use crate::payload::PayloadKind;
use crate::write::{WriteJob, WriteOptions};

/// The entries that are sorted in memory for one run.
const SORT_BUFFER_BYTES: usize = 64 << 20;
const PAGE_ROWS: usize = 1_024;
const MAX_CATCH_UP_ROUNDS: usize = 32;
const MERGE_PARALLELISM: usize = 4;

/// An index key, and whether the entry is added or removed.
type EntryChange = (Bytes, bool);

/// An index that is exact at one version.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct BuiltIndex {
    definition: IndexDefinition,
    expected_version: Option<u64>,
    /// The table as the job saw it, with the new index last.
    table: TableSchema,
    /// The version at which the entries are exact; `None` before the first run.
    version: Option<u64>,
    /// The entries, newest run first.
    entry_runs: Vec<Run>,
    /// The table's rows at `version`, from which the entries of changed rows are recomputed.
    row_runs: Vec<Run>,
    /// The changed rows that the publishing commit may handle.
    max_change_count: usize,
}

fn create_conflict_error(definition: &IndexDefinition, cause: &str) -> Error {
    let IndexDefinition { name, table, .. } = definition;
    Error::new(
        ErrorCode::Conflict,
        format!(
            "index {name:?} was not created: table {table:?} {cause}; send the statement again"
        ),
    )
}

/// Creates the error after which the job runs another round.
fn create_behind_error(definition: &IndexDefinition) -> Error {
    create_conflict_error(definition, "changes faster than the build catches up")
        .with_new_plan_request()
}

impl BuiltIndex {
    fn get_index(&self) -> Result<&IndexSchema> {
        Ok(&self.table.indexes[self.table.get_index_position(&self.definition.name)?])
    }

    /// Returns whether `snapshot` may lack the tombstone of a row that has entries, because a
    /// compaction has dropped it or a commit has replaced the table's rows.
    fn has_lost_tombstones(&self, snapshot: &Snapshot) -> bool {
        let purged_version = snapshot.get_purged_version(self.table.get_primary_tree());
        self.version.is_some_and(|version| purged_version > version)
    }

    /// Starts a scan of the rows that `snapshot` has changed since the entries were exact.
    fn scan_changes(&self, snapshot: &Snapshot, schema: &Schema) -> Result<Scanner> {
        let tree = self.table.get_primary_tree();
        let describe_column = |table: &TableSchema, id| {
            table.find_column_by_id(id).map(|position| {
                (table.columns[position].column_type, table.columns[position].default.clone())
            })
        };
        let current = schema.find_table(&self.table.name).filter(|table| table.id == self.table.id);
        let columns = &self.get_index()?.columns;
        let has_same_columns = current.is_some_and(|table| {
            columns.iter().all(|&id| describe_column(table, id) == describe_column(&self.table, id))
        });
        if !has_same_columns {
            let cause = "was dropped or altered during the build";
            return Err(create_conflict_error(&self.definition, cause));
        }
        if self.has_lost_tombstones(snapshot) {
            return Err(create_behind_error(&self.definition));
        }
        let options = ScanOptions {
            include_tombstones: self.version.is_some(),
            changed_after: self.version,
            bypass_cache: self.version.is_none(),
            limit_hint: None,
            ..ScanOptions::default()
        };
        Ok(snapshot.scan(tree, KeyRange::all(), options))
    }

    /// Appends the entry changes that the changed `rows` cause. Fails if the previous values of those
    /// exceed `max_bytes`.
    async fn list_entry_changes(
        &self,
        transaction: &Transaction,
        rows: &[Entry],
        max_bytes: usize,
        changes: &mut Vec<EntryChange>,
    ) -> Result<()> {
        let layers: Vec<_> = self.row_runs.iter().cloned().map(Layer::Run).collect();
        let mut byte_count = 0;
        for batch in split_changes(rows, &layers, transaction.snapshot().tables()).await? {
            let cells = read_cells(batch, &layers, transaction).await?;
            byte_count += measure_cells(&cells);
            if byte_count > max_bytes {
                return Err(create_behind_error(&self.definition));
            }
            for (row, previous) in batch.iter().zip(cells) {
                transaction.yield_if_due(1).await;
                self.add_entry_changes(row, previous, changes)?;
            }
        }
        Ok(())
    }

    fn add_entry_changes(
        &self,
        row: &Entry,
        previous: Option<Cell>,
        changes: &mut Vec<EntryChange>,
    ) -> Result<()> {
        let index = self.get_index()?;
        let encode_entry = |value: Option<&Bytes>| match value {
            Some(value) => self.table.encode_index_key(
                index,
                &self.table.decode_row(Direction::Outgoing, &row.key, value)?,
                &row.key,
            ),
            None => Ok(None),
        };
        let (old_entry, new_entry) = (
            encode_entry(previous.and_then(|cell| cell.value).as_ref())?,
            encode_entry(row.value.as_ref())?,
        );
        if old_entry != new_entry {
            changes.extend(
                old_entry
                    .map(|key| (key, false))
                    .into_iter()
                    .chain(new_entry.map(|key| (key, true))),
            );
        }
        Ok(())
    }

    /// Makes the entries exact at `snapshot`, from a full scan if its changes cannot be listed.
    async fn update_entries(&mut self, job: &Job, snapshot: &Snapshot) -> Result<()> {
        if self.has_lost_tombstones(snapshot) {
            (self.version, self.entry_runs, self.row_runs) = Default::default();
        }
        let mut scanner = self.scan_changes(snapshot, &*Schema::read_snapshot(snapshot).await?)?;
        let (mut runs, mut changes, mut byte_count, mut row_count) = (Vec::new(), Vec::new(), 0, 0);
        let transaction = Transaction::read_only(snapshot.clone());
        loop {
            let (rows, first_new) = (scanner.next_batch(PAGE_ROWS).await?, changes.len());
            self.list_entry_changes(&transaction, &rows, usize::MAX, &mut changes).await?;
            byte_count += changes[first_new..].iter().map(|(key, _)| key.len() + 96).sum::<usize>();
            row_count += rows.len();
            job.set_progress(
                if self.version.is_none() { "scanning" } else { "catching up" },
                row_count as u64,
                None,
            );
            if rows.is_empty() || byte_count > SORT_BUFFER_BYTES {
                runs.extend(write_run(job, std::mem::take(&mut changes)).await?);
                byte_count = 0;
            }
            if rows.is_empty() {
                break;
            }
            tokio::task::yield_now().await;
        }
        if runs.len() > 1 {
            job.set_progress("merging", 0, None);
            let merging = snapshot.tables().merge_runs(
                job.namer(),
                &runs,
                KeyRange::all(),
                TombstonePolicy::Keep,
                MERGE_PARALLELISM,
            );
            runs = merging.await?.into_iter().collect();
        }
        self.entry_runs.splice(0..0, runs);
        let tree = self.table.get_primary_tree();
        let mut trees: BTreeMap<_, _> =
            snapshot.flush_to_runs(job.namer(), |other| other == tree).await?;
        (self.version, self.row_runs) =
            (Some(snapshot.version()), trees.remove(&tree).unwrap_or_default());
        Ok(())
    }

    /// Adds the index in the committer's transaction.
    pub(super) async fn publish_index(&self, graph: &mut Graph<'_>) -> Result<QueryOutput> {
        check_expected_version(self.expected_version, graph.transaction())?;
        let IndexDefinition { table, name, columns, .. } = &self.definition;
        if self.definition.is_present(graph.schema())? {
            return Ok(self.definition.create_output(false));
        }
        graph.transaction().watch_tree(self.table.get_primary_tree());
        let snapshot = graph.transaction().snapshot().clone();
        let mut scanner = self.scan_changes(&snapshot, graph.schema())?;
        let (rows, is_complete) =
            read_changes(&mut scanner, self.max_change_count, graph.transaction()).await?;
        let _memory = graph.transaction().hold_memory(rows.iter().map(measure_entry).sum())?;
        if !is_complete {
            return Err(create_behind_error(&self.definition));
        }
        let index = graph.add_index(table, name, columns)?;
        if index.columns != self.get_index()?.columns {
            return Err(create_conflict_error(
                &self.definition,
                "had a column renamed during the build",
            ));
        }
        let mut changes = Vec::new();
        let max_bytes = compute_max_change_bytes(snapshot.tables());
        self.list_entry_changes(graph.transaction(), &rows, max_bytes, &mut changes).await?;
        let transaction = graph.transaction_mut();
        transaction.replace_tree(index.tree, self.entry_runs.clone());
        for (key, is_added) in changes {
            transaction.yield_if_due(0).await;
            if is_added {
                transaction.put(index.tree, key, Bytes::new())
            } else {
                transaction.delete(index.tree, key)
            }
        }
        graph.mark_index_ready(table, name)?;
        Ok(self.definition.create_output(true))
    }
}

/// Sorts `changes`, whose keys are distinct because each ends with a primary key, into a run.
async fn write_run(job: &Job, mut changes: Vec<EntryChange>) -> Result<Option<Run>> {
    let tables = job.base().tables();
    let mut writer = tables.create_writer(job.namer());
    let encoding = tables.store().runtime().run_blocking(move || {
        changes.sort_unstable();
        changes
            .iter()
            .try_for_each(|(key, is_added)| writer.push(key, is_added.then_some(&[][..]), 0))
            .map(|()| writer)
    });
    Ok(encoding.await?.finish().await?)
}

/// Builds and publishes the index of the statement whose payload is `statement_payload`.
#[boxed_future]
pub(super) async fn run_index_job(
    job: &WriteJob,
    definition: IndexDefinition,
    expected_version: Option<u64>,
    options: WriteOptions,
    statement_payload: Bytes,
) -> Result<(WriteResponse, Bytes)> {
    let mut transaction = Transaction::read_only(job.base().clone());
    let mut graph = Graph::open(&mut transaction).await?;
    if definition.is_present(graph.schema())? {
        // Another statement has published it since the first try.
        match job.publish_write(&options, statement_payload).await.map_err(Error::from) {
            Err(error) if error.needs_new_plan() => {
                return Err(create_conflict_error(&definition, "has lost that index again"));
            }
            outcome => return outcome,
        }
    }
    graph.add_index(&definition.table, &definition.name, &definition.columns)?;
    let table = TableSchema::clone(graph.schema().get_table(&definition.table)?);
    let mut index = BuiltIndex {
        definition,
        expected_version,
        table,
        version: None,
        entry_runs: Vec::new(),
        row_runs: Vec::new(),
        max_change_count: FIRST_MAX_CHANGE_COUNT,
    };
    let mut snapshot = job.base().clone();
    for round in 0..MAX_CATCH_UP_ROUNDS {
        job.prepare_write(index.update_entries(job, &snapshot)).await?;
        let payload = PayloadKind::Query.encode_plan(&QueryPayload::Index(Box::new(index.clone())));
        match job.publish_write(&options, payload).await.map_err(Error::from) {
            Err(error) if error.needs_new_plan() => {}
            outcome => return outcome,
        }
        // The first commit has the changes of the whole scan, so its failure shows no trend.
        if round > 0 {
            index.max_change_count = index.max_change_count.saturating_mul(2);
        }
        snapshot = job.branch().get_exact_snapshot(None).await?;
    }
    Err(create_conflict_error(&index.definition, "changes faster than the build catches up"))
}
