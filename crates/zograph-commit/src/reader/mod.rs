//! Reads: resolves a version to a snapshot, or has another process answer.

mod affinity;
mod commits;
mod exact;
mod forwarded;
mod forwarder;
mod history;

use std::sync::Arc;

pub use commits::Commit;
use exact::SharedReplay;
use forwarder::Forwarder;
pub use forwarder::ReadRoute;

use crate::context::BranchScope;
use crate::followers::Followers;
use crate::heads::HeadTracker;
use crate::log::{LogReader, View};
use crate::peer::PeerClient;

pub(crate) struct Reader {
    scope: BranchScope,
    heads: Arc<HeadTracker>,
    peers: Arc<PeerClient>,
    log: Arc<LogReader>,
    view: Arc<View>,
    followers: Arc<Followers>,
    forwarder: Forwarder,
    /// Held while an earlier version is reconstructed, so that concurrent readers share the work.
    history_lock: tokio::sync::Mutex<()>,
    exact_replay: SharedReplay,
}

impl Reader {
    pub(crate) fn new(
        heads: Arc<HeadTracker>,
        peers: Arc<PeerClient>,
        log: Arc<LogReader>,
        view: Arc<View>,
        followers: Arc<Followers>,
    ) -> Arc<Self> {
        let (scope, (forwarder, history_lock, exact_replay)) =
            (heads.scope.clone(), Default::default());
        Arc::new(Self {
            scope,
            heads,
            peers,
            log,
            view,
            followers,
            forwarder,
            history_lock,
            exact_replay,
        })
    }
}
