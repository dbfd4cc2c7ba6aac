//! Runs a load in a server: uploads the files in parts, starts the job and follows it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use zograph::load::{
    Input, LoadContent, LoadOptions, LoadProgress, LoadRequest, LoadResponse,
    MAX_SMALL_INDEX_BYTES, PART_BYTES, PartId, Source, UploadId, UploadedInput,
    UploadedLoadRequest, UploadedPart, UploadedParts,
};
use zograph::maintenance::JobProgress;
use zograph::{Error, ErrorCode};
use zograph_store::Runtime;

use crate::client::{Client, append_query};
use crate::commands::maintenance::wait_for_job;

const UPLOAD_CONCURRENCY: usize = 8;
/// How often the load is started again after its server has stopped.
const MAX_JOB_COUNT: usize = 5;

#[derive(Deserialize)]
#[serde(untagged)]
enum LoadReply {
    Committed(LoadResponse),
    Started { job_id: String },
}

pub(super) async fn load_through_server(
    client: &Client,
    request: LoadRequest,
) -> Result<LoadResponse> {
    let LoadRequest {
        branch,
        write_id,
        message,
        metadata,
        expected_version,
        preconditions,
        content,
        progress,
        ..
    } = request;
    let upload = UploadId {
        branch,
        write_id: write_id.unwrap_or_else(|| zograph::generate_write_id(&Runtime::system())),
    };
    let (mut files, options, scip) = match content {
        LoadContent::Tables(inputs, options) => {
            (inputs.into_iter().map(|(table, input)| (Some(table), input)).collect(), options, None)
        }
        LoadContent::Scip(input, options) => {
            (vec![(None, input)], LoadOptions::default(), Some(options))
        }
    };
    progress.start_phase("uploading", files.iter().map(|(_, input)| input.measure_file()).sum());
    let small_index = match &mut files[..] {
        [(None, input)] => read_small_index(input).await?,
        _ => None,
    };
    let inputs = match small_index {
        Some(input) => vec![input],
        None => upload_files(client, &upload, files, &progress).await?,
    };
    let LoadOptions { mode, on_duplicate, create_missing_endpoints, reset_omitted_columns } =
        options;
    let UploadId { branch, write_id } = upload;
    let request = UploadedLoadRequest {
        branch,
        write_id,
        message,
        metadata,
        expected_version,
        preconditions,
        mode,
        on_duplicate,
        create_missing_endpoints,
        reset_omitted_columns,
        scip,
        inputs,
    };
    Ok(run_job(client, &request, &progress).await?)
}

/// Returns `input` as part of the request if it is small, which saves two requests. Otherwise
/// leaves all its bytes in `input`.
async fn read_small_index(input: &mut Input) -> Result<Option<UploadedInput>> {
    let source = std::mem::replace(&mut input.source, Source::Reader(Box::new(std::io::empty())));
    let read_start = move || {
        let (mut reader, mut start) = (open_source(source)?, Vec::new());
        reader.by_ref().take(MAX_SMALL_INDEX_BYTES as u64 + 1).read_to_end(&mut start)?;
        anyhow::Ok((reader, start))
    };
    let result = Runtime::system().run_blocking(read_start).await;
    let (reader, start) = result.with_context(|| format!("cannot read {}", input.name))?;
    if start.len() <= MAX_SMALL_INDEX_BYTES {
        return Ok(Some(UploadedInput::from_content(input.name.clone(), &start)));
    }
    input.source = Source::Reader(Box::new(std::io::Cursor::new(start).chain(reader)));
    Ok(None)
}

fn open_source(source: Source) -> Result<Box<dyn Read + Send>> {
    match source {
        Source::Path(path) => Ok(Box::new(File::open(path)?)),
        Source::Reader(reader) => Ok(reader),
        _ => bail!("only files and streams can be uploaded"),
    }
}

async fn upload_files(
    client: &Client,
    upload: &UploadId,
    files: Vec<(Option<String>, Input)>,
    progress: &LoadProgress,
) -> Result<Vec<UploadedInput>> {
    let stored: UploadedParts = client.get_json("/v1/uploads", upload).await?;
    let uploader = Uploader {
        client,
        path: append_query("/v1/uploads", upload)?,
        stored_part_ids: stored.part_ids.into_iter().collect(),
        progress,
    };
    let mut inputs = Vec::new();
    for (table, Input { name, source, options }) in files {
        let part_ids = uploader
            .upload_source(source)
            .await
            .with_context(|| format!("cannot upload {name}"))?;
        inputs.push(UploadedInput { table, name, part_ids, content: None, options });
    }
    Ok(inputs)
}

