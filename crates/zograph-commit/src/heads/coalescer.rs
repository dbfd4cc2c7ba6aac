//! Shares refreshes among callers, each of which needs one that started after its call.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};
use zograph_store::Runtime;

use crate::Result;
use crate::observable::Observable;

/// Bounds the requests that pile up while the store does not answer.
const MAX_CONCURRENT_REFRESHES: usize = 16;

/// Lost requests must not delay the first refresh after an outage until their own timeout.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Schedule {
    started_count: u64,
    last_start: Option<Instant>,
    is_scheduled: bool,
}

struct Shared {
    schedule: Mutex<Schedule>,
    permits: Semaphore,
    /// The number and result of the latest-started refresh that has finished.
    finished: Observable<(u64, Result<()>)>,
}

/// Refreshes overlap, and a later one serves every earlier caller, so a slow one is hedged free.
pub(crate) struct Coalescer(Arc<Shared>);

impl Default for Coalescer {
    fn default() -> Self {
        Self(Arc::new(Shared {
            schedule: Mutex::default(),
            permits: Semaphore::new(MAX_CONCURRENT_REFRESHES),
            finished: Observable::new((0, Ok(()))),
        }))
    }
}

impl Coalescer {
    /// Waits for a refresh that starts after this call. Starts are at least `spacing` apart.
    pub(crate) async fn refresh<F>(
        &self,
        runtime: &Runtime,
        spacing: Duration,
        create_refresh: impl FnOnce() -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (number, start) = {
            let mut schedule = self.0.schedule.lock();
            let is_first = !std::mem::replace(&mut schedule.is_scheduled, true);
            let start = schedule.last_start.map(|start| start + spacing);
            (schedule.started_count + 1, is_first.then_some(start))
        };
        if let Some(start) = start {
            runtime.spawn(run_refresh(self.0.clone(), number, start, create_refresh())).detach();
        }
        self.wait_for_refresh(number).await
    }

    /// Waits for the latest refresh, unless it started over `max_age` ago.
    pub(crate) async fn join_recent_refresh(&self, max_age: Duration) -> Option<Result<()>> {
        let number = {
            let schedule = self.0.schedule.lock();
            schedule.last_start.filter(|start| start.elapsed() < max_age)?;
            schedule.started_count
        };
        Some(self.wait_for_refresh(number).await)
    }

    async fn wait_for_refresh(&self, number: u64) -> Result<()> {
        self.0.finished.wait_for(|(finished_number, _)| *finished_number >= number).await.1.clone()
    }
}

async fn run_refresh(
    shared: Arc<Shared>,
    number: u64,
    start: Option<Instant>,
    refresh: impl Future<Output = Result<()>>,
) {
    // Timers round up to a millisecond, which would dominate a read from a local directory.
    if let Some(start) = start.filter(|&start| start > Instant::now() + Duration::from_micros(500))
    {
        sleep_until(start).await;
    }
    let permit = shared.permits.acquire().await;
    *shared.schedule.lock() =
        Schedule { started_count: number, last_start: Some(Instant::now()), is_scheduled: false };
    let mut refresh = pin!(refresh);
    let early_result = timeout(MAX_PERMIT_DURATION, &mut refresh).await;
    drop(permit);
    let result = match early_result {
        Ok(result) => result,
        Err(_) => refresh.await,
    };
    shared.finished.send_if_modified(|finished| {
        let is_newer = number > finished.0;
        if is_newer {
            *finished = (number, result);
        }
        is_newer
    });
}
