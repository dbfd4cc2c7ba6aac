//! Tags: named pins that do not expire.

use zograph_commit::{Error, ErrorCode, Pin, PinHolder, Result, validate_write_id};

use super::{CreateTagRequest, DeleteTagRequest, ListTagsRequest, ListTagsResponse, TagInfo};
use crate::{
    Database,
    cursor::{decode_cursor, encode_cursor},
    limits::{DEFAULT_LIST_PAGE_LENGTH, resolve_page_length},
};

const PIN_ID_PREFIX: &str = "tag/";

fn format_pin_id(tag: &str) -> Result<String> {
    zograph_graph::check_name("tag", tag)?;
    Ok(format!("{PIN_ID_PREFIX}{tag}"))
}

fn describe_tag(pin: &Pin) -> TagInfo {
    TagInfo { tag: pin.id[PIN_ID_PREFIX.len()..].to_owned(), version: pin.version }
}

impl Database {
    /// Names a version. Repeating the request is harmless; moving a tag is a conflict.
    pub async fn create_tag(&self, request: CreateTagRequest) -> Result<TagInfo> {
        let CreateTagRequest { branch, tag, version, write_id } = request;
        let write_id = write_id.unwrap_or_else(|| self.generate_write_id());
        validate_write_id(&write_id)?;

        let holder = PinHolder::Tag { write_id };
        let handle = self.get_branch(&branch)?;
        match handle.create_pin(&format_pin_id(&tag)?, version, None, holder.clone()).await {
            Ok((pin, _)) => Ok(describe_tag(&pin)),
            Err(error) if error.code == ErrorCode::Conflict => {
                let pin = self.get_tag_pin(&branch, &tag).await?;
                if version.map_or(pin.holder == holder, |version| version == pin.version) {
                    return Ok(describe_tag(&pin));
                }
                let message = format!("tag {tag:?} already names version {}", pin.version);
                Err(Error::new(ErrorCode::Conflict, message))
            }
            Err(error) => Err(error),
        }
    }

    /// Deletes a tag, after which its version expires like any other.
    pub async fn delete_tag(&self, request: DeleteTagRequest) -> Result<TagInfo> {
        let DeleteTagRequest { branch, tag, expected_version } = request;
        let pin = self.get_tag_pin(&branch, &tag).await?;
        if let Some(expected) = expected_version.filter(|expected| *expected != pin.version) {
            let message = format!(
                "tag {tag:?} names version {}, not expected_version {expected}",
                pin.version
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        self.get_branch(&branch)?.release_pin(&pin).await?;
        Ok(describe_tag(&pin))
    }

    /// Returns a page of a branch's tags. A deleted branch keeps its tags.
    pub async fn list_tags(&self, request: ListTagsRequest) -> Result<ListTagsResponse> {
        let limit = resolve_page_length(request.limit, DEFAULT_LIST_PAGE_LENGTH)?;
        let scope = ("tags", &request.branch);
        let after = decode_cursor::<String>(&scope, request.cursor.as_deref())?;
        let after = after.as_deref();
        let branch = self.get_branch(&request.branch)?;
        let list = branch.read_system_trees(|snapshot| async move {
            snapshot.list_pins(PIN_ID_PREFIX, after, limit + 1).await
        });
        let pins = list.await?;
        let next_cursor = (pins.len() > limit).then(|| encode_cursor(&scope, &pins[limit - 1].id));
        Ok(ListTagsResponse {
            tags: pins.iter().take(limit).map(describe_tag).collect(),
            next_cursor,
        })
    }

    /// Returns the version that a request selects by `version` or by `tag`; `None` is the latest.
    pub async fn resolve_version(
        &self,
        branch: &str,
        version: Option<u64>,
        tag: Option<&str>,
    ) -> Result<Option<u64>> {
        match (version, tag) {
            (version, None) => Ok(version),
            (None, Some(tag)) => Ok(Some(Box::pin(self.get_tag_pin(branch, tag)).await?.version)),
            (Some(_), Some(_)) => {
                Err(Error::new(ErrorCode::InvalidRequest, "give a version or a tag, not both"))
            }
        }
    }

    async fn get_tag_pin(&self, branch: &str, tag: &str) -> Result<Pin> {
        let (id, handle) = (&format_pin_id(tag)?, self.get_branch(branch)?);
        let pin =
            handle.read_system_trees(|snapshot| async move { snapshot.get_pin(id).await }).await?;
        pin.ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("branch {branch:?} has no tag {tag:?}"))
        })
    }
}