struct Uploader<'a> {
    client: &'a Client,
    path: String,
    stored_part_ids: BTreeSet<PartId>,
    progress: &'a LoadProgress,
}

impl Uploader<'_> {
    async fn upload_source(&self, source: Source) -> Result<Vec<PartId>> {
        let runtime = &Runtime::system();
        let reader = runtime.run_blocking(|| open_source(source)).await?;
        let parts = stream::try_unfold(reader, |mut reader| {
            runtime.run_blocking(move || {
                let mut part = Vec::with_capacity(PART_BYTES);
                reader.by_ref().take(PART_BYTES as u64).read_to_end(&mut part)?;
                anyhow::Ok((!part.is_empty()).then(|| (Bytes::from(part), reader)))
            })
        });
        parts
            .map(|part| async { self.upload_part(part?).await })
            .buffered(UPLOAD_CONCURRENCY)
            .try_collect()
            .await
    }

    async fn upload_part(&self, content: Bytes) -> Result<PartId> {
        let (part_id, byte_count) = (PartId::from_content(&content), content.len());
        if !self.stored_part_ids.contains(&part_id) {
            let stored: UploadedPart = self.client.post_bytes(&self.path, content).await?;
            anyhow::ensure!(
                stored.part_id == part_id,
                "part {part_id} was changed on its way to the server"
            );
        }
        self.progress.add_completed(byte_count as u64);
        Ok(part_id)
    }
}

/// Starts the load until the write ID is committed or one of this command's jobs is refused.
async fn run_job(
    client: &Client,
    request: &UploadedLoadRequest,
    progress: &LoadProgress,
) -> Result<LoadResponse, Error> {
    // Such a request may commit without a job, and is then resent and settled like any commit.
    let is_inline = request.inputs.iter().any(|input| input.content.is_some());
    let mut job_count = 0;
    loop {
        // While another job holds the ID, the client resends the request.
        let reply = match is_inline && job_count == 0 {
            true => client.send_write(axum::http::Method::POST, "/v1/loads", request).await,
            false => client.post_json("/v1/loads", request).await,
        };
        let job_id = match reply {
            Ok(LoadReply::Committed(response)) => {
                return Ok(LoadResponse {
                    replayed: response.replayed && job_count == 0,
                    ..response
                });
            }
            Ok(LoadReply::Started { job_id }) => job_id,
            Err(error) if error.code == ErrorCode::WriteInProgress => {
                progress.start_phase("waiting", None);
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                continue;
            }
            // An attempt whose reply was lost may have started a job.
            Err(error)
                if matches!(error.code, ErrorCode::Unavailable | ErrorCode::Throttled)
                    || zograph_server::is_timeout_error(&error) =>
            {
                return Err(create_unknown_outcome_error(request, &error));
            }
            Err(error) => return Err(error),
        };
        job_count += 1;
        let failure = follow_job(client, &job_id, progress).await;
        match failure.map_err(|error| create_unknown_outcome_error(request, &error))? {
            Some(error) if error.code != ErrorCode::Unavailable || job_count >= MAX_JOB_COUNT => {
                return Err(error);
            }
            _ => {}
        }
    }
}

fn create_unknown_outcome_error(request: &UploadedLoadRequest, cause: &Error) -> Error {
    let UploadedLoadRequest { branch, write_id, .. } = request;
    let message = format!("the outcome of load {write_id} on branch {branch} is unknown: {cause}");
    Error::new(ErrorCode::OutcomeUnknown, message)
        .with_details(serde_json::json!({"branch": branch, "write_id": write_id}))
}

/// Returns the job's error, if it failed.
async fn follow_job(
    client: &Client,
    job_id: &str,
    progress: &LoadProgress,
) -> Result<Option<Error>, Error> {
    let report_progress = |job: &JobProgress| {
        progress.start_phase(&job.phase, job.total);
        progress.add_completed(job.completed);
    };
    Ok(wait_for_job(client, job_id, report_progress).await?.error.map(Error::from))
}
