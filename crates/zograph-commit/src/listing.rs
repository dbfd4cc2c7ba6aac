//! Lists the branches of a database, and opens many of them.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use zograph_store::boxed_future;

use crate::heads::read_head_once;
use crate::identity::publication::Completion;
use crate::name::{HEADS, LIST_PAGE_SIZE, MARKERS, format_intent_prefix};
use crate::name_catalog::NameSelection;
use crate::retired_names::list_retired_names;
use crate::{BranchName, Error, ErrorCode, Node, Result};

/// The branches that an operation on a whole database works on at once. Most of its time is the
/// store's latency.
pub const MAX_CONCURRENT_BRANCHES: usize = 256;
const MAX_OPEN_STATE_BYTES: u64 = 192 << 20;

/// A listing reads at least this many heads at once, since any of them may be of deleted branches.
const MIN_READ_AHEAD_COUNT: usize = 100;
/// Bounds the memory of the branches that an operation on a whole database has open.
pub struct BranchQueue(Semaphore);

impl Default for BranchQueue {
    fn default() -> Self {
        Self(Semaphore::new(MAX_OPEN_STATE_BYTES as usize))
    }
}

impl BranchQueue {
    /// Waits until the state of the branch `name` fits. Until then, `node` may evict that state.
    pub async fn wait_for_memory(&self, node: &Node, name: &str) -> Option<SemaphorePermit<'_>> {
        let measure = async { node.get_branch(name)?.read_state().await };
        // The caller's own read reports an error.
        let byte_count = measure.await.map_or(0, |(_, state)| state.estimate_memory_bytes());
        self.0.acquire_many(byte_count.min(MAX_OPEN_STATE_BYTES) as u32).await.ok()
    }
}

/// A branch that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchInfo {
    pub name: String,
    /// The latest version.
    pub version: u64,
    /// The time of the latest commit.
    pub time_ms: u64,
}

/// A part of the list of branches.
#[derive(Debug, Default)]
pub struct BranchPage {
    pub branches: Vec<BranchInfo>,
    /// The selected name after which the list continues, or `None` at its end. It may be deleted.
    pub last_name: Option<String>,
}

