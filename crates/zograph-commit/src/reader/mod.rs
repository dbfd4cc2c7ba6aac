//! Reads: resolves a version to a snapshot.

mod commits;
mod exact;
mod history;

use std::sync::Arc;

pub use commits::Commit;
use exact::SharedReplay;

use crate::context::BranchScope;
use crate::heads::HeadTracker;
use crate::log::{LogReader, View};
use crate::peer::PeerClient;

pub(crate) struct Reader {
    scope: BranchScope,
    heads: Arc<HeadTracker>,
    peers: Arc<PeerClient>,
    log: Arc<LogReader>,
    view: Arc<View>,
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
    ) -> Arc<Self> {
        let (scope, (history_lock, exact_replay)) = (heads.scope.clone(), Default::default());
        Arc::new(Self { scope, heads, peers, log, view, history_lock, exact_replay })
    }
}
