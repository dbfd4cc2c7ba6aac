//! The policy of one kind of request: concurrency limit, timeout, hedging and retries.

use std::future::Future;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::budget::Budget;
use crate::latency::LatencyEstimator;
use crate::{OperationStatistics, Result, Runtime, StoreError, compute_backoff, run_hedged};

const BASE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ATTEMPTS_IN_FLIGHT: usize = 3;
const RETRY_PERIOD: Duration = Duration::from_secs(15);
const SMALL_BYTES: u64 = 256 << 10;

pub(crate) struct RequestSender {
    pub(crate) latency: LatencyEstimator,
    pub(crate) statistics: Mutex<OperationStatistics>,
    permits: Semaphore,
    budget: Budget,
    runtime: Runtime,
}

impl RequestSender {
    pub(crate) fn new(runtime: &Runtime, initial_median_ms: u64, max_in_flight: usize) -> Self {
        Self {
            latency: LatencyEstimator::new(Duration::from_millis(initial_median_ms)),
            statistics: Mutex::default(),
            permits: Semaphore::new(max_in_flight),
            budget: Budget::new(100, 20),
            runtime: runtime.clone(),
        }
    }

    pub(crate) async fn send_once<T>(
        &self,
        key: &str,
        byte_count: u64,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _permit = self.permits.acquire().await;
        self.statistics.lock().request_count += 1;
        let start = Instant::now();
        let limit = BASE_TIMEOUT + Duration::from_micros(byte_count);
        let result = timeout(limit, request).await.unwrap_or_else(|_| {
            Err(StoreError::unavailable(format!("the request for {key} timed out after {limit:?}")))
        });
        if matches!(result, Ok(_) | Err(StoreError::NotFound { .. })) {
            self.budget.record_success();
            self.statistics.lock().byte_count += byte_count;
            if byte_count <= SMALL_BYTES {
                self.latency.record_latency(start.elapsed());
            }
        } else {
            self.statistics.lock().error_count += 1;
        }
        result
    }

    pub(crate) async fn send_reliably<T, F: Future<Output = Result<T>>>(
        &self,
        key: &str,
        byte_count: u64,
        create_request: impl Fn() -> F,
    ) -> Result<T> {
        let start = Instant::now();
        let attempt = || async {
            match self.send_once(key, byte_count, create_request()).await {
                Err(error) if error.is_transient() => Err(error),
                conclusive => Ok(conclusive),
            }
        };
        let mut retry_index = 0;
        loop {
            let start_hedge = |attempt_count| {
                let is_allowed = byte_count <= SMALL_BYTES
                    && attempt_count < MAX_ATTEMPTS_IN_FLIGHT
                    && self.budget.try_withdraw();
                self.statistics.lock().hedge_count += u64::from(is_allowed);
                is_allowed.then(attempt)
            };
            match run_hedged(attempt(), self.latency.get_hedge_delay(), start_hedge).await {
                Ok(result) => return result,
                Err(error) if start.elapsed() >= RETRY_PERIOD => return Err(error),
                Err(_) => {}
            }
            let (base, maximum) = (Duration::from_millis(10), Duration::from_secs(2));
            sleep(compute_backoff(&self.runtime, retry_index, base, maximum)).await;
            self.statistics.lock().retry_count += 1;
            retry_index += 1;
        }
    }
}
