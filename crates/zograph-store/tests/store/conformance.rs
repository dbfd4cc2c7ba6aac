//! `Store::check_conformance` on correct and defective stores, on tokio's paused clock.

use std::sync::Arc;

use zograph_store::{ConformanceReport, Runtime, Store};

use crate::faulty_backend::Step::{Fail, Succeed};
use crate::faulty_backend::{Defect, FaultyBackend};

async fn check_backend(configure: impl FnOnce(&mut FaultyBackend)) -> ConformanceReport {
    let mut backend = FaultyBackend::new(Runtime::seeded(1), |_| Succeed(25));
    configure(&mut backend);
    let backend = Arc::new(backend);
    let store = Store::open_backend(backend.clone(), Runtime::seeded(2)).await.unwrap();
    let report = store.check_conformance().await.unwrap();
    assert!(backend.memory.copy_objects().is_empty());
    report
}

#[tokio::test(start_paused = true)]
async fn a_correct_store_has_latencies_and_no_problems() {
    let report = check_backend(|_| {}).await;
    assert_eq!(report.problems, [""; 0]);
    assert_eq!(Vec::from_iter(report.latencies.values().map(|it| it.p50_ms)), [25.0; 5]);
}

#[tokio::test(start_paused = true)]
async fn defects_that_pass_the_start_up_check_are_reported() {
    let report = check_backend(|backend| {
        backend.defect = Some((true, Defect::IgnoresConditionAfter(200)));
        backend.unlisted_suffix = Some("/d");
    })
    .await;
    let [condition_problem, listing_problem] = &report.problems[..] else { panic!("{report:?}") };
    assert!(condition_problem.contains("If-Match"), "{condition_problem}");
    assert!(listing_problem.contains("the listing of"), "{listing_problem}");
}

#[tokio::test(start_paused = true)]
async fn an_unavailable_store_is_an_error_and_not_a_defect() {
    let backend = Arc::new(FaultyBackend::new(Runtime::seeded(1), |_| Fail(1)));
    let result = Store::new(backend, Runtime::seeded(2)).check_conformance().await;
    assert!(result.unwrap_err().is_transient());
}

#[tokio::test(start_paused = true)]
async fn a_store_that_applies_an_abandoned_put_late_is_reported() {
    let report =
        check_backend(|backend| backend.defect = Some((true, Defect::AppliesAbandonedPut))).await;
    let [problem] = &report.problems[..] else { panic!("{report:?}") };
    assert!(problem.contains("whose client had disconnected"), "{problem}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_put_is_no_defect_and_takes_no_effect_after_the_check() {
    let mut backend = FaultyBackend::new(Runtime::seeded(1), |_| Succeed(25));
    backend.delayed_put_suffix = Some("/read-19").into();
    let backend = Arc::new(backend);
    let store = Store::open_backend(backend.clone(), Runtime::seeded(2)).await.unwrap();
    let report = store.check_conformance().await.unwrap();
    assert_eq!(report.problems, [""; 0]);
    assert_eq!(report.latencies["put"].max_ms, 1000.0, "a second copy of the put was sent");
    assert!(backend.memory.copy_objects().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_correct_store_that_fails_some_requests_has_no_problems() {
    let runtime = Runtime::seeded(3);
    let script =
        move |_| if runtime.generate_u64().is_multiple_of(10) { Fail(5) } else { Succeed(25) };
    let store =
        Store::new(Arc::new(FaultyBackend::new(Runtime::seeded(1), script)), Runtime::seeded(2));
    assert_eq!(store.check_conformance().await.unwrap().problems, [""; 0]);
}
