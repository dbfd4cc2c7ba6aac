//! The S3 operations, each applied to [`Storage`] at its scheduled time.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use hyper::http::Extensions;
use s3s::dto::*;
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};

use super::directory_bucket::{choose_etag, is_directory_bucket};
use super::payload::Payload;
use super::{CHUNK_BYTES, Execution, listing, run_work};
use crate::limits::RateLimiter;
use crate::listener::wait_for_deadline;
use crate::operation::copy_range_header;
use crate::storage::{Attributes, Conditions, Description, Reader, Storage, matches_etag};

const MAX_DELETE_KEYS: usize = 1_000;

type Reply<T> = S3Result<S3Response<T>>;

pub(super) struct Backend {
    pub(super) storage: Arc<Storage>,
    pub(super) limiter: Arc<RateLimiter>,
}

fn get_extension<T: Clone + Send + Sync + 'static>(extensions: &Extensions) -> S3Result<T> {
    let extension = extensions.get().cloned();
    extension.ok_or_else(|| s3_error!(InternalError, "{} is missing", std::any::type_name::<T>()))
}

impl Backend {
    /// Runs `work` now, so that writing a body to disk overlaps the latency.
    async fn prepare_effect<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Storage) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let storage = self.storage.clone();
        run_work(storage.is_on_disk(), move || work(&storage)).await
    }

    /// Runs `work` at the request's effect time.
    async fn apply_effect<T: Send + 'static>(
        &self,
        extensions: &Extensions,
        work: impl FnOnce(&Storage) -> S3Result<T> + Send + 'static,
    ) -> Reply<T> {
        wait_for_deadline(get_extension::<Execution>(extensions)?.effect_time).await;
        self.prepare_effect(work).await.map(S3Response::new)
    }

    /// Returns the bytes of `range`, reading the first chunk now and the others on demand.
    fn build_body(reader: Reader, range: Range<u64>) -> S3Result<StreamingBlob> {
        let get_chunk_range = move |start: u64| start..range.end.min(start + CHUNK_BYTES);
        let first_chunk = reader.read_range(get_chunk_range(range.start))?;
        if range.end - range.start <= CHUNK_BYTES {
            return Ok(Body::from(first_chunk).into());
        }
        let starts = (range.start + CHUNK_BYTES..range.end).step_by(CHUNK_BYTES as usize);
        let later_chunks = stream::iter(starts).then(move |start| {
            let reader = reader.clone();
            run_work(reader.is_on_disk(), move || reader.read_range(get_chunk_range(start)))
        });
        Ok(StreamingBlob::wrap(stream::iter([Ok(first_chunk)]).chain(later_chunks)))
    }
}

