//! Readiness, roles, members, metrics and the OpenAPI document.

use std::sync::atomic::Ordering;

use axum::extract::Request;
use axum::http::{Method, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;
use zograph::maintenance::BranchRequest;
use zograph::{MembersResponse, RolesResponse};
use zograph_commit::{ErrorCode, MAIN_BRANCH};

use super::{ApiError, Caller, Json, JsonResult, OpenApiRouter, Query, Right, routes};
use crate::http::openapi::get_openapi_document;
use crate::metrics;
use crate::service::State;

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(get_readiness))
        .routes(routes!(get_metrics))
        .routes(routes!(get_roles))
        .routes(routes!(list_members))
}

/// Answers the requests that need no token and are never throttled.
pub(crate) fn answer_public_request(state: &State, request: &Request) -> Option<Response> {
    match (request.method(), request.uri().path()) {
        (&Method::GET | &Method::HEAD, "/readyz") => Some(check_readiness(state).into_response()),
        (&Method::GET, "/openapi.json") => Some(Json(get_openapi_document()).into_response()),
        _ => None,
    }
}

/// The answer of a server that accepts requests.
#[derive(Serialize, ToSchema)]
struct Readiness {
    /// The server's release.
    release: &'static str,
}

fn check_readiness(state: &State) -> JsonResult<Readiness> {
    if state.is_shutting_down.load(Ordering::Relaxed) {
        return Err(ApiError::new(ErrorCode::Unavailable, "the server is shutting down"));
    }
    state.database.node().get_branch(MAIN_BRANCH)?.check_head_integrity()?;
    Ok(Json(Readiness { release: env!("CARGO_PKG_VERSION") }))
}

/// Check that the server has opened its database, still serves `main` and is not shutting down.
#[utoipa::path(get, path = "/readyz", security(()),
    responses((status = 200, description = "The server is ready", body = Readiness)))]
async fn get_readiness(caller: Caller) -> JsonResult<Readiness> {
    check_readiness(caller.get_state())
}

/// Get this server's Prometheus metrics. Any valid token may.
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "OpenMetrics text",
    body = String, content_type = "application/openmetrics-text")))]
async fn get_metrics(caller: Caller) -> Result<Response, ApiError> {
    let text = metrics::encode_metrics(caller.get_state())
        .map_err(|_| ApiError::new(ErrorCode::Unavailable, "cannot encode the metrics"))?;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(header::CONTENT_TYPE, content_type)], text).into_response())
}

/// Get the committer of a branch, its standby and its followers.
#[utoipa::path(get, path = "/v1/roles", params(BranchRequest),
    responses((status = 200, description = "The present roles", body = RolesResponse)))]
async fn get_roles(
    caller: Caller,
    Query(request): Query<BranchRequest>,
) -> JsonResult<RolesResponse> {
    let database = caller.authorize_branch(Right::Read, &request.branch)?;
    Ok(Json(database.get_roles(request).await?))
}

/// List the servers of the database, with their zones, releases and cache use.
#[utoipa::path(get, path = "/v1/members",
    responses((status = 200, description = "The servers", body = MembersResponse)))]
async fn list_members(caller: Caller) -> JsonResult<MembersResponse> {
    let database = caller.authorize_branch(Right::Read, MAIN_BRANCH)?;
    Ok(Json(database.list_members().await?))
}
