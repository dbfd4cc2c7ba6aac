//! Detects that another tool has put an earlier snapshot of the destination back during a backup.
//!
//! Such a snapshot has the database ID and the state that the backup expects, but lacks the objects
//! that it has written since. So each phase ends with a put, and then reads back what it has written:
//! a snapshot that lacks any of that either fails this read, or lacks the put, which the next phase
//! requires. Those puts are a marker before the copy, a marker after it, and the complete state.

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::maintenance::publication::{
    Phase, Replacement, State, check_state, read_optional_object, read_state,
};
use zograph_commit::maintenance::read_marker;
use zograph_commit::{BranchName, Result};
use zograph_store::{Store, encode_object};

use super::{LAST_BACKUP_KEY, MAX_CONCURRENT_HEADS, create_replaced_error};

const PREFIX: &str = "backup-attempts/";

/// The key of the marker of one attempt.
pub(super) struct AttemptMarker(String);

/// The keys sort by the generation that their attempt replaces.
fn format_key_prefix(previous_generation: u64) -> String {
    format!("{PREFIX}{previous_generation:020}-")
}

impl AttemptMarker {
    /// Stores the marker of an attempt that will replace the state `previous`.
    pub(super) async fn put_marker(store: &Store, previous: Option<State>) -> Result<Self> {
        let prefix = format_key_prefix(previous.map_or(0, |state| state.generation));
        let key = format!("{prefix}{:016x}", store.runtime().generate_u64());
        store.put_immutable(&key, encode_object(&())).await?;
        Ok(Self(key))
    }

    pub(super) async fn is_stored(&self, store: &Store) -> Result<bool> {
        Ok(read_optional_object(store, &self.0).await?.is_some())
    }

    /// Fails if the marker is missing, so that a snapshot that was put back stays a valid backup.
    pub(super) async fn check_before_publication(
        &self,
        store: &Store,
        previous: Option<State>,
    ) -> Result<()> {
        if self.is_stored(store).await? {
            return Ok(());
        }
        // A concurrent backup deletes the marker after it has published.
        check_state(store, previous).await?;
        Err(create_replaced_error())
    }

    /// Fails if the marker or a head is missing, unless a later backup has replaced `published`. That
    /// backup has looked for every object, because this attempt has not written `last-backup` yet.
    pub(super) async fn check_after_publication(
        &self,
        store: &Store,
        published: State,
        replacements: Vec<Replacement>,
    ) -> Result<()> {
        let checks = stream::iter(replacements).map(|it| is_replacement_stored(store, it));
        let (has_marker, has_heads) = futures::try_join!(
            self.is_stored(store),
            checks.buffer_unordered(MAX_CONCURRENT_HEADS).try_all(std::future::ready)
        )?;
        if has_marker && has_heads {
            return Ok(());
        }
        match read_state(store).await? {
            Some(state) if state.generation > published.generation => return Ok(()),
            // The first writer of the copy has advanced a head.
            Some(state) if has_marker && state.phase == Phase::Detached => return Ok(()),
            _ => {}
        }
        // The snapshot may now have heads of this attempt, so the next backup must not rely on them.
        store.delete(vec![LAST_BACKUP_KEY.to_owned()]).await?;
        Err(create_replaced_error())
    }
}

/// Returns false if `replacement` is of a head, and `store` lacks that head or its new marker.
async fn is_replacement_stored(store: &Store, replacement: Replacement) -> Result<bool> {
    let Some(name) = BranchName::parse_head_key(&replacement.key) else { return Ok(true) };
    let object = read_optional_object(store, &replacement.key).await?;
    if object.is_none_or(|object| object.bytes != replacement.bytes) {
        return Ok(false);
    }
    Ok(replacement.old_hash.is_some() || read_marker(store, &name).await?.is_some())
}

/// Fails unless `store` has the backup `published` or a later one.
pub(super) async fn check_published_state(store: &Store, published: State) -> Result<()> {
    match read_state(store).await? {
        Some(State { nonce, phase: Phase::Complete | Phase::Detached, .. })
            if nonce == published.nonce =>
        {
            Ok(())
        }
        Some(state) if state.generation > published.generation => Ok(()),
        _ => Err(create_replaced_error()),
    }
}

/// Deletes the markers of the attempts that began before `published`. None can publish any more.
pub(super) async fn delete_attempt_markers(store: &Store, published: State) -> Result<()> {
    let end_key = format_key_prefix(published.generation);
    let keys = store.list(PREFIX).await?.into_iter().map(|object| object.key);
    Ok(store.delete(keys.filter(|key| *key < end_key).collect()).await?)
}
