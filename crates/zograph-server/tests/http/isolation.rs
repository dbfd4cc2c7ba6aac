//! A token for one branch reads no other, whatever cursor or source it names.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use zograph::branches::DiffRequest;
use zograph_commit::format::{JOB_TREE, JobId, encode_row};

use crate::access::{create_token, start_open_and_protected_servers};
use crate::support::{Reply, TestServer, build_file_table, send_request};

/// Occurs only in the rows and commit messages of the branch `secret`.
const SECRET_SIZE: i64 = 7_351_902;
const OWN_SIZE: i64 = 10;
const CHECKSUM_BYTES: usize = 8;

struct Fixture {
    open: TestServer,
    protected: TestServer,
    token: String,
}

impl Fixture {
    /// Creates the branches `own` and `secret` with equal versions and keys, so that a position in
    /// one is valid in the other, and a token for `own` and `own/*`.
    async fn start() -> Self {
        let (open, protected) = start_open_and_protected_servers().await;
        open.post_json("/v1/commit", json!({"mutations": [build_file_table()]}))
            .await
            .into_success();
        for (branch, size) in [("own", OWN_SIZE), ("secret", SECRET_SIZE)] {
            open.post_json("/v1/branches", json!({"branch": branch})).await.into_success();
            for size in [size, size * 10, size * 100] {
                let mutations = build_upserts(["a", "b", "c"].map(String::from), size);
                let body =
                    json!({"branch": branch, "message": size.to_string(), "mutations": mutations});
                open.post_json("/v1/commit", body).await.into_success();
            }
        }
        let token = create_token(&open, "agent", json!({"write": ["own", "own/*"]})).await;
        Self { open, protected, token }
    }

    /// Sends a GET if `body` is null and else a POST, with the token or with every right.
    async fn send(&self, uses_token: bool, path: &str, body: &Value) -> Reply {
        let server = if uses_token { &self.protected } else { &self.open };
        let request = match body {
            Value::Null => server.build_request(Method::GET, path),
            _ => server.build_post(path, body),
        };
        send_request(if uses_token { request.bearer_auth(&self.token) } else { request }).await
    }
}

fn build_upserts(paths: impl IntoIterator<Item = String>, size: i64) -> Value {
    let build_upsert =
        |path| json!({"op": "upsert", "table": "File", "row": {"path": path, "size": size}});
    paths.into_iter().map(build_upsert).collect()
}

fn has_secret(body: &Value) -> bool {
    body.to_string().contains(&SECRET_SIZE.to_string())
}

/// Returns the position of `cursor` with the checksum for the request that `scope` identifies.
async fn forge_cursor(fixture: &Fixture, cursor: &str, scope: &impl Serialize) -> String {
    let database = zograph::Database::new(fixture.open.store.clone(), Default::default());
    let database_id = database.node().check_database().await.unwrap();
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).unwrap();
    let position = &bytes[..bytes.len() - CHECKSUM_BYTES];
    let hash = blake3::hash(&encode_row(&(database_id, scope, position)));
    BASE64_URL_SAFE_NO_PAD.encode([position, &hash.as_bytes()[..CHECKSUM_BYTES]].concat())
}

/// Removes the IDs of the last `commit_count` commits from `cursor`, as a forger can. With them, it
/// would be refused before it selects any rows.
fn remove_commit_ids(cursor: &str, commit_count: usize) -> String {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).unwrap();
    BASE64_URL_SAFE_NO_PAD.encode(&bytes[..bytes.len() - 1 - commit_count * 9])
}

