//! Tokens, rights and TLS.

use reqwest::Method;
use serde_json::{Value, json};
use zograph_server::{AnonymousAccess, Limits, TlsIdentity};

use crate::support::{TestServer, create_client_builder, create_store, send_request, wait_until};

pub(crate) async fn create_token(server: &TestServer, name: &str, grants: Value) -> String {
    let token = server.post_json("/v1/tokens", json!({"name": name, "grants": grants})).await;
    token.into_success()["secret"].as_str().unwrap().to_owned()
}

/// Returns a server without tokens, and one on the same store that requires them.
pub(crate) async fn start_open_and_protected_servers() -> (TestServer, TestServer) {
    let open = TestServer::start_unrestricted(create_store(), Limits::default()).await;
    let store = open.store.clone();
    (
        open,
        TestServer::start_with(store, |options| {
            options.service.anonymous_access = AnonymousAccess::Denied
        })
        .await,
    )
}

#[tokio::test]
async fn every_documented_endpoint_but_readiness_requires_a_token() {
    let (_open, server) = start_open_and_protected_servers().await;
    let document = server.get_json("/openapi.json").await.into_success();
    server.get_json("/readyz").await.into_success();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/commit"));
    for (path, item) in paths.iter().filter(|(path, _)| *path != "/readyz") {
        for method in item.as_object().unwrap().keys() {
            let request = server.build_request(method.to_uppercase().parse().unwrap(), path);
            let reply = send_request(request).await;
            reply.assert_error(401, "unauthenticated", "Bearer");
            assert_eq!(reply.headers["www-authenticate"], "Bearer");
        }
    }
    let request = server.build_request(Method::GET, "/v1/log").bearer_auth("zg_wrong");
    send_request(request).await.assert_error(401, "unauthenticated", "unknown");
}

/// Returns a value of `schema` that has only its required fields.
fn build_minimal_value(document: &Value, schema: &Value) -> Value {
    if let Some(reference) = schema["$ref"].as_str() {
        return build_minimal_value(document, document.pointer(&reference[1..]).unwrap());
    }
    match schema["type"].as_str().or(schema["type"][0].as_str()) {
        Some("object") => {
            let names =
                schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
            names
                .map(|name| (name, build_minimal_value(document, &schema["properties"][name])))
                .collect()
        }
        Some("array") => json!([]),
        Some("integer") => json!(1),
        _ => json!("a"),
    }
}

/// Sends a minimal request to every endpoint, and lists those that do not answer 403, with the status.
async fn list_allowed_endpoints(server: &TestServer, token: &str) -> Vec<String> {
    let document = server.get_json("/openapi.json").await.into_success();
    let mut allowed = Vec::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let mut request = server.build_request(method.to_uppercase().parse().unwrap(), path);
            for parameter in operation["parameters"].as_array().into_iter().flatten() {
                if parameter["required"] == true && parameter["in"] == "query" {
                    let value = build_minimal_value(&document, &parameter["schema"]);
                    request = request.query(&[(&parameter["name"], value)]);
                }
            }
            if let Some(schema) = operation.pointer("/requestBody/content/application~1json/schema")
            {
                request = request.json(&build_minimal_value(&document, schema));
            }
            let status = request.bearer_auth(token).send().await.unwrap().status().as_u16();
            allowed.extend((status != 403).then(|| format!("{method} {path} {status}")));
        }
    }
    allowed
}

#[tokio::test]
async fn row_rights_add_only_the_endpoints_that_write_rows() {
    let (open, server) = start_open_and_protected_servers().await;
    let mut endpoint_sets = Vec::new();
    for (name, grants) in
        [("reader", json!({"read": ["*"]})), ("bot", json!({"write_rows": ["*"], "tables": ["*"]}))]
    {
        let allowed =
            list_allowed_endpoints(&server, &create_token(&open, name, grants).await).await;
        let endpoints = allowed.iter().map(|text| text.rsplit_once(' ').unwrap().0.to_owned());
        endpoint_sets.push(std::collections::BTreeSet::from_iter(endpoints));
    }
    let expected = [
        "delete /v1/jobs/{job_id}",
        "delete /v1/uploads",
        "get /v1/uploads",
        "post /v1/commit",
        "post /v1/loads",
        "post /v1/merge",
        "post /v1/revert",
        "post /v1/uploads",
        "post /v1/write-status",
    ];
    assert_eq!(Vec::from_iter(endpoint_sets[1].symmetric_difference(&endpoint_sets[0])), expected);
}

