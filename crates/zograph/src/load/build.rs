//! The second phase: writes the runs of every tree, and checks them against the base snapshot.
//!
//! Merging a table yields the distinct endpoints of its edges and the entries of its indexes, both
//! in segments of their own. The endpoints of all edge tables are then joined once with each node
//! table, and the indexes are written last.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use zograph_commit::{ErrorCode, Result};
use zograph_graph::{Direction, TableId, TableSchema, create_row_error};
use zograph_table::{Run, RunWriter, TreeId};

use super::context::{LoadContext, SegmentSet, Sorter, create_spill_error};
use super::generated_keys::COLLISION_REASON;
use super::ingest::TableInput;
use super::merge::{RangeWorker, write_record, write_run};
use super::partial::{ColumnMask, Omissions, check_new_row, fill_omitted_columns};
use super::plan::{LoadPlan, TableMode, TablePlan, encode_default_node, visit_index_changes};
use super::sort::{Record, SegmentWriter};
use super::view::TreeView;
use super::{DuplicatePolicy, LoadMode, LoadOptions, TableSummary};

/// What the workers of one table produce besides its runs.
struct TableOutput {
    context: Arc<LoadContext>,
    table: Arc<TableSchema>,
    mode: TableMode,
    /// The keys of this table that loaded rows refer to: as owners if they have a value, else as
    /// endpoints.
    endpoints: Arc<SegmentSet>,
    /// One set for each of the table's indexes.
    index_entries: Vec<Arc<SegmentSet>>,
    summary: Mutex<TableSummary>,
    omissions: Omissions,
    /// The masks for [`Omissions::exceptions`].
    exceptions: Arc<SegmentSet>,
}

type TableOutputs = BTreeMap<TableId, Arc<TableOutput>>;

impl TableOutput {
    fn new(
        context: &Arc<LoadContext>,
        table: &Arc<TableSchema>,
        mode: TableMode,
        omissions: Omissions,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            table: table.clone(),
            mode,
            endpoints: context.create_segment_set(),
            index_entries: table.indexes.iter().map(|_| context.create_segment_set()).collect(),
            summary: Mutex::new(TableSummary { table: table.name.clone(), ..Default::default() }),
            omissions,
            exceptions: context.create_segment_set(),
        })
    }

    fn to_plan(&self) -> TablePlan {
        TablePlan {
            schema: self.table.clone(),
            mode: self.mode,
            owned_tables: self
                .context
                .schema
                .list_owned_tables(self.table.id)
                .map(|it| (it.id, it.owner))
                .collect(),
            summary: self.summary.lock().clone(),
            omissions: self.omissions.clone(),
        }
    }

    /// Fails if `record` of the primary tree, whose key another row has, has a generated key.
    fn check_key_collision(&self, record: Record<'_>) -> Result<()> {
        match self.omissions.generated_keys.contains_key(&self.table, record.key)? {
            true => Err(self.reject_record(ErrorCode::Conflict, record, COLLISION_REASON)),
            false => Ok(()),
        }
    }

    fn reject_record(
        &self,
        code: ErrorCode,
        record: Record<'_>,
        reason: &str,
    ) -> zograph_commit::Error {
        self.context
            .locate_error(record.origin, create_row_error(code, &self.table, record.key, reason))
    }
}

