//! Graph queries.
//!
//! A read runs in this process. A write is sent to the committer as text and parameters, and runs
//! there in a transaction: the committer validates its reads and runs it again after a conflict,
//! so clients never see one.

mod api;
mod index;
mod parameter;

use std::sync::{Arc, LazyLock};

pub use api::{QueryRequest, QueryResponse};
use bytes::Bytes;
pub use parameter::Parameter;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction, compute_digest};
use zograph_graph::{Graph, check_expected_version};
pub use zograph_query::split_statements;
use zograph_query::{
    Engine, EngineOptions, Limits, Parameters, QueryOutput, Statement, annotate_list,
};

use crate::history::CommitDetails;
use crate::payload::{PayloadKind, decode_payload};
use crate::write::WriteOptions;
use crate::{CommitKind, Database, Runtime, WriteResponse};

/// A result with more rows is converted to JSON on a blocking thread.
const MAX_INLINE_RESULT_ROWS: usize = 2_048;

/// Shared by all databases of the process, which gives their queries one memory limit.
static ENGINE: LazyLock<Engine> = LazyLock::new(|| Engine::new(EngineOptions::default()));

/// Stored digests depend on the order of the variants and fields.
#[derive(Serialize, Deserialize)]
enum QueryPayload<'a> {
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
struct WriteStatement<'a> {
    text: &'a str,
    parameters_json: &'a str,
    expected_version: Option<u64>,
}

/// The columns, rows and column types of a write, as stored with its commit.
#[derive(Serialize, Deserialize)]
struct StoredResult(
    Vec<String>,
    Vec<Vec<Json>>,
    #[serde(default, skip_serializing_if = "Option::is_none")] Option<Vec<Json>>,
);

fn reject_request<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(ErrorCode::InvalidRequest, message))
}

