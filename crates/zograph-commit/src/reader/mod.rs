//! Reads: resolves a version to a snapshot.

mod commits;
mod exact;
mod history;
mod replay_queue;

use std::sync::Arc;

pub use commits::Commit;
use exact::SharedReplays;
use replay_queue::ReplayQueue;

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
    replay_queue: ReplayQueue,
    exact_replays: SharedReplays,
}

impl Reader {
    pub(crate) fn new(
        heads: Arc<HeadTracker>,
        peers: Arc<PeerClient>,
        log: Arc<LogReader>,
        view: Arc<View>,
    ) -> Arc<Self> {
        let (scope, (replay_queue, exact_replays)) = (heads.scope.clone(), Default::default());
        Arc::new(Self { scope, heads, peers, log, view, replay_queue, exact_replays })
    }
}
