//! The shares, the common pool, the queues and the evictors of a memory budget.

use std::sync::{Arc, Mutex};

use futures::FutureExt;
use proptest::prelude::*;
use zograph_table::{MemoryBudget, MemoryClass, Reservation};

const CAPACITY_BYTES: usize = 100_000;
const CLASSES: [MemoryClass; 6] = [
    MemoryClass::SmallRequest,
    MemoryClass::SmallRead,
    MemoryClass::Request,
    MemoryClass::Write,
    MemoryClass::Query,
    MemoryClass::Job,
];

fn sum_usage(budget: &MemoryBudget) -> usize {
    budget.list_usage().map(|(_, used_bytes)| used_bytes).sum()
}

fn fill_class(budget: &MemoryBudget, class: MemoryClass) -> Reservation {
    budget.try_reserve(class, budget.compute_available_bytes(class)).unwrap()
}

proptest! {
    #![proptest_config(crate::fixture::create_seeded_config(256))]

    #[test]
    fn reservations_stay_within_the_capacity_and_leave_the_shares_of_commits(
        steps in prop::collection::vec((0..8usize, 0..CLASSES.len(), 0..40_000usize), 1..60),
    ) {
        let budget = MemoryBudget::new(CAPACITY_BYTES);
        let mut holders = [(); 8].map(|()| budget.create_reservation(MemoryClass::Job));
        let mut refusal_counts = [[0; 8]; CLASSES.len()];
        let mut held_classes = [MemoryClass::Job; 8];
        for (holder_index, class_index, byte_count) in steps {
            let (holder, class) = (&mut holders[holder_index], CLASSES[class_index]);
            let (old_bytes, available_bytes) =
                (holder.get_byte_count(), budget.compute_available_bytes(class));
            let error = holder.try_move(class, byte_count).err();
            let is_granted = error.is_none();
            // After three refusals, a large request has a turn, in which no other of its class starts.
            let is_turn_of_other = matches!(class, MemoryClass::Request | MemoryClass::Write)
                && (old_bytes == 0 || held_classes[holder_index] != class)
                && refusal_counts[class_index].iter().any(|&count| count >= 3)
                && error.is_some_and(|error| error.to_string().contains("refused repeatedly"));
            prop_assert!(is_granted || byte_count > available_bytes || is_turn_of_other);
            if is_granted {
                held_classes[holder_index] = class;
            } else {
                refusal_counts[class_index][holder_index] += 1;
            }
            prop_assert_eq!(holder.get_byte_count(), if is_granted { byte_count } else { old_bytes });
            let _write = budget.try_reserve(MemoryClass::SmallWrite, 5_000).unwrap();
            let _memtables = budget.try_reserve(MemoryClass::Publication, 10_000).unwrap();
            let held_bytes: usize = holders.iter().map(Reservation::get_byte_count).sum();
            prop_assert_eq!(sum_usage(&budget), held_bytes + 15_000);
            prop_assert!(sum_usage(&budget) <= CAPACITY_BYTES);
        }
        drop(holders);
        for class in CLASSES {
            prop_assert_eq!(budget.compute_available_bytes(class), budget.get_max_bytes(class));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn three_refused_moves_give_a_turn_only_to_their_request_and_in_their_class() {
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    let mut request = budget.try_reserve(MemoryClass::Request, 1_000).unwrap();
    let mut earlier_write = budget.try_reserve(MemoryClass::Write, 1).unwrap();
    let other_write = fill_class(&budget, MemoryClass::Write);
    for byte_count in [20_000, 20_001, 20_002] {
        assert!(request.try_move(MemoryClass::Write, byte_count).is_err());
    }
    drop(other_write);
    let error = budget.try_reserve(MemoryClass::Write, 2_000).err().unwrap();
    assert!(error.to_string().contains("refused repeatedly"), "{error}");
    for class in CLASSES.into_iter().filter(|&class| class != MemoryClass::Write) {
        budget.try_reserve(class, 2_000).unwrap();
    }
    earlier_write.try_resize(2_000).unwrap();
    request.try_move(MemoryClass::Write, 20_000).unwrap();
    drop(request);
    budget.try_reserve(MemoryClass::Write, 2_000).unwrap();
}

#[test]
fn concurrent_reservations_leave_the_counters_exact() {
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    std::thread::scope(|scope| {
        for class in CLASSES.into_iter().chain(CLASSES) {
            let budget = &budget;
            scope.spawn(move || (0..20_000).for_each(|size| drop(budget.try_reserve(class, size))));
        }
    });
    let class = MemoryClass::Job;
    assert_eq!(budget.compute_available_bytes(class), budget.get_max_bytes(class));
    assert_eq!(sum_usage(&budget), 0);
}

#[test]
fn a_forced_reservation_takes_the_common_pool_but_no_share() {
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    let _log = budget.force_reserve(MemoryClass::Log, 10 * CAPACITY_BYTES);
    assert!(budget.try_reserve(MemoryClass::Query, 1).is_err());
    assert!(budget.try_reserve(MemoryClass::SmallWrite, 5_000).is_ok());
    assert!(budget.try_reserve(MemoryClass::SmallWrite, 5_001).is_err());
}

#[test]
fn the_measured_headroom_limits_the_common_pool_but_no_share() {
    let (budget, headroom_bytes) = (MemoryBudget::new(CAPACITY_BYTES), Arc::new(Mutex::new(1_000)));
    let source = headroom_bytes.clone();
    budget.set_headroom_source(move || *source.lock().unwrap());
    assert!(budget.try_reserve(MemoryClass::Query, 1_001).is_err());
    let _query = budget.try_reserve(MemoryClass::Query, 1_000).unwrap();
    *headroom_bytes.lock().unwrap() = 0;
    assert!(budget.try_reserve(MemoryClass::Query, 1).is_err());
    assert!(budget.try_reserve(MemoryClass::SmallWrite, 5_000).is_ok());
    assert_eq!(sum_usage(&budget), 1_000);
}

#[test]
fn waiters_run_one_at_a_time_and_in_order_while_the_common_pool_is_full() {
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    let _job = fill_class(&budget, MemoryClass::Job);
    let [mut first, mut second, mut third] =
        [30_000, 20_000, 1].map(|it| budget.wait_and_reserve(MemoryClass::Merge, it).boxed());
    let first = (&mut first).now_or_never().unwrap();
    assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
    drop(first);
    assert!((&mut third).now_or_never().is_none());
    let second = second.now_or_never().unwrap();
    assert!((&mut third).now_or_never().is_none());
    drop(second);
    assert!(third.now_or_never().is_some());
}

#[test]
fn caches_are_evicted_for_a_large_reservation() {
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    let cache = Arc::new(Mutex::new(Some(fill_class(&budget, MemoryClass::Cache))));
    let weak_cache = Arc::downgrade(&cache);
    budget.add_evictor(MemoryClass::Cache, move || {
        weak_cache.upgrade().iter().for_each(|it| *it.lock().unwrap() = None)
    });
    assert!(budget.try_reserve(MemoryClass::Write, CAPACITY_BYTES).is_err());
    assert!(cache.lock().unwrap().is_some(), "an eviction cannot help this reservation");
    assert!(
        budget.try_reserve(MemoryClass::Write, budget.get_max_bytes(MemoryClass::Write)).is_ok()
    );
}

#[test]
fn caches_are_evicted_if_the_measured_memory_refuses_a_reservation() {
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    let cache = budget.try_reserve(MemoryClass::Cache, CAPACITY_BYTES / 10).unwrap();
    let cache = Arc::new(Mutex::new(Some(cache)));
    let [evicted_cache, measured_cache] = [(); 2].map(|()| Arc::downgrade(&cache));
    budget.add_evictor(MemoryClass::Cache, move || {
        evicted_cache.upgrade().iter().for_each(|it| *it.lock().unwrap() = None)
    });
    budget.set_headroom_source(move || {
        let is_cached = measured_cache.upgrade().is_some_and(|it| it.lock().unwrap().is_some());
        if is_cached { 0 } else { CAPACITY_BYTES }
    });
    assert!(budget.try_reserve(MemoryClass::Job, CAPACITY_BYTES / 10).is_ok());
}

#[test]
fn large_request_gets_memory_under_sustained_overload() {
    const ATTEMPT_COUNT: usize = 1_000;
    let budget = MemoryBudget::new(CAPACITY_BYTES);
    let max_bytes = budget.get_max_bytes(MemoryClass::Request);
    let reserve_bytes = |byte_count| budget.try_reserve(MemoryClass::Request, byte_count).ok();
    let mut small_requests = [(); 10].map(|()| reserve_bytes(max_bytes / 10));
    // Each small request ends in turn. The large one retries before the next small one arrives.
    let is_admitted = (0..ATTEMPT_COUNT).any(|attempt| {
        let index = attempt % small_requests.len();
        small_requests[index] = None;
        let large_request = reserve_bytes(max_bytes / 2);
        small_requests[index] = reserve_bytes(max_bytes / 10);
        large_request.is_some()
    });
    assert!(is_admitted, "the large request was refused {ATTEMPT_COUNT} times");
}
