//! The plan of a merge, and its evaluation in the committer.
//!
//! The plan holds the base and the applied side of each changed row, and the committer merges them
//! with the rows that the target has at that moment. So concurrent commits do not invalidate it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction, format::encode_row};
use zograph_graph::{
    Direction, Graph, Schema, TableId, TableSchema,
    limits::{MAX_INDEX_COUNT, MAX_TABLE_COUNT},
    run_concurrently,
};
use zograph_store::boxed_future;
use zograph_table::{Layer, Run, TreeId};

use super::{
    changes::{Change, MergedRow, TablePlan},
    conflicts::Conflicts,
    drops::{DroppedItem, ModifiedRow},
    overlap::Overlap,
    policy::Policy,
    units::UnitHashes,
};
use crate::{
    CommitKind,
    branches::{
        adoption::Adoption,
        decode_stored,
        lineage::{
            Ancestor, AncestorUpdate, DIVERGENCE_TREE, Incarnation, Lineage, encode_divergence_key,
        },
        table_ancestry::TableAncestryUpdate,
    },
    counts::attach_counts_excluding,
    history::{CommitDetails, Revision},
    load::RepositoryChanges,
    rebase::{ChangeSet, ConcurrentChanges, SchemaScope},
};

/// The output of a merge job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MergedRuns {
    /// The merged rows and index entries. The runs of one tree have disjoint keys.
    pub(super) trees: BTreeMap<TreeId, Vec<Run>>,
    /// Every [`Change`] that the job merged, by [`encode_divergence_key`].
    pub(super) changes: Vec<Run>,
    /// The owners of the units that those changes affect, by [`encode_divergence_key`].
    pub(super) units: Vec<Run>,
    /// The rows of `trees` that have the target's own values.
    pub(super) identical_row_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::branches) struct MergePlan {
    pub(super) kind: CommitKind,
    /// The state that the log names as the source.
    pub(super) source: Revision,
    pub(super) policy: Arc<Policy>,
    /// The target's version on which the plan was made.
    pub(super) checked_version: u64,
    pub(super) created_version: u64,
    pub(super) target_schema: Arc<Schema>,
    pub(super) schema: Arc<Schema>,
    /// The part of `target_schema` that the plan depends on. `None` stands for all of it.
    pub(super) schema_scope: Option<SchemaScope>,
    /// A partial merge stores only their commit IDs.
    pub(super) ancestor_updates: Vec<AncestorUpdate>,
    pub(super) table_ancestry: TableAncestryUpdate,
    /// The source, if the target is a fork that has all its commits already.
    pub(super) known_source: Option<(Incarnation, Ancestor)>,
    /// The source's files, if they replace the target's.
    pub(super) adoption: Option<Adoption>,
    pub(super) tables: Vec<TablePlan>,
    /// What the applied side has changed in the records of SCIP repositories.
    pub(super) repositories: RepositoryChanges,
    pub(super) runs: Option<MergedRuns>,
    /// A concurrent commit to one of these units or rows makes the plan catch up.
    pub(super) units: UnitHashes,
    /// The changes of the target that conflict with a drop of the source.
    pub(super) modified_rows: Vec<(DroppedItem, ModifiedRow)>,
    /// That of the schemas, and of the rows that a job has merged.
    pub(super) overlap: Overlap,
    /// What planning has found so far.
    pub(super) outcome: MergeOutcome,
}

/// The evaluator's result, in JSON, which is also the result of a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MergeOutcome {
    pub(super) tables: Vec<String>,
    #[serde(rename = "resolved_conflict_count")]
    pub(super) resolved_count: u64,
    /// The rows that are written with the target's own values, to undo what the job wrote or to rewrite
    /// their table.
    #[serde(skip)]
    restored_row_count: u64,
    #[serde(skip)]
    overlap: Overlap,
}

impl MergeOutcome {
    pub(super) fn encode(&self) -> Bytes {
        serde_json::to_vec(self).unwrap_or_default().into()
    }
}

/// Rows that concurrent commits have written.
pub(super) type ConcurrentRows = Vec<(TableId, Vec<Bytes>)>;

