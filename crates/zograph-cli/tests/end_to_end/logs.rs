//! A server's structured log.

use axum::http::Method;
use serde_json::{Value, json};
use zograph_cli::client::Client;
use zograph_cli::cluster::{ServerProcess, Signal};

use crate::support::create_command;

#[tokio::test]
async fn log_names_write_ids_and_authors_but_no_secret() {
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("log");
    let mut command = create_command(&["serve", "--listen", "127.0.0.1:0", "--log-format", "json"]);
    command.current_dir(&directory).env("ZOGRAPH_LOG", "trace").env("ZOGRAPH_STORE_ONLY", "1");
    command.stderr(std::fs::File::create(&log_path).unwrap());
    let mut server = ServerProcess::start(command).await.unwrap();
    let client = Client::connect(server.get_url(), None).unwrap();
    let request = json!({"name": "indexer", "grants": {"write": ["main"]}});
    let token: Value = client.post_json("/v1/tokens", &request).await.unwrap();
    let secret = token["secret"].as_str().unwrap();
    let commit = json!({"write_id": "w1\n{}", "mutations": []});
    let client = client.with_token(secret).unwrap();
    client.send_write::<Value>(Method::POST, "/v1/commit", &commit).await.unwrap();
    assert!(server.stop(Signal::TERM).await.unwrap().success());

    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(!log.contains(secret));
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let event = events.iter().find(|event| event["path"] == "/v1/commit").unwrap();
    let fields = json!([event["write_id"], event["branch"], event["author"], event["status"]]);
    assert_eq!(fields, json!(["w1\n{}", "main", "indexer", 200]));
}