/// Takes a cursor from the branch `secret`, and sends it to `own` as it is and with the checksum
/// for `scope`. Returns the second reply. `build_request` maps a branch and a cursor to a request.
async fn send_foreign_cursor(
    fixture: &Fixture,
    scope: impl Serialize,
    build_request: impl Fn(&str, Option<&str>) -> (String, Value),
) -> Reply {
    let send = async |uses_token, branch, cursor: Option<&str>| {
        let (path, body) = build_request(branch, cursor);
        fixture.send(uses_token, &path, &body).await
    };
    let page = send(false, "secret", None).await.into_success();
    let cursor = page.pointer("/results/0").unwrap_or(&page)["next_cursor"].as_str().unwrap();
    assert!(has_secret(&send(false, "secret", Some(cursor)).await.into_success()));
    send(true, "secret", Some(cursor)).await.assert_error(403, "forbidden", "secret");
    send(true, "own", Some(cursor)).await.assert_error(400, "invalid_request", "cursor");

    let commit_count = if page.get("to_version").is_some() { 2 } else { 1 };
    let forged_cursor =
        forge_cursor(fixture, &remove_commit_ids(cursor, commit_count), &scope).await;
    // Success with every right shows that the forged checksum is accepted.
    send(false, "own", Some(&forged_cursor)).await.into_success();
    let reply = send(true, "own", Some(&forged_cursor)).await;
    assert!(!has_secret(&reply.body), "{reply:?}");
    reply
}

fn build_get(path: &str) -> impl Fn(&str, Option<&str>) -> (String, Value) {
    move |branch, cursor| {
        let cursor = cursor.map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
        (format!("{path}limit=1&branch={branch}{cursor}"), Value::Null)
    }
}