/// Creates the error after which the client plans again.
pub(super) fn create_stale_plan_error(cause: &str) -> Error {
    Error::new(ErrorCode::Conflict, format!("{cause} during the merge; send it again"))
        .with_new_plan_request()
}

pub(super) fn create_changed_table_error(table: &TableSchema) -> Error {
    create_stale_plan_error(&format!("table {:?} changed", table.name))
}

/// Returns the keys of `changes` in `tree`, a tree of `table`. Fails as a stale plan if some have left
/// no entry.
#[boxed_future]
pub(super) async fn list_concurrent_keys(
    changes: &ConcurrentChanges,
    transaction: &Transaction,
    table: &TableSchema,
    tree: TreeId,
) -> Result<Vec<Bytes>> {
    if changes.has_lost_tombstones(tree) {
        return Err(create_changed_table_error(table));
    }
    let (mut scanner, mut keys) = (changes.scan_conflicts(transaction, tree)?, Vec::new());
    while let Some(entries) = scanner.read_page(transaction).await? {
        // A copy, so that a key does not keep its row's block in memory.
        keys.extend(entries.iter().map(|entry| Bytes::copy_from_slice(&entry.key)));
    }
    Ok(keys)
}

impl MergePlan {
    #[boxed_future]
    pub(in crate::branches) async fn evaluate(
        mut self,
        change_set: ChangeSet,
        transaction: &mut Transaction,
    ) -> Result<Bytes> {
        let changes = &change_set.open_changes(transaction);
        let mut lineage = self.check_target(transaction).await?;
        // Only the merging process can decide a unit, since that needs its rows in the base and the source.
        if let Some((id, _)) = self.list_changed_units(changes, transaction).await?.first() {
            return Err(create_changed_table_error(self.schema.get_table_by_id(*id)?));
        }
        self.check_drops(changes, transaction).await?;
        for update in &self.ancestor_updates {
            match self.kind {
                CommitKind::PartialMerge => update.write_commit_id(transaction),
                _ => update.write(transaction, &mut lineage),
            }
        }
        self.table_ancestry.write(transaction).await?;
        if let Some((incarnation, ancestor)) = &self.known_source {
            incarnation.write_empty_merge(transaction, *ancestor);
        }
        let (mut concurrent_rows, is_adoption) = (Vec::new(), self.adoption.is_some());
        if let Some(adoption) = self.adoption.take() {
            if transaction.read_version() != self.checked_version {
                return Err(create_stale_plan_error("the target changed"));
            }
            lineage.origin = Some(adoption.install(transaction, |_, _| false)?);
            self.record_divergence(transaction);
            self.overlap.is_adoption = true;
        } else {
            concurrent_rows = self.list_concurrent_rows(changes, transaction).await?;
            self.add_concurrent_changes(transaction.snapshot(), &concurrent_rows).await?;
        }
        lineage.write(transaction);
        self.repositories.apply_changes(transaction).await?;
        let outcome = self.apply_changes(transaction, &concurrent_rows).await?;
        let details = CommitDetails::new(self.kind, outcome.tables.clone());
        CommitDetails { source: Some(self.source), ..details }
            .attach_with(&encode_row(&outcome.overlap), transaction);
        // The counts of an adoption compare the old rows with the new ones.
        let identical_count = if is_adoption { 0 } else { outcome.restored_row_count };
        attach_counts_excluding(outcome.encode(), transaction, identical_count).await
    }

    /// Checks what the plan assumes about the target's schema, its conflicts and its lineage, and
    /// returns that lineage. The plan gets the target's definitions of the tables outside its scope.
    #[boxed_future]
    pub(super) async fn check_target(&mut self, transaction: &Transaction) -> Result<Lineage> {
        let (lineage, schema) =
            futures::try_join!(Lineage::read(transaction), Schema::read(transaction))?;
        if lineage.created_version != self.created_version {
            return Err(create_stale_plan_error("the target was created again"));
        }
        if schema != self.target_schema {
            let result = self.rebase_schema(&schema);
            let result =
                result.ok_or_else(|| create_stale_plan_error("the target's schema changed"))?;
            (self.target_schema, self.schema) = (schema, Arc::new(result));
        }
        for update in &self.ancestor_updates {
            if update.is_stale(transaction).await? {
                return Err(create_stale_plan_error("another merge changed the merge base"));
            }
        }
        if self.table_ancestry.is_stale(transaction).await? {
            return Err(create_stale_plan_error("another merge changed the merge base of a table"));
        }
        self.check_modified_rows(transaction).await?;
        Ok(lineage)
    }

