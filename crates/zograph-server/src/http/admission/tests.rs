use futures::FutureExt;
use proptest::prelude::*;

use super::*;

const MIB: usize = 1 << 20;

fn create_admission(capacity: Usage) -> Arc<Admission> {
    Admission::new(capacity, MemoryBudget::new(4096 * MIB))
}

fn create_client(index: usize) -> ClientId {
    ClientId::Token(index.to_string().into())
}

fn reserve_request(
    admission: &Arc<Admission>,
    client_index: usize,
    bytes: usize,
) -> Result<Permit> {
    let permit = admission.admit_request(create_client(client_index))?;
    permit.reserve_bytes(bytes).map(|()| permit)
}

fn fill_share(admission: &Arc<Admission>, client_index: usize, bytes: usize) -> Vec<Permit> {
    std::iter::from_fn(|| reserve_request(admission, client_index, bytes).ok()).collect()
}

#[test]
fn busy_clients_leave_capacity_for_another() {
    for (capacity, bytes) in [
        (Usage { request_count: 100, bytes: MIB }, 0),
        (Usage { request_count: 1000, bytes: 100 }, 1),
        (Usage { request_count: 1000, bytes: 400 * MIB }, 3 * MIB),
    ] {
        let admission = create_admission(capacity);
        let permits = [0, 1, 2].map(|index| fill_share(&admission, index, bytes));
        assert_eq!(permits.each_ref().map(Vec::len), [50, 25, 13]);
    }
}

#[test]
fn a_resent_large_body_gets_memory_beside_a_stream_of_smaller_ones() {
    let admission = create_admission(Usage { request_count: 1000, bytes: 400 * MIB });
    let send_body = |client_index, body_bytes: usize| {
        let permit = admission.admit_request(create_client(client_index)).ok()?;
        permit.declare_body_length(body_bytes);
        (0..4).try_for_each(|_| permit.reserve_bytes(body_bytes / 4)).ok()?;
        permit.replace_reservation(body_bytes * 10, false).ok().map(|()| permit)
    };
    let mut permits = Vec::from_iter((0..12).map(|index| send_body(index, 2 * MIB)));
    let is_admitted = (0..100).any(|attempt| {
        let index = attempt % permits.len();
        permits[index] = None;
        permits[index] = send_body(index, 2 * MIB);
        send_body(99, 25 * MIB).is_some()
    });
    assert!(is_admitted && send_body(0, 2 * MIB).is_some());
}

#[test]
fn hundreds_of_greedy_clients_leave_capacity_for_another() {
    for (capacity, bytes) in [
        (Usage { request_count: 32_768, bytes: MIB }, 0),
        (Usage { request_count: usize::MAX / 2, bytes: 512 * MIB }, 64 << 10),
    ] {
        let admission = create_admission(capacity);
        let permits = Vec::from_iter((0..300).map(|index| fill_share(&admission, index, bytes)));
        assert_eq!(permits.iter().position(Vec::is_empty), None);
    }
}

#[test]
fn no_number_of_greedy_tokens_takes_the_first_request_of_another() {
    let admission = create_admission(Usage { request_count: 32_768, bytes: MIB });
    let permits = Vec::from_iter((0..10_000).map(|index| fill_share(&admission, index, 0)));
    assert_eq!(permits.iter().position(Vec::is_empty), None);
    assert!(admission.get_usage().request_count < 32_768 + 10_000);
    assert!(admission.admit_request(ClientId::Address(None)).is_err());
}

#[test]
fn large_requests_leave_a_share_for_small_ones_of_the_same_client() {
    let admission = create_admission(Usage { request_count: 1000, bytes: 64 * MIB });
    // It needs more than the capacity, so it runs alone among the large requests.
    let _large = reserve_request(&admission, 0, 1000 * MIB).unwrap();
    assert_eq!(admission.get_usage().bytes, 48 * MIB);
    assert_eq!(fill_share(&admission, 1, MAX_SMALL_REQUEST_BYTES + 1).len(), 0);
    let upload = admission.admit_request(create_client(0)).unwrap();
    upload.declare_body_length(MIB);
    assert_eq!(upload.reserve_bytes(1).unwrap_err().code, ErrorCode::Throttled);
    assert_eq!(fill_share(&admission, 0, MAX_SMALL_REQUEST_BYTES).len(), 32);
}

