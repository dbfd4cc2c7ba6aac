//! Checks each head against the database and the history that this process has seen.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use zograph_store::{StoreError, boxed_future, encode_tagged, read_format_version};

use super::HeadTracker;
use crate::context::{BranchScope, Context};
use crate::format::legacy::Seal;
use crate::format::{DatabaseId, Head, StoredHead};
use crate::identity::publication::{Replacement, read_optional_object};
use crate::identity::{Continuity, create_missing_database_error, read_marker};
use crate::name::HEADS;
use crate::retired_names::{INTENT_PREFIX, format_lost_head_key};
use crate::{BranchName, Error, ErrorCode, MAIN_BRANCH, Result};

/// Reads the head of `name` without opening the branch in the node.
pub(crate) fn read_head_once(
    context: &Arc<Context>,
    name: BranchName,
) -> BoxFuture<'static, Result<Option<Arc<StoredHead>>>> {
    let heads = HeadTracker::new(BranchScope::new(context.clone(), name));
    async move { heads.clone().fetch_head(true).await.and_then(|()| heads.get_known_head()) }
        .boxed()
}

/// Reads the ID in the head of `main`; `None` if the store has no database.
pub(crate) async fn read_database_id(context: &Arc<Context>) -> Result<Option<DatabaseId>> {
    let stored = read_head_once(context, BranchName::new(MAIN_BRANCH)?).await?;
    Ok(stored.map(|stored| stored.head.database_id))
}

impl HeadTracker {
    /// Fails once this process has stopped answering for the branch. It makes no request.
    pub(crate) fn check_head_integrity(&self) -> Result<()> {
        let replacement = || self.scope.context.identity.replacement.get();
        self.guard.damage.get().or_else(replacement).cloned().map_or(Ok(()), Err)
    }

    /// Whether a backup has created the database.
    pub(crate) fn is_in_copy(&self) -> bool {
        self.scope.context.identity.get_database_id().is_some_and(|id| id.is_copy())
    }

    pub(crate) fn is_main(&self) -> bool {
        self.scope.name().as_str() == MAIN_BRANCH
    }

    /// The ID for the first head of this name. Only `main` starts a database.
    pub(crate) fn choose_database_id(&self) -> Result<DatabaseId> {
        match self.scope.context.identity.get_database_id() {
            Some(id) => Ok(id),
            None if self.is_main() => Ok(DatabaseId::generate(self.scope.runtime())),
            None => Err(create_missing_database_error()),
        }
    }

    /// Keeps a delayed put of an earlier release from giving this name a second head. It must precede
    /// the name's first head, and follow a read of the head of `main`.
    #[boxed_future]
    pub(crate) async fn seal_unused_old_key(&self) -> Result<()> {
        if !self.scope.context.identity.had_earlier_format.load(Relaxed) {
            return Ok(());
        }
        let key = BranchName::format_key(HEADS.flat_prefix, self.scope.name().as_str());
        let seal = Replacement { key, old_hash: None, bytes: encode_tagged(&Seal { head: None }) };
        if seal.apply(self.scope.store()).await? {
            return Ok(());
        }
        let message =
            format!("{} is a head of an earlier format; run `zograph upgrade` again", seal.key);
        Err(Error::new(ErrorCode::Damaged, message))
    }

    /// Checks a head that the store has held; see [`HeadGuard::record_head`] for `min_sequence`.
    pub(crate) fn verify_head(&self, stored: &StoredHead, min_sequence: u64) -> Result<()> {
        self.check_head_integrity()?;
        let (context, actual_id) = (&self.scope.context, stored.head.database_id);
        let expected_id = *context.identity.database_id.get_or_init(|| {
            context.store.initialize_namespace(|| actual_id.get_key_namespace());
            actual_id
        });
        if actual_id != expected_id {
            let error = self.record_damage(&format!(
                "it belongs to database {actual_id}, and this process opened database {expected_id}"
            ));
            if self.is_main() {
                context.identity.replacement.get_or_init(|| error.clone());
            }
            return Err(error);
        }
        context.identity.had_earlier_format.fetch_or(stored.head.had_earlier_format, Relaxed);
        let continuity = self.guard.record_head(stored, min_sequence);
        if continuity.map_err(|reason| self.record_damage(&reason))? == Continuity::Unknown {
            context.history.remove_branch(self.scope.name().owner());
            context.tables.clear_responses();
        }
        Ok(())
    }

