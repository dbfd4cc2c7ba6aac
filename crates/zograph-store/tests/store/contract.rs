//! Behaviour that every backend must have, compared with an ordered map.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use zograph_emulator::{
    DEFAULT_BUCKET, DEFAULT_DIRECTORY_BUCKET, Emulator, EmulatorArguments, Profile,
};
use zograph_store::{ETag, Runtime, S3Backend, Store, StoreError, StoreOptions, SwapOutcome};

use crate::s3::create_variables;

/// Around `/` in byte order, so that a directory walk sorts wrongly unless it takes care.
const KEYS: [&str; 9] =
    ["m/a-b", "m/a.b", "m/a/b", "m/a/c/d", "m/a0", "m/a=1/x", "m/b/a", "m/ba", "m/z"];
const PREFIXES: [&str; 6] = ["m", "m/", "m/a", "m/a/", "m/b", "m/missing/"];

/// MinIO closes the connection after a rejected put without announcing it, so the next request on
/// that connection can fail unread. Had the first copy been applied, the resend would be rejected
/// and the caller's assertion would fail. The other backends get a `max_send_count` of 1.
async fn swap_with_resend(
    store: &Store,
    max_send_count: usize,
    key: &str,
    bytes: Bytes,
    etag: Option<&ETag>,
) -> SwapOutcome {
    for _ in 1..max_send_count {
        match store.swap(key, bytes.clone(), etag).await {
            SwapOutcome::Unknown(_) => {}
            outcome => return outcome,
        }
    }
    store.swap(key, bytes, etag).await
}

async fn check_random_operations(store: &Store, max_send_count: usize) {
    let random = Runtime::seeded(1);
    let choose_index = |count: usize| random.generate_u64() as usize % count;
    let mut model: BTreeMap<&str, Bytes> = BTreeMap::new();
    for step in 0..400 {
        let key = KEYS[choose_index(KEYS.len())];
        let bytes = Bytes::from(format!("value {step}"));
        match choose_index(5) {
            0 => {
                // Not `put_immutable`, whose hedge could land after the next step.
                if let Err(error) = store.put_once(key, bytes.clone()).await {
                    assert!(max_send_count > 1, "step {step}: {error}");
                    store.put_once(key, bytes.clone()).await.unwrap();
                }
                model.insert(key, bytes);
            }
            1 => {
                store.delete(vec![key.to_owned()]).await.unwrap();
                model.remove(key);
            }
            2 => {
                let current = store.get(key).await.ok().map(|object| object.etag);
                let SwapOutcome::Applied(etag) =
                    swap_with_resend(store, max_send_count, key, bytes.clone(), current.as_ref())
                        .await
                else {
                    panic!("step {step}: the swap of {key} was not applied");
                };
                assert_eq!(store.get(key).await.unwrap().etag, etag);
                let stale_outcome =
                    swap_with_resend(store, max_send_count, key, "stale".into(), current.as_ref())
                        .await;
                assert_eq!(stale_outcome, SwapOutcome::Rejected);
                model.insert(key, bytes);
            }
            _ => {
                let prefix = PREFIXES[choose_index(PREFIXES.len())];
                let start_after = (choose_index(2) == 0 && key.starts_with(prefix)).then_some(key);
                let limit = 1 + choose_index(KEYS.len());
                let listed = store.list_page(prefix, start_after, limit).await.unwrap();
                let expected = model
                    .iter()
                    .filter(|(key, _)| key.starts_with(prefix) && Some(**key) > start_after)
                    .map(|(key, bytes)| (*key, bytes.len() as u64))
                    .take(limit);
                let actual = listed.iter().map(|object| (object.key.as_str(), object.size));
                assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "step {step}");
            }
        }
        let expected = model.get(key).cloned().ok_or(StoreError::not_found(key));
        assert_eq!(store.get(key).await.map(|object| object.bytes), expected, "step {step}");
    }
}

async fn check_ranges(store: &Store) {
    store.put_immutable("ranges", "0123456789".into()).await.unwrap();
    assert_eq!(store.get_range("ranges", 2..5).await.unwrap(), "234");
    assert_eq!(store.get_range("ranges", 0..10).await.unwrap(), "0123456789");
    for range in [5..11, 10..11, 20..1 << 40] {
        let result = store.get_range("ranges", range).await;
        assert!(matches!(result, Err(StoreError::Damaged { .. })), "{result:?}");
    }
    assert_eq!(store.get_range("missing", 0..1).await, Err(StoreError::not_found("missing")));
}

