//! What the destination holds before a backup, and whether the source may replace it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::format::{CheckpointRef, NameEntry, StoredHead};
use zograph_commit::maintenance::publication::{hash_content, read_optional_object};
use zograph_commit::maintenance::{HEADS, MARKERS, NameSelection, read_marker};
use zograph_commit::{BranchName, Error, ErrorCode, MAIN_BRANCH, Result};
use zograph_store::{StoreError, boxed_future};

use super::cut::Cut;
use super::{
    Backup, MAX_CONCURRENT_BRANCHES, MAX_CONCURRENT_HEADS, create_diverged_error, create_refusal,
    create_replaced_error,
};
use crate::collection::Roots;

/// The head of a name that the destination has had.
pub(super) struct PreviousHead {
    /// `None` if the head is lost.
    pub(super) content_hash: Option<u128>,
    /// `None` if the head is lost or damaged.
    pub(super) stored: Option<Arc<StoredHead>>,
}

pub(super) type PreviousHeads = BTreeMap<String, PreviousHead>;

/// The checkpoint of each branch before which the destination has all that the source's head reaches.
pub(super) type CopiedCheckpoints = BTreeMap<String, CheckpointRef>;

impl Backup {
    /// Reads the heads of all names. Before the first backup, only `main` has a marker, which reserves
    /// the database's ID.
    #[boxed_future]
    pub(super) async fn read_previous_heads(&self, has_backup: bool) -> Result<PreviousHeads> {
        let store = &self.destination;
        let (mut names, markers) =
            futures::try_join!(HEADS.list_names(store), MARKERS.list_names(store))?;
        names.extend(markers.into_iter().filter(|_| has_backup));
        self.read_named_heads(names.iter().map(ToString::to_string).collect()).await
    }

    /// Like [`read_previous_heads`](Self::read_previous_heads), without the names that have been inactive
    /// since `copied_position`. Also returns whether the source may have given up a name since then.
    #[boxed_future]
    pub(super) async fn read_changed_heads(
        &self,
        has_backup: bool,
        copied_position: u64,
        cut: &Cut,
    ) -> Result<(PreviousHeads, bool)> {
        let entries = match copied_position {
            0 => None,
            position => self.source.read_catalog(NameSelection::ChangedAfter(position)).await?,
        };
        let Some(entries) = entries else {
            return Ok((self.read_previous_heads(has_backup).await?, true));
        };
        let find_missing_head = |entry: NameEntry| async move {
            let is_missing = !cut.contains_key(&entry.name)
                && self.source.get_branch(&entry.name)?.read_head().await?.is_none();
            Ok::<_, Error>(is_missing.then_some(entry.name))
        };
        let names =
            stream::iter(entries).map(find_missing_head).buffer_unordered(MAX_CONCURRENT_HEADS);
        let mut names =
            BTreeSet::from_iter(names.try_collect::<Vec<_>>().await?.into_iter().flatten());
        let has_retired_names = !names.is_empty();
        names.extend(cut.keys().cloned());
        Ok((self.read_named_heads(names).await?, has_retired_names))
    }

