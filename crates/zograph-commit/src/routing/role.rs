//! Whether this process is, or is becoming, the committer of a branch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::timeout;

use super::Router;
use crate::committer::Committer;
use crate::format::{Epoch, StoredHead};
use crate::observable::Observable;

/// After this time a process exits without releasing its role, and another takes it over.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// After this time an exiting process leaves the entry of a deleted branch to the next collection.
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
enum LocalRole {
    #[default]
    None,
    Acquiring(Epoch),
    Committer(Arc<Committer>),
}

#[derive(Default)]
pub(crate) struct RoleSlot {
    role: Observable<LocalRole>,
    won_count: AtomicU64,
    /// Shared by the task of each epoch, until that has updated the catalog.
    pub(super) epoch_tasks: Arc<tokio::sync::RwLock<()>>,
}

impl LocalRole {
    fn get_committer(&self) -> Option<Arc<Committer>> {
        match self {
            Self::Committer(committer) => (!committer.has_ended()).then(|| committer.clone()),
            Self::None | Self::Acquiring(_) => None,
        }
    }
}

impl RoleSlot {
    pub(crate) fn get_committer(&self) -> Option<Arc<Committer>> {
        self.role.borrow().get_committer()
    }

    /// Whether this process is the committer, or is trying to become it.
    pub(crate) fn is_claimed(&self) -> bool {
        !matches!(*self.role.borrow(), LocalRole::None)
    }

    /// The local committer of `epoch`. It waits if this process is acquiring that epoch, because
    /// others may see the swap before its response arrives.
    pub(crate) async fn find_committer(&self, epoch: Epoch) -> Option<Arc<Committer>> {
        let is_settled =
            |role: &LocalRole| !matches!(role, LocalRole::Acquiring(own) if *own == epoch);
        let committer = self.role.wait_for(is_settled).await.get_committer();
        committer.filter(|committer| committer.get_epoch() == epoch)
    }

    /// Reserves the slot for `epoch`, unless another acquisition is in progress.
    pub(super) fn begin_acquisition(&self, epoch: Epoch) -> bool {
        self.role.send_if_modified(|role| {
            let is_free = match role {
                LocalRole::None => true,
                LocalRole::Acquiring(_) => false,
                LocalRole::Committer(committer) => committer.get_epoch().sequence < epoch.sequence,
            };
            if is_free {
                *role = LocalRole::Acquiring(epoch);
            }
            is_free
        })
    }

    pub(super) async fn wait_for_acquisition(&self) {
        drop(self.role.wait_for(|role| !matches!(role, LocalRole::Acquiring(_))).await);
    }

    /// The number of epochs that this process has won.
    pub(super) fn get_won_count(&self) -> u64 {
        self.won_count.load(Ordering::Relaxed)
    }

    pub(crate) fn install_committer(&self, committer: Arc<Committer>) {
        self.won_count.fetch_add(1, Ordering::Relaxed);
        self.role.send_replace(LocalRole::Committer(committer));
    }

    /// Empties the slot if it belongs to `epoch`.
    pub(crate) fn clear_epoch(&self, epoch: Epoch) {
        self.role.send_if_modified(|role| {
            let is_owner = match role {
                LocalRole::None => false,
                LocalRole::Acquiring(own) => *own == epoch,
                LocalRole::Committer(committer) => committer.get_epoch() == epoch,
            };
            if is_owner {
                *role = LocalRole::None;
            }
            is_owner
        });
    }
}

impl Router {
    /// If this process is the committer of a deleted branch, ends that epoch and waits for its update of
    /// the catalog, which may need the role of `main`.
    pub(crate) async fn finish_deletion(&self) {
        let is_deleted = |stored: Arc<StoredHead>| {
            !stored.head.state.control.is_live && stored.head.state.position > 0
        };
        if self.role.get_won_count() > 0 && self.heads.get_latest().is_some_and(is_deleted) {
            self.role.get_committer().inspect(|committer| committer.wake_maintenance());
            drop(timeout(DELETION_TIMEOUT, self.role.epoch_tasks.write()).await);
        }
    }

    /// Waits until the local committer, which has seen the node's shutdown flag, has ended.
    pub(crate) async fn release_role(&self) {
        let role = &self.role;
        let release = async {
            role.wait_for_acquisition().await;
            if let Some(committer) = role.get_committer() {
                committer.wake_maintenance();
                committer.wait_for_end().await;
            }
        };
        if timeout(RELEASE_TIMEOUT, release).await.is_err() {
            tracing::warn!(branch = %self.scope.name(), "cannot release the committer role in time");
        }
    }
}
