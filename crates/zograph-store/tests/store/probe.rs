//! The start-up probe and the store clock, on tokio's paused clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph_store::{Backend, Runtime, Store, StoreError, SwapOutcome};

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
    put_probe("probes/0000000000000001/race-0", "left by check-store").await;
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

#[tokio::test(start_paused = true)]
async fn a_store_that_applies_if_match_to_a_missing_key_is_refused_despite_errors() {
    for failure_count in 0..12 {
        let script = move |index| if index < failure_count { LoseResponse(1) } else { Succeed(1) };
        let mut backend = FaultyBackend::new(Runtime::seeded(1), script);
        backend.defect = Some((true, Defect::MatchesMissingKey));
        let store = Store::new(Arc::new(backend), Runtime::seeded(2));
        for _ in 0..2 {
            let error = store.check_put_conditions().await.unwrap_err();
            assert!(error.to_string().contains("--allow-unsafe-if-match"), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_swap_does_not_create_a_lost_object_on_a_store_that_would() {
    for defect in [Some((true, Defect::MatchesMissingKey)), None] {
        let mut backend = FaultyBackend::new(Runtime::seeded(1), |_| Succeed(1));
        backend.defect = defect;
        backend.allows_unsafe_if_match = true;
        let backend = Arc::new(backend);
        let store = Store::open_backend(backend.clone(), Runtime::seeded(2)).await.unwrap();
        store.put_once("head", "first".into()).await.unwrap();
        let etag = store.get("head").await.unwrap().etag;
        let get_count = store.get_statistics().get.request_count;
        let SwapOutcome::Applied(etag) = store.swap("head", "second".into(), Some(&etag)).await
        else {
            panic!("the swap of an existing object failed")
        };
        let added_count = store.get_statistics().get.request_count - get_count;
        assert_eq!(added_count, u64::from(defect.is_some()));
        store.delete(vec!["head".to_owned()]).await.unwrap();
        assert_eq!(store.swap("head", "third".into(), Some(&etag)).await, SwapOutcome::Rejected);
        sleep(Duration::from_secs(1)).await;
        assert!(backend.memory.copy_objects().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_swap_is_not_sent_long_after_its_check_of_existence() {
    let latency_ms = Arc::new(AtomicI64::new(1));
    let script_latency_ms = latency_ms.clone();
    let script = move |_| Succeed(script_latency_ms.load(Relaxed) as u64);
    let mut backend = FaultyBackend::new(Runtime::seeded(1), script);
    backend.defect = Some((true, Defect::MatchesMissingKey));
    backend.allows_unsafe_if_match = true;
    let store = Store::open_backend(Arc::new(backend), Runtime::seeded(2)).await.unwrap();
    store.put_once("head", "first".into()).await.unwrap();
    let etag = store.get("head").await.unwrap().etag;
    latency_ms.store(3000, Relaxed);
    let outcome = store.swap("head", "second".into(), Some(&etag)).await;
    assert!(matches!(outcome, SwapOutcome::Unknown(_)), "{outcome:?}");
    assert_eq!(store.get("head").await.unwrap().bytes, "first");
    // A store that stays this slow gets the next swap.
    assert_eq!(store.swap("head", "second".into(), Some(&etag)).await.check_definite(), Ok(true));
}

#[tokio::test(start_paused = true)]
async fn commit_times_follow_modification_times_whatever_the_date_of_a_gateway_does() {
    let (clock, offset_ms) = (Runtime::seeded(1), Arc::new(AtomicI64::new(0)));
    let mut backend = FaultyBackend::new(clock.clone(), |_| Succeed(10));
    let (gateway_clock, gateway_offset_ms) = (clock.clone(), offset_ms.clone());
    backend.read_date_ms = Some(Box::new(move || {
        gateway_clock.read_wall_clock_ms().saturating_add_signed(gateway_offset_ms.load(Relaxed))
    }));
    let store = Store::open_backend(Arc::new(backend), Runtime::seeded(2)).await.unwrap();
    let jumps = [86_400_000, 0, -3_600_000, 5000, 0].into_iter().flat_map(|it| [it; 20]);
    let drifts = (0..200).chain((-200..200).rev()).map(|step| step * 50);
    for next_offset_ms in jumps.chain(drifts) {
        offset_ms.store(next_offset_ms, Relaxed);
        sleep(Duration::from_millis(240)).await;
        store.put_once("key", "value".into()).await.unwrap();
        for time_ms in [store.estimate_clock_ms(), store.read_commit_time_ms().await] {
            let lead_ms = time_ms as i64 - clock.read_wall_clock_ms() as i64;
            assert!((-1100..=1500).contains(&lead_ms), "{lead_ms} at offset {next_offset_ms}");
        }
    }
}
