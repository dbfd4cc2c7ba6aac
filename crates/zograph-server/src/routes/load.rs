//! Bulk loads from uploaded parts.

use std::sync::{Arc, LazyLock};

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;
use zograph::MemoryClass;
use zograph::load::{
    LoadResources, LoadResponse, UploadId, UploadedLoadRequest, UploadedLoadStart, UploadedPart,
    UploadedParts,
};
use zograph::maintenance::JobAccepted;
use zograph_commit::{Error, ErrorCode};

use super::{ApiError, Caller, Json, JsonResult, OpenApiRouter, Query, Right, routes};
use crate::http::extract::{QueryBesideBody, read_body};

/// A server runs this many loads at once, in up to this much memory each.
const MAX_LOAD_COUNT: usize = 2;
const LOAD_MEMORY_BYTES: usize = 128 << 20;

static LOAD_PERMITS: LazyLock<Arc<Semaphore>> =
    LazyLock::new(|| Semaphore::new(MAX_LOAD_COUNT).into());

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(upload_part, list_uploaded_parts, delete_uploaded_parts))
        .routes(routes!(start_load))
}

/// Store one part of a file, of at most 4 MiB, for a later load.
#[utoipa::path(post, path = "/v1/uploads", params(UploadId),
    request_body(content = Option<String>, content_type = "application/octet-stream"),
    responses((status = 200, description = "The part is durable", body = UploadedPart)))]
async fn upload_part(
    caller: Caller,
    QueryBesideBody(upload): QueryBesideBody<UploadId>,
    body: axum::body::Body,
) -> JsonResult<UploadedPart> {
    let database = caller.authorize_branch(Right::WriteRows, &upload.branch)?;
    let content = read_body(&caller, body).await?;
    Ok(Json(database.upload_part(&upload, content.into()).await?))
}

/// List the stored parts of a load, to resume its upload.
#[utoipa::path(get, path = "/v1/uploads", params(UploadId),
    responses((status = 200, description = "The parts", body = UploadedParts)))]
async fn list_uploaded_parts(
    caller: Caller,
    Query(upload): Query<UploadId>,
) -> JsonResult<UploadedParts> {
    let database = caller.authorize_branch(Right::WriteRows, &upload.branch)?;
    Ok(Json(database.list_uploaded_parts(&upload).await?))
}

/// Delete the stored parts of a load that will not be run.
#[utoipa::path(delete, path = "/v1/uploads", params(UploadId),
    responses((status = 204, description = "The parts are deleted")))]
async fn delete_uploaded_parts(
    caller: Caller,
    Query(upload): Query<UploadId>,
) -> Result<StatusCode, ApiError> {
    let database = caller.authorize_branch(Right::WriteRows, &upload.branch)?;
    database.delete_uploaded_parts(&upload).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Load uploaded files as one commit.
///
/// A SCIP index of a few files is committed at once. Any other load is a job. If the job fails because its server stopped, send the same request to any server.
#[utoipa::path(post, path = "/v1/loads", request_body = UploadedLoadRequest,
    responses((status = 202, description = "The load runs as a job", body = JobAccepted),
        (status = 200, description = "The load has committed, now or before", body = LoadResponse)))]
async fn start_load(
    caller: Caller,
    Json(request): Json<UploadedLoadRequest>,
) -> Result<Response, ApiError> {
    let database =
        caller.authorize_row_write(&request.branch, &mut Some(request.write_id.clone()))?;
    let memory = database.node().tables().memory();
    if let Some(import) = database.open_small_import(&request).await?
        && let Some(response) = import.commit_import().await?
    {
        return Ok(Json(response).into_response());
    }
    let permit = LOAD_PERMITS.clone().try_acquire_owned().map_err(|_| {
        ApiError::new(
            ErrorCode::Throttled,
            format!("this server is running {MAX_LOAD_COUNT} loads"),
        )
    })?;
    // `DecodeMemory` relies on the loads' buffers leaving it two thirds of the class.
    let max_job_bytes = memory.get_max_bytes(MemoryClass::Job);
    let memory_bytes = LOAD_MEMORY_BYTES.min(max_job_bytes / 3 / MAX_LOAD_COUNT);
    let reservation = memory.try_reserve(MemoryClass::Job, memory_bytes).map_err(Error::from)?;
    let load = match database.start_uploaded_load(request).await? {
        UploadedLoadStart::Replayed(response) => return Ok(Json(response).into_response()),
        UploadedLoadStart::Started(load) => load,
    };
    let job_id = load.format_job_id();
    // The other half of the threads remains for commits and reads.
    let server_thread_count = tokio::runtime::Handle::current().metrics().num_workers();
    let defaults = LoadResources::default();
    let resources = LoadResources {
        thread_count: server_thread_count / 2,
        memory_bytes,
        decode_memory_bytes: defaults.decode_memory_bytes.min(max_job_bytes),
        ..defaults
    };
    let run_load = async move {
        let job_id = load.format_job_id();
        match load.run_load(resources).await {
            Ok(response) => tracing::info!(%job_id, version = response.version, "load committed"),
            Err(error) => tracing::warn!(%job_id, code = ?error.code, "load failed"),
        }
        drop((permit, reservation));
    };
    database.store().runtime().spawn(run_load).detach();
    Ok((StatusCode::ACCEPTED, Json(JobAccepted { job_id })).into_response())
}