/// Uploads the runs of `inputs`, and returns them checked against the base snapshot.
pub(super) async fn build_plan(
    context: &Arc<LoadContext>,
    inputs: Vec<Arc<TableInput>>,
    options: LoadOptions,
) -> Result<LoadPlan> {
    let mut outputs = TableOutputs::new();
    for input in &inputs {
        let omissions = input.omissions.lock().clone();
        outputs
            .insert(input.table.id, TableOutput::new(context, &input.table, input.mode, omissions));
    }
    let endpoints = inputs.iter().filter_map(|input| input.table.endpoints);
    let owners = inputs.iter().filter_map(|input| Some(input.table.owner?.table));
    for id in endpoints.flat_map(|endpoints| [endpoints.from, endpoints.to]).chain(owners) {
        let table = context.schema.get_table_by_id(id)?;
        outputs.entry(id).or_insert_with(|| {
            TableOutput::new(context, table, TableMode::Referenced, Omissions::default())
        });
    }
    let mut plan = LoadPlan {
        base_version: context.base.version(),
        create_missing_endpoints: options.create_missing_endpoints,
        tables: outputs.iter().map(|(id, output)| (*id, output.to_plan())).collect(),
        ..LoadPlan::default()
    };

    let mut record_count = 0;
    let mut writes = Vec::new();
    for input in inputs {
        for (direction, segments) in input.orders.iter().cloned() {
            record_count += segments.count_records();
            writes.push(write_order(
                &outputs,
                input.table.id,
                direction,
                segments,
                options.on_duplicate,
            ));
        }
    }
    context.progress.start_phase("writing", Some(record_count));
    plan.loaded_runs.extend(try_join_all(writes).await?.into_iter().flatten());

    context.progress.start_phase("checking", None);
    let checks: Vec<_> = outputs.values().map(|output| check_endpoints(output, &plan)).collect();
    let created_nodes = try_join_all(checks).await?.into_iter().flatten();
    plan.patch_runs.extend(created_nodes.map(|(tree, run)| (tree, vec![run])));

    let mut writes = Vec::new();
    for output in outputs.values() {
        for (index, segments) in output.table.indexes.iter().zip(&output.index_entries) {
            writes.push(async move {
                let run = write_run(context, segments, None, || CopyWorker).await;
                run.map(|run| Some((index.tree, run?)))
            });
        }
    }
    plan.loaded_runs.extend(try_join_all(writes).await?.into_iter().flatten());
    for (id, output) in &outputs {
        let mut table = output.to_plan();
        table.omissions.exceptions =
            write_run(context, &output.exceptions, None, || CopyWorker).await?;
        plan.tables.insert(*id, table);
    }
    Ok(plan)
}

/// Writes one sort order of one table.
async fn write_order(
    outputs: &TableOutputs,
    table_id: TableId,
    direction: Direction,
    segments: Arc<SegmentSet>,
    on_duplicate: DuplicatePolicy,
) -> Result<Option<(TreeId, Run)>> {
    let output = &outputs[&table_id];
    let TableOutput { context, table, mode, .. } = &**output;
    let needs_existing_rows = direction == Direction::Outgoing
        && match mode {
            TableMode::Load(LoadMode::Insert) | TableMode::AddMissing => true,
            TableMode::Load(LoadMode::Replace) => false,
            _ => !table.indexes.is_empty() || !output.omissions.generated_keys.is_empty(),
        };
    let tree = table.get_tree(direction);
    let existing = (needs_existing_rows || !output.omissions.is_empty())
        .then(|| TreeView::from_snapshot(&context.base, tree));
    let nodes = table.endpoints.map(|endpoints| &outputs[&endpoints.get_origin(direction)]);
    let has_owners = direction == Direction::Outgoing && table.needs_owner_check();
    let owners = table.owner.filter(|_| has_owners).map(|owner| &outputs[&owner.table].endpoints);
    let create_worker = || RowWorker {
        output: output.clone(),
        direction,
        on_duplicate,
        endpoints: nodes.map(|nodes| EndpointCollector::new(&nodes.endpoints)),
        indexes: IndexSorters::new(output),
        owners: owners.map(|owners| OwnerCollector {
            sorter: Sorter::new(owners, context.budget.index_buffer_bytes / 4),
            last_key: None,
        }),
        exceptions: None,
        row_count: 0,
        deleted_row_count: 0,
    };
    Ok(write_run(context, &segments, existing, create_worker).await?.map(|run| (tree, run)))
}

/// Joins the referenced keys of a node table with its rows. Returns the nodes that it created.
async fn check_endpoints(
    output: &Arc<TableOutput>,
    plan: &LoadPlan,
) -> Result<Option<(TreeId, Run)>> {
    let TableOutput { context, table, endpoints, .. } = &**output;
    let nodes = plan.view_result(&context.base, table.id, Direction::Outgoing);
    let create_worker = || EndpointWorker {
        output: output.clone(),
        creates_nodes: plan.create_missing_endpoints,
        indexes: IndexSorters::new(output),
        created_node_count: 0,
    };
    let run = write_run(context, endpoints, Some(nodes), create_worker).await?;
    Ok(run.map(|run| (table.get_primary_tree(), run)))
}

/// Sorts the index entries of one range of a primary tree.
struct IndexSorters(Vec<Sorter>);

impl IndexSorters {
    fn new(output: &TableOutput) -> Self {
        let TableOutput { context, index_entries, .. } = output;
        let create_sorter =
            |set| Sorter::new(set, context.budget.index_buffer_bytes / index_entries.len());
        Self(index_entries.iter().map(create_sorter).collect())
    }

