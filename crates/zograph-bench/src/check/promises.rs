//! Checks each recorded answer against the replay of the logs.
//!
//! The log gives the order of the writes, so no search is needed: a history is strictly
//! serializable if every answer matches the replay and that order respects real time.

use std::collections::HashSet;

use serde_json::{Value, json};

use super::history::{Answer, Effect, Event, History, Operation};
use super::replay::{Replay, Timeline};
use super::state::list_items;

/// Retention is judged by the store's clock, which has whole seconds.
const CLOCK_TOLERANCE_US: u64 = 2_000_000;

type Verdict = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// Returns a description of each broken promise. Each starts with the name of its check.
pub(super) fn check_history(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    let replay = Replay::new(history, &mut violations);
    let mut original_receipts = HashSet::new();
    for event in &history.events {
        let checker = Checker {
            history,
            replay: &replay,
            timeline: &replay.timelines[event.branch.as_str()],
            event,
        };
        let verdict = checker.check_status_code().and_then(|()| match &event.operation {
            Operation::Write { write_id, effect } => {
                let is_original =
                    event.answer.get_result().is_some_and(|body| body["replayed"] != true);
                let is_unique = !is_original || original_receipts.insert((&event.branch, write_id));
                require!(
                    is_unique,
                    "two receipts: a second attempt was answered with replayed=false"
                );
                checker.check_write(write_id, effect)
            }
            Operation::Status { write_id } => checker.check_write_status(write_id),
            Operation::Read { version, is_pinned, requests } => {
                checker.check_read(*version, *is_pinned, requests)
            }
            Operation::Log => checker.check_log_page(),
            Operation::Maintenance { .. } => Ok(()),
        });
        violations.extend(verdict.err().map(|message| format!("{message}: {}", event.describe())));
    }
    violations
}

struct Checker<'a> {
    history: &'a History,
    replay: &'a Replay<'a>,
    timeline: &'a Timeline<'a>,
    event: &'a Event,
}

