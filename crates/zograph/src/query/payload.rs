//! The payload of a statement that writes, and its evaluation on the committer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use zograph_commit::{Result, Transaction};
use zograph_graph::{Graph, check_expected_version};
use zograph_query::{Limits, Parameters, QueryOutput};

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

fn encode_result(result: &StoredResult) -> Result<Bytes> {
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

impl WriteStatement<'_> {
    async fn execute_statement(
        &self,
        types: Option<&Map<String, Json>>,
        graph: &mut Graph<'_>,
    ) -> Result<QueryOutput> {
        let transaction = graph.transaction();
        check_expected_version(self.expected_version, transaction)?;
        let (runtime, seed) =
            (transaction.snapshot().tables().store().runtime().clone(), transaction.get_seed());
        let parameters = Parameters { values: &decode_map(self.parameters_json)?, types };
        let statement = ENGINE.prepare(self.text, &runtime).await?;
        ENGINE.execute(&statement, parameters, graph, Limits::WRITE, seed).await
    }
}

/// Evaluates a payload of this module, given without its first byte.
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let mut graph = Graph::open(transaction).await?;
    let (output, typed_results) = match decode_payload(&payload)? {
        QueryPayload::Statement(statement) => {
            (statement.execute_statement(None, &mut graph).await?, false)
        }
        QueryPayload::TypedStatement { statement, types_json, typed_results } => {
            let types = decode_map(types_json)?;
            (statement.execute_statement(Some(&types), &mut graph).await?, typed_results)
        }
        QueryPayload::Index(index) => (Box::pin(index.publish_index(&mut graph)).await?, false),
    };
    let result = convert_output(output, typed_results);
    let tables = graph.finish().await?;
    CommitDetails::new(CommitKind::Commit, tables).attach(transaction);
    encode_result(&result)
}