    fn add_change(
        &mut self,
        output: &TableOutput,
        record: Record<'_>,
        existing: Option<&[u8]>,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let push_entry = |position: usize, key: Bytes, value| {
            self.0[position].push(Record { key: &key, value, origin: 0 })
        };
        visit_index_changes(&output.table, record.key, (existing, record.value), push_entry)
            .map_err(|error| output.context.locate_error(record.origin, error))
    }

    fn finish(self) -> Result<()> {
        self.0.into_iter().try_for_each(|mut sorter| sorter.flush())
    }
}

/// Writes the distinct leading nodes of one range of an edge tree. They arrive sorted.
struct EndpointCollector {
    output: Arc<SegmentSet>,
    writer: SegmentWriter,
}

impl EndpointCollector {
    fn new(output: &Arc<SegmentSet>) -> Self {
        Self { output: output.clone(), writer: SegmentWriter::new(output.file.clone()) }
    }

    fn add_edge(
        &mut self,
        table: &TableSchema,
        direction: Direction,
        edge: Record<'_>,
    ) -> Result<()> {
        // No node key is a prefix of another.
        if self.writer.get_last_key().is_some_and(|node_key| edge.key.starts_with(node_key)) {
            return Ok(());
        }
        let [key, ..] = table.split_edge_key(direction, edge.key)?;
        self.writer
            .push(Record { key, value: None, origin: edge.origin })
            .map_err(create_spill_error)
    }
}

/// Sorts the owners of one range of a primary tree.
struct OwnerCollector {
    sorter: Sorter,
    last_key: Option<Bytes>,
}

impl OwnerCollector {
    fn add_row(&mut self, table: &TableSchema, row: Record<'_>) -> Result<()> {
        let Some(value) = row.value else { return Ok(()) };
        let owner = table.extract_owner_key(&Bytes::copy_from_slice(row.key), value)?;
        let Some(key) = owner.filter(|key| Some(key) != self.last_key.as_ref()) else {
            return Ok(());
        };
        self.sorter.push(Record { key: self.last_key.insert(key), value: Some(&[]), ..row })
    }
}

struct RowWorker {
    output: Arc<TableOutput>,
    direction: Direction,
    on_duplicate: DuplicatePolicy,
    endpoints: Option<EndpointCollector>,
    owners: Option<OwnerCollector>,
    indexes: IndexSorters,
    exceptions: Option<SegmentWriter>,
    row_count: u64,
    deleted_row_count: u64,
}

impl RowWorker {
    /// Returns the value of `record` with the `omitted` columns of `existing`, if it needs any.
    fn complete_row(
        &mut self,
        record: Record<'_>,
        omitted: ColumnMask<'_>,
        has_explicit_default: bool,
        existing: Option<&[u8]>,
    ) -> Result<Option<Bytes>> {
        let TableOutput { table, omissions, exceptions, .. } = &*self.output;
        let (is_primary, key) = (self.direction == Direction::Outgoing, record.key);
        let is_omitted = |position| omitted.contains(position);
        if is_primary && existing.is_none() && !omitted.is_empty() {
            check_new_row(table, key, is_omitted)?;
        }
        let is_merged = existing.is_some() && !omitted.is_empty();
        let may_be_exception =
            is_primary && (is_merged || has_explicit_default) && !omissions.is_uniform();
        if !is_merged && !may_be_exception {
            return Ok(None);
        }
        let mut row = table.decode_row(self.direction, key, record.value.unwrap_or_default())?;
        if is_merged {
            fill_omitted_columns(table, (self.direction, key), &mut row, existing, is_omitted)?;
        }
        let is_inferred = |at| omissions.infer_omission(table, &row, at) == is_omitted(at);
        if may_be_exception && !(0..row.len()).all(is_inferred) {
            let writer =
                self.exceptions.get_or_insert_with(|| SegmentWriter::new(exceptions.file.clone()));
            writer.push(Record { value: Some(omitted.0), ..record }).map_err(create_spill_error)?;
        }
        is_merged.then(|| table.encode_value(&row)).transpose()
    }
}