/// Evaluates the conditions of a GET or HEAD request in the order of RFC 9110, section 13.2.2.
fn check_read_conditions(
    description: &Description,
    conditions: &Conditions,
    if_modified_since: Option<Timestamp>,
    if_unmodified_since: Option<Timestamp>,
) -> S3Result {
    let modified_time = description.attributes.get_modified_time();
    let is_unchanged = |condition: &Option<ETagCondition>, time: Option<Timestamp>| {
        let etag_result = condition.as_ref().map(|etag| matches_etag(etag, &description.etag));
        etag_result.or(time.map(|time| modified_time <= time))
    };
    if is_unchanged(&conditions.if_match, if_unmodified_since) == Some(false) {
        return Err(s3_error!(PreconditionFailed));
    }
    if is_unchanged(&conditions.if_none_match, if_modified_since) == Some(true) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

/// Builds the headers that GET and HEAD share; `s3s` has a separate type for each.
macro_rules! describe_object {
    ($output:ident, $input:ident, $description:expr) => {{
        let description: &Description = $description;
        let conditions =
            Conditions { if_match: $input.if_match, if_none_match: $input.if_none_match };
        let (modified, unmodified) = ($input.if_modified_since, $input.if_unmodified_since);
        check_read_conditions(description, &conditions, modified, unmodified)?;
        $output {
            accept_ranges: Some("bytes".to_owned()),
            content_length: Some(description.size as i64),
            content_type: description.attributes.content_type.clone(),
            e_tag: Some(ETag::Strong(description.etag.clone())),
            last_modified: Some(description.attributes.get_modified_time()),
            metadata: Some(description.attributes.metadata.iter().cloned().collect()),
            ..$output::default()
        }
    }};
}

#[async_trait::async_trait]
impl S3 for Backend {
    async fn create_bucket(
        &self,
        S3Request { input, extensions, .. }: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        self.apply_effect(&extensions, move |storage| {
            storage.create_bucket(&input.bucket)?;
            Ok(CreateBucketOutput::default())
        })
        .await
    }

    async fn head_bucket(
        &self,
        S3Request { input, extensions, .. }: S3Request<HeadBucketInput>,
    ) -> Reply<HeadBucketOutput> {
        self.apply_effect(&extensions, move |storage| {
            storage.get_bucket(&input.bucket).map(|_| HeadBucketOutput::default())
        })
        .await
    }

    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        self.apply_effect(&request.extensions, |storage| {
            let names =
                storage.list_buckets().into_iter().filter(|name| !is_directory_bucket(name));
            let buckets = names.map(|name| Bucket { name: Some(name), ..Bucket::default() });
            Ok(ListBucketsOutput { buckets: Some(buckets.collect()), ..Default::default() })
        })
        .await
    }

    async fn put_object(
        &self,
        S3Request { input, extensions, .. }: S3Request<PutObjectInput>,
    ) -> Reply<PutObjectOutput> {
        let Payload { bytes, md5 } = get_extension(&extensions)?;
        let bucket = self.storage.get_bucket(&input.bucket)?;
        let conditions = Conditions::for_write(input.if_match, input.if_none_match)?;
        let description = Description {
            size: bytes.len() as u64,
            etag: choose_etag(&input.bucket, hex::encode(md5)),
            attributes: Attributes::new(input.content_type, input.metadata),
        };
        let e_tag = Some(ETag::Strong(description.etag.clone()));
        let staged = self.prepare_effect(move |_| {
            bucket.stage_object(input.key, description, vec![Reader::Memory(bytes)])
        });
        let staged = staged.await?;
        self.apply_effect(&extensions, move |_| {
            staged.publish_object(&conditions)?;
            Ok(PutObjectOutput { e_tag, ..PutObjectOutput::default() })
        })
        .await
    }

    async fn get_object(
        &self,
        S3Request { input, extensions, headers, .. }: S3Request<GetObjectInput>,
    ) -> Reply<GetObjectOutput> {
        let profile = get_extension::<Execution>(&extensions)?.profile;
        let is_first_read_slower = profile.get_parameters().first_reads.is_some();
        let range_header = copy_range_header(&headers);
        self.apply_effect(&extensions, move |storage| {
            let (object, reader) = storage.get_bucket(&input.bucket)?.open_object(&input.key)?;
            let mut output = describe_object!(GetObjectOutput, input, &object.description);
            let size = object.description.size;
            let range = input.range.map(|range| range.check(size)).transpose()?;
            output.content_range = range
                .as_ref()
                .map(|range| format!("bytes {}-{}/{size}", range.start, range.end - 1));
            let range = range.unwrap_or(0..size);
            output.content_length = Some((range.end - range.start) as i64);
            if is_first_read_slower {
                object.record_read(range_header);
            }
            output.body = Some(Self::build_body(reader, range)?);
            Ok(output)
        })
        .await
    }

    async fn head_object(
        &self,
        S3Request { input, extensions, .. }: S3Request<HeadObjectInput>,
    ) -> Reply<HeadObjectOutput> {
        self.apply_effect(&extensions, move |storage| {
            let object = storage.get_bucket(&input.bucket)?.get_object(&input.key)?;
            Ok(describe_object!(HeadObjectOutput, input, &object.description))
        })
        .await
    }

    async fn copy_object(
        &self,
        S3Request { input, extensions, headers, .. }: S3Request<CopyObjectInput>,
    ) -> Reply<CopyObjectOutput> {
        let CopySource::Bucket { bucket: source_bucket, key: source_key, .. } = input.copy_source
        else {
            return Err(s3_error!(NotImplemented, "x-amz-copy-source must be bucket/key"));
        };
        let parse_condition = |name: &str| {
            let value = headers.get(name).map(|value| value.as_bytes());
            let condition = value.map(ETagCondition::parse_http_header).transpose();
            condition.map_err(|error| s3_error!(InvalidArgument, "{name} is invalid: {error}"))
        };
        let conditions =
            Conditions::for_write(parse_condition("if-match")?, parse_condition("if-none-match")?)?;
        self.apply_effect(&extensions, move |storage| {
            let (source, reader) = storage.get_bucket(&source_bucket)?.open_object(&source_key)?;
            let source_conditions = Conditions {
                if_match: input.copy_source_if_match,
                if_none_match: input.copy_source_if_none_match,
            };
            check_read_conditions(
                &source.description,
                &source_conditions,
                input.copy_source_if_modified_since,
                input.copy_source_if_unmodified_since,
            )
            .map_err(|_| s3_error!(PreconditionFailed))?;
            let mut description = source.description.clone();
            description.etag = choose_etag(&input.bucket, description.etag);
            let attributes = Attributes::new(input.content_type, input.metadata);
            description.attributes = match input.metadata_directive {
                Some(directive) if directive.as_str() == MetadataDirective::REPLACE => attributes,
                _ => Attributes { modified_s: attributes.modified_s, ..description.attributes },
            };
            let copy_object_result = Some(CopyObjectResult {
                e_tag: Some(ETag::Strong(description.etag.clone())),
                last_modified: Some(description.attributes.get_modified_time()),
                ..CopyObjectResult::default()
            });
            let bucket = storage.get_bucket(&input.bucket)?;
            bucket
                .stage_object(input.key, description, vec![reader])?
                .publish_object(&conditions)?;
            Ok(CopyObjectOutput { copy_object_result, ..CopyObjectOutput::default() })
        })
        .await
    }

    async fn delete_object(
        &self,
        S3Request { input, extensions, .. }: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        self.apply_effect(&extensions, move |storage| {
            let bucket = storage.get_bucket(&input.bucket)?;
            bucket.delete_object(&input.key, input.if_match)?;
            bucket.sync_keys(&[&input.key])?;
            Ok(DeleteObjectOutput::default())
        })
        .await
    }

    async fn delete_objects(
        &self,
        S3Request { input, extensions, .. }: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let execution: Execution = get_extension(&extensions)?;
        let Delete { objects, quiet } = input.delete;
        if !(1..=MAX_DELETE_KEYS).contains(&objects.len()) {
            let count = objects.len();
            return Err(s3_error!(
                MalformedXML,
                "expected 1 to {MAX_DELETE_KEYS} keys, got {count}"
            ));
        }
        let paths = objects.iter().map(|object| format!("{}/{}", input.bucket, object.key));
        self.limiter.admit_batch_delete(execution.profile, paths.collect())?;
        self.apply_effect(&extensions, move |storage| {
            let bucket = storage.get_bucket(&input.bucket)?;
            let (mut deleted, mut errors) = (Vec::new(), Vec::new());
            for (index, object) in objects.iter().enumerate() {
                let result = if execution.is_partial_delete && index % 2 == 0 {
                    Err(s3_error!(InternalError, "injected partial delete"))
                } else {
                    bucket.delete_object(&object.key, object.e_tag.clone().map(ETagCondition::ETag))
                };
                let key = Some(object.key.clone());
                match result {
                    Ok(()) if quiet == Some(true) => {}
                    Ok(()) => deleted.push(DeletedObject { key, ..DeletedObject::default() }),
                    Err(error) => errors.push(Error {
                        code: Some(error.code().as_str().to_owned()),
                        message: Some(error.message().unwrap_or_default().to_owned()),
                        key,
                        version_id: None,
                    }),
                }
            }
            let keys: Vec<_> = objects.iter().map(|object| object.key.as_str()).collect();
            bucket.sync_keys(&keys)?;
            let (deleted, errors) = (Some(deleted), Some(errors));
            Ok(DeleteObjectsOutput { deleted, errors, request_charged: None })
        })
        .await
    }

    async fn list_objects(
        &self,
        S3Request { input, extensions, .. }: S3Request<ListObjectsInput>,
    ) -> Reply<ListObjectsOutput> {
        self.apply_effect(&extensions, |storage| listing::list_objects(storage, input)).await
    }

    async fn list_objects_v2(
        &self,
        S3Request { input, extensions, .. }: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        self.apply_effect(&extensions, |storage| listing::list_objects_v2(storage, input)).await
    }

    async fn create_multipart_upload(
        &self,
        S3Request { input, extensions, .. }: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        self.apply_effect(&extensions, move |storage| {
            let attributes = Attributes::new(input.content_type, input.metadata);
            let upload_id =
                storage.get_bucket(&input.bucket)?.create_upload(&input.key, attributes);
            Ok(CreateMultipartUploadOutput {
                bucket: Some(input.bucket),
                key: Some(input.key),
                upload_id: Some(upload_id),
                ..CreateMultipartUploadOutput::default()
            })
        })
        .await
    }

    async fn upload_part(
        &self,
        S3Request { input, extensions, .. }: S3Request<UploadPartInput>,
    ) -> Reply<UploadPartOutput> {
        let Payload { bytes, md5 } = get_extension(&extensions)?;
        let bucket = self.storage.get_bucket(&input.bucket)?;
        let (staging_bucket, key) = (bucket.clone(), input.key.clone());
        let part =
            self.prepare_effect(move |_| staging_bucket.stage_part(&key, bytes, md5)).await?;
        self.apply_effect(&extensions, move |_| {
            bucket.add_part(&input.key, &input.upload_id, input.part_number, part)?;
            let e_tag = Some(ETag::Strong(hex::encode(md5)));
            Ok(UploadPartOutput { e_tag, ..UploadPartOutput::default() })
        })
        .await
    }

    async fn complete_multipart_upload(
        &self,
        S3Request { input, extensions, .. }: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let bucket = self.storage.get_bucket(&input.bucket)?;
        let conditions = Conditions::for_write(input.if_match, input.if_none_match)?;
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let (key, upload_id) = (input.key.clone(), input.upload_id.clone());
        let staged =
            run_work(true, move || bucket.assemble_upload(key, &upload_id, &parts)).await?;
        self.apply_effect(&extensions, move |_| {
            let etag = staged.publish_upload(&input.upload_id, &conditions)?;
            Ok(CompleteMultipartUploadOutput {
                bucket: Some(input.bucket),
                key: Some(input.key),
                e_tag: Some(ETag::Strong(etag)),
                ..CompleteMultipartUploadOutput::default()
            })
        })
        .await
    }

    async fn abort_multipart_upload(
        &self,
        S3Request { input, extensions, .. }: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        self.apply_effect(&extensions, move |storage| {
            storage.get_bucket(&input.bucket)?.remove_upload(&input.key, &input.upload_id)?;
            Ok(AbortMultipartUploadOutput::default())
        })
        .await
    }
}
