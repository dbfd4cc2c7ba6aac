//! The payload of a statement that writes, and its evaluation on the committer.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use zograph_commit::{Result, Transaction};
use zograph_graph::{Graph, check_expected_version};
use zograph_query::{Limits, Parameters, QueryOutput, Statement};
use zograph_store::boxed_future;
use zograph_table::TableStore;

use super::json::decode_parameters;
use super::transaction::TransactionPayload;
use super::update::PreparedUpdate;
use super::{ENGINE, convert_output, index, reject_request};
use crate::load::attach_statement_details;
use crate::payload::{PayloadKind, decode_payload};
use crate::rebase::ChangeSet;

/// Stored digests depend on the order of the variants and fields.
#[derive(Serialize, Deserialize)]
pub(super) enum QueryPayload<'a> {
    Statement(#[serde(borrow)] WriteStatement<'a>),
    Index(ChangeSet, Box<index::BuiltIndex>),
    /// Only for a request with types, so that the others keep their digests and older committers
    /// can decode them.
    TypedStatement {
        statement: WriteStatement<'a>,
        types_json: &'a str,
        typed_results: bool,
    },
    Update(ChangeSet, Box<PreparedUpdate>),
    Transaction(TransactionPayload<'a>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct WriteStatement<'a> {
    text: &'a str,
    parameters_json: &'a str,
    expected_version: Option<u64>,
}

/// Returns JSON that does not depend on the order of the keys in `map`.
pub(super) fn encode_map(map: Map<String, Json>) -> String {
    let mut json = Json::Object(map);
    json.sort_all_objects();
    json.to_string()
}

pub(super) fn encode_result(result: &impl Serialize) -> Result<Bytes> {
    serde_json::to_vec(result)
        .map(Bytes::from)
        .or_else(|error| reject_request(format!("cannot encode the result: {error}")))
}

/// `types` holds the request's `parameter_types` and `typed_results`, if it uses either.
pub(super) fn encode_statement(
    text: &str,
    parameters: Map<String, Json>,
    expected_version: Option<u64>,
    types: Option<(Map<String, Json>, bool)>,
) -> Bytes {
    let statement =
        WriteStatement { text, parameters_json: &encode_map(parameters), expected_version };
    let Some((parameter_types, typed_results)) = types else {
        return PayloadKind::Query.encode_payload(&QueryPayload::Statement(statement));
    };
    let types_json = &encode_map(parameter_types);
    PayloadKind::Query.encode_payload(&QueryPayload::TypedStatement {
        statement,
        types_json,
        typed_results,
    })
}

/// A statement whose parameters are still JSON text, which takes up to a hundredth of their memory.
pub(super) struct StatementRequest<'a> {
    pub(super) text: &'a str,
    pub(super) parameters_json: &'a str,
    pub(super) types_json: &'a str,
    pub(super) typed_results: bool,
    pub(super) expected_version: Option<u64>,
}

/// A parsed statement, with the parameters that it uses.
pub(super) struct BoundStatement<R> {
    pub(super) statement: Arc<Statement>,
    parameters: Map<String, Json>,
    parameter_types: Map<String, Json>,
    _reservations: Vec<R>,
}

impl<R> BoundStatement<R> {
    pub(super) fn get_parameters(&self) -> Parameters<'_> {
        Parameters { values: &self.parameters, types: Some(&self.parameter_types) }
    }
}

impl StatementRequest<'_> {
    /// Parses the statement, and decodes its parameters for a run within `limits`. Each call of
    /// `reserve_bytes` returns the reservation of a part of them.
    pub(super) async fn bind_parameters<R>(
        &self,
        tables: &TableStore,
        limits: Limits,
        reserve_bytes: impl Fn(usize) -> Result<R>,
    ) -> Result<BoundStatement<R>> {
        let statement = ENGINE.prepare(self.text, tables.store().runtime()).await?;
        let (limits, mut reservations) = ((limits, tables.memory()), Vec::new());
        let is_used = |name: &str| ENGINE.may_use_parameter(&statement, name);
        let mut reserve = |byte_count| reserve_bytes(byte_count).map(|it| reservations.push(it));
        let parameters = decode_parameters(self.parameters_json, &is_used, limits, &mut reserve)?;
        let parameter_types = decode_parameters(self.types_json, &is_used, limits, &mut reserve)?;
        Ok(BoundStatement { statement, parameters, parameter_types, _reservations: reservations })
    }

    /// Also returns the parsed statement.
    async fn execute_statement(
        &self,
        graph: &mut Graph<'_>,
    ) -> Result<(QueryOutput, Arc<Statement>)> {
        let transaction = graph.transaction();
        check_expected_version(self.expected_version, transaction)?;
        let (tables, seed) = (transaction.snapshot().tables(), transaction.get_seed());
        let bound =
            self.bind_parameters(tables, Limits::WRITE, |it| transaction.hold_memory(it)).await?;
        let parameters = bound.get_parameters();
        let output =
            ENGINE.execute(&bound.statement, parameters, graph, Limits::WRITE, seed).await?;
        Ok((output, bound.statement))
    }
}

/// Whether `payload`, given without its first byte, holds statements and not the plan of a job.
pub(crate) fn is_statement(payload: &[u8]) -> bool {
    !matches!(
        decode_payload(payload),
        Err(_) | Ok(QueryPayload::Index(..) | QueryPayload::Update(..))
    )
}

/// Decodes the result of [`encode_statement`], given without its first byte.
pub(super) fn decode_statement(payload: &[u8]) -> Result<StatementRequest<'_>> {
    let (statement, types_json, typed_results) = match decode_payload(payload)? {
        QueryPayload::Statement(statement) => (statement, "{}", false),
        QueryPayload::TypedStatement { statement, types_json, typed_results } => {
            (statement, types_json, typed_results)
        }
        _ => return reject_request("the payload is not a statement"),
    };
    Ok(StatementRequest {
        text: statement.text,
        parameters_json: statement.parameters_json,
        types_json,
        typed_results,
        expected_version: statement.expected_version,
    })
}

/// Evaluates a payload of this module, given without its first byte.
#[boxed_future]
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let (mut graph, mut statement) = (Graph::open(transaction).await?, None);
    let result = match decode_payload(&payload)? {
        QueryPayload::Statement(_) | QueryPayload::TypedStatement { .. } => {
            let request = decode_statement(&payload)?;
            let (output, parsed) = request.execute_statement(&mut graph).await?;
            statement = request.expected_version.is_none().then_some(parsed);
            encode_result(&convert_output(output, request.typed_results))
        }
        QueryPayload::Transaction(statements) => {
            let seed = graph.transaction().get_seed();
            encode_result(&statements.run_statements(&mut graph, Limits::WRITE, seed).await?)
        }
        QueryPayload::Index(change_set, index) => {
            let changes = change_set.open_changes(graph.transaction());
            encode_result(&convert_output(index.publish_index(&changes, &mut graph).await?, false))
        }
        QueryPayload::Update(change_set, update) => {
            return update.publish(&change_set.open_changes(transaction), transaction).await;
        }
    };
    let tables = graph.finish().await?;
    if !tables.is_empty() {
        transaction.confirm_inferred_guard();
    }
    attach_statement_details(tables, statement.as_deref(), transaction);
    result
}
