//! Runs the rule against scripted committers and stores.

use std::ops::RangeInclusive;

use super::*;
use crate::TransportError;
use crate::peer::PeerResponse;

const SENDER: Evidence = Evidence {
    has_late_request: true,
    has_ignored_submission: false,
    has_reported_requests: false,
    has_witnesses: false,
    peak_stall: Duration::ZERO,
};
const ISOLATED_SUCCESSOR: Evidence = Evidence { has_late_request: false, ..SENDER };
const SUCCESSOR: Evidence = Evidence { has_witnesses: true, ..ISOLATED_SUCCESSOR };

#[derive(Clone, Copy)]
enum Committer {
    Responsive,
    Silent,
    Refusing,
}

#[derive(Clone, Copy)]
struct Script {
    committer: Committer,
    evidence: Evidence,
    rank_delay_ms: u64,
    ping_ms: u64,
    ping_age_ms: u64,
    /// Every read before this time finds a new head.
    progress_end_ms: u64,
    /// The latency of a put that starts at the given time; `None` if it fails.
    get_put_ms: fn(u64) -> Option<u64>,
}

const STALL: Script = Script {
    committer: Committer::Responsive,
    evidence: SENDER,
    rank_delay_ms: 0,
    ping_ms: 0,
    ping_age_ms: 0,
    progress_end_ms: 0,
    get_put_ms: |_| Some(50),
};
const SILENCE: Script = Script { committer: Committer::Silent, ..STALL };
const REFUSAL: Script = Script { committer: Committer::Refusing, ..STALL };

/// Returns the time of the takeover, if there is one within a minute. A read takes 20 ms.
fn find_takeover_ms(script: Script) -> Option<u64> {
    let (mut link, ping_time) = (Link::default(), Instant::now());
    link.record_response(&Ok(PeerResponse::Acknowledged));
    link.record_latency(Duration::from_millis(script.ping_ms), ping_time);
    let start = ping_time + Duration::from_millis(script.ping_age_ms);
    match script.committer {
        Committer::Responsive => {}
        Committer::Silent => link.record_call(start),
        Committer::Refusing => link.record_response(&Err(TransportError::Refused)),
    }
    let (mut rule, mut now) = (TakeoverRule::new(None, Duration::from_millis(45)), start);
    let [read_latency, rank_delay] = [20, script.rank_delay_ms].map(Duration::from_millis);
    while let time_ms @ ..60_000 = (now - start).as_millis() as u64 {
        match rule.choose_action(&link, &script.evidence, rank_delay, now) {
            Action::Wait(time) => now = time,
            Action::ReadHead => {
                now += read_latency;
                let has_progress = time_ms < script.progress_end_ms;
                if has_progress && time_ms > 0 {
                    link.record_swap(now);
                }
                rule.record_read(has_progress, read_latency, now);
            }
            Action::ProbeStore => {
                let latency = (script.get_put_ms)(time_ms).map(Duration::from_millis);
                now += latency.unwrap_or(read_latency);
                rule.record_probe(latency, now);
            }
            Action::TakeOver => return Some(time_ms),
        }
    }
    None
}

#[track_caller]
fn assert_takeover(script: Script, expected_ms: RangeInclusive<u64>) {
    let actual_ms = find_takeover_ms(script);
    assert!(actual_ms.is_some_and(|it| expected_ms.contains(&it)), "{actual_ms:?}");
}

#[test]
fn a_successor_replaces_a_silent_or_refusing_committer_at_once_only_with_witnesses() {
    assert_takeover(Script { evidence: SUCCESSOR, ..SILENCE }, 250..=270);
    assert_takeover(Script { evidence: SUCCESSOR, ..REFUSAL }, 20..=20);
    assert_takeover(Script { evidence: ISOLATED_SUCCESSOR, ..SILENCE }, 700..=900);
}

#[test]
fn a_silent_committer_whose_head_advances_is_not_replaced() {
    for evidence in [SENDER, SUCCESSOR, ISOLATED_SUCCESSOR] {
        let script = Script { evidence, progress_end_ms: u64::MAX, ..SILENCE };
        assert_eq!(find_takeover_ms(script), None, "{evidence:?}");
    }
}

#[test]
fn a_successor_that_is_cut_off_does_not_replace_a_committer_that_becomes_idle() {
    for script in [SILENCE, REFUSAL] {
        let script = Script { evidence: ISOLATED_SUCCESSOR, progress_end_ms: 1200, ..script };
        assert_eq!(find_takeover_ms(script), None);
    }
}

#[test]
fn a_stall_counts_only_while_the_store_accepts_puts() {
    assert_takeover(STALL, 800..=850);
    assert_eq!(find_takeover_ms(Script { get_put_ms: |_| None, ..STALL }), None);
    let late_outage = Script { get_put_ms: |time_ms| (time_ms < 600).then_some(50), ..STALL };
    assert_eq!(find_takeover_ms(late_outage), None);
    let recovery = Script { get_put_ms: |time_ms| (time_ms > 2800).then_some(50), ..STALL };
    assert_takeover(recovery, 3700..=3800);
}

#[test]
fn a_store_that_stays_slow_lengthens_the_timeout_and_does_not_prevent_the_takeover() {
    assert_takeover(Script { get_put_ms: |_| Some(400), ..STALL }, 3000..=3800);
}

#[test]
fn a_probe_that_lengthens_the_timeout_is_soon_repeated() {
    let get_put_ms = |time_ms| Some(if time_ms < 15_000 { 5000 } else { 50 });
    assert_takeover(Script { get_put_ms, ..STALL }, 15_000..=18_000);
}

#[test]
fn a_successor_waits_twice_as_long_as_a_recent_stall() {
    let evidence = Evidence { has_reported_requests: true, ..ISOLATED_SUCCESSOR };
    assert_takeover(Script { evidence, ..STALL }, 800..=850);
    let evidence = Evidence { peak_stall: Duration::from_secs(1), ..evidence };
    assert_takeover(Script { evidence, ..STALL }, 2000..=2050);
}

#[test]
fn a_slow_ping_lengthens_the_timeouts_for_a_limited_time() {
    assert_takeover(Script { ping_ms: 500, ..STALL }, 1800..=2200);
    assert_takeover(Script { ping_ms: 500, evidence: SUCCESSOR, ..SILENCE }, 1200..=1400);
    assert_takeover(Script { ping_ms: 500, ping_age_ms: 11_000, ..SILENCE }, 700..=900);
}

#[test]
fn a_process_leaves_the_takeover_to_better_ranks_for_a_limited_time() {
    assert_takeover(REFUSAL, 20..=20);
    assert_takeover(Script { rank_delay_ms: 1000, ..REFUSAL }, 1000..=1050);
}
