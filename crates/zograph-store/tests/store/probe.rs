//! The start-up probe and the store clock, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph_store::{Backend, Runtime, Store, StoreError};

use crate::faulty_backend::Step::{Fail, LoseResponse, Succeed};
use crate::faulty_backend::{Defect, FaultyBackend};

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
        backend.defect = Some((is_if_match, Defect::IgnoresCondition));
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
    let put_probe =
        async |key, content: &'static str| backend.put(key, content.into()).await.unwrap();
    let kept_keys = ["probes/00000000000000aa", "probes/00000000000000bb", "probes/foreign"];
    put_probe("probes/0000000000000000", "zograph probe").await;
    put_probe(kept_keys[0], "foreign content").await;
    put_probe(kept_keys[2], "zograph probe").await;
    sleep(Duration::from_secs(7200)).await;
    put_probe(kept_keys[1], "zograph probe").await;
    for seed in 0..200 {
        Store::open_backend(backend.clone(), Runtime::seeded(seed)).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(Vec::from_iter(backend.memory.copy_objects().into_keys()), kept_keys);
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

#[tokio::test(start_paused = true)]
async fn refuses_a_store_that_is_not_atomic_or_rejects_a_true_condition() {
    for (defect, cause) in
        [(Defect::IsNotAtomic, "atomically"), (Defect::RejectsTrueCondition, "is true")]
    {
        for (is_if_match, header) in [(true, "If-Match"), (false, "If-None-Match")] {
            let mut backend =
                FaultyBackend::new(Runtime::seeded(1), |index| Succeed(20 + index % 3));
            backend.defect = Some((is_if_match, defect));
            let error = Store::open_backend(Arc::new(backend), Runtime::seeded(2)).await.err();
            let Some(StoreError::Configuration { message }) = error else {
                panic!("{defect:?}: {error:?}")
            };
            assert!(message.contains(header) && message.contains(cause), "{message}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn adapts_to_a_store_that_needs_another_etag_syntax() {
    let mut backend = FaultyBackend::new(Runtime::seeded(1), |_| Succeed(1));
    backend.defect = Some((true, Defect::NeedsOtherSyntax));
    let store = Store::open_backend(Arc::new(backend), Runtime::seeded(2)).await.unwrap();
    store.put_once("head", "first".into()).await.unwrap();
    let etag = store.get("head").await.unwrap().etag;
    assert_eq!(store.swap("head", "second".into(), Some(&etag)).await.check_definite(), Ok(true));
}

#[tokio::test(start_paused = true)]
async fn errors_neither_refuse_a_correct_store_nor_hide_an_ignored_condition() {
    for seed in 0..600 {
        let random = Runtime::seeded(seed);
        let script = move |_| {
            let latency_ms = 1 + random.generate_u64() % 100;
            [Fail, LoseResponse, Succeed, Succeed, Succeed][random.generate_u64() as usize % 5](
                latency_ms,
            )
        };
        let mut backend = FaultyBackend::new(Runtime::seeded(1), script);
        backend.defect = [None, Some(true), Some(false)][seed as usize % 3]
            .map(|it| (it, Defect::IgnoresCondition));
        let is_correct = backend.defect.is_none();
        match Store::open_backend(Arc::new(backend), Runtime::seeded(seed + 1000)).await {
            Ok(_) => assert!(is_correct, "seed {seed}"),
            Err(error) => assert!(!is_correct && !error.is_transient(), "seed {seed}: {error}"),
        }
    }
}
