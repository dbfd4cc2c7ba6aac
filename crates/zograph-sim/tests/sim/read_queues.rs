//! The reads that wait in a server's queues although no other process has forwarded them.

use std::pin::pin;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use serde_json::{Value as Json, from_value, json};
use tokio::time::{sleep, timeout};
use zograph::{Database, ErrorCode, MAIN_BRANCH};
use zograph_commit::{ReadClass, ReadRoute};
use zograph_sim::environment::{Cluster, ClusterOptions, Hardware, simulate};

use crate::scenario::*;

/// Runs `scenario` on the only server of a database whose versions 3 and 304 write 300 rows each, and those between one.
fn run_on_single_server<F: Future<Output = ()> + Send + 'static>(scenario: fn(Database) -> F) {
    let options = ClusterOptions { hardware: Some(Hardware::default()), ..create_options(1) };
    let report = simulate(1, move |simulator| async move {
        let cluster = Cluster::start(simulator, options);
        let run_scenario = |database: Database| async move {
            database.create_main().await.unwrap();
            let commit_mutations = async |mutations: Vec<Json>| {
                let request = from_value(json!({"mutations": mutations})).unwrap();
                database.commit(request).await.unwrap().version
            };
            let columns = json!([{"name": "id", "type": "int64"}]);
            let creation = json!({"op": "create_table", "table": "Item", "kind": "node", "primary_key": "id", "columns": columns});
            commit_mutations(vec![creation]).await;
            let create_row = |id| json!({"op": "upsert", "table": "Item", "row": {"id": id}});
            assert_eq!(commit_mutations(Vec::from_iter((0..300).map(create_row))).await, 3);
            for id in 300..600 {
                commit_mutations(vec![create_row(id)]).await;
            }
            commit_mutations(Vec::from_iter((600..900).map(create_row))).await;
            scenario(database).await;
        };
        cluster.get_server(0).call(run_scenario).await.unwrap();
    });
    assert_eq!(report.violations, [""; 0]);
}

fn create_route(class: ReadClass, is_hedged: bool) -> ReadRoute {
    ReadRoute { class, is_hedged, ..ReadRoute::default() }
}

/// Takes all permits of reads with `route`. A first `read` must then wait for them, and a later one is refused.
async fn check_admission<F: Future<Output = zograph::Result<()>>>(
    database: &Database,
    route: ReadRoute,
    read: impl Fn() -> F,
) {
    let branch = database.node().get_branch(MAIN_BRANCH).unwrap();
    let acquire_permit = || branch.admit_own_read(route).now_or_never()?.unwrap();
    let permits = Vec::from_iter(std::iter::from_fn(acquire_permit));
    let refuse_and_release = async {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(read().await.map_err(|error| error.code), Err(ErrorCode::Throttled));
        drop(permits);
    };
    futures::join!(read(), refuse_and_release).0.unwrap();
}

#[test]
fn the_reads_of_the_own_clients_of_a_server_are_throttled_if_its_queue_is_full() {
    run_on_single_server(|database| async move {
        let get = json!({"requests": [{"op": "get", "table": "Item", "key": {"id": 1}}]});
        let read = || database.read_json(from_value(get.clone()).unwrap()).map_ok(drop);
        check_admission(&database, create_route(ReadClass::Normal, true), read).await;

        let query = json!({"query": "MATCH (item:Item) RETURN item.id"});
        let read = || database.encode_query_stream(from_value(query.clone()).unwrap()).map_ok(drop);
        check_admission(&database, create_route(ReadClass::Normal, false), read).await;
    });
}

#[test]
fn queries_that_hold_all_permits_do_not_delay_the_lookups_of_any_branch() {
    run_on_single_server(|database| async move {
        database.create_branch(from_value(json!({"branch": "fork"})).unwrap()).await.unwrap();
        let branch = database.node().get_branch(MAIN_BRANCH).unwrap();
        let admit_read = || branch.admit_own_read(ReadRoute::default());
        let _permits = Vec::from_iter(std::iter::from_fn(|| admit_read().now_or_never()?.unwrap()));
        let get = json!({"requests": [{"op": "get", "table": "Item", "key": {"id": 1}}]});
        let fork_get = json!({"branch": "fork", "requests": get["requests"]});
        let reads = futures::future::try_join(
            database.read_json(from_value(get).unwrap()),
            database.read_json(from_value(fork_get).unwrap()),
        );
        assert_eq!(timeout(Duration::from_secs(1), reads.map_ok(drop)).await, Ok(Ok(())));
    });
}

