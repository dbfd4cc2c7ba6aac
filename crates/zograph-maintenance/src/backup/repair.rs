//! Rewrites the objects that identify a backup, if they are lost or damaged.

use std::collections::BTreeSet;

use zograph_commit::format::DatabaseId;
use zograph_commit::maintenance::publication::{
    self, Phase, STATE_KEY, State, hash_content, read_optional_object,
};
use zograph_commit::maintenance::{decode_head_of_any_format, read_marker};
use zograph_commit::{
    BranchName, Error, ErrorCode, MAIN_BRANCH, Result, TOKENS_KEY, register_branch,
};
use zograph_store::{Object, Store, StoreError, boxed_future, decode_object, read_format_version};

use super::last_backup::LastBackup;
use super::{Backup, LAST_BACKUP_KEY, create_refusal, create_written_error, cut};

/// Rewrites the marker of `main`, if its head shows that `destination` is a copy of `source_id`.
pub(super) async fn repair_marker(destination: &Store, source_id: DatabaseId) -> Result<()> {
    let main = BranchName::new(MAIN_BRANCH)?;
    if read_marker(destination, &main).await?.is_none()
        && let Some(object) = read_optional_object(destination, main.head_key()).await?
        && let Ok(head) = decode_head_of_any_format(main.head_key(), &object.bytes)
        && head.database_id.is_copy_of(source_id)
    {
        register_branch(destination, &main, head.database_id).await?;
    }
    Ok(())
}

fn decode_tokens_hash(last_backup: Option<&Object>) -> Option<u128> {
    LastBackup::decode_state(&last_backup?.bytes)?.tokens_hash
}

/// Returns whether tokens with `hash` are missing or were written by a backup. A `state` that is still
/// `Publishing` may not have replaced those of `last_backup`.
pub(super) fn are_tokens_of_backup(
    hash: Option<u128>,
    state: State,
    last_backup: Option<&Object>,
) -> bool {
    let is_publishing = matches!(state.phase, Phase::Publishing { .. });
    [None, state.tokens_hash].contains(&hash)
        || (is_publishing && hash == decode_tokens_hash(last_backup))
}

impl Backup {
    /// The destination is not what a backup has left. This fails unless the cause is damage to its
    /// tokens, and this backup is a rescan.
    pub(super) async fn accept_damaged_tokens(&self) -> Result<()> {
        let tokens = read_optional_object(&self.destination, TOKENS_KEY).await?;
        match tokens.map(|object| read_format_version(TOKENS_KEY, &object.bytes)) {
            Some(Err(StoreError::Damaged { .. })) if self.options.rescan => Ok(()),
            Some(Err(error @ StoreError::Damaged { .. })) => {
                let message =
                    format!("in the destination, {error}; `rescan` (--rescan) replaces it");
                Err(Error::new(ErrorCode::Damaged, message))
            }
            _ => Err(create_written_error()),
        }
    }

    /// Returns the state that this backup replaces. Only a rescan replaces one that is `Publishing`, if a
    /// part is lost. Until then the copy stays `damaged`, so no reader sees the heads of two backups.
    pub(super) async fn complete_previous_backup(&self) -> Result<Option<State>> {
        match publication::complete_publication(&self.destination).await {
            Err(error) if error.code == ErrorCode::Damaged && self.options.rescan => {
                publication::read_state(&self.destination).await
            }
            result => result,
        }
    }

    /// Rewrites the state, unless the heads or the tokens show that the copy has been written to.
    #[boxed_future]
    pub(super) async fn repair_state(&self) -> Result<()> {
        // In this order, because the state of a first backup precedes its heads.
        if self.read_previous_heads(false).await?.is_empty() {
            return Ok(());
        }
        let object = read_optional_object(&self.destination, STATE_KEY).await?;
        let decoded = object.as_ref().map(|it| decode_object::<State>(STATE_KEY, &it.bytes));
        if !matches!(decoded, None | Some(Err(StoreError::Damaged { .. }))) {
            return Ok(());
        }
        let previous = self.read_previous_heads(true).await?;
        if let Some((name, _)) = previous.iter().find(|(_, head)| head.stored.is_none()) {
            return Err(create_refusal(&format!(
                "has lost both {STATE_KEY} and the head of branch {name:?}, and may have commits \
                 of its own"
            )));
        }
        self.check_continuity(&previous, &cut::read_cut(&self.source, 0, &BTreeSet::new()).await?)
            .await?;
        let (tokens_hash, last_backup, (source_tokens, _)) = futures::try_join!(
            self.read_tokens_hash(),
            read_optional_object(&self.destination, LAST_BACKUP_KEY),
            self.source.read_tokens_object(),
        )?;
        let last_hash = decode_tokens_hash(last_backup.as_ref());
        let source_hash = source_tokens.map(|object| hash_content(&object.bytes));
        if ![None, last_hash, source_hash].contains(&tokens_hash) {
            self.accept_damaged_tokens().await?;
        }
        publication::restore_state(&self.destination, object, tokens_hash.or(last_hash)).await
    }
}
