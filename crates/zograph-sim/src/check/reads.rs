//! Which version a read may return, and when it may fail.

use std::ops::RangeInclusive;

use zograph::ErrorCode::{self, *};

use super::promises::{Checker, Verdict, require};
use super::tables::Tables;
use crate::workload::{Call, Query, Request};

/// The store's clock, by which pins expire, is truncated to a second.
const CLOCK_RESOLUTION_MS: u64 = 1000;

/// The documented time limit of a query that only reads.
const READ_QUERY_TIMEOUT_MS: u64 = 20_000;

impl Checker<'_> {
    /// Returns the tables of `version`, if a read of `requested` may return that version.
    pub(super) fn check_read_version(
        &self,
        requested: Option<u64>,
        version: u64,
    ) -> Result<&Tables, String> {
        require(
            self.list_read_versions(requested).contains(&version),
            "the read is stale or has another version",
        )?;
        require(version <= self.end.version, "the read has an unpublished version")?;
        Ok(&self
            .timelines
            .get_state(self.branch, version)
            .ok_or("the version is a deletion")?
            .tables)
    }

    pub(super) fn check_query_error(
        &self,
        query: Query,
        requested: Option<u64>,
        code: ErrorCode,
    ) -> Verdict {
        let is_refused = |version| {
            let state = self.timelines.get_state(self.branch, version);
            state.is_some_and(|state| state.tables.matches_answer(query, &Vec::new()) == Err(code))
        };
        match code {
            LimitExceeded => require(
                self.measure_duration_ms() >= READ_QUERY_TIMEOUT_MS,
                "the query was within its limits",
            ),
            _ if self.list_read_versions(requested).any(is_refused) => Ok(()),
            _ => self.check_read_error(requested, code),
        }
    }

    /// Whether `version` was superseded a retention period ago.
    pub(super) fn has_retention_passed(&self, branch: &str, version: u64) -> bool {
        let superseded_ms = self.session.cluster.store.get_publication_time_ms(branch, version + 1);
        let expiry_ms = superseded_ms
            .zip(self.session.options.retention_s)
            .map(|(time_ms, retention_s)| time_ms + retention_s * 1000);
        expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.end.time_ms)
    }

    /// Whether `version` was superseded a retention period ago, and no pin protected it throughout.
    pub(super) fn can_expire(&self, branch: &str, version: u64) -> bool {
        let is_protection = |call: &Call| match (&call.request, &call.outcome) {
            (&Request::Pin { version: pinned, retention_s }, Some((end, Ok(_)))) => {
                (call.branch, pinned) == (branch, version)
                    && end.time_ms < self.calls[self.index].start.time_ms
                    && self.end.time_ms + CLOCK_RESOLUTION_MS
                        < call.start.time_ms + retention_s * 1000
            }
            _ => false,
        };
        self.has_retention_passed(branch, version) && !self.calls.iter().any(is_protection)
    }

    fn list_read_versions(&self, requested: Option<u64>) -> RangeInclusive<u64> {
        requested.map_or(self.window.clone(), |version| version..=version)
    }

    pub(super) fn check_read_error(&self, requested: Option<u64>, code: ErrorCode) -> Verdict {
        let mut versions = self.list_read_versions(requested);
        match code {
            Unavailable | StoreDenied => Ok(()),
            VersionExpired => require(
                versions.any(|version| self.can_expire(self.branch, version)),
                "the version was retained or pinned",
            ),
            NotFound => require(
                versions.any(|version| {
                    version > *self.window.start() && requested.is_some()
                        || self.timelines.get_state(self.branch, version).is_none()
                }),
                "the version existed",
            ),
            _ => Err("a read has an unexpected error".to_owned()),
        }
    }
}