#[test]
fn the_delay_of_a_resend_rises_with_the_share_of_refused_reads() {
    run_on_single_server(|database| async move {
        let branch = database.node().get_branch(MAIN_BRANCH).unwrap();
        let admit_read = || branch.admit_own_read(ReadRoute::default());
        let _permits = Vec::from_iter(std::iter::from_fn(|| admit_read().now_or_never()?.unwrap()));
        let mut waiter = pin!(admit_read());
        assert!(timeout(Duration::from_secs(1), &mut waiter).await.is_err());
        let get_delay_s =
            || admit_read().now_or_never()?.err()?.get_details()["retry_after_s"].as_u64();
        let delays_s = Vec::from_iter(std::iter::from_fn(get_delay_s).take(100));
        assert!(delays_s[0] == 1 && (4..=12).contains(&delays_s[99]), "{delays_s:?}");
    });
}

#[test]
fn a_dry_run_of_a_merge_waits_for_the_permit_of_a_large_read() {
    run_on_single_server(|database| async move {
        database.create_branch(from_value(json!({"branch": "fork"})).unwrap()).await.unwrap();
        let merge = json!({"source": "fork", "dry_run": true});
        let read = || database.merge_branch(from_value(merge.clone()).unwrap()).map_ok(drop);
        check_admission(&database, create_route(ReadClass::Large, false), read).await;
    });
}

#[test]
fn only_large_pages_of_the_feed_wait_for_the_permit_of_a_large_read() {
    run_on_single_server(|database| async move {
        let read_page = |after_version: u64, limit: u64| {
            let request = json!({"after_version": after_version, "limit": limit});
            database.get_changes(from_value(request).unwrap()).map_ok(drop)
        };
        // Many commits, and one with many rows.
        for after_version in [3, 303] {
            let read = || read_page(after_version, 1000);
            check_admission(&database, create_route(ReadClass::Large, false), read).await;
        }
        let branch = database.node().get_branch(MAIN_BRANCH).unwrap();
        let acquire_permit = || branch.admit_large_read().now_or_never()?.unwrap();
        let _permits = Vec::from_iter(std::iter::from_fn(acquire_permit));
        for (after_version, limit) in [(3, 100), (304, 1000)] {
            let page = timeout(Duration::from_secs(1), read_page(after_version, limit)).await;
            assert_eq!(page, Ok(Ok(())), "after version {after_version}");
        }
    });
}

#[test]
#[should_panic(expected = "each subscriber computes its own page")]
fn subscribers_at_one_position_share_the_work_of_their_page() {
    run_on_single_server(|database| async move {
        database.node().get_branch(MAIN_BRANCH).unwrap().checkpoint().await.unwrap();
        let delete_row = |id| json!({"op": "delete", "table": "Item", "key": {"id": id}});
        let request = json!({"mutations": Vec::from_iter((0..100).map(delete_row))});
        let version = database.commit(from_value(request).unwrap()).await.unwrap().version;
        let mut hit_counts = Vec::new();
        for subscriber_count in [1, 1, 20] {
            let count_hits = || database.node().tables().get_cache_statistics().hit_count;
            let (request, first_count) = (json!({"after_version": version - 1}), count_hits());
            let read_page = |_| database.get_changes(from_value(request.clone()).unwrap());
            try_join_all((0..subscriber_count).map(read_page)).await.unwrap();
            hit_counts.push(count_hits() - first_count);
        }
        assert!(
            hit_counts[2] <= 2 * hit_counts[1],
            "each subscriber computes its own page: {hit_counts:?} cache hits"
        );
    });
}
