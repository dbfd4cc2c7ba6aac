//! Runs a load in a server: uploads the files in parts, starts the job and follows it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;

use anyhow::{Context, Result, bail};
use axum::http::Method;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use zograph::load::{
    Input, LoadContent, LoadOptions, LoadProgress, LoadRequest, LoadResponse,
    MAX_SMALL_INDEX_BYTES, PART_BYTES, PartId, Source, UploadId, UploadedInput,
    UploadedLoadRequest, UploadedPart, UploadedParts,
};
use zograph::maintenance::JobProgress;
use zograph::{Error, ErrorCode};
use zograph_store::Runtime;

use crate::client::{Client, append_query, build_unknown_outcome};

const UPLOAD_CONCURRENCY: usize = 8;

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
    let report_progress = |job: &JobProgress| {
        progress.start_phase(&job.phase, job.total);
        progress.add_completed(job.completed);
    };
    Ok(client
        .send_write_with_progress(Method::POST, "/v1/loads", &request, report_progress)
        .await?)
}

/// A request of the upload cannot commit the load, so a lost reply leaves no outcome unknown. The
/// exit code after `--timeout-ms` is that of any write.
fn convert_upload_error(upload: &UploadId, mut error: Error) -> Error {
    if error.code == ErrorCode::OutcomeUnknown {
        if zograph_server::is_timeout_error(&error) {
            return build_unknown_outcome(&upload.branch, &upload.write_id, &error);
        }
        error.code = ErrorCode::Unavailable;
    }
    error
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
    let stored = client.get_json::<UploadedParts>("/v1/uploads", upload).await;
    let stored = stored.map_err(|error| convert_upload_error(upload, error))?;
    let uploader = Uploader {
        client,
        upload,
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
    upload: &'a UploadId,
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
            let stored = self.client.post_bytes::<UploadedPart>(&self.path, content).await;
            let stored = stored.map_err(|error| convert_upload_error(self.upload, error))?;
            anyhow::ensure!(
                stored.part_id == part_id,
                "part {part_id} was changed on its way to the server"
            );
        }
        self.progress.add_completed(byte_count as u64);
        Ok(part_id)
    }
}