#[tokio::test]
async fn forged_cursors_return_nothing_of_another_branch() {
    let fixture = &Fixture::start().await;
    let reply = send_foreign_cursor(fixture, ("log", "own", false), build_get("/v1/log?")).await;
    reply.assert_error(403, "forbidden", "secret");

    let reply = send_foreign_cursor(fixture, ("changes", "own"), build_get("/v1/changes?")).await;
    assert_eq!(reply.into_success()["changes"][0]["after"]["size"], OWN_SIZE);

    let scope = DiffRequest { branch: "own".into(), from_version: Some(1), ..Default::default() };
    let reply = send_foreign_cursor(fixture, scope, build_get("/v1/diff?from_version=1&")).await;
    assert_eq!(reply.into_success()["changes"][0]["after"]["size"], OWN_SIZE * 100);

    let scope = ("row history", "own", "File", r#"{"path":"a"}"#);
    let reply = send_foreign_cursor(fixture, scope, |branch, cursor| {
        let body = json!({"branch": branch, "table": "File", "key": {"path": "a"}, "limit": 1,
            "cursor": cursor});
        ("/v1/history".to_owned(), body)
    });
    assert_eq!(reply.await.into_success()["changes"], json!([]));

    let reply =
        send_foreign_cursor(fixture, ("own", "File", None::<u8>, None::<u8>), |branch, cursor| {
            let scan = json!({"op": "scan", "table": "File", "limit": 1, "cursor": cursor});
            ("/v1/read".to_owned(), json!({"branch": branch, "requests": [scan]}))
        });
    assert_eq!(reply.await.into_success()["results"][0]["rows"][0]["size"], OWN_SIZE * 100);
}

#[tokio::test]
async fn forged_log_cursor_does_not_reveal_whether_a_branch_exists() {
    let fixture = Fixture::start().await;
    for (branch, version) in [("secret", 2_u64), ("secret", 0), ("absent", 2), ("", 2)] {
        let position = [&encode_row(&(branch, version))[..], &[0; CHECKSUM_BYTES]].concat();
        let cursor = forge_cursor(
            &fixture,
            &BASE64_URL_SAFE_NO_PAD.encode(position),
            &("log", "own", false),
        )
        .await;
        let path = format!("/v1/log?branch=own&cursor={cursor}");
        fixture.send(true, &path, &Value::Null).await.assert_error(403, "forbidden", branch);
    }
}

#[tokio::test]
async fn conflict_hides_a_base_of_an_unreadable_branch() {
    let fixture = Fixture::start().await;
    for (branch, size) in [("own/1", 1), ("own/2", 2)] {
        let fork = json!({"branch": branch, "source": "secret"});
        fixture.send(false, "/v1/branches", &fork).await.into_success();
        let commit = json!({"branch": branch, "mutations": build_upserts(["a".into()], size)});
        fixture.send(false, "/v1/commit", &commit).await.into_success();
    }
    let merge = json!({"branch": "own/1", "source": "own/2"});
    let details = fixture.send(false, "/v1/merge", &merge).await.body["error"]["details"].take();
    assert_eq!(details["conflicts"][0]["base"], SECRET_SIZE * 100);

    let reply = fixture.send(true, "/v1/merge", &merge).await;
    reply.assert_error(409, "conflict", "size");
    let details = &reply.body["error"]["details"];
    assert!(!has_secret(&reply.body) && details["is_base_hidden"] == true, "{reply:?}");
    assert_eq!(details["conflicts"][0]["source"], 2);
}

#[tokio::test]
async fn merge_job_is_visible_only_to_readers_of_the_source() {
    let fixture = Fixture::start().await;
    let upserts = build_upserts((0..6_000).map(|index| format!("f{index}")), 1);
    for branch in ["own", "secret"] {
        let commit = json!({"branch": branch, "mutations": upserts});
        fixture.send(false, "/v1/commit", &commit).await.into_success();
    }
    let merge = json!({"branch": "own", "source": "secret"});
    assert!(has_secret(&fixture.send(false, "/v1/merge", &merge).await.body));

    // The job has ended too soon for `GET /v1/jobs`.
    let database = zograph::Database::new(fixture.open.store.clone(), Default::default());
    let branch = database.node().get_branch("own").unwrap();
    let (_, snapshot) = branch.read_state().await.unwrap();
    let mut jobs = snapshot.scan(JOB_TREE, Default::default(), Default::default());
    let key = jobs.next().await.unwrap().unwrap().key;
    let id = JobId(u128::from_be_bytes(key[..].try_into().unwrap()));
    let path = format!("/v1/jobs/{}", id.to_text(branch.name()));

    let job = fixture.send(false, &path, &Value::Null).await.into_success();
    assert!(has_secret(&job) && job["error"]["message"].to_string().contains("size"), "{job}");
    assert_eq!(job["kind"], "merge");
    let reply = fixture.send(true, &path, &Value::Null).await;
    reply.assert_error(403, "forbidden", "source");
    assert!(!reply.body.to_string().contains("secret"), "{reply:?}");
}

#[tokio::test]
async fn sources_queries_and_merge_bases_need_the_read_right() {
    let fixture = Fixture::start().await;
    // Both branches contain a version of `secret`, their merge base, but none of its values.
    for branch in ["own/1", "own/2"] {
        fixture.send(false, "/v1/branches", &json!({"branch": branch})).await.into_success();
        let mutations = build_upserts(["a", "b", "c"].map(String::from), OWN_SIZE * 100);
        let commit = json!({"branch": branch, "mutations": mutations});
        fixture.send(false, "/v1/commit", &commit).await.into_success();
        let merge = json!({"branch": branch, "source": "secret", "on_conflict": "target"});
        fixture.send(false, "/v1/merge", &merge).await.into_success();
    }
    let query = "MATCH (f:File) RETURN f.size";
    for (path, body) in [
        ("/v1/query", json!({"branch": "secret", "query": query})),
        ("/v1/query", json!({"branch": "secret", "query": query, "version": 2, "read_only": true})),
        ("/v1/branches", json!({"branch": "own/3", "source": "secret"})),
        ("/v1/branches", json!({"branch": "own/3", "source": "secret", "source_version": 2})),
        ("/v1/merge", json!({"branch": "own", "source": "secret", "dry_run": true})),
        ("/v1/diff?branch=own&from_version=1&to_branch=secret", Value::Null),
        ("/v1/diff?from_branch=own/1&to_branch=secret&merge_base=true", Value::Null),
    ] {
        fixture.send(true, path, &body).await.assert_error(403, "forbidden", "secret");
    }
    let rows = fixture.send(true, "/v1/query", &json!({"branch": "own/1", "query": query})).await;
    assert_eq!(rows.into_success()["rows"], json!(vec![[OWN_SIZE * 100]; 3]));

    let path = "/v1/diff?from_branch=own/1&to_branch=own/2&merge_base=true";
    assert!(has_secret(&fixture.send(false, path, &Value::Null).await.into_success()));
    fixture.send(true, path, &Value::Null).await.assert_error(403, "forbidden", "secret");
}
