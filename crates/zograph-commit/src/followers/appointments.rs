//! Decides how many followers a branch has, and which processes they are. It makes no request.
//!
//! Every process that uses a branch asks its committer for the roster about once a second. When the
//! roster is too short, the committer adds the caller, which finds itself in the answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use super::admission::{DelayFilter, Demand, ReadLimit};
use crate::FollowerInfo;
use crate::flow::SenderId;
use crate::peer::{Applicant, FollowerReport, Roster, scale_timeout};

/// Each follower costs the committer a copy of the log, and up to 250 calls a second.
const MAX_FOLLOWER_COUNT: usize = 32;
/// A branch with few writes gets followers once this many processes read it.
const MIN_READER_COUNT: usize = 4;
/// About one core. The measured load does not show the reads that wait for a load.
const READS_PER_FOLLOWER: f64 = 3000.0;
/// While some host has no follower, reads are spread further, to use its network link too.
const READS_PER_HOST: f64 = 1000.0;
const WITNESS_COUNT: usize = 3;

/// A follower without a heartbeat for this long is replaced.
const MEMBER_TIMEOUT: Duration = scale_timeout(500);
/// A process counts as a candidate, a reader and a witness for this long after its last call.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A demand for followers counts for this long, and a surplus must last as long before one goes.
const DEMAND_PERIOD: Duration = Duration::from_secs(10);
/// How long the caches take to fill in an epoch that has inherited no followers.
const COLD_START_DURATION: Duration = Duration::from_secs(8);

struct Member {
    info: FollowerInfo,
    target_millicores: u32,
    last_report: Instant,
}

struct Peer {
    applicant: Applicant,
    last_call: Instant,
    call_delay: DelayFilter,
}

