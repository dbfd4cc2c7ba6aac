//! Continues a series of backups that an earlier format has begun.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::format::StoredHead;
use zograph_commit::maintenance::publication::{Phase, complete_publication, read_optional_object};
use zograph_commit::maintenance::{HEADS, decode_head_of_any_format, needs_upgrade};
use zograph_commit::{BranchName, ErrorCode, MAIN_BRANCH, Result};
use zograph_store::{ETag, boxed_future};

use super::{Backup, MAX_CONCURRENT_BRANCHES, create_diverged_error, create_written_error};

impl Backup {
    /// Upgrades the destination if it needs that, unless it has become a database of its own.
    #[boxed_future]
    pub(super) async fn upgrade_destination(&self) -> Result<()> {
        // First, because an interrupted backup may have yet to put the head of `main`.
        let state = match complete_publication(&self.destination).await {
            Err(error) if error.code == ErrorCode::Damaged && self.options.rescan => None,
            state => state?,
        };
        let main = BranchName::new(MAIN_BRANCH)?;
        let object = read_optional_object(&self.destination, main.head_key()).await?;
        if object.is_none_or(|object| !needs_upgrade(&object.bytes)) {
            return Ok(());
        }
        let tokens_hash = self.read_tokens_hash().await?;
        let is_backup = state.map_or(self.options.rescan, |state| {
            state.phase != Phase::Detached && [None, state.tokens_hash].contains(&tokens_hash)
        });
        if !is_backup {
            return Err(create_written_error());
        }
        let checks = stream::iter(HEADS.list_old_names(&self.destination).await?)
            .map(|name| self.check_old_head(name));
        checks.buffer_unordered(MAX_CONCURRENT_BRANCHES).try_collect::<()>().await?;
        self.destination_node.upgrade_database().await.map(drop)
    }

    /// Fails unless the source continues the destination's head of `name`, so that a destination which
    /// is refused stays readable by the release that wrote it.
    async fn check_old_head(&self, name: BranchName) -> Result<()> {
        let key = name.format_old_head_key();
        let object = read_optional_object(&self.destination, &key).await?;
        // The comparison after the upgrade covers a head that is damaged, or has been moved.
        let Some(Ok(old)) = object.map(|it| decode_head_of_any_format(&key, &it.bytes)) else {
            return Ok(());
        };
        let branch = self.source.get_branch(name.as_str())?;
        let is_continued = match branch.read_head().await? {
            Some(new) if new.head.state.position >= old.state.position => {
                match new.head.descends_from(old.sequence, old.epoch) {
                    Some(is_descendant) => is_descendant,
                    None => {
                        let (bytes, etag) = (old.encode(), ETag(String::new()));
                        let old = Arc::new(StoredHead { head: old, etag, bytes });
                        self.compare_logs(name.as_str(), &old, &new).await?
                    }
                }
            }
            _ => false,
        };
        if is_continued { Ok(()) } else { Err(create_diverged_error(name.as_str())) }
    }
}
