//! The payload of a statement that writes, and its evaluation on the committer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use zograph_commit::{Result, Transaction};
use zograph_graph::{Graph, check_expected_version};
use zograph_query::{Limits, Parameters, QueryOutput};

use super::update::PreparedUpdate;
use super::{ENGINE, StoredResult, convert_output, index, reject_request};
use crate::CommitKind;
use crate::history::CommitDetails;
use crate::payload::{PayloadKind, decode_payload};

/// Stored digests depend on the order of the variants and fields.
#[derive(Serialize, Deserialize)]
pub(super) enum QueryPayload<'a> {
    Statement(#[serde(borrow)] WriteStatement<'a>),
    Index(Box<index::BuiltIndex>),
    /// Only for a request with types, so that the others keep their digests and older committers
    /// can decode them.
    TypedStatement {
        statement: WriteStatement<'a>,
        types_json: &'a str,
        typed_results: bool,
    },
    Update(Box<PreparedUpdate>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct WriteStatement<'a> {
    text: &'a str,
    parameters_json: &'a str,
    expected_version: Option<u64>,
}

/// Returns JSON that does not depend on the order of the keys in `map`.
fn encode_map(map: Map<String, Json>) -> String {
    let mut json = Json::Object(map);
    json.sort_all_objects();
    json.to_string()
}

fn decode_map(json: &str) -> Result<Map<String, Json>> {
    serde_json::from_str(json)
        .or_else(|error| reject_request(format!("invalid parameters: {error}")))
}

pub(super) fn encode_result(result: &StoredResult) -> Result<Bytes> {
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

/// A decoded statement.
pub(super) struct StatementRequest {
    pub(super) text: String,
    parameters: Map<String, Json>,
    parameter_types: Option<Map<String, Json>>,
    pub(super) typed_results: bool,
    pub(super) expected_version: Option<u64>,
}

impl StatementRequest {
    pub(super) fn get_parameters(&self) -> Parameters<'_> {
        Parameters { values: &self.parameters, types: self.parameter_types.as_ref() }
    }

    async fn execute_statement(&self, graph: &mut Graph<'_>) -> Result<QueryOutput> {
        let transaction = graph.transaction();
        check_expected_version(self.expected_version, transaction)?;
        let runtime = transaction.snapshot().tables().store().runtime();
        let (statement, seed) =
            (ENGINE.prepare(&self.text, runtime).await?, transaction.get_seed());
        ENGINE.execute(&statement, self.get_parameters(), graph, Limits::WRITE, seed).await
    }
}

/// Decodes the result of [`encode_statement`], given without its first byte.
pub(super) fn decode_statement(payload: &[u8]) -> Result<StatementRequest> {
    let (statement, types_json, typed_results) = match decode_payload(payload)? {
        QueryPayload::Statement(statement) => (statement, None, false),
        QueryPayload::TypedStatement { statement, types_json, typed_results } => {
            (statement, Some(types_json), typed_results)
        }
        _ => return reject_request("the payload is not a statement"),
    };
    Ok(StatementRequest {
        text: statement.text.to_owned(),
        parameters: decode_map(statement.parameters_json)?,
        parameter_types: types_json.map(decode_map).transpose()?,
        typed_results,
        expected_version: statement.expected_version,
    })
}

/// Evaluates a payload of this module, given without its first byte.
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let mut graph = Graph::open(transaction).await?;
    let (output, typed_results) = match decode_payload(&payload)? {
        QueryPayload::Statement(_) | QueryPayload::TypedStatement { .. } => {
            let request = decode_statement(&payload)?;
            (request.execute_statement(&mut graph).await?, request.typed_results)
        }
        QueryPayload::Index(index) => (Box::pin(index.publish_index(&mut graph)).await?, false),
        QueryPayload::Update(update) => return Box::pin(update.publish(transaction)).await,
    };
    let result = convert_output(output, typed_results);
    let tables = graph.finish().await?;
    if !tables.is_empty() {
        transaction.confirm_inferred_guard();
    }
    CommitDetails::new(CommitKind::Commit, tables).attach(transaction);
    encode_result(&result)
}