async fn check_several_pages(store: &Store) {
    let keys: Vec<String> = (0..1100).map(|index| format!("pages/{index:04}")).collect();
    let puts = futures::stream::iter(&keys).map(|key| store.put_immutable(key, Bytes::new()));
    puts.buffer_unordered(32).try_collect::<()>().await.unwrap();
    let listed = store.list("pages/").await.unwrap();
    assert_eq!(Vec::from_iter(listed.into_iter().map(|object| object.key)), keys);
    store.delete(keys).await.unwrap();
    assert_eq!(store.list("pages/").await.unwrap(), []);
}

async fn check_racing_swaps(store: &Store, max_send_count: usize) {
    let mut expected: Option<ETag> = None;
    for round in 0..10 {
        let swaps = (0..8).map(|writer| {
            swap_with_resend(
                store,
                max_send_count,
                "race",
                format!("{round} {writer}").into(),
                expected.as_ref(),
            )
        });
        let mut outcomes = join_all(swaps).await;
        outcomes.retain(|outcome| *outcome != SwapOutcome::Rejected);
        let etag = store.get("race").await.unwrap().etag;
        assert_eq!(outcomes, [SwapOutcome::Applied(etag.clone())]);
        expected = Some(etag);
    }
}

async fn check_invalid_keys(store: &Store) {
    for key in ["", "/a", "a/", "a//b", "../a", "a/./b", "a b", "a?b", "a%2Fb", "@claims/a"] {
        let result = store.put_immutable(key, Bytes::new()).await;
        assert!(matches!(result, Err(StoreError::Configuration { .. })), "{key:?}: {result:?}");
    }
    assert!(matches!(store.list("../").await, Err(StoreError::Configuration { .. })));
}

async fn check_contract(store: Store, max_send_count: usize) {
    check_random_operations(&store, max_send_count).await;
    check_ranges(&store).await;
    check_several_pages(&store).await;
    check_racing_swaps(&store, max_send_count).await;
    check_invalid_keys(&store).await;
    // Every store under test runs on this machine's clock.
    let before_ms = store.runtime().read_wall_clock_ms();
    let store_ms = store.read_clock_ms().await.unwrap();
    assert!((before_ms - 1100..=store.runtime().read_wall_clock_ms()).contains(&store_ms));
}

#[tokio::test]
async fn memory_backend_meets_the_contract() {
    check_contract(Store::in_memory(Runtime::system()), 1).await;
}

#[tokio::test]
async fn directory_backend_meets_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    check_contract(crate::directory::open_store(&directory.path().join("new/store")).await, 1)
        .await;
}

#[tokio::test]
async fn s3_backend_meets_the_contract_in_both_kinds_of_bucket() {
    let emulator =
        Emulator::start(&EmulatorArguments::on_ephemeral_port(Profile::None)).await.unwrap();
    for location in
        [DEFAULT_BUCKET, DEFAULT_DIRECTORY_BUCKET, &format!("{DEFAULT_DIRECTORY_BUCKET}/prefix")]
    {
        let variables = create_variables(&emulator.get_endpoint());
        let backend =
            S3Backend::new(&format!("s3://{location}"), variables, &StoreOptions::default());
        let store = Store::open_backend(Arc::new(backend.unwrap()), Runtime::system()).await;
        check_contract(store.unwrap(), 1).await;
    }
}

/// Runs when `ZOGRAPH_TEST_S3_ENDPOINT` names a server with the bucket `zograph`, as in `.ci/run`.
#[tokio::test]
async fn s3_backend_meets_the_contract_on_an_external_server() {
    let Ok(endpoint) = std::env::var("ZOGRAPH_TEST_S3_ENDPOINT") else {
        eprintln!("skipped: ZOGRAPH_TEST_S3_ENDPOINT is not set");
        return;
    };
    let open_store = async |url: &str| {
        let allow_unsafe_if_match = std::env::var_os("ZOGRAPH_ALLOW_UNSAFE_IF_MATCH").is_some();
        let allow_non_atomic_puts = std::env::var_os("ZOGRAPH_ALLOW_NON_ATOMIC_PUTS").is_some();
        let options =
            StoreOptions { allow_unsafe_if_match, allow_non_atomic_puts, ..Default::default() };
        let backend = S3Backend::new(url, create_variables(&endpoint), &options)?;
        Store::open_backend(Arc::new(backend), Runtime::system()).await
    };
    let url = format!("s3://zograph/contract-{:x}", Runtime::system().generate_u64());
    check_contract(open_store(&url).await.unwrap(), 8).await;
    let expected = StoreError::configuration("the bucket missing does not exist");
    assert_eq!(open_store("s3://missing").await.err(), Some(expected));
}
