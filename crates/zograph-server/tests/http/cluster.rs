//! Several servers: forwarded reads, overload of a branch, and a copy of a store.

use futures::future::join_all;
use serde_json::{Value, json};
use zograph_emulator::{Emulator, EmulatorArguments, Profile};
use zograph_store::{Runtime, Store, StoreOptions, SwapOutcome};

use crate::support::{TestServer, build_file_table, create_s3_store, create_store, wait_until};

fn build_upsert(path: &str) -> Value {
    json!({"mutations": [{"op": "upsert", "table": "File", "row": {"path": path}}]})
}

#[tokio::test]
async fn forwarded_reads_have_the_answers_and_errors_of_local_ones() {
    let committer = TestServer::start().await;
    let reader = TestServer::start_with(committer.store.clone(), |_| {}).await;
    committer
        .post_json("/v1/commit", json!({"mutations": [build_file_table()]}))
        .await
        .into_success();
    for path in ["a", "b \"é\"\n", "c"] {
        reader.post_json("/v1/commit", build_upsert(path)).await.into_success();
    }
    let scan = |cursor: Value| json!({"requests": [{"op": "scan", "table": "File", "limit": 2, "cursor": cursor}]});
    wait_until(async || {
        // A committer that has been idle for seconds gives the role up.
        committer.post_json("/v1/commit", build_upsert("a")).await.into_success();
        let first_page = committer.post_json("/v1/read", scan(Value::Null)).await.into_success();
        for request in [
            scan(Value::Null),
            scan(first_page["results"][0]["next_cursor"].clone()),
            json!({"version": 3, "requests": [{"op": "get", "table": "File", "key": {"path": "a"}}]}),
            json!({"requests": [{"op": "get", "table": "File", "key": {"path": 1.5}}]}),
            json!({"requests": [{"op": "scan", "table": "Missing"}]}),
        ] {
            let forwarded = reader.post_json("/v1/read", request.clone()).await;
            let local = committer.post_json("/v1/read", request).await;
            assert_eq!((forwarded.status, forwarded.body), (local.status, local.body));
        }
        !reader.get_metrics().await.contains("zograph_forwarded_reads_total 0\n")
    })
    .await;
    assert!(reader.get_metrics().await.contains("zograph_forwarded_reads_total"));
}

#[tokio::test]
async fn log_pages_and_cheap_queries_are_forwarded_and_expensive_queries_are_not() {
    let committer = TestServer::start().await;
    let table = json!({"mutations": [build_file_table()]});
    committer.post_json("/v1/commit", table).await.into_success();
    let cheap_query = json!({
        "query": "MATCH (f:File) RETURN f.path, $x, $d, 0.1 + 0.2, 0.0 / 0.0",
        "parameters": {"x": [1, 1.0, "é\n", null], "d": "2027-01-02"},
        "parameter_types": {"d": "date"},
        "typed_results": true,
    });
    let expensive_query = json!({"query": "UNWIND range(1, 50000) AS n RETURN sum(n)"});
    // A committer that has been idle for seconds gives the role up, so one attempt may forward less.
    wait_until(async || {
        committer.post_json("/v1/commit", build_upsert("a")).await.into_success();
        let reader = TestServer::start_with(committer.store.clone(), |_| {}).await;
        let first_page = reader.get_json("/v1/log?limit=1").await.into_success();
        assert_eq!(first_page, committer.get_json("/v1/log?limit=1").await.into_success());
        let path = format!("/v1/log?cursor={}", first_page["next_cursor"].as_str().unwrap());
        let last_page = reader.get_json(&path).await.into_success();
        assert_eq!(last_page, committer.get_json(&path).await.into_success());
        let invalid_query = json!({"query": "MATCH (f:Missing) RETURN f"});
        for (request, status) in
            [(&cheap_query, 200), (&expensive_query, 200), (&invalid_query, 400)]
        {
            let forwarded = reader.post_json("/v1/query", request.clone()).await;
            let local = committer.post_json("/v1/query", request.clone()).await;
            assert_eq!((forwarded.status, &forwarded.body), (local.status, &local.body));
            assert_eq!(forwarded.status, status, "{}", forwarded.body);
        }
        let metrics = reader.get_metrics().await;
        metrics.contains("zograph_forwarded_reads_total 3\n")
            && metrics.contains("zograph_failed_forwards_total 2\n")
    })
    .await;
}