    /// Returns the schema of the result for a target that has `schema`, unless that needs a new plan.
    fn rebase_schema(&self, schema: &Schema) -> Option<Schema> {
        let scope = self.schema_scope.as_ref().filter(|scope| scope.is_unchanged_in(schema))?;
        let merged = self.schema.list_tables().iter().filter(|table| scope.includes_table(table));
        let others = schema.list_tables().iter().filter(|table| !scope.includes_table(table));
        let tables = Vec::from_iter(merged.chain(others).cloned());
        let index_count: usize = tables.iter().map(|table| table.indexes.len()).sum();
        (tables.len() <= MAX_TABLE_COUNT && index_count <= MAX_INDEX_COUNT)
            .then(|| Schema::from_tables(tables))
    }

    /// Returns whether the source becomes an ancestor of some table, and so a possible merge base.
    pub(super) fn adds_source(&self) -> bool {
        match self.kind {
            CommitKind::PartialMerge => self.table_ancestry.adds_source(),
            _ => !self.ancestor_updates.is_empty(),
        }
    }

    fn record_divergence(&self, transaction: &mut Transaction) {
        for run in self.runs.iter().flat_map(|runs| &runs.changes) {
            transaction.add_run(DIVERGENCE_TREE, run.clone());
        }
        for plan in &self.tables {
            for key in plan.changes.keys() {
                let key = encode_divergence_key(plan.get_table().id, key);
                transaction.put(DIVERGENCE_TREE, key, Bytes::new());
            }
        }
    }

    /// Returns whether concurrent writes to `table` matter beyond the keys of the plan's changes.
    fn depends_on_table(&self, table: &TableSchema) -> bool {
        let is_endpoint = |edges: &TableSchema, nodes: &TableSchema| {
            edges.endpoints.is_some_and(|ends| ends.from == nodes.id || ends.to == nodes.id)
                || edges.owner.is_some_and(|owner| owner.table == nodes.id)
        };
        self.tables.iter().any(|plan| match plan.get_table() {
            merged if merged.id == table.id => plan.is_rewrite || self.runs.is_some(),
            merged => {
                self.runs.is_some() && (is_endpoint(merged, table) || is_endpoint(table, merged))
            }
        })
    }

    /// Lists the rows of `changes` that the plan may not account for.
    pub(super) async fn list_concurrent_rows(
        &self,
        changes: &ConcurrentChanges,
        transaction: &Transaction,
    ) -> Result<ConcurrentRows> {
        let mut rows = Vec::new();
        for table in self.schema.list_tables() {
            if self.target_schema.find_table_by_id(table.id).is_none()
                || !self.depends_on_table(table)
            {
                continue;
            }
            let tree = table.get_primary_tree();
            rows.push((table.id, list_concurrent_keys(changes, transaction, table, tree).await?));
        }
        Ok(rows)
    }

