//! A value keeps its type through the command line, and through a server that forwards its request.

use serde_json::{Value, json};
use zograph::ErrorCode;
use zograph_cli::client::Client;
use zograph_commit::json::PlainJson;

use crate::support::{build_counter_table, run_command, start_cluster};

const TYPED_KEYS: [&str; 4] = [
    r#"{"name": {"$bytes": "aGk="}}"#,
    r#"{"name": {"$float64": "NaN"}}"#,
    r#"{"name": {"$date": "2026-03-01"}}"#,
    r#"{"name": {"$timestamp": "2026-03-01T12:00:00Z"}}"#,
];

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
        let guard = format!(r#"{{"table": "Counter", "key": {key}, "exists": false}}"#);
        for outcome in [
            run(&["load", "-q", "Counter=-", "--precondition", &guard], "name,value\nb,1\n").await,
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

#[tokio::test]
async fn the_private_key_of_the_json_library_is_kept_in_results_and_errors() {
    let cluster = start_cluster(1).await;
    let run = async |arguments: &[&str], input: &str| {
        run_command(cluster.create_command().args(arguments), input).await
    };
    run(&["commit"], &build_counter_table().to_string()).await.into_text();
    let (map, literal) =
        (r#"{"$serde_json::private::RawValue":"12"}"#, "{`$serde_json::private::RawValue`: '12'}");
    let write = format!("MATCH (c:Counter) SET c.value = 1 RETURN {literal}");
    assert!(run(&["query", &write, "--json"], "").await.into_text().contains(map));
    let parameter = format!("map={map}");
    let output = run(&["query", "RETURN $map", "-p", &parameter, "--json"], "").await.into_text();
    assert!(output.contains(map), "{output}");
    let output = run(&["query", "RETURN $map AS x", "-p", &parameter, "--format=jsonl"], "").await;
    let PlainJson(row) = serde_json::from_str(&output.into_text()).unwrap();
    assert_eq!(row["x"].to_string(), map);
    let transaction = json!([{"query": write, "expected_rows": []}]).to_string();
    run(&["transaction", "--json"], &transaction).await.assert_failure(3, map);
}

#[tokio::test]
async fn zero_equals_a_stored_negative_zero() {
    let cluster = start_cluster(1).await;
    let script = "CREATE NODE TABLE T(id INT64 PRIMARY KEY, x DOUBLE, xs DOUBLE[]); \
                  CREATE (:T {id: 1, x: -0.0, xs: [-0.0]})";
    run_command(cluster.create_command().arg("query"), script).await.into_text();
    for (values, exit_code) in [(json!({"x": 0, "xs": [0]}), 0), (json!({"xs": [0, 0]}), 3)] {
        let guard = json!({"table": "T", "key": {"id": 1}, "equals": values});
        let body = json!({"preconditions": [guard], "mutations": []}).to_string();
        let outcome = run_command(cluster.create_command().arg("commit"), &body).await;
        assert_eq!(outcome.exit_code, Some(exit_code), "{outcome:?}");
    }
}

#[tokio::test]
async fn no_column_replaces_the_label_of_a_node() {
    let cluster = start_cluster(1).await;
    let script = "CREATE NODE TABLE T(id INT64 PRIMARY KEY, _label DATE, __label INT64); \
                  CREATE (:T {id: 1, _label: '2026-03-01', __label: 2})";
    run_command(cluster.create_command().arg("query"), script).await.into_text();
    let request = json!({"query": "MATCH (t:T) RETURN t, t._label", "typed_results": true});
    let client = cluster.create_client().unwrap();
    let response: Value = client.post_json("/v1/query", &request).await.unwrap();
    let node = json!({"_label": "T", "id": 1, "__label": "2026-03-01", "___label": 2});
    assert_eq!(response["rows"], json!([[node, "2026-03-01"]]));
    assert_eq!(response["column_types"], json!([{"__label": "date"}, "date"]));
    let arguments = ["query", "MATCH (t:T) RETURN t", "--format", "arrow"];
    assert!(cluster.create_command().args(arguments).output().await.unwrap().status.success());
}

#[tokio::test]
async fn expected_rows_accept_a_timestamp_with_nanoseconds() {
    let cluster = start_cluster(1).await;
    let client = cluster.create_client().unwrap();
    let query = "RETURN datetime('2024-01-01T00:00:00.0000005Z')";
    let request = json!({"query": query, "typed_results": true});
    let response: Value = client.post_json("/v1/query", &request).await.unwrap();
    let other_rows = json!([["2024-01-01T00:00:00.0000006Z"]]);
    for (rows, expected) in [(&response["rows"], None), (&other_rows, Some(ErrorCode::Conflict))] {
        let types = &response["column_types"];
        let statement = json!({"query": query, "expected_rows": rows, "expected_types": types});
        let request = json!({"statements": [statement]});
        let result = client.post_json::<Value>("/v1/transaction", &request).await;
        assert_eq!(result.err().map(|error| error.code), expected);
    }
}
