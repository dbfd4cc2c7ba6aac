//! ListObjects, versions 1 and 2.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{
    CommonPrefix, ETag, EncodingType, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input,
    ListObjectsV2Output, Object,
};
use s3s::{S3Result, s3_error};

use super::directory_bucket::{check_listing, is_directory_bucket, select_unordered_page};
use crate::storage::{ListEntry, Storage};

const MAX_PAGE_KEYS: i32 = 1_000;
const ESCAPED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub(super) fn list_objects_v2(
    storage: &Storage,
    input: ListObjectsV2Input,
) -> S3Result<ListObjectsV2Output> {
    if is_directory_bucket(&input.bucket) {
        check_listing(&input)?;
    }
    let token = input.continuation_token.as_deref().map(decode_token).transpose()?;
    let marker = token.or(input.start_after.clone());
    let start_after = input.start_after.map(|key| encode_key(key, &input.encoding_type));
    let ListObjectsV2Input { bucket, prefix, delimiter, encoding_type, max_keys, .. } = input;
    let page_input = ListObjectsInput {
        bucket,
        prefix,
        delimiter,
        encoding_type,
        max_keys,
        marker,
        ..ListObjectsInput::default()
    };
    let (page, last_name) = list_page(storage, page_input)?;
    let key_count =
        page.contents.iter().flatten().count() + page.common_prefixes.iter().flatten().count();
    Ok(ListObjectsV2Output {
        name: page.name,
        prefix: page.prefix,
        delimiter: page.delimiter,
        encoding_type: page.encoding_type,
        max_keys: page.max_keys,
        is_truncated: page.is_truncated,
        contents: page.contents,
        common_prefixes: page.common_prefixes,
        key_count: Some(key_count as i32),
        start_after,
        continuation_token: input.continuation_token,
        next_continuation_token: last_name.map(|name| BASE64_URL_SAFE_NO_PAD.encode(name)),
        request_charged: None,
    })
}

pub(super) fn list_objects(
    storage: &Storage,
    input: ListObjectsInput,
) -> S3Result<ListObjectsOutput> {
    if is_directory_bucket(&input.bucket) {
        return Err(s3_error!(NotImplemented, "a directory bucket supports only ListObjectsV2"));
    }
    let (mut page, last_name) = list_page(storage, input)?;
    page.next_marker = last_name.map(|name| encode_key(name, &page.encoding_type));
    Ok(page)
}

/// Returns one page and, if it is truncated, its last key or common prefix.
fn list_page(
    storage: &Storage,
    input: ListObjectsInput,
) -> S3Result<(ListObjectsOutput, Option<String>)> {
    let max_keys = input.max_keys.unwrap_or(MAX_PAGE_KEYS);
    let limit = usize::try_from(max_keys.min(MAX_PAGE_KEYS))
        .map_err(|_| s3_error!(InvalidArgument, "max-keys must not be negative, got {max_keys}"))?;
    let prefix = input.prefix.unwrap_or_default();
    let (bucket, marker) = (storage.get_bucket(&input.bucket)?, input.marker.as_deref());
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let mut entries = if is_directory_bucket(&input.bucket) {
        select_unordered_page(
            bucket.list_entries(&prefix, delimiter, "", usize::MAX),
            marker,
            limit + 1,
        )
    } else {
        bucket.list_entries(&prefix, delimiter, marker.unwrap_or_default(), limit + 1)
    };
    let has_more = entries.len() > limit;
    entries.truncate(limit);
    let last_name = entries.last().filter(|_| has_more).map(|entry| entry.name.clone());

    let encode_name = |name| encode_key(name, &input.encoding_type);
    let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
    for ListEntry { name, object } in entries {
        match object {
            None => common_prefixes.push(CommonPrefix { prefix: Some(encode_name(name)) }),
            Some(object) => contents.push(Object {
                key: Some(encode_name(name)),
                size: Some(object.description.size as i64),
                e_tag: Some(ETag::Strong(object.description.etag.clone())),
                last_modified: Some(object.description.attributes.get_modified_time()),
                ..Object::default()
            }),
        }
    }
    let page = ListObjectsOutput {
        name: Some(input.bucket),
        prefix: Some(encode_name(prefix)),
        delimiter: input.delimiter.map(encode_name),
        marker: input.marker.map(encode_name),
        encoding_type: input.encoding_type,
        max_keys: Some(max_keys),
        is_truncated: Some(last_name.is_some()),
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        ..ListObjectsOutput::default()
    };
    Ok((page, last_name))
}

fn encode_key(key: String, encoding_type: &Option<EncodingType>) -> String {
    match encoding_type {
        Some(_) => utf8_percent_encode(&key, ESCAPED_CHARACTERS).to_string(),
        None => key,
    }
}

fn decode_token(token: &str) -> S3Result<String> {
    let name = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|name| name.try_into().ok());
    name.ok_or_else(|| s3_error!(InvalidArgument, "continuation-token {token:?} is invalid"))
}
