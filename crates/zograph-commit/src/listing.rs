//! Lists the branches of a database from the heads in its store.

use futures::future::try_join_all;

use crate::format::StoredHead;
use crate::name::HEAD_PREFIX;
use crate::{BranchName, Node, Result};

/// The largest page of a store's listing.
const LIST_PAGE_SIZE: usize = 1000;

/// A branch that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchInfo {
    pub name: String,
    /// The latest version.
    pub version: u64,
    /// The time of the latest commit.
    pub time_ms: u64,
}

impl Node {
    /// Lists up to `limit` names that have a head, including deleted branches, in key order.
    pub async fn list_branch_names(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<BranchName>> {
        let mut start_after = after.map(BranchName::format_head_key);
        let mut names = Vec::new();
        while names.len() < limit {
            let page_size = (limit - names.len()).min(LIST_PAGE_SIZE);
            let mut page =
                self.store().list_page(HEAD_PREFIX, start_after.as_deref(), page_size).await?;
            names.extend(page.iter().filter_map(|object| BranchName::parse_head_key(&object.key)));
            if page.len() < page_size {
                break;
            }
            start_after = page.pop().map(|object| object.key);
        }
        Ok(names)
    }

    /// Lists up to `limit` existing branches after `after`; fewer only at the end.
    pub async fn list_branches(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<BranchInfo>> {
        let mut after = after.map(str::to_owned);
        let mut branches = Vec::new();
        while branches.len() < limit {
            // Read ahead, or a run of deleted branches would cost two round trips each.
            let page_size = (limit - branches.len()).clamp(100, LIST_PAGE_SIZE);
            let names = self.list_branch_names(after.as_deref(), page_size).await?;
            let described = try_join_all(names.iter().map(|name| self.describe_branch(name)));
            branches.extend(described.await?.into_iter().flatten());
            if names.len() < page_size {
                break;
            }
            after = names.last().map(BranchName::to_string);
        }
        branches.truncate(limit);
        Ok(branches)
    }

    async fn describe_branch(&self, name: &BranchName) -> Result<Option<BranchInfo>> {
        let object = self.store().get(name.head_key()).await?;
        let state = StoredHead::decode(name.head_key(), object.bytes, object.etag)?.head.state;
        let info =
            BranchInfo { name: name.to_string(), version: state.version, time_ms: state.time_ms };
        Ok(state.control.is_live.then_some(info))
    }
}
