//! A value keeps its type through the command line, and through a server that forwards its request.

use serde_json::{Value, json};
use zograph::ErrorCode;
use zograph_cli::client::Client;

use crate::support::{build_counter_table, run_command, start_cluster};

const TYPED_KEYS: [&str; 2] =
    [r#"{"name": {"$bytes": "aGk="}}"#, r#"{"name": {"$float64": "NaN"}}"#];

#[tokio::test]
async fn a_command_sends_typed_values_and_repeated_columns_as_they_are() {
    let cluster = start_cluster(1).await;
    let run = async |arguments: &[&str], input: &str| {
        run_command(cluster.create_command().args(arguments), input).await
    };
    run(&["commit"], &build_counter_table().to_string()).await.into_text();
    run(&["branch", "create", "fork"], "").await.into_text();
    run(&["commit", "--branch", "fork"], &crate::support::build_increment().to_string())
        .await
        .into_text();
    for key in TYPED_KEYS.into_iter().chain([r#"{"name": "a", "name": "b"}"#]) {
        let deletion = format!(r#"[{{"op": "delete", "table": "Counter", "key": {key}}}]"#);
        let read = format!(r#"[{{"op": "get", "table": "Counter", "key": {key}}}]"#);
        let resolution = format!(r#"[{{"table": "Counter", "key": {key}, "take": "source"}}]"#);
        for outcome in [
            run(&["commit"], &deletion).await,
            run(&["read"], &read).await,
            run(&["history", "Counter", key], "").await,
            run(&["merge", "fork", "--dry-run", "--resolutions", "-"], &resolution).await,
        ] {
            outcome.assert_failure(2, "name");
        }
    }
}

#[tokio::test]
async fn every_server_refuses_a_typed_key_of_a_string_column() {
    let cluster = start_cluster(3).await;
    let table = build_counter_table().to_string();
    run_command(cluster.create_command().arg("commit"), &table).await.into_text();
    for server in cluster.get_servers() {
        let client = Client::connect(server.get_url(), None).unwrap();
        client.get_json::<Value>("/v1/members", &()).await.unwrap();
        for key in TYPED_KEYS {
            let key: Value = serde_json::from_str(key).unwrap();
            let read = json!({"requests": [{"op": "get", "table": "Counter", "key": key}]});
            let error = client.post_json::<Value>("/v1/read", &read).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidRequest, "{error}");
        }
    }
}
