//! The last step of a load, which runs in the committer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Transaction};
use zograph_graph::Schema;

use super::TableSummary;
use super::plan::LoadPlan;
use super::reconcile::{Reconciler, Site};
use crate::CommitKind;
use crate::history::CommitDetails;
use crate::payload::decode_payload;

/// The result that the write-ID index keeps for replays, and the job for its status. It is JSON.
#[derive(Serialize, Deserialize)]
pub(super) struct LoadResult {
    pub(super) tables: Vec<TableSummary>,
    /// Identifies the request if its parts were not cut every `PART_BYTES`. Its digest then cannot
    /// be computed from the part IDs, and the parts are deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) upload_digest: Option<String>,
}

/// Evaluates a payload of this module, given without its first byte.
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let plan: Option<LoadPlan> = decode_payload(&payload)?;
    let mut plan = plan
        .ok_or_else(|| Error::new(ErrorCode::InvalidRequest, "the load has no runs to publish"))?;
    let schema = Schema::read(transaction).await?;
    let site = Site::Committer(transaction);
    let (_, patch) =
        Reconciler::new(&mut plan, transaction.snapshot(), &schema, site).apply_changes().await?;
    plan.apply_runs(transaction);
    let mut tables = Vec::new();
    for (id, table) in &plan.tables {
        let tree = table.schema.get_primary_tree();
        let has_rows = plan.loaded_runs.contains_key(&tree) || plan.patch_runs.contains_key(&tree);
        if table.is_replaced() || has_rows || patch.contains_key(&tree) {
            let name = schema.get_table_by_id(*id)?.name.clone();
            tables.push(TableSummary { table: name, ..table.summary.clone() });
        }
    }
    tables.sort_by(|left, right| left.table.cmp(&right.table));
    for (tree, rows) in patch {
        for (key, value) in rows {
            match value {
                Some(value) => transaction.put(tree, key, value),
                None => transaction.delete(tree, key),
            }
        }
    }
    let names = tables.iter().map(|summary| summary.table.clone()).collect();
    CommitDetails::new(CommitKind::Load, names).attach(transaction);
    Ok(serde_json::json!(LoadResult { tables, upload_digest: plan.upload_digest })
        .to_string()
        .into())
}