#[tokio::test(start_paused = true)]
async fn only_a_stalled_transfer_is_evicted_and_only_for_a_request_that_does_not_fit() {
    for (direction, bytes) in [(Direction::Upload, 1000), (Direction::Download, 3 * MIB)] {
        let admission = create_admission(Usage { request_count: 100, bytes: 4 * bytes });
        let (permits, signals) =
            (fill_share(&admission, 0, bytes), [(); 2].map(|()| Arc::default()));
        permits.iter().zip(&signals).for_each(|(it, signal)| it.start_transfer(direction, signal));
        assert!(reserve_request(&admission, 0, bytes).is_err());

        tokio::time::advance(Duration::from_secs(60)).await;
        permits[0].start_transfer(direction, &signals[0]);
        drop(reserve_request(&admission, 1, bytes).unwrap());
        assert_eq!(admission.get_eviction_count(), 0);
        let _successor = reserve_request(&admission, 0, bytes).unwrap();
        let is_evicted = signals.each_ref().map(|it| it.notified().now_or_never().is_some());
        assert_eq!(is_evicted, [false, true]);
        assert_eq!(permits[1].reserve_bytes(0), Err(build_eviction_error()));
        assert!(reserve_request(&admission, 0, bytes).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn requests_and_other_work_share_the_budget_of_the_process() {
    let budget = MemoryBudget::new(100 * MIB);
    let admission = Admission::new(Usage { request_count: 1000, bytes: 512 * MIB }, budget.clone());
    let (download, signal) = (reserve_request(&admission, 0, 20 * MIB).unwrap(), Arc::default());
    download.start_transfer(Direction::Download, &signal);
    let reserve_write =
        || budget.try_reserve(MemoryClass::Write, budget.get_max_bytes(MemoryClass::Write));
    assert!(reserve_write().is_err());
    tokio::time::advance(Duration::from_secs(60)).await;
    let _write = reserve_write().unwrap();
    assert!(signal.notified().now_or_never().is_some());

    assert_eq!(reserve_request(&admission, 1, 3 * MIB).err().unwrap().code, ErrorCode::Throttled);
    let reserve_response = || {
        let permit = admission.admit_request(create_client(1)).ok()?;
        permit.start_read_response();
        permit.reserve_bytes(MIB / 8).ok().map(|()| permit)
    };
    let responses = Vec::from_iter(std::iter::from_fn(reserve_response));
    assert_eq!((responses.len(), fill_share(&admission, 1, MIB / 8).len()), (24, 32));
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default()
    })]

    #[test]
    fn usage_stays_within_capacity_and_returns_to_zero(
        steps in prop::collection::vec((0..4usize, 0..MIB / 2, 0..5u8), 0..200),
    ) {
        let capacity = Usage { request_count: 16, bytes: 4 * MIB };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let _guard = runtime.enter();
        let admission = create_admission(capacity);
        let mut requests: Vec<(Permit, usize, Arc<Notify>)> = Vec::new();
        for (client_index, bytes, action) in steps {
            let index = bytes % requests.len().max(1);
            match (action, requests.get_mut(index)) {
                (0, Some(_)) => drop(requests.swap_remove(index)),
                (1, Some((permit, reserved_bytes, _))) => {
                    if permit.replace_reservation(bytes, false).is_ok() {
                        *reserved_bytes = bytes;
                    }
                }
                (2, Some((permit, _, signal))) => {
                    permit.start_transfer(Direction::Upload, signal);
                    runtime.block_on(tokio::time::advance(Duration::from_secs(1)));
                }
                _ => requests.extend(
                    reserve_request(&admission, client_index, bytes).map(|it| (it, bytes, Arc::default())),
                ),
            }
            requests.retain(|(.., signal)| signal.notified().now_or_never().is_none());
            let bytes = requests.iter().map(|(_, bytes, _)| bytes).sum();
            prop_assert_eq!(admission.get_usage(), Usage { request_count: requests.len(), bytes });
            prop_assert!(requests.len() <= capacity.request_count && bytes <= capacity.bytes);
        }
        drop(requests);
        let table = admission.0.lock();
        prop_assert!(table.by_client.is_empty() && table.transfers.iter().all(BTreeSet::is_empty));
    }
}