    /// Stops this process from answering for the branch, and returns the error that says why.
    pub(crate) fn record_damage(&self, reason: &str) -> Error {
        let create_error = || {
            let reason = format!(
                "{reason}. The database was deleted, re-created or restored under this process, \
                 which no longer serves branch {:?}; check the store, then restart the process",
                self.scope.name().as_str()
            );
            let error = Error::from(StoreError::damaged(self.scope.name().head_key(), reason));
            tracing::error!(branch = %self.scope.name(), %error, "stopped serving the branch");
            error
        };
        self.guard.damage.get_or_init(create_error).clone()
    }

    /// Describes an object that is only written after this branch's head, if there is one. It
    /// fails if the store no longer holds this process's database.
    #[boxed_future]
    pub(crate) async fn find_head_evidence(&self) -> Result<Option<String>> {
        if !self.is_main() && self.scope.context.identity.get_database_id().is_none() {
            // The keys of the markers depend on the ID, and on the upgrade that this read may run.
            read_database_id(&self.scope.context).await?;
        }
        let marker = read_marker(self.scope.store(), self.scope.name());
        let loss = self.find_loss_in_format_1();
        let (marker, loss, other_evidence) = futures::try_join!(marker, loss, async {
            match self.is_main() {
                true => self.find_database_evidence().await,
                false => read_database_id(&self.scope.context).await.map(|_| None),
            }
        })?;
        let key = self.scope.name().format_marker_key();
        let describe_marker = |id: DatabaseId| match id.is_copy() && self.is_main() {
            true => format!("{key} exists; if the first backup was interrupted, run it again"),
            false => format!("{key} exists"),
        };
        Ok(marker.map(describe_marker).or(loss).or(other_evidence))
    }

    /// Describes the marker that the upgrade has written if this name had lost its head.
    async fn find_loss_in_format_1(&self) -> Result<Option<String>> {
        let database_id = self.scope.context.identity.get_database_id();
        if self.is_main() || database_id.is_some_and(|id| !id.is_upgraded()) {
            return Ok(None);
        }
        let key = format_lost_head_key(self.scope.name().owner());
        let marker = read_optional_object(self.scope.store(), &key).await?;
        Ok(marker.map(|_| format!("{key} exists")))
    }

    /// Covers a database of format 1, which has no markers, and a copy, whose tokens a new database would
    /// not find. Any other intent proves nothing: a committer writes one before its swap can tell that
    /// the database was deleted.
    async fn find_database_evidence(&self) -> Result<Option<String>> {
        if let Some(id) = self.scope.context.identity.get_database_id() {
            return Ok(Some(format!("this process has opened database {id}")));
        }
        let (store, intent_prefix) = (self.scope.store(), self.scope.name().format_intent_prefix());
        let (mut evidence, any_intents) = futures::try_join!(
            HEADS.find_any_key(store),
            store.list_page(INTENT_PREFIX, None, 1).err_into()
        )?;
        if evidence.is_none() && !any_intents.is_empty() {
            let copy_prefix = [INTENT_PREFIX, DatabaseId::SEGMENT_PREFIX].concat();
            evidence = store.list_page(&copy_prefix, None, 1).await?.pop().map(|intent| intent.key);
            if let Some(intent) = store.list_page(&intent_prefix, None, 1).await?.pop()
                && read_format_version(&intent.key, &store.get(&intent.key).await?.bytes) == Ok(1)
            {
                evidence = Some(intent.key);
            }
        }
        Ok(evidence.map(|key| format!("{key} exists")))
    }

    /// Checks the marker that must exist once `head` has a record.
    #[boxed_future]
    pub(crate) async fn verify_marker(&self, head: &Head) -> Result<()> {
        if head.state.position == 0
            || self
                .scope
                .context
                .identity
                .copy_status
                .get_pending_objects()
                .has_head(self.scope.name())
            || read_marker(self.scope.store(), self.scope.name()).await? == Some(head.database_id)
        {
            return Ok(());
        }
        let reason = "it is missing or does not name this database; `zograph upgrade` rewrites it";
        Err(StoreError::damaged(self.scope.name().format_marker_key(), reason).into())
    }
}
