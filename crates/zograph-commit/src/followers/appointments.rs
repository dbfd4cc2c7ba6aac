//! Decides which processes are the standbys of a branch. It makes no request.
//!
//! Every process that writes to a branch asks its committer for the roster about once a second. When the
//! roster is too short, the committer adds the caller, which finds itself in the answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::FollowerInfo;
use crate::flow::SenderId;
use crate::peer::{Applicant, FollowerReport, PeerClient, Roster, scale_timeout};

const WITNESS_COUNT: usize = 3;

/// A follower without a heartbeat for this long is replaced.
const MEMBER_TIMEOUT: Duration = scale_timeout(500);
/// A process counts as a candidate and a witness for this long after its last call.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A demand for followers counts for this long, and a surplus must last as long before one goes.
const DEMAND_PERIOD: Duration = Duration::from_secs(10);

struct Member {
    info: FollowerInfo,
    last_report: Instant,
}

struct Peer {
    applicant: Applicant,
    last_call: Instant,
}

pub(super) struct Appointments {
    committer_host: String,
    revision: (u64, u64),
    /// The standby first.
    members: Vec<Member>,
    peers: BTreeMap<SenderId, Peer>,
    next_review: Instant,
    /// Until when the branch needs followers.
    busy_until: Instant,
    /// When the roster last had no surplus.
    last_balance: Instant,
}

/// The part of `address` that processes of one machine share.
fn get_host(address: &str) -> &str {
    let authority = address.rsplit('/').next().unwrap_or(address);
    authority.rsplit_once(':').map_or(authority, |(host, _)| host)
}

impl Appointments {
    /// Starts with the followers of the `previous` epoch, whose caches are warm.
    pub(super) fn new(
        epoch_sequence: u64,
        committer_address: &str,
        previous: &Roster,
        now: Instant,
    ) -> Self {
        let inherited = &previous.followers;
        // A standby that has not taken over has failed too, and reads would wait for its timeout.
        let members =
            inherited.iter().filter(|it| it.address != committer_address && !it.is_standby);
        let create_member = |info: &FollowerInfo| Member { info: info.clone(), last_report: now };
        let get_end = |has_demand| if has_demand { now + DEMAND_PERIOD } else { now };
        Self {
            committer_host: get_host(committer_address).to_owned(),
            revision: (epoch_sequence, 0),
            members: members.map(create_member).collect(),
            peers: BTreeMap::new(),
            next_review: now,
            busy_until: get_end(!inherited.is_empty()),
            last_balance: now,
        }
    }

    pub(super) fn get_epoch_sequence(&self) -> u64 {
        self.revision.0
    }

    /// Records that the branch needs a standby.
    pub(super) fn record_demand(&mut self, now: Instant) {
        self.busy_until = now + DEMAND_PERIOD;
    }

    /// Appoints `applicant` if a follower is missing and no better process is about to call.
    pub(super) fn record_applicant(&mut self, applicant: Applicant, now: Instant) {
        self.review_roster(now);
        let address = applicant.address.clone();
        self.peers.insert(applicant.id, Peer { applicant, last_call: now });
        let Some(address) = address.filter(|address| !self.is_member(address)) else { return };
        let required_count = self.count_required(now);
        let improves_standby = required_count > 0
            && !self.is_committer_host(&address)
            && self.members.iter().all(|member| self.is_committer_host(&member.info.address));
        if improves_standby || self.members.len() < required_count && self.is_best(&address) {
            let info = FollowerInfo { address, ..FollowerInfo::default() };
            self.members.push(Member { info, last_report: now });
        }
    }

    /// Records the heartbeat of a follower, while the committer has published `version`.
    pub(super) fn record_report(&mut self, report: &FollowerReport, version: u64, now: Instant) {
        let is_sender = |member: &Member| member.info.address == report.address;
        if report.is_leaving {
            self.members.retain(|member| !is_sender(member));
        } else if let Some(member) = self.members.iter_mut().find(|member| is_sender(member)) {
            member.info.lag = report.version.map(|applied| version.saturating_sub(applied));
            member.last_report = now;
        }
    }

