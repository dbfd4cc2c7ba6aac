//! Commits, reads, write status, the log and the list of tables.

use zograph::{
    CommitRequest, LogRequest, LogResponse, ReadRequest, ReadResponse, RoutedRead, TablesRequest,
    TablesResponse, WriteReceiptRequest, WriteResponse, WriteStatus, WriteStatusRequest,
};
use zograph_commit::MAIN_BRANCH;

use super::{Caller, Json, JsonResult, OpenApiRouter, Query, Right, routes};
use crate::http::{
    error::ApiError,
    extract::{EncodedJson, JsonBody},
};

/// The field of a [`CommitRequest`] that decides whether it is throttled.
#[derive(serde::Deserialize)]
struct CommitTarget {
    branch: Option<String>,
}

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(commit_mutations))
        .routes(routes!(read_rows))
        .routes(routes!(get_write_status))
        .routes(routes!(get_write_receipt))
        .routes(routes!(get_log))
        .routes(routes!(list_tables))
}

/// Apply mutations in order, as one commit.
#[utoipa::path(post, path = "/v1/commit", request_body = CommitRequest,
    responses((status = 200, description = "The write is durable", body = WriteResponse)))]
async fn commit_mutations(caller: Caller, mut body: JsonBody) -> JsonResult<WriteResponse> {
    // Under overload most commits are refused, and parsing them would take most of the time.
    let mut target = None;
    if caller.get_state().database.node().is_shedding_writes() {
        (target, body) = body.peek_fields().await;
    }
    if let Some(CommitTarget { branch }) = target {
        let name = branch.as_deref().unwrap_or(MAIN_BRANCH);
        let database = caller.authorize_branch(Right::WriteRows, name)?;
        // The encoded payload has about half the size of its JSON.
        database
            .node()
            .get_branch(name)?
            .check_write_capacity(database.author(), body.get_length() / 2)?;
    }
    let mut request: CommitRequest = body.parse_value().await?;
    let database = caller.authorize_row_write(&request.branch, &mut request.write_id)?;
    Ok(Json(database.commit(request).await?))
}

/// Read rows and edges from one snapshot.
#[utoipa::path(post, path = "/v1/read", request_body = ReadRequest,
    responses((status = 200, description = "One result per request", body = ReadResponse)))]
async fn read_rows(
    caller: Caller,
    Json(request): Json<ReadRequest>,
) -> Result<EncodedJson, ApiError> {
    let database = caller.authorize_branch(Right::Read, &request.branch)?;
    Ok(EncodedJson(database.read_json(request).await?))
}

/// Decide whether a write ID is committed.
///
/// After `not_committed` the ID can never commit, so the call needs the `write` or `write_rows` right.
#[utoipa::path(post, path = "/v1/write-status", request_body = WriteStatusRequest,
    responses((status = 200, description = "The final status", body = WriteStatus)))]
async fn get_write_status(
    caller: Caller,
    Json(request): Json<WriteStatusRequest>,
) -> JsonResult<WriteStatus> {
    let database =
        caller.authorize_row_write(&request.branch, &mut Some(request.write_id.clone()))?;
    Ok(Json(database.get_write_status(request).await?))
}

/// Return the receipt of a committed write, or 404.
///
/// It does not fence the ID, so a write that it does not find may still commit.
#[utoipa::path(get, path = "/v1/writes", params(WriteReceiptRequest),
    responses((status = 200, description = "The write is committed", body = WriteResponse)))]
async fn get_write_receipt(
    caller: Caller,
    Query(request): Query<WriteReceiptRequest>,
) -> JsonResult<WriteResponse> {
    let database = caller.authorize_branch(Right::Read, &request.branch)?;
    Ok(Json(request.route_read(&database).await?))
}

/// List the commits of a branch, newest first.
#[utoipa::path(get, path = "/v1/log", params(LogRequest),
    responses((status = 200, description = "One page of commits", body = LogResponse)))]
async fn get_log(caller: Caller, Query(request): Query<LogRequest>) -> JsonResult<LogResponse> {
    let database = caller.authorize_branch(Right::Read, &request.branch)?;
    Ok(Json(request.route_read(&database).await?))
}

/// List the tables of a branch with their schemas and sizes.
#[utoipa::path(get, path = "/v1/tables", params(TablesRequest),
    responses((status = 200, description = "The tables", body = TablesResponse)))]
async fn list_tables(
    caller: Caller,
    Query(request): Query<TablesRequest>,
) -> JsonResult<TablesResponse> {
    let database = caller.authorize_branch(Right::Read, &request.branch)?;
    Ok(Json(request.route_read(&database).await?))
}