impl Checker<'_> {
    /// Whether `version` can have been superseded for the whole retention when the event ended.
    fn may_be_expired(&self, branch: &str, version: u64) -> bool {
        let is_superseded_before = |retention_s: u64| {
            let time_us =
                (self.event.end_us + CLOCK_TOLERANCE_US).checked_sub(retention_s * 1_000_000)?;
            Some(self.replay.timelines.get(branch)?.get_possible_version(time_us) > version)
        };
        self.history.retention_s.and_then(is_superseded_before) == Some(true)
    }

    fn check_status_code(&self) -> Verdict {
        let Answer::Response { status, has_retry_after, .. } = self.event.answer else {
            return Ok(());
        };
        let is_expected = match (status, &self.event.operation) {
            (429 | 503, _) => {
                require!(has_retry_after, "no Retry-After");
                true
            }
            // A proxy answers 502 when a server dies.
            (200 | 202 | 502 | 504, _) => true,
            (404 | 409, Operation::Write { .. }) | (404 | 410, Operation::Read { .. }) => true,
            (410, Operation::Write { effect: Effect::Fork { source, source_version }, .. }) => {
                self.may_be_expired(source, *source_version)
            }
            (409, Operation::Maintenance { .. }) => true,
            (_, Operation::Write { .. }) => {
                self.event.answer.get_error_code() == Some("write_id_reused")
            }
            _ => false,
        };
        require!(is_expected, "unexpected status: {status} for a valid request");
        Ok(())
    }

    fn check_write(&self, write_id: &str, effect: &Effect) -> Verdict {
        let Self { timeline, event, .. } = self;
        let logged_version = timeline.versions.get(write_id).copied();
        let first_attempt = timeline.first_attempts.get(write_id);
        let has_logged_payload = first_attempt.is_some_and(
            |first| matches!(&first.operation, Operation::Write { effect: first_effect, .. } if first_effect == effect),
        );
        let observed_version = timeline.get_observed_version(event.start_us);
        if let Some(version) = logged_version
            .filter(|_| first_attempt.is_some_and(|first| std::ptr::eq(*first, *event)))
        {
            require!(
                version > observed_version,
                "real-time order: the write has version {version}, but {observed_version} was observed before it was sent"
            );
        }
        if event.answer.get_result().is_some() {
            require!(
                logged_version.is_some() && event.answer.get_version() == logged_version,
                "lost write: the log has the write ID at {logged_version:?}"
            );
            require!(
                has_logged_payload,
                "reused ID: another payload was accepted under a committed ID"
            );
            return Ok(());
        }
        if !event.answer.is_final() || event.answer.get_status() == Some(410) {
            return Ok(());
        }
        let may_be_fenced = logged_version.is_none()
            && timeline
                .fence_start_us
                .get(write_id)
                .is_some_and(|start_us| *start_us <= event.end_us);
        match event.answer.get_error_code() {
            _ if may_be_fenced => {}
            Some("write_id_fenced") => {
                return Err("false fence: no status call can have fenced the ID".to_owned());
            }
            Some("write_id_reused") => {
                require!(
                    logged_version.is_some() && !has_logged_payload,
                    "false reuse: no other payload has the ID"
                );
            }
            _ => {
                require!(
                    logged_version.is_none_or(|version| version > observed_version),
                    "missed replay: the ID was committed at {logged_version:?} before this attempt"
                );
                // Once the ID is in the log, the answer has to be a replay.
                let mut versions = timeline
                    .get_concurrent_versions(event)
                    .filter(|version| logged_version.is_none_or(|logged| *version < logged));
                let is_refused_at = |version| {
                    matches!(
                        self.replay.apply_effect(&timeline.build_state(version), effect, event),
                        Some(Err(_))
                    )
                };
                require!(
                    versions.any(is_refused_at),
                    "false conflict: the write is valid at every version in {:?}",
                    timeline.get_concurrent_versions(event)
                );
            }
        }
        Ok(())
    }

    fn check_write_status(&self, write_id: &str) -> Verdict {
        let Some(body) = self.event.answer.get_result() else { return Ok(()) };
        let logged_version = self.timeline.versions.get(write_id).copied();
        let expected_status = if logged_version.is_some() { "committed" } else { "not_committed" };
        require!(
            body["status"] == expected_status && self.event.answer.get_version() == logged_version,
            "wrong status: the log has the write ID at {logged_version:?}"
        );
        Ok(())
    }

    /// Checks that the version of a read of the latest state is recent enough, and that it exists.
    fn check_freshness(&self, version: u64) -> Verdict {
        let versions = self.timeline.get_concurrent_versions(self.event);
        require!(
            version >= *versions.start(),
            "stale read: version {} was observed before it started",
            versions.start()
        );
        require!(
            version <= *versions.end(),
            "unknown version: at most {} existed when it ended",
            versions.end()
        );
        Ok(())
    }

    fn check_read(
        &self,
        stated_version: Option<u64>,
        is_pinned: bool,
        requests: &[Value],
    ) -> Verdict {
        let Self { timeline, event, .. } = self;
        let Some(body) = event.answer.get_result() else {
            let versions = timeline.get_concurrent_versions(event);
            // A deletion may end the retention of the branch's earlier versions.
            let may_be_deleted = (stated_version.unwrap_or(*versions.start())..=*versions.end())
                .any(|version| !timeline.is_live(version));
            match event.answer.get_status() {
                Some(404) => {
                    require!(may_be_deleted, "false absence: the branch and the version exist")
                }
                Some(410) => {
                    require!(
                        may_be_deleted
                            || (!is_pinned
                                && stated_version.is_some_and(
                                    |version| self.may_be_expired(&event.branch, version)
                                )),
                        "early expiry: the version is retained"
                    )
                }
                _ => {}
            }
            return Ok(());
        };
        let version = event.answer.get_version().unwrap_or_default();
        match stated_version {
            Some(stated) => require!(version == stated, "wrong version: {stated} was requested"),
            None => self.check_freshness(version)?,
        }
        require!(
            timeline.is_live(version),
            "unknown version: the branch does not exist at {version}"
        );
        let state = timeline.build_state(version);
        for (position, request) in requests.iter().enumerate() {
            let rows = list_items(&body["results"][position]["rows"]);
            let actual: Vec<_> = rows.iter().filter_map(Value::as_object).collect();
            let expected = state.read_rows(request);
            let is_permutation =
                actual.len() == expected.len() && expected.iter().all(|row| actual.contains(row));
            require!(
                actual == expected || !is_permutation,
                "wrong order: {request} at version {version}"
            );
            require!(
                actual == expected,
                "wrong rows: {request} at version {version} lacks {}, and has {} in excess",
                json!(expected.iter().filter(|row| !actual.contains(row)).collect::<Vec<_>>()),
                json!(actual.iter().filter(|row| !expected.contains(row)).collect::<Vec<_>>())
            );
        }
        Ok(())
    }

    fn check_log_page(&self) -> Verdict {
        let Some(body) = self.event.answer.get_result() else { return Ok(()) };
        let newest_version = self.event.get_observed_version().unwrap_or_default();
        self.check_freshness(newest_version)?;
        for (entry, version) in list_items(&body["commits"]).iter().zip((0..=newest_version).rev())
        {
            let final_version =
                entry["write_id"].as_str().and_then(|id| self.timeline.versions.get(id));
            require!(
                entry["version"] == version && final_version == Some(&version),
                "changed log: the final log has {entry} at {final_version:?}"
            );
        }
        Ok(())
    }
}
