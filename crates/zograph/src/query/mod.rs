//! Graph queries.
//!
//! A read runs in this process. A write is sent to the committer as text and parameters, and runs
//! there in a transaction: the committer validates its reads and runs it again after a conflict,
//! so clients never see one.

mod api;
mod index;

use std::sync::{Arc, LazyLock};

pub use api::{QueryRequest, QueryResponse};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction, compute_digest};
use zograph_graph::{Graph, check_expected_version};
pub use zograph_query::split_statements;
use zograph_query::{Engine, EngineOptions, Limits, QueryOutput, Statement};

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
    Statement { text: &'a str, parameters_json: &'a str, expected_version: Option<u64> },
    Index(Box<index::BuiltIndex>),
}

/// The columns and rows of a write, as stored with its commit.
type StoredResult = (Vec<String>, Vec<Vec<Json>>);

fn reject_request<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::new(ErrorCode::InvalidRequest, message))
}

fn convert_output(output: QueryOutput) -> StoredResult {
    let rows = output.rows.into_iter().map(|row| row.iter().map(|value| value.to_json()).collect());
    (output.columns, rows.collect())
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
                &request.parameters,
                &mut graph,
                Limits::READ,
                runtime.generate_u64(),
            );
            Ok((version, output.await?))
        };
        let (version, output) =
            self.get_branch(&request.branch)?.read(version, run_statement).await?;
        let (columns, rows) = match output.rows.len() {
            ..=MAX_INLINE_RESULT_ROWS => convert_output(output),
            _ => runtime.run_blocking(move || convert_output(output)).await,
        };
        Ok(QueryResponse { version, columns, rows, write_id: None, replayed: None })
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
        let mut parameters = Json::Object(parameters);
        parameters.sort_all_objects();
        let body = QueryPayload::Statement {
            text: &query,
            parameters_json: &parameters.to_string(),
            expected_version,
        };
        let payload = PayloadKind::Query.encode_payload(&body);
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
        let (columns, rows): StoredResult = serde_json::from_slice(&result).map_err(|error| {
            Error::new(
                ErrorCode::OutcomeUnknown,
                format!(
                    "version {version} is committed, but its result cannot be decoded: {error}"
                ),
            )
        })?;
        Ok(QueryResponse {
            version,
            columns,
            rows,
            write_id: Some(write_id),
            replayed: Some(replayed),
        })
    }
}

/// Evaluates a payload of this module, given without its first byte.
pub(crate) async fn evaluate(payload: Bytes, transaction: &mut Transaction) -> Result<Bytes> {
    let (runtime, seed) =
        (transaction.snapshot().tables().store().runtime().clone(), transaction.get_seed());
    let mut graph = Graph::open(transaction).await?;
    let result = match decode_payload(&payload)? {
        QueryPayload::Statement { text, parameters_json, expected_version } => {
            check_expected_version(expected_version, graph.transaction())?;
            let parameters = serde_json::from_str(parameters_json)
                .or_else(|error| reject_request(format!("invalid `parameters`: {error}")))?;
            let statement = ENGINE.prepare(text, &runtime).await?;
            convert_output(
                ENGINE.execute(&statement, &parameters, &mut graph, Limits::WRITE, seed).await?,
            )
        }
        QueryPayload::Index(index) => {
            convert_output(Box::pin(index.publish_index(&mut graph)).await?)
        }
    };
    let tables = graph.finish().await?;
    CommitDetails::new(CommitKind::Commit, tables).attach(transaction);
    encode_result(&result)
}