#[tokio::test]
async fn token_without_grants_is_forbidden_on_every_endpoint() {
    let (open, server) = start_open_and_protected_servers().await;
    let token = create_token(&open, "nobody", json!({})).await;
    let allowed = list_allowed_endpoints(&server, &token).await;
    assert_eq!(allowed, ["get /metrics 200", "get /readyz 200", "get /v1/branches 200"]);
    let request = server.build_request(Method::GET, "/v1/branches").bearer_auth(&token);
    assert_eq!(send_request(request).await.into_success()["branches"], json!([]));
}

#[tokio::test]
async fn rights_are_checked_and_the_author_is_recorded() {
    let (open, server) = start_open_and_protected_servers().await;
    let agent = create_token(&open, "agent", json!({"read": ["main"], "write": ["agent/*"]})).await;
    let post_as = async |token: &str, path: &str, body: Value| {
        send_request(server.build_post(path, &body).bearer_auth(token)).await
    };
    post_as(&agent, "/v1/read", json!({"requests": []})).await.into_success();
    for (path, body, fragment) in [
        ("/v1/commit", json!({"mutations": []}), "write right on branch main"),
        ("/v1/write-status", json!({"write_id": "w1"}), "write right on branch main"),
        ("/v1/read", json!({"branch": "other", "requests": []}), "read right on branch other"),
        ("/v1/tokens", json!({"name": "root"}), "admin right on all branches"),
    ] {
        post_as(&agent, path, body).await.assert_error(403, "forbidden", fragment);
    }
    let reply = post_as(&agent, "/v1/commit", json!({"branch": "agent/a", "mutations": []})).await;
    reply.assert_error(404, "not_found", "agent/a");

    // The server has read the tokens, and still accepts a new one at once.
    let indexer = create_token(&open, "indexer", json!({"write": ["main"]})).await;
    post_as(&indexer, "/v1/commit", json!({"write_id": "w1", "mutations": []}))
        .await
        .into_success();
    assert_eq!(open.get_json("/v1/log").await.into_success()["commits"][0]["author"], "indexer");
}

#[tokio::test]
async fn log_does_not_continue_into_an_unreadable_ancestor() {
    let (open, server) = start_open_and_protected_servers().await;
    open.post_json("/v1/branches", json!({"branch": "fork"})).await.into_success();
    let token = create_token(&open, "agent", json!({"read": ["fork"]})).await;
    let read_log = async |path| {
        send_request(server.build_request(Method::GET, path).bearer_auth(&token)).await
    };
    read_log("/v1/log?branch=fork").await.into_success();
    read_log("/v1/log?branch=fork&ancestors=true").await.assert_error(403, "forbidden", "main");
}

#[tokio::test]
async fn revocation_reaches_another_server_and_secrets_are_not_stored() {
    let (open, server) = start_open_and_protected_servers().await;
    let token = create_token(&open, "reader", json!({"read": ["*"]})).await;
    let read_log = async || {
        send_request(server.build_request(Method::GET, "/v1/log").bearer_auth(&token)).await
    };
    read_log().await.into_success();
    let stored = open.store.get("access/tokens").await.unwrap().bytes;
    assert!(!String::from_utf8_lossy(&stored).contains(&token[3..]));
    assert!(!hex::encode(&stored).contains(&token[3..]));

    let revoke =
        async || send_request(open.build_request(Method::DELETE, "/v1/tokens?name=reader")).await;
    revoke().await.into_success();
    wait_until(async || read_log().await.status == 401).await;
    revoke().await.assert_error(404, "not_found", "reader");
}