    pub(super) fn build_roster(&mut self, now: Instant) -> Roster {
        self.review_roster(now);
        let is_remote = |member: &Member| !self.is_committer_host(&member.info.address);
        if let Some(index) = self.members.iter().position(is_remote) {
            self.members[..=index].rotate_right(1);
        }
        for (index, member) in self.members.iter_mut().enumerate() {
            member.info.is_standby = index == 0;
        }
        self.revision.1 += 1;
        let followers = self.members.iter().map(|member| member.info.clone()).collect();
        Roster { revision: self.revision, followers }
    }

    fn list_candidates(&self) -> impl Iterator<Item = &str> + Clone {
        self.peers.values().filter_map(|peer| peer.applicant.address.as_deref())
    }

    /// The processes that share the least with the committer and the standby.
    pub(super) fn list_witnesses(&self, standby_address: &str) -> Vec<String> {
        let others =
            self.list_candidates().chain(self.members.iter().map(|it| it.info.address.as_str()));
        let others = others.filter(|address| *address != standby_address);
        let standby_host = get_host(standby_address);
        let mut hosts = BTreeSet::from([standby_host, &self.committer_host]);
        let remote = others.clone().filter(|address| hosts.insert(get_host(address)));
        let mut witnesses: Vec<_> = remote.take(WITNESS_COUNT).collect();
        if witnesses.is_empty() {
            witnesses.extend(others.filter(|it| get_host(it) == standby_host).take(WITNESS_COUNT));
        }
        witnesses.into_iter().map(str::to_owned).collect()
    }

    /// Removes silent followers, forgotten peers and a lasting surplus.
    pub(super) fn review_roster(&mut self, now: Instant) {
        self.members.retain(|member| now - member.last_report < MEMBER_TIMEOUT);
        if now < self.next_review {
            return;
        }
        self.next_review = now + PEER_TIMEOUT / 8;
        self.peers.retain(|_, peer| now - peer.last_call < PEER_TIMEOUT);
        let required_count = self.count_required(now);
        if required_count == 0 {
            self.members.clear();
        } else if self.members.len() <= required_count {
            self.last_balance = now;
        } else if now - self.last_balance >= DEMAND_PERIOD {
            let surplus = self.members.len() - required_count;
            self.members.truncate(self.members.len() - surplus.div_ceil(2));
            self.last_balance = now;
        }
    }

    fn count_required(&self, now: Instant) -> usize {
        if now < self.busy_until { PeerClient::STANDBY_COUNT } else { 0 }
    }

    fn is_member(&self, address: &str) -> bool {
        self.members.iter().any(|member| member.info.address == address)
    }

    fn is_committer_host(&self, address: &str) -> bool {
        get_host(address) == self.committer_host
    }

    /// Whether no candidate is on a host with fewer followers. The committer's host comes last.
    fn is_best(&self, address: &str) -> bool {
        let compute_rank = |address: &str| {
            let hosts = self.members.iter().map(|member| get_host(&member.info.address));
            (self.is_committer_host(address), hosts.filter(|it| *it == get_host(address)).count())
        };
        let rank = compute_rank(address);
        self.members.is_empty()
            || !self
                .list_candidates()
                .any(|other| compute_rank(other) < rank && !self.is_member(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_branch_has_two_standbys_and_the_first_is_on_another_host() {
        let mut now = Instant::now();
        let mut appointments = Appointments::new(1, "https://host0:9", &Roster::default(), now);
        for step in 0..15 * 16 {
            now += Duration::from_secs(1) / 16;
            let address = Some(format!("https://host{}:{}", step % 16 / 4, step % 4));
            appointments.record_demand(now);
            appointments.record_applicant(Applicant { id: SenderId(step % 16), address }, now);
            for FollowerInfo { address, .. } in appointments.build_roster(now).followers {
                let report = FollowerReport { address, version: Some(1), is_leaving: false };
                appointments.record_report(&report, 1, now);
            }
        }
        let followers = appointments.build_roster(now).followers;
        assert!(followers.len() == 2 && followers[0].is_standby, "{followers:?}");
        assert_ne!(get_host(&followers[0].address), "host0");
        assert!(appointments.build_roster(now + DEMAND_PERIOD).followers.is_empty());
    }
}
