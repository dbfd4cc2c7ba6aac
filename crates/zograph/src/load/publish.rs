//! The last step of a load, which runs in the committer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Transaction};
use zograph_graph::{Graph, MutationBatch, Schema};
use zograph_store::boxed_future;

use super::import_log::{ImportRecord, has_dependent_guard};
use super::plan::LoadPlan;
use super::reconcile::Reconciler;
use super::scip::{FileCommit, list_generation_columns};
use super::{KeptFiles, TableSummary};
use crate::CommitKind;
use crate::counts::attach_counts_excluding;
use crate::history::CommitDetails;
use crate::payload::{PayloadKind, decode_payload};
use crate::rebase::ChangeSet;

/// What a load sends to the committer, after its encoded guards.
#[derive(Serialize, Deserialize)]
pub(super) enum LoadPayload {
    /// Only the replay of a committed write ID succeeds.
    Replay,
    Plan(ChangeSet, Box<LoadPlan>),
    Files(FileCommit),
}

impl LoadPayload {
    pub(super) fn encode(&self, encoded_guards: &Bytes) -> Bytes {
        PayloadKind::Load.encode_plan(&(encoded_guards, self))
    }
}

/// The result that the write-ID index keeps for replays, and the job for its status. It is JSON.
#[derive(Serialize, Deserialize)]
pub(super) struct LoadResult {
    pub(super) tables: Vec<TableSummary>,
    #[serde(flatten)]
    pub(super) kept: KeptFiles,
    /// Identifies the request if its parts were not cut every `PART_BYTES`. Its digest then cannot
    /// be computed from the part IDs, and the parts are deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) upload_digest: Option<String>,
}

/// Evaluates a payload of this module, given without its first byte.
#[boxed_future]
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let (guards, payload): (Bytes, LoadPayload) = decode_payload(&payload)?;
    let MutationBatch { expected_version, preconditions, .. } = MutationBatch::decode(&guards)?;
    let generation_columns = list_generation_columns(&preconditions);
    let mut graph = Graph::open(transaction).await?;
    let (mut result, import, identical_count) = match payload {
        LoadPayload::Replay => {
            return Err(Error::new(ErrorCode::InvalidRequest, "the load has no runs to publish"));
        }
        LoadPayload::Plan(change_set, plan) => {
            graph.check_guards(expected_version, preconditions.clone()).await?;
            publish_runs(change_set, *plan, transaction).await?
        }
        LoadPayload::Files(files) => {
            files.check_tables(&graph)?;
            graph.check_guards(expected_version, preconditions.clone()).await?;
            let (result, record) = files.apply_files(&mut graph).await?;
            graph.finish().await?;
            (result, Some(record), 0)
        }
    };
    result.tables.sort_by(|left, right| left.table.cmp(&right.table));
    let names = result.tables.iter().map(|summary| summary.table.clone()).collect();
    let details = CommitDetails::new(CommitKind::Load, names);
    match import {
        Some(mut record) => {
            let guards = (expected_version, &preconditions[..]);
            if has_dependent_guard(record.files, guards, transaction).await? {
                record.backdated_version = Some(0);
            }
            ImportRecord { generation_columns, ..record }.attach(&details, transaction).await?
        }
        None => details.attach(transaction),
    }
    let result = serde_json::json!(result).to_string().into();
    attach_counts_excluding(result, transaction, identical_count).await
}

/// Also returns the number of rows that the runs write without changing them.
async fn publish_runs(
    change_set: ChangeSet,
    mut plan: LoadPlan,
    transaction: &mut Transaction,
) -> Result<(LoadResult, Option<ImportRecord>, u64)> {
    if let Some(scope) = &plan.import {
        scope.record.watch_imports(transaction);
        let files = &plan.get_table(scope.record.files)?.schema;
        scope.repository.store_record(files, transaction).await?;
    }
    let stored_schema = Schema::read(transaction).await?;
    let schema = plan.record_removed_columns(&stored_schema);
    let changes = change_set.open_changes(transaction);
    let patch =
        Reconciler::new(&mut plan, &schema, &changes, transaction, None).apply_changes().await?;
    plan.apply_runs(transaction);
    if schema != *stored_schema {
        schema.write(&stored_schema, transaction)?;
    }
    let mut tables = Vec::new();
    for (id, table) in &plan.tables {
        let tree = table.schema.get_primary_tree();
        let has_rows = plan.loaded_runs.contains_key(&tree) || plan.patch_runs.contains_key(&tree);
        if table.is_replaced() || has_rows || patch.contains_key(&tree) {
            let name = schema.get_table_by_id(*id)?.name.clone();
            tables.push(TableSummary { table: name, ..table.summary.clone() });
        }
    }
    for (tree, rows) in patch {
        for (key, value) in rows {
            match value {
                Some(value) => transaction.put(tree, key, value),
                None => transaction.delete(tree, key),
            }
        }
    }
    let (mut kept, mut import) = (KeptFiles::default(), None);
    if let Some(scope) = plan.import {
        kept = scope.describe_kept_files(&schema)?;
        let record = import.insert(scope.record);
        record.backdated_version = (!scope.kept_keys.is_empty()).then_some(scope.first_version);
        // The log never expires, and only a job that has started can need the list.
        match &mut record.file_keys {
            Some(keys) if transaction.count_write_jobs(2).await? > 1 => {
                keys.retain(|key| !scope.kept_keys.contains(key));
            }
            keys => *keys = None,
        }
    }
    let result = LoadResult { tables, kept, upload_digest: plan.upload_digest };
    Ok((result, import, plan.identical_row_count))
}
