//! Limits the whole chunks that a group loads at once, without any message between its members.
//!
//! A chunk has fifty times the bytes of the block that a miss needs. Without a limit, hundreds of
//! empty caches saturate the path to the store, which commits need too.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

/// The loads that a group has in flight on average. At 35 ms each, that is 1.9 GB/s.
const GROUP_LOAD_COUNT: usize = 64;
const MEMBER_LOAD_COUNT: usize = 8;
/// Keeps one stalled load from stopping the next ones for long.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(2);

/// One member's part of the limit. In a large group that is less than one load, so the member
/// idles after each for a multiple of its duration. A slower store thus gets fewer.
pub(super) struct FillWindow(Arc<Semaphore>);

pub(super) struct FillPermit {
    _permit: OwnedSemaphorePermit,
    start: Instant,
    member_count: usize,
}

impl Default for FillWindow {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MEMBER_LOAD_COUNT)))
    }
}

impl FillWindow {
    /// Asks to start a load in a group of `member_count`.
    pub(super) fn try_acquire(&self, member_count: usize) -> Option<FillPermit> {
        let permit_count = (MEMBER_LOAD_COUNT * member_count).div_ceil(GROUP_LOAD_COUNT);
        let permit_count = permit_count.clamp(1, MEMBER_LOAD_COUNT) as u32;
        let _permit = self.0.clone().try_acquire_many_owned(permit_count).ok()?;
        Some(FillPermit { _permit, start: Instant::now(), member_count })
    }
}

impl FillPermit {
    /// Call it when the load has ended.
    pub(super) async fn release_when_due(self) {
        let idle_count = self.member_count.saturating_sub(GROUP_LOAD_COUNT) as u32;
        if idle_count > 0 {
            let duration = self.start.elapsed() * idle_count / GROUP_LOAD_COUNT as u32;
            sleep(duration.min(MAX_IDLE_DURATION)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use zograph_store::Runtime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_loads_in_flight_do_not_grow_with_the_group() {
        for (member_count, expected_count) in [(2, 16), (16, 64), (64, 64), (400, 64)] {
            let (window, mut load_count) = (FillWindow::default(), 0);
            for _ in 0..20_000 {
                while let Some(permit) = window.try_acquire(member_count) {
                    load_count += 1;
                    let load = async {
                        sleep(Duration::from_millis(100)).await;
                        permit.release_when_due().await;
                    };
                    Runtime::system().spawn(load).detach();
                }
                sleep(Duration::from_millis(1)).await;
            }
            let mean_count = member_count * load_count / 200;
            assert!(mean_count.abs_diff(expected_count) <= 2, "{member_count}: {mean_count}");
        }
    }
}
