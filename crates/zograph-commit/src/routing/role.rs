//! Whether this process is, or is becoming, the committer of a branch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::timeout;

use super::Router;
use crate::committer::Committer;
use crate::format::Epoch;
use crate::observable::Observable;

/// After this time a process exits without releasing its role, and another takes it over.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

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