#[tokio::test]
async fn concurrently_created_tokens_are_all_stored_and_names_are_checked() {
    let server = TestServer::start_unrestricted(create_store(), Limits::default()).await;
    let names: Vec<_> = (0..8).map(|index| format!("agent-{index}")).collect();
    futures::future::join_all(names.iter().map(|name| create_token(&server, name, json!({}))))
        .await;
    let list = server.get_json("/v1/tokens").await.into_success();
    assert!(list["tokens"].as_array().unwrap().iter().map(|token| &token["name"]).eq(&names));
    let create = async |name: &str| server.post_json("/v1/tokens", json!({"name": name})).await;
    create("agent-0").await.assert_error(409, "conflict", "agent-0");
    create("a\nb").await.assert_error(400, "invalid_request", "name");
}

#[tokio::test]
async fn web_page_cannot_use_a_listener_that_needs_no_token() {
    let server = TestServer::start().await;
    let request = server.build_post("/v1/commit", &json!({"mutations": []}));
    let reply = send_request(request.header("origin", "https://page.example")).await;
    reply.assert_error(401, "unauthenticated", "web page");
    let read_log = |host| server.build_request(Method::GET, "/v1/log").header("host", host);
    send_request(read_log("page.example:80")).await.assert_error(401, "unauthenticated", "Host");
    send_request(read_log("localhost:80")).await.into_success();
}

#[tokio::test]
async fn tls_servers_answer_clients_and_forward_to_each_other() {
    let directory = tempfile::tempdir().unwrap();
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [chain_path, key_path] = ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
    std::fs::write(&chain_path, generated.cert.pem()).unwrap();
    std::fs::write(&key_path, generated.signing_key.serialize_pem()).unwrap();
    let error = TlsIdentity::load_pem_files(&chain_path, &chain_path).err().unwrap();
    assert!(error.to_string().contains("chain.pem"), "{error}");

    let (store, mut servers) = (create_store(), Vec::new());
    for expected_version in [2, 3] {
        let tls = TlsIdentity::load_pem_files(&chain_path, &key_path).ok();
        let mut server = TestServer::start_with(store.clone(), |options| options.tls = tls).await;
        assert!(server.build_request(Method::GET, "/readyz").send().await.is_err());
        let root = reqwest::Certificate::from_der(generated.cert.der()).unwrap();
        server.http = create_client_builder().tls_certs_only([root]).build().unwrap();
        let receipt = server.post_json("/v1/commit", json!({"mutations": []})).await.into_success();
        assert_eq!(receipt["version"], expected_version);
        assert!(server.get_metrics().await.contains("zograph_submitted_requests_total 0\n"));
        servers.push(server);
    }
}

#[tokio::test]
async fn an_unfinished_tls_handshake_does_not_delay_the_exit() {
    let directory = tempfile::tempdir().unwrap();
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let path = directory.path().join("identity.pem");
    std::fs::write(&path, generated.cert.pem() + &generated.signing_key.serialize_pem()).unwrap();
    let tls = TlsIdentity::load_pem_files(&path, &path).ok();
    let server = TestServer::start_with(create_store(), |options| options.tls = tls).await;
    let address = server.url.strip_prefix("https://").unwrap();
    let _silent_socket = tokio::net::TcpStream::connect(address).await.unwrap();
    // Connections are accepted in order, so the server has the silent one once this has failed.
    assert!(server.build_request(Method::GET, "/readyz").send().await.is_err());
    drop(server.stop_sender);
    // The timeout of a handshake is 10 s.
    let exit = tokio::time::timeout(std::time::Duration::from_secs(8), server.task);
    exit.await.expect("the exit has waited for the handshake").unwrap();
}

#[tokio::test]
async fn loopback_listener_requires_a_token_once_the_database_has_had_one() {
    let first = TestServer::start().await;
    let running = TestServer::start_with(first.store.clone(), |_| {}).await;
    running.get_json("/v1/log").await.into_success();
    let token = create_token(&first, "root", json!({"admin": ["*"]})).await;
    first.get_json("/v1/log").await.assert_error(401, "unauthenticated", "requires a token");
    wait_until(async || running.get_json("/v1/log").await.status == 401).await;
    running.get_json("/readyz").await.into_success();

    let revocation = running.build_request(Method::DELETE, "/v1/tokens?name=root");
    send_request(revocation.bearer_auth(&token)).await.into_success();
    let later = TestServer::start_with(first.store.clone(), |_| {}).await;
    assert_eq!(later.get_json("/v1/log").await.status, 401);
}