fn convert_output(output: QueryOutput, typed_results: bool) -> StoredResult {
    let annotate_column = |index: usize| annotate_list(output.rows.iter().map(|row| &row[index]));
    let types = typed_results.then(|| (0..output.columns.len()).map(annotate_column).collect());
    let rows = output.rows.into_iter().map(|row| row.iter().map(|value| value.to_json()).collect());
    StoredResult(output.columns, rows.collect(), types)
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

/// Returns whether the statement `text` writes, or its syntax error.
pub async fn is_write_statement(text: &str, runtime: &Runtime) -> Result<bool> {
    Ok(ENGINE.prepare(text, runtime).await?.is_write())
}

/// Returns whether the statement `text` creates a table, or its syntax error.
pub async fn is_table_creation(text: &str, runtime: &Runtime) -> Result<bool> {
    Ok(ENGINE.prepare(text, runtime).await?.is_table_creation())
}

impl Database {
    /// Runs one statement.
    ///
    /// ```
    /// # #[tokio::main] async fn main() -> zograph::Result<()> {
    /// # let store = zograph::Store::in_memory(zograph::Runtime::system());
    /// # let database = zograph::Database::from_store(store, Default::default()).await?;
    /// use zograph::query::QueryRequest;
    ///
    /// database.query(QueryRequest::new("CREATE NODE TABLE File(path STRING PRIMARY KEY)")).await?;
    /// let request = QueryRequest::new("CREATE (:File {path: $path})").with_parameter("path", "a.py");
    /// database.query(request).await?;
    /// let response = database.query(QueryRequest::new("MATCH (f:File) RETURN f.path")).await?;
    /// assert_eq!(response.rows, [["a.py"]]);
    /// # Ok(()) }
    /// ```
    pub async fn query(&self, request: QueryRequest) -> Result<QueryResponse> {
        let mut typed_names = request.parameter_types.keys();
        if let Some(name) = typed_names.find(|name| !request.parameters.contains_key(*name)) {
            return reject_request(format!(
                "`parameter_types` has {name:?}, but `parameters` does not"
            ));
        }
        let statement = ENGINE.prepare(&request.query, self.store().runtime()).await?;
        if statement.is_write() {
            Box::pin(self.write_query(&statement, request)).await
        } else {
            self.read_query(&statement, &request).await
        }
    }

    async fn read_query(
        &self,
        statement: &Arc<Statement>,
        request: &QueryRequest,
    ) -> Result<QueryResponse> {
        if request.expected_version.is_some() {
            return reject_request("`expected_version` guards a write; a read takes `version`");
        }
        let runtime = self.store().runtime();
        let version =
            self.resolve_version(&request.branch, request.version, request.tag.as_deref()).await?;
        let version = match (version, &request.time) {
            (None, Some(time)) => Some(Box::pin(self.resolve_time(&request.branch, time)).await?),
            (Some(_), Some(_)) => {
                return reject_request("give only one of `version`, `tag` and `time`");
            }
            (version, None) => version,
        };
        let run_statement = |snapshot: Snapshot| async move {
            let version = snapshot.version();
            let mut transaction = Transaction::read_only(snapshot);
            let mut graph = Graph::open(&mut transaction).await?;
            let output = ENGINE.execute(
                statement,
                Parameters { values: &request.parameters, types: Some(&request.parameter_types) },
                &mut graph,
                Limits::READ,
                runtime.generate_u64(),
            );
            Ok((version, output.await?))
        };
        let (version, output) =
            self.get_branch(&request.branch)?.read(version, run_statement).await?;
        let typed_results = request.typed_results;
        let StoredResult(columns, rows, column_types) = match output.rows.len() {
            ..=MAX_INLINE_RESULT_ROWS => convert_output(output, typed_results),
            _ => runtime.run_blocking(move || convert_output(output, typed_results)).await,
        };
        Ok(QueryResponse { version, columns, rows, column_types, write_id: None, replayed: None })
    }

    async fn write_query(
        &self,
        statement: &Statement,
        request: QueryRequest,
    ) -> Result<QueryResponse> {
        let QueryRequest {
            branch,
            query,
            parameters,
            parameter_types,
            typed_results,
            version,
            tag,
            time,
            read_only,
            write_id,
            message,
            expected_version,
        } = request;
        if read_only {
            return reject_request("the statement writes, but the request has `read_only`");
        }
        if version.is_some() || tag.is_some() || time.is_some() {
            return reject_request(
                "a write applies to the latest version, so it takes no `version`, `tag` or `time`; `expected_version` guards it",
            );
        }
        let parameters_json = &encode_map(parameters);
        let body = WriteStatement { text: &query, parameters_json, expected_version };
        // The result of an index is one message, and its job publishes it without types.
        let has_types = typed_results || !parameter_types.is_empty();
        let payload = if has_types && statement.get_new_index().is_none() {
            let types_json = &encode_map(parameter_types);
            let body = QueryPayload::TypedStatement { statement: body, types_json, typed_results };
            PayloadKind::Query.encode_payload(&body)
        } else {
            PayloadKind::Query.encode_payload(&QueryPayload::Statement(body))
        };
        let write_id = Some(write_id.unwrap_or_else(|| self.generate_write_id()));
        let options = WriteOptions {
            branch,
            write_id,
            message,
            digest: compute_digest(&payload),
            ..WriteOptions::default()
        };
        let (receipt, result) = match (
            self.submit_write(options.clone(), payload.clone()).await,
            statement.get_new_index(),
        ) {
            (Err(error), Some(index)) if error.get_details()["needs_job"] == true => {
                self.build_index(index.clone(), expected_version, options, payload).await?
            }
            (outcome, _) => outcome?,
        };
        let WriteResponse { version, write_id, replayed } = receipt;
        let StoredResult(columns, rows, column_types) =
            serde_json::from_slice(&result).map_err(|error| {
                Error::new(
                    ErrorCode::OutcomeUnknown,
                    format!(
                        "version {version} is committed, but its result cannot be decoded: {error}"
                    ),
                )
            })?;
        let column_types =
            column_types.or_else(|| typed_results.then(|| vec![Json::Null; columns.len()]));
        Ok(QueryResponse {
            version,
            columns,
            rows,
            column_types,
            write_id: Some(write_id),
            replayed: Some(replayed),
        })
    }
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