impl Node {
    /// Lists up to `limit` names that have had a head, in key order. They include deleted branches,
    /// and those whose head is lost. It lists the store, so its cost grows with the deleted branches.
    #[boxed_future]
    pub async fn list_branch_names(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<BranchName>> {
        let mut names = self.list_names_with_losses().await?;
        let after = BranchName::format_key("", after.unwrap_or_default());
        names.retain(|(name, _)| name.get_escaped_name() > after.as_str());
        names
            .sort_by(|(left, _), (right, _)| left.get_escaped_name().cmp(right.get_escaped_name()));
        names.dedup();
        Ok(names.into_iter().map(|(name, _)| name).take(limit).collect())
    }

    /// Fails if the store no longer holds this process's database, or has lost the head of an
    /// active name. What such a branch needs of the others is unknown. It reads those heads, or lists
    /// all heads and markers if that takes fewer requests.
    #[boxed_future]
    pub async fn check_heads_exist(&self) -> Result<()> {
        let page_count = 2 * (self.estimate_name_count().await? / LIST_PAGE_SIZE);
        let selection = NameSelection::Active { after: None, limit: page_count };
        if page_count > 0 && self.select_names(selection).await?.len() < page_count {
            return self.list_branches(None, usize::MAX).await.map(drop);
        }
        let names = self.list_names_with_losses().await?;
        match names.into_iter().find_map(|(_, loss)| loss) {
            Some(error) => Err(error),
            None => {
                self.check_database().await?;
                self.check_heads_of_format_1().await
            }
        }
    }

    /// Like [`Self::check_lost_heads`], but makes no request if this node has read a head of a database
    /// that never had format 1.
    pub async fn check_heads_of_format_1(&self) -> Result<()> {
        match self.context.identity.get_database_id() {
            Some(id) if !id.is_upgraded() => Ok(()),
            _ => Box::pin(self.check_lost_heads()).await,
        }
    }

    /// Returns the prefix of the intents of each name that has had a head and has none.
    #[boxed_future]
    pub async fn list_headless_prefixes(&self) -> Result<Vec<String>> {
        self.resolve_namespace().await?;
        let owners = list_retired_names(self.store()).await?.into_keys();
        Ok(owners.map(|it| self.store().resolve_key(&format_intent_prefix(it)).into()).collect())
    }

    /// Lists the names that have a head, and those whose head is lost, with the error.
    async fn list_names_with_losses(&self) -> Result<Vec<(BranchName, Option<Error>)>> {
        self.resolve_namespace().await?;
        if let Completion::Backup(_) | Completion::Missing =
            self.context.identity.copy_status.get_completion()
        {
            // Finds a killed backup, whose new heads may not exist yet.
            self.check_database().await?;
        }
        let pending = self.context.identity.copy_status.get_pending_objects();
        let (mut heads, mut markers) =
            futures::try_join!(HEADS.list_names(self.store()), MARKERS.list_names(self.store()))?;
        heads.extend(pending.list_names());
        let head_keys: BTreeSet<_> = heads.iter().map(BranchName::head_key).collect();
        markers.retain(|name| !head_keys.contains(name.head_key()));
        let mut names: Vec<_> = heads.into_iter().map(|name| (name, None)).collect();
        for name in markers {
            // The head may have been created between the two listings.
            match read_head_once(&self.context, name.clone()).await {
                Ok(stored) => names.extend(stored.map(|_| (name, None))),
                Err(error) if error.code == ErrorCode::Damaged => names.push((name, Some(error))),
                Err(error) => return Err(error),
            }
        }
        Ok(names)
    }

    /// Lists up to `limit` existing branches after `after`; fewer only at the end.
    pub async fn list_branches(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<BranchInfo>> {
        Ok(self.list_branch_page(after, limit, |_| true, None).await?.branches)
    }

    /// Lists up to `limit` existing branches after `after` whose names `is_selected` accepts. The
    /// page ends early once `deadline` has passed.
    pub async fn list_branch_page(
        &self,
        after: Option<&str>,
        limit: usize,
        is_selected: impl Fn(&str) -> bool,
        deadline: Option<Instant>,
    ) -> Result<BranchPage> {
        self.check_heads_of_format_1().await?;
        let (mut after, mut page) = (after.map(str::to_owned), BranchPage::default());
        let mut name_count = limit.saturating_add(1).max(MIN_READ_AHEAD_COUNT);
        loop {
            let selection = NameSelection::Active { after: after.as_deref(), limit: name_count };
            let mut entries = self.select_names(selection).await?;
            after = entries.get(name_count - 1).map(|entry| entry.name.clone());
            entries.retain(|entry| is_selected(&entry.name));
            let mut chunks = entries.chunks(LIST_PAGE_SIZE);
            while let Some(chunk) = chunks.next() {
                let described = try_join_all(chunk.iter().map(|it| self.describe_branch(&it.name)));
                page.branches.extend(described.await?.into_iter().flatten());
                if page.branches.len() > limit {
                    page.branches.truncate(limit);
                    page.last_name = page.branches.last().map(|branch| branch.name.clone());
                    return Ok(page);
                }
                let has_more_names = after.is_some() || chunks.len() > 0;
                if has_more_names && deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                    page.last_name = chunk.last().map(|entry| entry.name.clone());
                    return Ok(page);
                }
            }
            if after.is_none() {
                return Ok(page);
            }
            name_count = name_count.saturating_mul(2);
        }
    }

    async fn describe_branch(&self, name: &str) -> Result<Option<BranchInfo>> {
        let stored = read_head_once(&self.context, BranchName::new(name)?).await?;
        let Some(stored) = stored else { return Ok(None) };
        let state = &stored.head.state;
        let info =
            BranchInfo { name: name.to_string(), version: state.version, time_ms: state.time_ms };
        Ok(state.control.is_live.then_some(info))
    }
}
