//! The committer's side: answers requests for the roster and for heartbeats.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::Instant;

use super::appointments::Appointments;
use super::progress::ProgressMonitor;
use crate::committer::Committer;
use crate::heads::HeadTracker;
use crate::operations::Attempt;
use crate::peer::{Applicant, FollowerReport, PeerClient, Roster, StandbyBriefing};

/// A larger write is no sample for the standby.
const MAX_SAMPLE_BYTES: usize = 8 << 10;
/// One write in this many is a sample, which bounds the gets that the standby adds to a branch.
const SAMPLE_PERIOD: u64 = 4;
/// A new epoch has a new standby with an empty cache, which gets every write for this long.
const WARM_UP_DURATION: Duration = Duration::from_secs(10);
/// Per heartbeat.
pub(super) const MAX_SAMPLE_COUNT: usize = 48;

#[derive(Default)]
struct Samples {
    /// The write IDs and payloads that each standby has not yet received.
    queues: [Vec<(String, Bytes)>; PeerClient::STANDBY_COUNT],
    warm_up_end: Option<Instant>,
}

struct State {
    appointments: Appointments,
    progress: ProgressMonitor,
    version: u64,
}

pub(crate) struct Coordinator {
    heads: Arc<HeadTracker>,
    peers: Arc<PeerClient>,
    state: Mutex<Option<State>>,
    samples: Mutex<Samples>,
}

impl Coordinator {
    pub(super) fn new(heads: Arc<HeadTracker>, peers: Arc<PeerClient>) -> Self {
        Self { heads, peers, state: Mutex::default(), samples: Mutex::default() }
    }

    /// Locks the state of the epoch of `committer`, after sampling its progress.
    fn lock_state(&self, committer: &Committer, now: Instant) -> MappedMutexGuard<'_, State> {
        let (version, sequence) =
            self.heads.get_latest().map_or((0, 0), |it| (it.head.state.version, it.head.sequence));
        let (epoch, has_pending_requests) = (committer.get_epoch(), committer.count_pending() > 0);
        let mut state = MutexGuard::map(self.state.lock(), |state| {
            state.take_if(|state| state.appointments.get_epoch_sequence() < epoch.sequence);
            state.get_or_insert_with(|| {
                self.samples.lock().warm_up_end = Some(now + WARM_UP_DURATION);
                let address = self.heads.scope.context.options.address.as_deref().unwrap_or("");
                let roster = self.peers.find_roster(super::MAX_ROSTER_AGE).unwrap_or_default();
                State {
                    appointments: Appointments::new(epoch.sequence, address, &roster, now),
                    progress: ProgressMonitor::new(version, now),
                    version,
                }
            })
        });
        state.version = version;
        if state.progress.record_sample((sequence, version), has_pending_requests, now) {
            state.appointments.record_demand(now);
        }
        state
    }

    /// Returns the roster, which may now include `applicant`.
    pub(crate) fn answer_applicant(
        &self,
        committer: &Committer,
        applicant: Option<Applicant>,
    ) -> Roster {
        let now = Instant::now();
        let State { appointments, .. } = &mut *self.lock_state(committer, now);
        if let Some(applicant) = applicant {
            appointments.record_applicant(applicant, now);
        }
        appointments.build_roster(now)
    }

    /// Returns the roster, and a briefing if the sender of `report` is a standby.
    pub(crate) fn answer_report(
        &self,
        committer: &Committer,
        report: &FollowerReport,
    ) -> (Roster, Option<StandbyBriefing>) {
        let now = Instant::now();
        let state = &mut *self.lock_state(committer, now);
        state.appointments.record_report(report, state.version, now);
        let roster = state.appointments.build_roster(now);
        let mut standbys = roster.followers.iter().take(PeerClient::STANDBY_COUNT);
        let briefing = standbys.position(|it| it.address == report.address).map(|index| {
            let mut witnesses = state.appointments.list_witnesses(&report.address);
            // The second standby acts only if the first has failed.
            witnesses.retain(|address| Some(address.as_str()) != roster.get_standby_address());
            let samples = std::mem::take(&mut self.samples.lock().queues[index]);
            StandbyBriefing { heartbeat: state.progress.heartbeat, witnesses, samples }
        });
        (roster, briefing)
    }

    /// Keeps some of the small writes for the next heartbeat.
    pub(crate) fn sample_attempt(&self, attempt: &Attempt) {
        if let Some(write) = attempt.request.get_write()
            && write.payload.len() <= MAX_SAMPLE_BYTES
            && write.job.is_none()
            && let Some(mut samples) = self.samples.try_lock()
            && (attempt.id.get_tag().is_multiple_of(SAMPLE_PERIOD)
                || samples.warm_up_end > Some(Instant::now()))
        {
            for queue in samples.queues.iter_mut().filter(|queue| queue.len() < MAX_SAMPLE_COUNT) {
                queue.push((write.write_id.clone(), write.payload.clone()));
            }
        }
    }
}