#[tokio::test]
async fn a_read_is_forwarded_by_its_row_count_and_not_by_its_limit() {
    let committer = TestServer::start().await;
    let upserts =
        (0..2_500).map(|index| build_upsert(&format!("{index:04}"))["mutations"][0].clone());
    let mutations: Vec<_> = std::iter::once(build_file_table()).chain(upserts).collect();
    committer.post_json("/v1/commit", json!({"mutations": mutations})).await.into_success();
    let scan = |limit: usize, cursor: &Value| json!({"requests": [{"op": "scan", "table": "File", "limit": limit, "cursor": cursor}]});
    wait_until(async || {
        committer.post_json("/v1/commit", build_upsert("0000")).await.into_success();
        let reader = TestServer::start_with(committer.store.clone(), |_| {}).await;
        let read_page = async |request, row_count| {
            let response = reader.post_json("/v1/read", request).await.into_success();
            assert_eq!(response["results"][0]["rows"].as_array().unwrap().len(), row_count);
            response["results"][0]["next_cursor"].clone()
        };
        let cursor = read_page(scan(2_000, &Value::Null), 2_000).await;
        assert!(read_page(scan(10_000, &cursor), 500).await.is_null());
        assert!(read_page(scan(10_000, &Value::Null), 2_500).await.is_null());
        let metrics = reader.get_metrics().await;
        metrics.contains("zograph_forwarded_reads_total 2\n")
            && metrics.contains("zograph_failed_forwards_total 1\n")
    })
    .await;
}

#[tokio::test]
async fn overload_refuses_commits_without_effect_and_only_on_its_branch() {
    // Whether one flood outruns the committer depends on how their threads are scheduled.
    wait_until(async || check_flood().await > 0).await;
}

/// Floods a new server, checks every reply against its rows, and returns the number of refusals.
async fn check_flood() -> usize {
    let server = TestServer::start_with(create_store(), |options| {
        options.service.node.max_pending_requests = 2;
    })
    .await;
    server.post_json("/v1/commit", json!({"mutations": [build_file_table()]})).await.into_success();
    server
        .post_json("/v1/branches", json!({"branch": "quiet", "source": "main"}))
        .await
        .into_success();
    let flood =
        (0..300).map(|index| server.post_json("/v1/commit", build_upsert(&index.to_string())));
    let write_quietly = async {
        for _ in 0..5 {
            let request = json!({"branch": "quiet", "mutations": []});
            server.post_json("/v1/commit", request).await.into_success();
        }
    };
    let (replies, ()) = tokio::join!(join_all(flood), write_quietly);
    let (accepted, refused): (Vec<_>, Vec<_>) =
        replies.iter().partition(|reply| reply.status == 200);
    assert!(!accepted.is_empty());
    refused.iter().for_each(|reply| reply.assert_error(429, "throttled", "queue"));
    let scan = json!({"requests": [{"op": "scan", "table": "File", "limit": 1000}]});
    let page = server.post_json("/v1/read", scan).await.into_success();
    assert_eq!(page["results"][0]["rows"].as_array().unwrap().len(), accepted.len());
    refused.len()
}

/// Copies the objects of `original` while its server is the committer, and writes to the copy.
async fn check_copy_is_independent(original: Store, copy: Store) {
    let server = TestServer::start_with(original.clone(), |_| {}).await;
    wait_until(async || original.get("access/peer-secret").await.is_ok()).await;
    server.post_json("/v1/commit", json!({"mutations": [build_file_table()]})).await.into_success();
    // The heads come first, so that the copy has every object that they refer to.
    for prefix in ["heads/", "branch-names/", "access/", "probes/", "intents/", "data/"] {
        for listed in original.list_page(prefix, None, 1000).await.unwrap() {
            // A probe may have been deleted since the listing.
            let Ok(object) = original.get(&listed.key).await else { continue };
            let outcome = copy.swap(&listed.key, object.bytes, None).await;
            assert!(matches!(outcome, SwapOutcome::Applied(_)));
        }
    }
    let copy_server = TestServer::start_with(copy, |_| {}).await;
    copy_server.post_json("/v1/commit", build_upsert("copy")).await.into_success();
    for (server, expected_count) in [(&server, 0), (&copy_server, 1)] {
        let scan = json!({"requests": [{"op": "scan", "table": "File"}]});
        let page = server.post_json("/v1/read", scan).await.into_success();
        assert_eq!(page["results"][0]["rows"].as_array().unwrap().len(), expected_count);
    }
}

#[tokio::test]
async fn write_to_a_copied_directory_does_not_reach_the_original() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = async |name: &str| {
        let (path, options) = (directory.path().join(name), StoreOptions::default());
        Store::open(path.to_str().unwrap(), &options, Runtime::system()).await.unwrap()
    };
    check_copy_is_independent(open_store("original").await, open_store("copy").await).await;
}

#[tokio::test]
async fn write_to_a_copied_prefix_does_not_reach_the_original() {
    let emulator =
        Emulator::start(&EmulatorArguments::on_ephemeral_port(Profile::None)).await.unwrap();
    let [original, copy] =
        ["s3://zograph/original", "s3://zograph/copy"].map(|url| create_s3_store(&emulator, url));
    check_copy_is_independent(original, copy).await;
}

#[tokio::test]
async fn write_to_a_copied_bucket_on_another_endpoint_does_not_reach_the_original() {
    let arguments = EmulatorArguments::on_ephemeral_port(Profile::None);
    let (first, second) = tokio::join!(Emulator::start(&arguments), Emulator::start(&arguments));
    let emulators = [first.unwrap(), second.unwrap()];
    let [original, copy] =
        emulators.each_ref().map(|emulator| create_s3_store(emulator, "s3://zograph/database"));
    check_copy_is_independent(original, copy).await;
}
