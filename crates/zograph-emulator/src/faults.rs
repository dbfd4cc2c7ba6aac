//! Fault settings, and the selection of a fault for one request.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::Operation;

/// Upper bound of every configurable fault duration: one hour.
const MAX_DURATION_MS: u64 = 3_600_000;

/// Fault settings. Each `f64` is a probability per eligible request; the default injects nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Restarts the random sequence that selects faults.
    pub seed: u64,
    /// Restricts all faults to requests whose `bucket/key` contains this text.
    pub key_contains: String,
    /// Any request is applied, then gets 500.
    pub apply_then_error: f64,
    /// Any request is applied, then its connection is closed without a response.
    pub apply_then_close: f64,
    /// Any request is applied, then its connection is reset.
    pub apply_then_reset: f64,
    /// A write gets 504, and is applied between a tenth of `late_delay_ms` and all of it later.
    pub apply_late: f64,
    pub late_delay_ms: u64,
    /// A conditional put gets 409 and is not applied.
    pub conflict: f64,
    /// Any request takes 1 to 5 s longer.
    pub stall: f64,
    /// Any request starts a period of `burst_duration_ms` in which all requests get 503.
    pub slow_down_burst: f64,
    pub burst_duration_ms: u64,
    /// The first page of a listing is cut off halfway; a later page gets 500.
    pub list_failure: f64,
    /// A batch delete answers 200 but fails for every second key, starting with the first.
    pub partial_delete: f64,
    /// Any request gets 403 AccessDenied and is not applied.
    pub denied: f64,
    /// Any request is applied, then gets 403 AccessDenied, as when an intermediary resends it.
    pub apply_then_denied: f64,
    /// Any request gets 400 InvalidArgument and is not applied.
    pub bad_request: f64,
    /// Fails every request without applying it.
    pub outage: Option<Outage>,
}

/// How requests fail during an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// 503 ServiceUnavailable.
    Error,
    /// A connection reset.
    Reset,
    /// No response until the client disconnects.
    Hang,
    /// 403 AccessDenied.
    Denied,
    /// 400 ExpiredToken.
    ExpiredToken,
}

/// The fault selected for one request. See the field of [`Faults`] with the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    ApplyThenError,
    ApplyThenClose,
    ApplyThenReset,
    /// Holds the time from the response to the effect.
    ApplyLate(Duration),
    Conflict,
    /// Holds the additional latency.
    Stall(Duration),
    SlowDownBurst,
    ListFailure,
    PartialDelete,
    Denied,
    ApplyThenDenied,
    BadRequest,
    Outage(Outage),
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            seed: 0,
            key_contains: String::new(),
            apply_then_error: 0.0,
            apply_then_close: 0.0,
            apply_then_reset: 0.0,
            apply_late: 0.0,
            late_delay_ms: 10_000,
            conflict: 0.0,
            stall: 0.0,
            slow_down_burst: 0.0,
            burst_duration_ms: 1_000,
            list_failure: 0.0,
            partial_delete: 0.0,
            denied: 0.0,
            apply_then_denied: 0.0,
            bad_request: 0.0,
            outage: None,
        }
    }
}

impl Faults {
    /// Checks that probabilities are between 0 and 1 and that durations are at most one hour.
    pub fn validate(&self) -> Result<()> {
        for (probability, fault) in self.list_candidates(0.0) {
            validate_probability(fault.get_name(), probability)?;
        }
        validate_duration("late_delay_ms", self.late_delay_ms)?;
        validate_duration("burst_duration_ms", self.burst_duration_ms)
    }

    /// Selects at most one fault for a request to `path`. The caller extends a
    /// [`Fault::SlowDownBurst`] to the requests of the following `burst_duration_ms`.
    pub fn draw_fault(
        &self,
        operation: Operation,
        path: &str,
        is_conditional_put: bool,
        random: &mut impl Rng,
    ) -> Option<Fault> {
        if !path.contains(&self.key_contains) {
            return None;
        }
        if let Some(outage) = self.outage {
            return Some(Fault::Outage(outage));
        }
        // One draw over adjacent intervals gives each fault exactly its probability, as long as the
        // probabilities of the eligible faults add up to at most 1.
        let mut remainder: f64 = random.random();
        self.list_candidates(random.random()).into_iter().find_map(|(probability, fault)| {
            let is_eligible = match fault {
                Fault::ApplyLate(_) => operation.is_write(),
                Fault::Conflict => is_conditional_put,
                Fault::ListFailure => operation == Operation::List,
                Fault::PartialDelete => operation == Operation::BatchDelete,
                _ => true,
            };
            remainder -= if is_eligible { probability } else { 0.0 };
            (remainder < 0.0).then_some(fault)
        })
    }

    /// Pairs each fault with its probability. `duration_fraction` selects a duration within its range.
    fn list_candidates(&self, duration_fraction: f64) -> [(f64, Fault); 12] {
        let late_delay =
            Duration::from_millis(self.late_delay_ms).mul_f64(0.1 + 0.9 * duration_fraction);
        [
            (self.conflict, Fault::Conflict),
            (self.list_failure, Fault::ListFailure),
            (self.partial_delete, Fault::PartialDelete),
            (self.apply_late, Fault::ApplyLate(late_delay)),
            (self.apply_then_error, Fault::ApplyThenError),
            (self.apply_then_close, Fault::ApplyThenClose),
            (self.apply_then_reset, Fault::ApplyThenReset),
            (self.stall, Fault::Stall(Duration::from_secs_f64(1.0 + 4.0 * duration_fraction))),
            (self.slow_down_burst, Fault::SlowDownBurst),
            (self.denied, Fault::Denied),
            (self.apply_then_denied, Fault::ApplyThenDenied),
            (self.bad_request, Fault::BadRequest),
        ]
    }
}

impl Fault {
    /// Returns the name of the field of [`Faults`] that enables this fault.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::ApplyThenError => "apply_then_error",
            Self::ApplyThenClose => "apply_then_close",
            Self::ApplyThenReset => "apply_then_reset",
            Self::ApplyLate(_) => "apply_late",
            Self::Conflict => "conflict",
            Self::Stall(_) => "stall",
            Self::SlowDownBurst => "slow_down_burst",
            Self::ListFailure => "list_failure",
            Self::PartialDelete => "partial_delete",
            Self::Denied => "denied",
            Self::ApplyThenDenied => "apply_then_denied",
            Self::BadRequest => "bad_request",
            Self::Outage(_) => "outage",
        }
    }
}

pub(crate) fn validate_probability(name: &str, value: f64) -> Result<()> {
    ensure!((0.0..=1.0).contains(&value), "{name} must be between 0 and 1, got {value}");
    Ok(())
}

pub(crate) fn validate_duration(name: &str, value_ms: u64) -> Result<()> {
    ensure!(
        value_ms <= MAX_DURATION_MS,
        "{name} must be at most {MAX_DURATION_MS}, got {value_ms}"
    );
    Ok(())
}
