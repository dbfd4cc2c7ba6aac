//! Latency distributions and limits of the emulated stores.

use std::time::Duration;

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::Operation;

/// The 99th percentile of the standard normal distribution.
const STANDARD_NORMAL_P99: f64 = 2.326_347_874;

/// A named set of latencies and limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// S3 Standard: PUT 50 ms, GET 20 ms, 90 MB/s per request, rate limits per prefix
    #[default]
    S3,
    /// S3 Express: PUT 10 ms, GET 3 ms
    S3Express,
    /// GCS and R2: PUT 150 ms, GET 50 ms, one write per second per key
    OneWritePerSecond,
    /// No latency and no limits
    None,
}

/// A lognormal latency distribution, defined by two percentiles.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Latency {
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// The values behind a [`Profile`]. A limit of `None` is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ProfileParameters {
    /// Puts, deletes, copies and multipart requests.
    pub write: Latency,
    /// GET and HEAD.
    pub read: Latency,
    pub list: Latency,
    /// Transfer rate of one request or response body.
    pub bytes_per_second: Option<u64>,
    pub prefix_writes_per_second: Option<usize>,
    pub prefix_reads_per_second: Option<usize>,
    pub key_writes_per_second: Option<usize>,
}

impl Latency {
    /// Draws one latency. The tail is not truncated.
    pub fn sample_duration(self, random: &mut impl Rng) -> Duration {
        if self.p50_ms <= 0.0 {
            return Duration::ZERO;
        }
        let sigma = (self.p99_ms / self.p50_ms).ln() / STANDARD_NORMAL_P99;
        let deviation: f64 = random.sample(StandardNormal);
        Duration::from_secs_f64(self.p50_ms * (sigma * deviation).exp() / 1000.0)
    }
}

impl Profile {
    /// Returns the latencies and limits of this profile.
    pub fn get_parameters(self) -> ProfileParameters {
        let build_parameters = |percentiles: [(f64, f64); 3]| {
            let [write, read, list] =
                percentiles.map(|(p50_ms, p99_ms)| Latency { p50_ms, p99_ms });
            ProfileParameters { write, read, list, ..ProfileParameters::default() }
        };
        match self {
            Self::S3 => ProfileParameters {
                bytes_per_second: Some(90_000_000),
                prefix_writes_per_second: Some(3_500),
                prefix_reads_per_second: Some(5_500),
                ..build_parameters([(50.0, 200.0), (20.0, 100.0), (40.0, 200.0)])
            },
            Self::S3Express => build_parameters([(10.0, 25.0), (3.0, 9.0), (10.0, 40.0)]),
            Self::OneWritePerSecond => ProfileParameters {
                key_writes_per_second: Some(1),
                ..build_parameters([(150.0, 500.0), (50.0, 200.0), (80.0, 300.0)])
            },
            Self::None => ProfileParameters::default(),
        }
    }

    /// Returns the latency distribution of `operation`, excluding transfer time.
    pub fn get_latency(self, operation: Operation) -> Latency {
        let parameters = self.get_parameters();
        match operation {
            Operation::List => parameters.list,
            _ if operation.is_write() => parameters.write,
            _ => parameters.read,
        }
    }

    /// Returns the time that a body of `byte_count` bytes adds to the latency.
    pub fn compute_transfer_time(self, byte_count: u64) -> Duration {
        let rate = self.get_parameters().bytes_per_second;
        rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(byte_count as f64 / rate as f64))
    }
}