    /// Returns the changes that the plan or its job has for `keys` of the table `id`.
    #[boxed_future]
    pub(super) async fn find_changes(
        &self,
        snapshot: &Snapshot,
        id: TableId,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Change>>> {
        let runs = self.runs.iter().flat_map(|runs| &runs.changes);
        let layers: &Vec<_> = &runs.cloned().map(Layer::Run).collect();
        let plan = self.tables.iter().find(|plan| plan.get_table().id == id);
        let find_change = |index: usize| async move {
            if let Some(change) = plan.and_then(|plan| plan.changes.get(&keys[index])) {
                return Ok(Some(change.clone()));
            }
            let key = encode_divergence_key(id, &keys[index]);
            let stored =
                snapshot.tables().get(layers, &key, u64::MAX).await?.and_then(|cell| cell.value);
            stored.map(|stored| decode_stored::<Change>("merge change", &stored)).transpose()
        };
        run_concurrently((0..keys.len()).map(find_change)).await
    }

    /// Adds `change` to the table of `plan`, which may have had none.
    pub(super) fn insert_change(&mut self, plan: &TablePlan, key: Bytes, change: Change) {
        let has_id = |other: &TablePlan| other.get_table().id == plan.get_table().id;
        let index = self.tables.iter().position(has_id).unwrap_or_else(|| {
            self.tables.push(plan.clone());
            self.tables.len() - 1
        });
        self.tables[index].changes.insert(key, change);
    }

    /// Adds those of `rows` that have to be merged again to the changes of their tables.
    #[boxed_future]
    pub(super) async fn add_concurrent_changes(
        &mut self,
        snapshot: &Snapshot,
        rows: &ConcurrentRows,
    ) -> Result<()> {
        for (id, keys) in rows {
            let Some(index) = self.tables.iter().position(|plan| plan.get_table().id == *id) else {
                continue;
            };
            let changes = self.find_changes(snapshot, *id, keys).await?;
            let plan = &mut self.tables[index];
            for (key, change) in keys.iter().zip(changes) {
                if let Some(change) = change.or(plan.is_rewrite.then_some(Change::ABSENT)) {
                    plan.changes.entry(key.clone()).or_insert(change);
                }
            }
        }
        Ok(())
    }

    /// Gives `graph`, which holds the kept side, the result's schema and the job's runs.
    pub(super) fn install_tables(&self, graph: &mut Graph<'_>) {
        let kept_schema = Arc::clone(graph.schema());
        for table in kept_schema.list_tables() {
            let mut trees = self
                .schema
                .find_table_by_id(table.id)
                .map_or(Vec::new(), |table| table.list_trees());
            if self.tables.iter().any(|plan| plan.is_rewrite && plan.get_table().id == table.id) {
                trees.truncate(1 + usize::from(table.is_edge()));
            }
            for tree in table.list_trees().into_iter().filter(|tree| !trees.contains(tree)) {
                graph.transaction_mut().replace_tree(tree, Vec::new());
            }
        }
        graph.replace_schema(&self.schema);
        for (tree, runs) in self.runs.iter().flat_map(|runs| &runs.trees) {
            runs.iter().for_each(|run| graph.transaction_mut().add_run(*tree, run.clone()));
        }
    }

    /// Reads the row of every change, in the order of `tables` and their keys.
    async fn read_rows(&self, transaction: &Transaction) -> Result<Vec<Option<Bytes>>> {
        let mut reads = Vec::new();
        for plan in &self.tables {
            let tree = plan.get_table().id.get_tree(Direction::Outgoing);
            reads.extend(plan.changes.keys().map(|key| (tree, key)));
        }
        run_concurrently(
            (0..reads.len()).map(|position| transaction.get(reads[position].0, reads[position].1)),
        )
        .await
    }

    /// Returns whether the changes of `plan` replace every row that the job has written to its table.
    async fn has_replaced_job_rows(&self, snapshot: &Snapshot, plan: &TablePlan) -> Result<bool> {
        let tree = plan.get_table().get_primary_tree();
        let Some(runs) = self.runs.as_ref().and_then(|runs| runs.trees.get(&tree)) else {
            return Ok(false);
        };
        let row_count: u64 = runs.iter().map(Run::row_count).sum();
        if row_count > plan.changes.len() as u64 {
            return Ok(false);
        }
        let layers = Vec::from_iter(runs.iter().cloned().map(Layer::Run));
        let keys = Vec::from_iter(plan.changes.keys());
        let read_cell = |index: usize| snapshot.tables().get(&layers, keys[index], u64::MAX);
        let cells =
            run_concurrently((0..keys.len()).map(|index| read_cell(index).err_into())).await?;
        Ok(cells.iter().flatten().count() as u64 == row_count)
    }

    /// Turns `transaction`, which holds the kept side, into the result, and checks its constraints.
    pub(super) async fn apply_changes(
        &self,
        transaction: &mut Transaction,
        concurrent_rows: &ConcurrentRows,
    ) -> Result<MergeOutcome> {
        self.write_changes(transaction, concurrent_rows).await.map_err(|error| {
            // The changes of a job are the concurrent ones, which the runs of a new plan will hold.
            match error.code == ErrorCode::LimitExceeded && self.runs.is_some() {
                true => error.with_new_plan_request(),
                false => error,
            }
        })
    }

    async fn write_changes(
        &self,
        transaction: &mut Transaction,
        concurrent_rows: &ConcurrentRows,
    ) -> Result<MergeOutcome> {
        let kept_rows = self.read_rows(transaction).await?;
        let mut graph = Graph::open(transaction).await?;
        self.install_tables(&mut graph);
        let (mut job_rows, mut restored_row_count) = (Vec::new(), 0);
        if let Some(runs) = &self.runs {
            restored_row_count = runs.identical_row_count;
            job_rows = self.read_rows(graph.transaction()).await?;
        }
        let (mut kept_rows, mut job_rows) = (kept_rows.into_iter(), job_rows.into_iter());
        let mut conflicts = Conflicts::with_policy(Arc::clone(&self.policy));
        conflicts.resolved_count = self.outcome.resolved_count;
        let mut tables = BTreeSet::from_iter(self.outcome.tables.iter().cloned());
        let mut overlap = self.overlap.clone();
        for plan in &self.tables {
            let (table, mut is_table_changed) = (plan.get_table(), false);
            if plan.is_rewrite {
                overlap.rewritten.insert_table(table);
            }
            for (key, change) in &plan.changes {
                let (kept, job_row) = (kept_rows.next().flatten(), job_rows.next());
                if change.keeps_row()
                    && !plan.is_rewrite
                    && job_row.as_ref().is_none_or(|row| *row == kept)
                {
                    continue;
                }
                if change.overlaps_with(kept.as_ref()) {
                    overlap.changed.insert_row(table, key);
                }
                let resolved_count = conflicts.resolved_count;
                let MergedRow { value, is_written, is_target_changed } =
                    plan.merge_change(key, change, kept.as_deref(), &mut conflicts)?;
                if change.winner.is_some() || conflicts.resolved_count > resolved_count {
                    overlap.resolved.insert_row(table, key);
                }
                conflicts.resolved_count =
                    conflicts.resolved_count.saturating_sub(change.resolved_count);
                is_table_changed |= is_target_changed;
                let mut indexed = kept.filter(|_| !plan.is_rewrite);
                if let Some(job_row) = job_row {
                    // Both the job and a concurrent commit may have left index entries.
                    graph.replace_entry(table, key.clone(), indexed.take().as_deref(), None)?;
                    graph.replace_entry(table, key.clone(), job_row.as_deref(), None)?;
                } else if !is_written {
                    continue;
                }
                restored_row_count += u64::from(!is_target_changed && value.is_some());
                restored_row_count -= u64::from(change.is_identical);
                graph.replace_entry(table, key.clone(), indexed.as_deref(), value)?;
            }
            if is_table_changed {
                tables.insert(table.name.clone());
            } else if self.target_schema.find_table(&table.name)
                == self.schema.find_table(&table.name)
                && self.has_replaced_job_rows(graph.transaction().snapshot(), plan).await?
            {
                tables.remove(&table.name);
            }
        }
        conflicts.check_partial()?;
        for (id, keys) in concurrent_rows.iter().filter(|_| self.runs.is_some()) {
            let table = self.schema.get_table_by_id(*id)?;
            keys.iter().for_each(|key| graph.recheck_row(table, key.clone()));
        }
        graph
            .list_violations()
            .await?
            .into_iter()
            .for_each(|error| conflicts.report_violation(error));
        conflicts.check_partial()?;
        graph.finish().await?;
        let (tables, resolved_count) = (Vec::from_iter(tables), conflicts.resolved_count);
        Ok(MergeOutcome { tables, resolved_count, restored_row_count, overlap })
    }
}
