//! The payload of a transaction, and the run of its statements.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use tokio::time::Instant;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{Graph, check_expected_version};
use zograph_query::{Environment, Limits, measure_rows};
use zograph_store::{boxed_future, read_queued_duration};
use zograph_table::TreeId;

use super::expected_rows::RowDigest;
use crate::query::payload::StatementRequest;
use crate::query::{ENGINE, StoredResult, convert_output, measure_json};

/// A conflict reports the rows of its statement if they take at most this much memory.
const MAX_REPORTED_ROW_BYTES: usize = 64 << 10;
/// The work of starting a statement, in the units of `Transaction::yield_if_due`.
const STATEMENT_WORK_UNITS: usize = 20;

/// Stored digests depend on the order of the fields.
#[derive(Serialize, Deserialize)]
pub(in crate::query) struct TransactionPayload<'a> {
    #[serde(borrow)]
    pub(super) statements: Vec<EncodedStatement<'a>>,
    pub(super) typed_results: bool,
    pub(super) expected_version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedStatement<'a> {
    pub(super) text: &'a str,
    pub(super) parameters_json: &'a str,
    pub(super) types_json: &'a str,
    pub(super) expected_rows: Option<RowDigest>,
}

/// The results of a transaction, as stored with its commit.
#[derive(Serialize, Deserialize)]
pub(in crate::query) struct StoredResults<R = StoredResult> {
    pub(in crate::query) results: Vec<R>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(in crate::query) rows_expired: bool,
}

/// Names the statement at `index` as the cause of `error`. The result never asks for a job.
pub(super) fn locate_error(error: &Error, index: usize) -> Error {
    let mut details = error.get_details();
    details["statement_index"] = index.into();
    let advice = match error.code {
        ErrorCode::LimitExceeded => " (a transaction has the limits of one statement, and no job)",
        _ => "",
    };
    Error::new(error.code, format!("statements[{index}]{advice}: {error}")).with_details(details)
}

fn create_mismatch_error(rows: &[Vec<Json>], expected: RowDigest) -> Error {
    let (actual_count, expected_count) = (rows.len(), expected.row_count);
    let message = format!(
        "the rows differ from `expected_rows`: {actual_count} returned, {expected_count} expected"
    );
    let error = Error::new(ErrorCode::Conflict, message);
    match rows.iter().flatten().map(measure_json).sum::<usize>() {
        ..=MAX_REPORTED_ROW_BYTES => error.with_details(json!({ "rows": rows })),
        _ => error,
    }
}

impl TransactionPayload<'_> {
    /// Runs the statements on `graph`, within `limits` for all of them together.
    #[boxed_future]
    pub(in crate::query) async fn run_statements(
        &self,
        graph: &mut Graph<'_>,
        limits: Limits,
        seed: u64,
    ) -> Result<StoredResults> {
        check_expected_version(self.expected_version, graph.transaction())?;
        let (start, earlier_queueing) = (Instant::now(), read_queued_duration());
        let mut environment = Environment::start_now(graph, limits, seed);
        let mut results = Vec::with_capacity(self.statements.len());
        for (index, statement) in self.statements.iter().enumerate() {
            let exempt_duration = match limits.counts_queueing {
                true => Duration::ZERO,
                false => read_queued_duration().saturating_sub(earlier_queueing),
            };
            environment.limits.timeout =
                (limits.timeout + exempt_duration).saturating_sub(start.elapsed());
            environment.seed = xxhash_rust::xxh3::xxh3_64(&environment.seed.to_le_bytes());
            let result = self.run_statement(statement, graph, &mut environment).await;
            results.push(result.map_err(|error| locate_error(&error, index))?);
        }
        Ok(StoredResults { results, rows_expired: false })
    }

    /// Runs `statement`, and subtracts the size of its rows from the limit in `environment`.
    async fn run_statement(
        &self,
        statement: &EncodedStatement<'_>,
        graph: &mut Graph<'_>,
        environment: &mut Environment,
    ) -> Result<StoredResult> {
        let EncodedStatement { text, parameters_json, types_json, expected_rows } = *statement;
        let Self { typed_results, expected_version, .. } = *self;
        let request =
            StatementRequest { text, parameters_json, types_json, typed_results, expected_version };
        let (transaction, limits) = (graph.transaction(), environment.limits);
        transaction.yield_if_due(STATEMENT_WORK_UNITS).await;
        let hold_memory = |byte_count| transaction.hold_memory(byte_count);
        let bound =
            request.bind_parameters(transaction.snapshot().tables(), limits, hold_memory).await?;
        let output = ENGINE
            .execute_in(&bound.statement, bound.get_parameters(), graph, *environment)
            .await?;
        environment.limits.result_bytes =
            limits.result_bytes.saturating_sub(measure_rows(&output.rows));
        let is_typed = expected_rows.is_some_and(|expected| expected.is_typed);
        let StoredResult(columns, rows, column_types) =
            convert_output(output, typed_results || is_typed);
        if let Some(expected) = expected_rows {
            let types = column_types.as_deref().filter(|_| is_typed);
            let holds = RowDigest::new(&rows, types, bound.statement.is_ordered())? == expected;
            // Clients that send the same check compete for its rows, and so are answered in turn.
            let guard_key = [text, parameters_json].concat();
            graph.transaction().record_guard(TreeId(0), guard_key.as_bytes(), holds);
            if !holds {
                return Err(create_mismatch_error(&rows, expected));
            }
        }
        graph.finish_statement().await?;
        Ok(StoredResult(columns, rows, column_types.filter(|_| typed_results)))
    }
}
