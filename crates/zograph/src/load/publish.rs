//! The last step of a load, which runs in the committer.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Transaction};
use zograph_graph::{Graph, MutationBatch, Schema};
use zograph_store::boxed_future;

use super::plan::LoadPlan;
use super::reconcile::{Reconciler, Site};
use super::scip::FileCommit;
use super::{KeptFiles, TableSummary};
use crate::CommitKind;
use crate::counts::attach_counts_excluding;
use crate::history::CommitDetails;
use crate::payload::decode_payload;

/// What a load sends to the committer, after its encoded guards.
#[derive(Serialize, Deserialize)]
pub(super) enum LoadPayload {
    /// Only the replay of a committed write ID succeeds.
    Replay,
    Plan(LoadPlan),
    Files(FileCommit),
}

/// How a SCIP index was imported.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ImportKind {
    Commit,
    Job,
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
    /// Tells a concurrent import that this commit has imported the files whose rows it changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) scip_import: Option<ImportKind>,
    /// The columns that the `less_than` guards of that import name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) generation_columns: BTreeSet<String>,
}

/// Evaluates a payload of this module, given without its first byte.
#[boxed_future]
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let (guards, payload): (Bytes, LoadPayload) = decode_payload(&payload)?;
    let MutationBatch { expected_version, preconditions, .. } = MutationBatch::decode(&guards)?;
    let bounds = preconditions.iter().flat_map(|it| &it.less_than).flat_map(|bounds| &bounds.0);
    let generation_columns = bounds.map(|(name, _)| name.to_string()).collect();
    let mut graph = Graph::open(transaction).await?;
    let (mut result, identical_count) = match payload {
        LoadPayload::Replay => {
            return Err(Error::new(ErrorCode::InvalidRequest, "the load has no runs to publish"));
        }
        LoadPayload::Plan(plan) => {
            graph.check_guards(expected_version, preconditions).await?;
            publish_runs(plan, transaction).await?
        }
        LoadPayload::Files(files) => {
            files.check_tables(&graph)?;
            graph.check_guards(expected_version, preconditions).await?;
            let result = files.apply_files(&mut graph).await?;
            graph.finish().await?;
            (result, 0)
        }
    };
    if result.scip_import.is_some() {
        result.generation_columns = generation_columns;
    }
    result.tables.sort_by(|left, right| left.table.cmp(&right.table));
    let names = result.tables.iter().map(|summary| summary.table.clone()).collect();
    CommitDetails::new(CommitKind::Load, names).attach(transaction);
    let result = serde_json::json!(result).to_string().into();
    attach_counts_excluding(result, transaction, identical_count).await
}

/// Also returns the number of rows that the runs write without changing them.
async fn publish_runs(
    mut plan: LoadPlan,
    transaction: &mut Transaction,
) -> Result<(LoadResult, u64)> {
    let stored_schema = Schema::read(transaction).await?;
    let schema = plan.record_removed_columns(&stored_schema);
    let site = Site::Committer(transaction);
    let (_, patch) =
        Reconciler::new(&mut plan, transaction.snapshot(), &schema, site).apply_changes().await?;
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
    let scip_import = plan.import.as_ref().map(|_| ImportKind::Job);
    let kept = plan.import.map(|scope| scope.describe_kept_files(&schema)).transpose()?;
    let (kept, upload_digest) = (kept.unwrap_or_default(), plan.upload_digest);
    let generation_columns = BTreeSet::new();
    let result = LoadResult { tables, kept, upload_digest, scip_import, generation_columns };
    Ok((result, plan.identical_row_count))
}