    /// Omits those of `names` that have neither a head nor a marker.
    async fn read_named_heads(&self, names: BTreeSet<String>) -> Result<PreviousHeads> {
        let read_head = |text: String| async move {
            let name = BranchName::new(&text)?;
            let previous = self.read_previous_head(&name).await?;
            let is_used = previous.content_hash.is_some()
                || read_optional_object(&self.destination, &name.format_marker_key())
                    .await?
                    .is_some();
            Ok::<_, Error>(is_used.then_some((text, previous)))
        };
        let heads = stream::iter(names).map(read_head).buffer_unordered(MAX_CONCURRENT_HEADS);
        Ok(heads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    pub(super) async fn read_previous_head(&self, name: &BranchName) -> Result<PreviousHead> {
        let object = read_optional_object(&self.destination, name.head_key()).await?;
        let content_hash = object.as_ref().map(|object| hash_content(&object.bytes));
        let stored = object.map(|it| StoredHead::decode(name.head_key(), it.bytes, it.etag));
        let stored = match stored.transpose() {
            Err(StoreError::Damaged { .. }) => None,
            stored => stored?.map(Arc::new),
        };
        Ok(PreviousHead { content_hash, stored })
    }

    /// Fails if another database has the head of `main`. A process that found the destination empty
    /// creates that head without a swap of the state, and no publication replaces it.
    ///
    /// It also fails if the destination has been emptied since `copy_id` was reserved in the marker
    /// of `main`, which no publication writes.
    #[boxed_future]
    pub(super) async fn check_destination_id(&self) -> Result<()> {
        let main = BranchName::new(MAIN_BRANCH)?;
        let object = read_optional_object(&self.destination, main.head_key()).await?;
        let reserved_id = read_marker(&self.destination, &main).await?;
        match object.map(|it| StoredHead::decode(main.head_key(), it.bytes, it.etag)) {
            Some(Ok(stored)) if stored.head.database_id != self.copy_id => Err(create_refusal(
                "holds another database, which was created during this backup, and may have some \
                 of this backup's branches",
            )),
            _ if reserved_id != Some(self.copy_id) => Err(create_replaced_error()),
            _ => Ok(()),
        }
    }

    /// Fails unless `cut` continues every head of the destination. A source that was restored by
    /// another tool keeps its ID, and may lack what the backup has.
    pub(super) async fn check_continuity(
        &self,
        previous: &PreviousHeads,
        cut: &Cut,
    ) -> Result<CopiedCheckpoints> {
        let check_branch = |name: String| async move {
            let checkpoint = self.check_branch(&name, &previous[&name], cut.get(&name)).await?;
            Ok::<_, Error>(checkpoint.map(|checkpoint| (name, checkpoint)))
        };
        let checks = stream::iter(previous.keys().cloned()).map(check_branch);
        let checks = checks.buffer_unordered(MAX_CONCURRENT_BRANCHES);
        checks.try_filter_map(|entry| std::future::ready(Ok(entry))).try_collect().await
    }

    /// Returns the branch's entry of [`CopiedCheckpoints`].
    async fn check_branch(
        &self,
        name: &str,
        previous: &PreviousHead,
        new: Option<&Arc<StoredHead>>,
    ) -> Result<Option<CheckpointRef>> {
        let create_error = || create_diverged_error(name);
        let new_stored = new.ok_or_else(create_error)?;
        let Some(old_stored) = &previous.stored else {
            let message = format!(
                "the head of branch {name:?} in the destination is missing or damaged, so its \
                 history cannot be compared with the source's; `rescan` (--rescan) replaces it"
            );
            let error = Error::new(ErrorCode::Damaged, message);
            return if self.options.rescan { Ok(None) } else { Err(error) };
        };
        let (old, new) = (&old_stored.head, &new_stored.head);
        // An earlier release drops this hint when it copies a head.
        let mut copy = new.to_copy(self.copy_id);
        copy.publication = old.publication;
        let has_advanced = old.database_id == self.copy_id
            && new.state.position >= old.state.position
            && new.state.version >= old.state.version
            && (new.sequence > old.sequence || copy == *old);
        match new.descends_from(old.sequence, old.epoch) {
            Some(true) if has_advanced => Ok(old.state.control.checkpoint),
            // Only the last commit may be left to compare, and checkpoints after it can differ.
            None if has_advanced && self.compare_logs(name, old_stored, new_stored).await? => {
                Ok(None)
            }
            _ => Err(create_error()),
        }
    }

    /// Whether the source's log at `new` continues the destination's at `old`.
    pub(super) async fn compare_logs(
        &self,
        name: &str,
        old: &Arc<StoredHead>,
        new: &Arc<StoredHead>,
    ) -> Result<bool> {
        let roots = Roots::load(&self.source.get_branch(name)?, new.clone()).await?;
        if !roots.continues_head(&old.head).await? {
            return Ok(false);
        }
        let compare = async {
            let branch = self.destination_node.get_branch(name)?;
            let (old_roots, version) =
                (Roots::load(&branch, old.clone()).await?, old.head.state.version);
            // Commit times alone do not differ between two histories whose clock stood still.
            let entry = old_roots.find_log_entry(version).await?;
            let position = entry.as_ref().map_or(0, |it| it.position);
            Ok::<_, Error>(
                entry == roots.find_log_entry(version).await?
                    && roots.has_records_of(&old_roots, position).await?
                    && roots.explains_settings_of(&old_roots, position).await?,
            )
        };
        match compare.await {
            // This backup may be the repair. A copy of a damaged source fails later.
            Err(error) if error.code == ErrorCode::Damaged => Ok(true),
            result => result,
        }
    }
}
