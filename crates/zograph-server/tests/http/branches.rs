//! The branch endpoints: their wire format and their rights.

use reqwest::Method;
use serde_json::{Value, json};

use crate::access::{create_token, start_open_and_protected_servers};
use crate::support::{TestServer, build_file_table, send_request};

async fn write_size(server: &TestServer, branch: &str, size: i64) {
    let upsert = json!({"op": "upsert", "table": "File", "row": {"path": "a", "size": size}});
    server
        .post_json("/v1/commit", json!({"branch": branch, "mutations": [upsert]}))
        .await
        .into_success();
}

async fn create_branches(server: &TestServer, names: &[&str]) {
    server.post_json("/v1/commit", json!({"mutations": [build_file_table()]})).await.into_success();
    write_size(server, "main", 1).await;
    for name in names {
        server
            .post_json("/v1/branches", json!({"branch": name, "source": "main"}))
            .await
            .into_success();
    }
}

#[tokio::test]
async fn reports_conflicts_and_deletes_by_query_or_body() {
    let server = TestServer::start().await;
    create_branches(&server, &["pr/1", "pr"]).await;
    write_size(&server, "pr/1", 2).await;
    write_size(&server, "main", 3).await;
    let reply = server.post_json("/v1/merge", json!({"source": "pr/1"})).await;
    reply.assert_error(409, "conflict", "size");
    let conflict = &reply.body["error"]["details"]["conflicts"][0];
    assert_eq!([&conflict["base"], &conflict["source"], &conflict["target"]], [1, 2, 3]);
    assert_eq!(
        server.get_json("/v1/diff?from=3&to=4").await.into_success()["changes"][0]["after"]["size"],
        3
    );

    let delete =
        |query: &str| server.build_request(Method::DELETE, &format!("/v1/branches{query}"));
    let body = json!({"branch": "pr", "write_id": "d2"});
    send_request(delete("?branch=pr").json(&body)).await.assert_error(
        400,
        "invalid_request",
        "not in both",
    );
    assert_eq!(
        send_request(delete("?branch=pr%2F1&write_id=d1")).await.into_success()["version"],
        3
    );
    assert_eq!(send_request(delete("").json(&body)).await.into_success()["write_id"], "d2");
    assert_eq!(
        server.get_json("/v1/branches").await.into_success()["branches"],
        json!([{"name": "main", "version": 4}])
    );
}

#[tokio::test]
async fn no_endpoint_reads_a_branch_without_the_right() {
    let (open, server) = start_open_and_protected_servers().await;
    create_branches(&open, &["agent/a", "secret"]).await;
    write_size(&open, "agent/a", 2).await;
    let token = create_token(&open, "agent", json!({"write": ["agent/*"]})).await;
    let post = async |path: &str, body: Value| {
        send_request(server.build_post(path, &body).bearer_auth(&token)).await
    };
    let get = async |path: &str| {
        send_request(server.build_request(Method::GET, path).bearer_auth(&token)).await
    };
    for reply in [
        post("/v1/branches", json!({"branch": "agent/b", "source": "secret"})).await,
        post("/v1/merge", json!({"branch": "agent/a", "source": "secret", "dry_run": true})).await,
        post("/v1/merge", json!({"branch": "secret", "source": "agent/a"})).await,
        post("/v1/restore", json!({"branch": "secret", "version": 1})).await,
        get("/v1/diff?branch=agent/a&from_branch=secret").await,
        get("/v1/changes?branch=secret").await,
        get("/v1/tags?branch=secret").await,
    ] {
        reply.assert_error(403, "forbidden", "secret");
    }
    let expected = json!({"branches": [{"name": "agent/a", "version": 2}], "next_cursor": null});
    assert_eq!(get("/v1/branches?limit=1").await.into_success(), expected);
    let request = json!({"branch": "agent/a", "table": "File", "key": {"path": "a"}});
    let history = post("/v1/history", request).await.into_success();
    assert_eq!(
        (history["changes"].as_array().unwrap().len(), &history["is_truncated"]),
        (1, &json!(true))
    );
}
