//! What the reads of this process have found out about other members. It makes no request.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use zograph_cluster::{Cluster, Peer};

/// The evidence about a member, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    #[default]
    Healthy,
    /// It gets no reads, but is still a replica, since it may only be slow.
    Suspected,
    /// The next member in rank order replaces it.
    Lost,
}

#[derive(Default)]
struct Entry {
    health: Health,
    /// The start of the probe in flight.
    probe_start: Option<Instant>,
    last_result: Option<Instant>,
}

/// By address, for all branches.
#[derive(Default)]
pub(crate) struct ReplicaHealth {
    entries: BTreeMap<String, Entry>,
    /// Whether a task is finding out if the suspected members are lost.
    pub(crate) is_confirming: bool,
    /// When a sender has last compared its store with a replica's.
    pub(crate) last_store_check: Option<Instant>,
}

impl ReplicaHealth {
    pub(crate) fn get_health(&self, peer: &Peer, probe_timeout: Duration) -> Health {
        let Some(entry) = self.entries.get(&peer.member().address).filter(|_| !peer.is_local())
        else {
            return Health::Healthy;
        };
        match entry.probe_start.is_some_and(|start| start.elapsed() >= probe_timeout) {
            true => entry.health.max(Health::Suspected),
            false => entry.health,
        }
    }

    /// Whether a call to `peer` has ended after `time`.
    pub(crate) fn has_result_since(&self, peer: &Peer, time: Instant) -> bool {
        self.entries.get(&peer.member().address).is_some_and(|it| it.last_result > Some(time))
    }

    /// Returns false if a probe is in flight, or the last result is younger than `max_age`.
    pub(crate) fn begin_probe(
        &mut self,
        cluster: &Cluster,
        peer: &Peer,
        max_age: Duration,
    ) -> bool {
        if !self.entries.contains_key(&peer.member().address) {
            self.entries.retain(|address, _| cluster.find_peer(address).is_some());
        }
        let entry = self.get_entry(peer);
        let is_due = entry.probe_start.is_none()
            && entry.last_result.is_none_or(|time| time.elapsed() >= max_age);
        if is_due {
            entry.probe_start = Some(Instant::now());
        }
        is_due
    }

    pub(crate) fn end_probe(&mut self, peer: &Peer, health: Health) {
        self.record_health(peer, health);
        let entry = self.get_entry(peer);
        entry.probe_start = None;
        entry.last_result = Some(Instant::now());
    }

    /// Postpones the next probe. Only a probe ends a suspicion, since some reads need no store.
    pub(crate) fn record_answer(&mut self, peer: &Peer) {
        if let Some(entry) = self.entries.get_mut(&peer.member().address) {
            entry.last_result = Some(Instant::now());
        }
    }

    /// A lost member stays so until it is healthy.
    pub(crate) fn record_health(&mut self, peer: &Peer, health: Health) {
        let entry = self.get_entry(peer);
        entry.health = if health == Health::Healthy { health } else { entry.health.max(health) };
    }

    fn get_entry(&mut self, peer: &Peer) -> &mut Entry {
        self.entries.entry(peer.member().address.clone()).or_default()
    }
}
