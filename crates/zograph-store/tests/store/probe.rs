//! The start-up probe and the store clock, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph_store::{Backend, Runtime, Store, StoreError};

use crate::faulty_backend::FaultyBackend;
use crate::faulty_backend::Step::{Fail, Succeed};

#[tokio::test(start_paused = true)]
async fn start_up_takes_two_round_trips_and_leaves_nothing() {
    let backend = Arc::new(FaultyBackend::new(Runtime::seeded(1), |_| Succeed(25)));
    let start = Instant::now();
    Store::open_backend(backend.clone(), Runtime::seeded(2)).await.unwrap();
    assert_eq!(start.elapsed(), Duration::from_millis(50));
    sleep(Duration::from_secs(1)).await;
    assert!(backend.memory.copy_objects().is_empty());
}

#[tokio::test(start_paused = true)]
async fn refuses_a_store_that_ignores_a_condition_even_behind_errors() {
    for (is_if_match, header) in [(true, "If-Match"), (false, "If-None-Match")] {
        let script = |index| if (1..6).contains(&index) { Fail(1) } else { Succeed(1) };
        let mut backend = FaultyBackend::new(Runtime::seeded(1), script);
        backend.ignored_condition = Some(is_if_match);
        let error = Store::open_backend(Arc::new(backend), Runtime::seeded(2)).await.err();
        assert!(
            matches!(&error, Some(StoreError::Configuration { message }) if message.contains(header)),
            "{error:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn later_start_ups_delete_abandoned_probes() {
    let backend = Arc::new(FaultyBackend::new(Runtime::seeded(1), |_| Succeed(1)));
    backend.put("probes/abandoned", "".into()).await.unwrap();
    sleep(Duration::from_secs(7200)).await;
    backend.put("probes/recent", "".into()).await.unwrap();
    for seed in 0..200 {
        Store::open_backend(backend.clone(), Runtime::seeded(seed)).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(Vec::from_iter(backend.memory.copy_objects().into_keys()), ["probes/recent"]);
}

#[tokio::test(start_paused = true)]
async fn the_clock_follows_the_store_and_is_never_ahead() {
    // The host's clock starts a day earlier, so it is a day ahead of the store's.
    let host = Runtime::seeded(1);
    sleep(Duration::from_secs(86_400)).await;
    let store_clock = Runtime::seeded(2);
    let backend = FaultyBackend::new(store_clock.clone(), |_| Succeed(10));
    let store = Store::open_backend(Arc::new(backend), host).await.unwrap();
    let mut previous_estimate_ms = 0;
    for _ in 0..100 {
        sleep(Duration::from_millis(store_clock.generate_u64() % 2000)).await;
        let read_ms = store.read_clock_ms().await.unwrap();
        let (estimate_ms, true_ms) = (store.estimate_clock_ms(), store_clock.read_wall_clock_ms());
        assert!((true_ms - 1010..=true_ms).contains(&read_ms));
        assert!((read_ms.max(previous_estimate_ms)..=true_ms).contains(&estimate_ms));
        previous_estimate_ms = estimate_ms;
    }
}
