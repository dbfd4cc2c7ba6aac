//! Several servers: forwarded reads, overload of a branch, and a copy of a store.

use futures::future::join_all;
use serde_json::{Value, json};
use zograph_emulator::{Emulator, EmulatorArguments, Profile};
use zograph_store::{Runtime, Store, StoreOptions, SwapOutcome};

use crate::support::{TestServer, build_file_table, create_s3_store, create_store, wait_until};

fn build_upsert(path: &str) -> Value {
    json!({"mutations": [{"op": "upsert", "table": "File", "row": {"path": path}}]})
}

async fn read_forwarded_count(server: &TestServer) -> usize {
    let metrics = server.get_metrics().await;
    let value = metrics.lines().find_map(|it| it.strip_prefix("zograph_forwarded_reads_total "));
    value.unwrap().parse().unwrap()
}

#[tokio::test]
async fn followers_give_the_answers_and_errors_of_local_reads_of_every_kind() {
    let committer = TestServer::start().await;
    let start_server = |forwards_reads: bool| {
        TestServer::start_with(committer.store.clone(), move |options| {
            options.service.node.forwards_reads = forwards_reads;
        })
    };
    let upserts = ["b \"é\"\n".to_owned()].into_iter().chain((0..2_500).map(|it| it.to_string()));
    let upserts = upserts.map(|path| build_upsert(&path)["mutations"][0].clone());
    let mutations: Vec<_> = std::iter::once(build_file_table()).chain(upserts).collect();
    let first_write = json!({"mutations": mutations, "write_id": "first"});
    committer.post_json("/v1/commit", first_write).await.into_success();
    // The only other process becomes the standby, and answers reads while it is alone.
    let follower = start_server(false).await;
    let scan = |limit: usize, cursor: &Value| json!({"requests": [{"op": "scan", "table": "File", "limit": limit, "cursor": cursor}]});
    // A committer that has been idle for seconds gives the role up, so one attempt may forward less.
    wait_until(async || {
        committer.post_json("/v1/commit", build_upsert("a")).await.into_success();
        join_all((0..16).map(|_| follower.post_json("/v1/commit", build_upsert("a")))).await;
        let first_page = follower.post_json("/v1/read", scan(2, &Value::Null)).await.into_success();
        let typed_query = json!({
            "query": "MATCH (f:File {path: 'a'}) RETURN f.path, $x, $d, 0.1 + 0.2, 0.0 / 0.0",
            "parameters": {"x": [1, 1.0, "é\n", null], "d": "2027-01-02"},
            "parameter_types": {"d": "date"},
            "typed_results": true,
        });
        let posts = [
            ("/v1/read", scan(10_000, &Value::Null)),
            ("/v1/read", scan(2, &first_page["results"][0]["next_cursor"])),
            (
                "/v1/read",
                json!({"requests": [{"op": "get", "table": "File", "key": {"path": 1.5}}]}),
            ),
            ("/v1/read", json!({"requests": [{"op": "scan", "table": "Missing"}]})),
            ("/v1/read", json!({"version": 999_999, "requests": []})),
            ("/v1/query", typed_query),
            ("/v1/query", json!({"query": "UNWIND range(1, 50000) AS n RETURN sum(n)"})),
            ("/v1/query", json!({"query": "MATCH (f:Missing) RETURN f"})),
            ("/v1/history", json!({"table": "File", "key": {"path": "a"}})),
        ];
        let paths = [
            "/v1/log?limit=3",
            "/v1/diff?from=1&limit=5",
            "/v1/changes?limit=5&wait_s=5",
            "/v1/writes?write_id=first",
            "/v1/writes?write_id=absent",
        ];
        // The follower only reports that a result has several batches.
        let streams = [("jsonl", 3), ("arrow", 3), ("jsonl", 200_000)];
        let request_count = posts.len() + paths.len() + streams.len();
        let expected_count = read_forwarded_count(&committer).await + request_count;
        for (format, row_count) in streams {
            let query = format!("UNWIND range(1, {row_count}) AS n RETURN n");
            let request = json!({"query": query, "format": format});
            let read_body = async |server: &TestServer| {
                let response = server.build_post("/v1/query-stream", &request).send().await;
                response.unwrap().error_for_status().unwrap().bytes().await.unwrap()
            };
            let [forwarded, local] = [read_body(&committer).await, read_body(&follower).await];
            // Batches also end by time, so those of a long result and their cursors can differ.
            let join_batches = |body: &[u8]| {
                let lines = serde_json::Deserializer::from_slice(body).into_iter::<Value>();
                let lines = lines.map(Result::unwrap);
                Vec::from_iter(
                    lines.flat_map(|it| it["rows"].as_array().cloned().unwrap_or(vec![it])),
                )
            };
            match row_count {
                3 => assert_eq!(forwarded, local),
                _ => assert!(join_batches(&forwarded) == join_batches(&local)),
            }
        }
        for (path, request) in posts {
            let forwarded = committer.post_json(path, request.clone()).await;
            let local = follower.post_json(path, request).await;
            assert_eq!((forwarded.status, forwarded.body), (local.status, local.body), "{path}");
        }
        for path in paths {
            let (forwarded, local) =
                (committer.get_json(path).await, follower.get_json(path).await);
            assert_eq!((forwarded.status, forwarded.body), (local.status, local.body), "{path}");
        }
        let roles = follower.get_json("/v1/roles").await.into_success();
        read_forwarded_count(&committer).await == expected_count
            && roles["followers"][0]["standby"] == true
            && committer.get_metrics().await.contains("zograph_follower_lag{branch=\"main\"")
            && follower.get_metrics().await.contains("zograph_followed_branches 1\n")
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

#[tokio::test]
async fn members_are_the_running_servers_with_peer_connections() {
    let first = TestServer::start().await;
    let store = first.store.clone();
    let second = TestServer::start_with(store.clone(), |it| it.zone = Some("b".to_owned())).await;
    let _store_only = TestServer::start_with(store, |it| it.service.is_store_only = true).await;
    let list_members = async || {
        let response = first.get_json("/v1/members").await.into_success();
        serde_json::from_value::<zograph::MembersResponse>(response).unwrap().members
    };
    wait_until(async || list_members().await.len() == 2).await;
    let mut members = list_members().await;
    members.sort_by_key(|member| member.zone.clone());
    assert_eq!([members[0].zone.as_deref(), members[1].zone.as_deref()], [None, Some("b")]);
    for member in &members {
        assert_eq!(member.release, env!("CARGO_PKG_VERSION"));
        assert!(member.cache_used_bytes.unwrap() < member.cache_capacity_bytes);
    }
    drop(second);
    wait_until(async || list_members().await.len() == 1).await;
    let addresses = Vec::from_iter(list_members().await.into_iter().map(|it| it.address));
    assert_eq!(addresses, [members[0].address.clone()]);
}
