//! Queries.

use zograph::query::{QueryRequest, QueryResponse, is_write_statement};

use super::{Caller, Json, JsonResult, OpenApiRouter, Right, routes};

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(run_query))
}

/// Run one statement of the query language.
///
/// A read runs on one snapshot. A statement that writes needs the write right, and is one
/// serializable commit.
#[utoipa::path(post, path = "/v1/query", request_body = QueryRequest,
    responses((status = 200, description = "The rows; a write is durable", body = QueryResponse)))]
async fn run_query(
    caller: Caller,
    Json(mut request): Json<QueryRequest>,
) -> JsonResult<QueryResponse> {
    caller.record_query(&request.query);
    let mut database = caller.authorize_branch(Right::Read, &request.branch)?;
    if !request.read_only && is_write_statement(&request.query, database.store().runtime()).await? {
        database = caller.authorize_write(&request.branch, &mut request.write_id)?;
    }
    Ok(Json(database.query(request).await?))
}