pub(super) struct Appointments {
    pub(super) read_limit: ReadLimit,
    start: Instant,
    /// Until when the committer and its followers are presumed to have empty caches.
    cold_until: Instant,
    committer_host: String,
    revision: (u64, u64),
    /// The standby first.
    members: Vec<Member>,
    peers: BTreeMap<SenderId, Peer>,
    /// The followers that reads need, besides the standby.
    reading_count: f64,
    next_review: Instant,
    reader_count: usize,
    reads_per_s: u64,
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
    /// Starts with the limit of the `previous` epoch, and its followers, whose caches are warm.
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
        let create_member = |info: &FollowerInfo| Member {
            info: info.clone(),
            target_millicores: 0,
            last_report: now,
        };
        let get_end = |has_demand| if has_demand { now + DEMAND_PERIOD } else { now };
        let mut read_limit =
            ReadLimit::new(inherited.first().map(|_| previous.max_reads_per_s), now);
        if !inherited.is_empty() && previous.reads_per_s as f64 > previous.max_reads_per_s {
            read_limit.grow_from_present_limit(now);
        }
        Self {
            read_limit,
            cold_until: if inherited.is_empty() { now + COLD_START_DURATION } else { now },
            start: now,
            reading_count: inherited.len().saturating_sub(1) as f64,
            committer_host: get_host(committer_address).to_owned(),
            revision: (epoch_sequence, 0),
            members: members.map(create_member).collect(),
            peers: BTreeMap::new(),
            next_review: now,
            reader_count: 0,
            reads_per_s: 0,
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

    /// Whether the epoch is new, has inherited no followers, and has readers.
    pub(super) fn is_cold(&self, now: Instant) -> bool {
        now < self.cold_until && self.has_many_readers()
    }

    /// Whether so many processes read the branch that each should not load it.
    pub(super) fn has_many_readers(&self) -> bool {
        self.reader_count >= MIN_READER_COUNT
    }

    /// Appoints `applicant` if a follower is missing and no better process is about to call.
    pub(super) fn record_applicant(&mut self, applicant: Applicant, now: Instant) {
        self.review_roster(now);
        let (address, rate) = (applicant.address.clone(), applicant.reads_per_s);
        let previous = self.peers.get(&applicant.id);
        let previous_rate = previous.map_or(0, |peer| peer.applicant.reads_per_s);
        let mut call_delay = previous.map_or(DelayFilter::new(now), |peer| peer.call_delay);
        let delay_us = ((now - self.start).as_micros() as i64).wrapping_sub(applicant.send_time_us);
        self.read_limit.record_call(call_delay.extract_queue_delay(delay_us, now));
        self.peers.insert(applicant.id, Peer { applicant, last_call: now, call_delay });
        self.reads_per_s =
            (self.reads_per_s + u64::from(rate)).saturating_sub(previous_rate.into());
        if rate > 0 {
            self.reader_count += usize::from(previous_rate == 0);
        }
        if self.has_many_readers() {
            self.record_demand(now);
        }
        let Some(address) = address.filter(|address| !self.is_member(address)) else { return };
        let required_count = self.count_required(now);
        let improves_standby = required_count > 0
            && !self.is_committer_host(&address)
            && self.members.iter().all(|member| self.is_committer_host(&member.info.address));
        if improves_standby || self.members.len() < required_count && self.is_best(&address) {
            let info = FollowerInfo { address, ..FollowerInfo::default() };
            self.members.push(Member { info, target_millicores: 0, last_report: now });
        }
    }

    /// Records the heartbeat of a follower, while the committer has published `version`.
    pub(super) fn record_report(&mut self, report: &FollowerReport, version: u64, now: Instant) {
        let is_sender = |member: &Member| member.info.address == report.address;
        if report.is_leaving {
            self.members.retain(|member| !is_sender(member));
        } else if let Some(member) = self.members.iter_mut().find(|member| is_sender(member)) {
            member.info.lag = report.version.map(|applied| version.saturating_sub(applied));
            member.info.load_millicores = report.load_millicores;
            (member.target_millicores, member.last_report) = (report.target_millicores, now);
        }
    }

    pub(super) fn build_roster(&mut self, version: u64, now: Instant) -> Roster {
        self.review_roster(now);
        let is_remote = |member: &Member| !self.is_committer_host(&member.info.address);
        if let Some(index) = self.members.iter().position(is_remote) {
            self.members[..=index].rotate_right(1);
        }
        // The standby stays free of reads, unless there are no other processes to take them.
        let is_loaded = |member: &Member| member.info.lag.is_some();
        let needs_standby = self.count_required(now) > self.members.len()
            || !self.members.iter().skip(1).any(is_loaded);
        let is_any_loaded = self.members.iter().any(is_loaded);
        for (index, member) in self.members.iter_mut().enumerate() {
            member.info.is_standby = index == 0;
            member.info.serves_reads =
                (index > 0 || needs_standby) && (is_loaded(member) || !is_any_loaded);
        }
        self.revision.1 += 1;
        let followers = self.members.iter().map(|member| member.info.clone()).collect();
        Roster {
            revision: self.revision,
            version,
            reads_per_s: self.reads_per_s,
            sender_count: self.peers.len() as u32,
            max_reads_per_s: self.read_limit.get_reads_per_s(self.peers.len()),
            followers,
        }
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
        let rates = self.peers.values().map(|peer| u64::from(peer.applicant.reads_per_s));
        self.reader_count = rates.clone().filter(|rate| *rate > 0).count();
        self.reads_per_s = rates.sum();
        let demand = Demand {
            reads_per_s: self.reads_per_s as f64,
            sender_count: self.peers.len(),
            pending_count: self
                .peers
                .values()
                .map(|it| f64::from(it.applicant.pending_read_count))
                .sum(),
            millicores: self.members.iter().map(|it| f64::from(it.info.load_millicores)).sum(),
        };
        self.read_limit.review_limit(demand, now);
        self.review_reading_count();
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

    /// Moves `reading_count` towards the demand. It grows by one at a time, because a new follower
    /// costs a connection from every sender, and has a high load until its cache is warm.
    fn review_reading_count(&mut self) {
        let reporting = self.members.iter().filter(|member| member.target_millicores > 0);
        let load: f64 = reporting
            .map(|it| f64::from(it.info.load_millicores) / f64::from(it.target_millicores))
            .sum();
        let admitted_per_s =
            self.read_limit.get_reads_per_s(self.peers.len()).min(self.reads_per_s as f64);
        let hosts = self.list_candidates().map(get_host).filter(|it| *it != self.committer_host);
        let free_host_count = BTreeSet::from_iter(hosts).len().saturating_sub(1) as f64;
        let for_rate = (admitted_per_s / READS_PER_FOLLOWER)
            .max(free_host_count.min((admitted_per_s / READS_PER_HOST).round()));
        let step = match self.read_limit.is_congested {
            _ if for_rate > self.reading_count => 1.0,
            // More followers would only add to the work of busy machines.
            true => 0.0,
            false => 0.5,
        };
        self.reading_count = load.max(for_rate).min(self.reading_count + step);
    }

    fn count_required(&self, now: Instant) -> usize {
        if now >= self.busy_until {
            return 0;
        }
        // Without reads too, the second follower is the second standby.
        let reading_count = (self.reading_count.ceil() as usize).max(1);
        reading_count.saturating_add(1).min(MAX_FOLLOWER_COUNT)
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

    /// Lets 4 processes on each of 4 hosts read for `seconds`, with a total of `load` millicores.
    fn run_readers(
        appointments: &mut Appointments,
        now: &mut Instant,
        seconds: u64,
        load: u32,
    ) -> Roster {
        for step in 0..seconds * 16 {
            *now += Duration::from_secs(1) / 16;
            let address = Some(format!("https://host{}:{}", step % 16 / 4, step % 4));
            let id = SenderId(step % 16);
            let send_time_us = (*now - appointments.start).as_micros() as i64;
            let applicant =
                Applicant { id, address, reads_per_s: 1, pending_read_count: 0, send_time_us };
            appointments.record_applicant(applicant, *now);
            let followers = appointments.build_roster(1, *now).followers;
            let serving_count = followers.iter().filter(|it| it.serves_reads).count() as u32;
            for follower in followers {
                let report = FollowerReport {
                    address: follower.address,
                    version: Some(1),
                    load_millicores: if follower.serves_reads { load / serving_count } else { 0 },
                    target_millicores: 1000,
                    is_leaving: false,
                };
                appointments.record_report(&report, 1, *now);
            }
        }
        appointments.build_roster(1, *now)
    }

    #[test]
    fn the_roster_follows_the_load_and_spreads_over_the_other_hosts() {
        let mut now = Instant::now();
        let mut appointments = Appointments::new(1, "https://host0:9", &Roster::default(), now);
        for (seconds, load, expected_count) in [(15, 100, 2), (3, 4500, 6), (45, 100, 2)] {
            let roster = run_readers(&mut appointments, &mut now, seconds, load);
            assert_eq!(roster.followers.len(), expected_count, "{roster:?}");
            let standby = &roster.followers[0];
            assert!(standby.is_standby && !standby.serves_reads, "{roster:?}");
            assert_ne!(get_host(&standby.address), "host0");
            let hosts =
                BTreeSet::from_iter(roster.followers.iter().map(|it| get_host(&it.address)));
            assert!(hosts.len() >= expected_count.min(3), "{roster:?}");
        }
        assert!(appointments.build_roster(1, now + DEMAND_PERIOD).followers.is_empty());
    }
}
