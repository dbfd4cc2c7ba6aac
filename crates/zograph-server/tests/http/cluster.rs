//! Two servers on one store: forwarded reads, and overload of a branch.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::support::{TestServer, build_file_table, create_store, wait_until};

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
async fn overload_refuses_commits_without_effect_and_only_on_its_branch() {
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
    assert!(!accepted.is_empty() && !refused.is_empty());
    refused.iter().for_each(|reply| reply.assert_error(429, "throttled", "queue"));
    let scan = json!({"requests": [{"op": "scan", "table": "File", "limit": 1000}]});
    let page = server.post_json("/v1/read", scan).await.into_success();
    assert_eq!(page["results"][0]["rows"].as_array().unwrap().len(), accepted.len());
}