impl RangeWorker for RowWorker {
    fn consume_record(
        &mut self,
        record: Record<'_>,
        existing: Option<&[u8]>,
        writer: &mut RunWriter,
    ) -> Result<()> {
        let completed_value;
        let mut record: Record<'_> = record;
        if let Some(value) = record.value.filter(|_| self.output.mode == TableMode::Update) {
            let (omitted, has_explicit_default, value) = ColumnMask::split_prefix(value);
            record.value = Some(value);
            completed_value = (self.complete_row(record, omitted, has_explicit_default, existing))
                .map_err(|error| self.output.context.locate_error(record.origin, error))?;
            record.value = completed_value.as_deref().or(record.value);
        }
        let output = &*self.output;
        if self.direction == Direction::Outgoing {
            if existing.is_some() {
                output.check_key_collision(record)?;
            }
            if existing.is_some() && output.mode == TableMode::Load(LoadMode::Insert) {
                let reason = "already exists; pass --mode upsert to overwrite it";
                return Err(output.reject_record(ErrorCode::Conflict, record, reason));
            } else if existing.is_some() && output.mode == TableMode::AddMissing {
                return Ok(());
            }
            self.indexes.add_change(output, record, existing)?;
            self.row_count += u64::from(record.value.is_some());
            self.deleted_row_count += u64::from(record.value.is_none());
        }
        if let Some(endpoints) = self.endpoints.as_mut().filter(|_| record.value.is_some()) {
            endpoints.add_edge(&output.table, self.direction, record)?;
        }
        if let Some(owners) = &mut self.owners {
            owners.add_row(&output.table, record)?;
        }
        write_record(writer, record)
    }

    fn resolve_duplicate(&self, first: Record<'_>, second: Record<'_>) -> Result<bool> {
        if self.direction == Direction::Outgoing {
            self.output.check_key_collision(second)?;
        }
        match self.on_duplicate {
            // The primary order has the same duplicates, and reports them.
            DuplicatePolicy::Error if self.direction == Direction::Outgoing => {
                let reason = format!(
                    "is also in {}; pass --on-duplicate first or last to choose one",
                    self.output.context.describe_origin(first.origin)
                );
                Err(self.output.reject_record(ErrorCode::InvalidRequest, second, &reason))
            }
            policy => Ok(policy == DuplicatePolicy::Last),
        }
    }

    fn finish(self) -> Result<()> {
        if let Some(EndpointCollector { output, writer }) = self.endpoints {
            output.add_segment(writer.finish())?;
        }
        if let Some(writer) = self.exceptions {
            self.output.exceptions.add_segment(writer.finish())?;
        }
        self.owners.map_or(Ok(()), |mut owners| owners.sorter.flush())?;
        self.indexes.finish()?;
        let mut summary = self.output.summary.lock();
        summary.row_count += self.row_count;
        summary.deleted_row_count += self.deleted_row_count;
        Ok(())
    }
}

struct EndpointWorker {
    output: Arc<TableOutput>,
    creates_nodes: bool,
    indexes: IndexSorters,
    created_node_count: u64,
}

impl RangeWorker for EndpointWorker {
    fn consume_record(
        &mut self,
        endpoint: Record<'_>,
        existing: Option<&[u8]>,
        writer: &mut RunWriter,
    ) -> Result<()> {
        let output = &*self.output;
        if existing.is_some() {
            return Ok(());
        } else if !self.creates_nodes {
            let subject = if endpoint.value.is_some() {
                "the owner of this row"
            } else {
                "an endpoint of this edge"
            };
            let reason = &format!(
                "is {subject} but does not exist; load it too, or pass --create-missing-endpoints"
            );
            return Err(output.reject_record(ErrorCode::ConstraintViolation, endpoint, reason));
        }
        let value = encode_default_node(&output.table, endpoint.key)
            .map_err(|error| output.context.locate_error(endpoint.origin, error))?;
        let node = Record { value: Some(&value), ..endpoint };
        self.indexes.add_change(output, node, None)?;
        self.created_node_count += 1;
        write_record(writer, node)
    }

    fn finish(self) -> Result<()> {
        self.output.summary.lock().created_node_count += self.created_node_count;
        self.indexes.finish()
    }
}

/// Writes records unchanged.
struct CopyWorker;

impl RangeWorker for CopyWorker {
    fn consume_record(
        &mut self,
        entry: Record<'_>,
        _: Option<&[u8]>,
        writer: &mut RunWriter,
    ) -> Result<()> {
        write_record(writer, entry)
    }

    fn finish(self) -> Result<()> {
        Ok(())
    }
}
