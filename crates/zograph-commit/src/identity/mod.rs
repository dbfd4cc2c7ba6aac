//! Keeps a process to one database, and to one history of each branch.
//!
//! A head is damage if it is missing, of another database, older than one seen before its read
//! started, or not a continuation of the newest one seen. The process then stops answering for the
//! branch. Only a missing head costs a further request. See `journal/database-identity.md`.

mod head_guard;
mod markers;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use zograph_store::{StoreError, read_format_version};
use zograph_table::OwnerId;

use head_guard::Continuity;
pub(crate) use head_guard::HeadGuard;
pub(crate) use markers::agree_on_database_id;
pub use markers::{register_branch, reserve_database_id};

use crate::backup::CopyStatus;
use crate::branch::BranchState;
use crate::format::{DatabaseId, StoredHead};
use crate::name::HEAD_PREFIX;
use crate::node::Context;
use crate::{Branch, BranchName, Error, ErrorCode, MAIN_BRANCH, Node, Result};

/// What a process knows of its database.
#[derive(Default)]
pub(crate) struct Identity {
    /// From the first head seen.
    database_id: OnceLock<DatabaseId>,
    /// Set once `main` belongs to another database, which stops every branch.
    replacement: OnceLock<Error>,
    guards: Mutex<BTreeMap<OwnerId, Arc<HeadGuard>>>,
    pub(crate) copy_status: CopyStatus,
}

impl Identity {
    pub(crate) fn get_database_id(&self) -> Option<DatabaseId> {
        self.database_id.get().copied()
    }

    pub(crate) fn get_guard(&self, name: &BranchName) -> Arc<HeadGuard> {
        self.guards.lock().entry(name.owner()).or_default().clone()
    }
}

/// Drops a guard that has seen no head, so that requests for unused names leave no memory behind.
impl Drop for BranchState {
    fn drop(&mut self) {
        let (guard, mut guards) = (&self.heads.guard, self.context.identity.guards.lock());
        if Arc::strong_count(guard) == 2 && guard.get_sequence() == 0 {
            guards.remove(&self.name.owner());
        }
    }
}

pub(crate) fn create_missing_database_error() -> Error {
    Error::new(ErrorCode::NotFound, "the store has no database")
}

/// Reads the head of `name` without opening the branch in the node.
pub(crate) fn read_head_once(
    context: &Arc<Context>,
    name: BranchName,
) -> BoxFuture<'static, Result<Option<Arc<StoredHead>>>> {
    let branch = Branch::new(context.clone(), name);
    async move { branch.clone().fetch_head(true).await.and_then(|()| branch.get_known_head()) }
        .boxed()
}

/// Reads the ID in the head of `main`; `None` if the store has no database.
pub(crate) async fn read_database_id(context: &Arc<Context>) -> Result<Option<DatabaseId>> {
    let stored = read_head_once(context, BranchName::new(MAIN_BRANCH)?).await?;
    Ok(stored.map(|stored| stored.head.database_id))
}

impl Node {
    /// The ID of the database, once this process has read a head.
    pub fn get_database_id(&self) -> Option<DatabaseId> {
        self.context.identity.get_database_id()
    }

    /// Confirms with one request that the store still holds this process's database. Call it before
    /// changing an object that no head publishes.
    pub async fn check_database(&self) -> Result<DatabaseId> {
        read_database_id(&self.context).await?.ok_or_else(create_missing_database_error)
    }
}

impl Branch {
    /// Fails once this process has stopped answering for the branch. It makes no request.
    pub fn check_head_integrity(&self) -> Result<()> {
        let replacement = || self.0.context.identity.replacement.get();
        self.0.heads.guard.damage.get().or_else(replacement).cloned().map_or(Ok(()), Err)
    }

    /// Whether a backup has created the database.
    pub(crate) fn is_in_copy(&self) -> bool {
        self.0.context.identity.get_database_id().is_some_and(|id| id.is_copy())
    }

    pub(crate) fn is_main(&self) -> bool {
        self.name().as_str() == MAIN_BRANCH
    }

    /// The ID for the first head of this name. Only `main` starts a database.
    pub(crate) fn choose_database_id(&self) -> Result<DatabaseId> {
        match self.0.context.identity.get_database_id() {
            Some(id) => Ok(id),
            None if self.is_main() => Ok(DatabaseId::generate(self.runtime())),
            None => Err(create_missing_database_error()),
        }
    }

    /// Checks a head that the store has held; see [`HeadGuard::record_head`] for `min_sequence`.
    pub(crate) fn verify_head(&self, stored: &StoredHead, min_sequence: u64) -> Result<()> {
        self.check_head_integrity()?;
        let (context, actual_id) = (&self.0.context, stored.head.database_id);
        let expected_id = *context.identity.database_id.get_or_init(|| actual_id);
        if actual_id != expected_id {
            let error = self.record_damage(&format!(
                "it belongs to database {actual_id}, and this process opened database {expected_id}"
            ));
            if self.is_main() {
                context.identity.replacement.get_or_init(|| error.clone());
            }
            return Err(error);
        }
        let continuity = self.0.heads.guard.record_head(stored, min_sequence);
        if continuity.map_err(|reason| self.record_damage(&reason))? == Continuity::Unknown {
            context.history.remove_branch(self.name().owner());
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
                self.name().as_str()
            );
            let error = Error::from(StoreError::damaged(self.name().head_key(), reason));
            tracing::error!(branch = %self.name(), %error, "stopped serving the branch");
            error
        };
        self.0.heads.guard.damage.get_or_init(create_error).clone()
    }

    /// Describes an object that is only written after this branch's head, if there is one. It
    /// fails if the store no longer holds this process's database.
    pub(crate) async fn find_head_evidence(&self) -> Result<Option<String>> {
        let marker = markers::read_marker(self.store(), self.name());
        let (marker, other_evidence) = futures::try_join!(marker, async {
            match self.is_main() {
                true => self.find_database_evidence().await,
                false => read_database_id(&self.0.context).await.map(|_| None),
            }
        })?;
        let key = self.name().format_marker_key();
        let describe_marker = |id: DatabaseId| match id.is_copy() && self.is_main() {
            true => format!("{key} exists; if the first backup was interrupted, run it again"),
            false => format!("{key} exists"),
        };
        Ok(marker.map(describe_marker).or(other_evidence))
    }

    /// Covers a database of format 1, which has no markers. An intent of format 2 proves nothing:
    /// a committer writes one before its swap can tell that the database was deleted.
    async fn find_database_evidence(&self) -> Result<Option<String>> {
        if let Some(id) = self.0.context.identity.get_database_id() {
            return Ok(Some(format!("this process has opened database {id}")));
        }
        let (store, intent_prefix) = (self.store(), self.name().format_intent_prefix());
        let (heads, intents) = futures::try_join!(
            store.list_page(HEAD_PREFIX, None, 1),
            store.list_page(&intent_prefix, None, 1)
        )?;
        let mut evidence = heads.first().filter(|it| BranchName::parse_head_key(&it.key).is_some());
        if let (None, Some(intent)) = (evidence, intents.first())
            && read_format_version(&intent.key, &store.get(&intent.key).await?.bytes) == Ok(1)
        {
            evidence = Some(intent);
        }
        Ok(evidence.map(|object| format!("{} exists", object.key)))
    }
}
