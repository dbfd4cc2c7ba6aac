//! Tags: named pins that do not expire.

use zograph_commit::{Error, ErrorCode, Pin, PinHolder, Result};
use zograph_store::boxed_future;

use super::{CreateTagRequest, DeleteTagRequest, ListTagsRequest, ListTagsResponse, TagInfo};
use crate::Database;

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
    #[boxed_future]
    pub async fn create_tag(&self, request: CreateTagRequest) -> Result<TagInfo> {
        let CreateTagRequest { branch, tag, version, write_id } = request;
        let id = self.create_change_id(write_id, &("create tag", &tag, version))?;
        let holder = PinHolder::Tag { write_id: id.write_id.clone() };
        let (branch, pin_id) = (self.get_branch(&branch)?, format_pin_id(&tag)?);
        Ok(describe_tag(&branch.create_pin(&id, &pin_id, version, None, holder).await?))
    }

    /// Deletes a tag, after which its version expires like any other.
    #[boxed_future]
    pub async fn delete_tag(&self, request: DeleteTagRequest) -> Result<TagInfo> {
        let DeleteTagRequest { branch, tag, expected_version, write_id } = request;
        let id = self.create_change_id(write_id, &("delete tag", &tag, expected_version))?;
        let (branch, pin_id) = (self.get_branch(&branch)?, format_pin_id(&tag)?);
        Ok(describe_tag(&branch.delete_pin(&id, &pin_id, expected_version).await?))
    }

    /// Returns a page of a branch's tags. A deleted branch keeps its tags.
    #[boxed_future]
    pub async fn list_tags(&self, request: ListTagsRequest) -> Result<ListTagsResponse> {
        let ListTagsRequest { branch, limit, cursor } = request;
        let page = self.list_pin_page("tags", PIN_ID_PREFIX, &branch, limit, cursor.as_deref());
        let (pins, next_cursor) = page.await?;
        Ok(ListTagsResponse { tags: pins.iter().map(describe_tag).collect(), next_cursor })
    }

    /// Returns the version that a request selects by `version` or by `tag`; `None` is the latest.
    #[boxed_future]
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
        self.find_pin(branch, &format_pin_id(tag)?).await?.ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("branch {branch:?} has no tag {tag:?}"))
        })
    }
}
