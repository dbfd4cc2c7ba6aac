//! The OpenAPI document and the MCP tools describe what the server accepts.

use std::collections::BTreeSet;
use std::path::Path;

use rmcp::ServiceExt;
use rmcp::transport::TokioChildProcess;
use serde_json::{Value, json};

use crate::support::{create_command, start_cluster};

/// The schemas of the manual's objects, by a field that only they have.
const SCHEMAS_BY_FIELD: [(&str, &[&str]); 9] = [
    ("op", &["Mutation", "ReadOperation"]),
    ("mutations", &["CommitRequest"]),
    ("requests", &["ReadRequest"]),
    ("results", &["ReadResponse"]),
    ("query", &["QueryRequest", "TransactionStatement"]),
    ("statements", &["TransactionRequest"]),
    ("inputs", &["UploadedLoadRequest"]),
    ("progress", &["JobInfo"]),
    ("status", &["WriteStatus"]),
];

fn get_document() -> Value {
    serde_json::to_value(zograph_server::get_openapi_document()).unwrap()
}

/// Returns every JSON object in the manual, nested ones included.
fn list_examples() -> Vec<Value> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
    let mut examples = Vec::new();
    for entry in std::fs::read_dir(directory).unwrap() {
        let page = std::fs::read_to_string(entry.unwrap().path()).unwrap_or_default();
        for (offset, _) in page.match_indices("{\"") {
            let mut values = serde_json::Deserializer::from_str(&page[offset..]).into_iter();
            examples.extend(values.next().and_then(Result::<Value, _>::ok));
        }
    }
    examples
}

#[test]
fn the_document_accepts_the_examples_of_the_manual() {
    let (components, examples) = (&get_document()["components"], list_examples());
    for (field, names) in SCHEMAS_BY_FIELD {
        let references =
            names.iter().map(|name| json!({"$ref": format!("#/components/schemas/{name}")}));
        let schema = json!({"anyOf": references.collect::<Vec<_>>(), "components": components});
        let validator = jsonschema::validator_for(&schema).unwrap();
        let selected: Vec<_> = examples.iter().filter(|it| it.get(field).is_some()).collect();
        assert!(!selected.is_empty(), "the manual has no object with the field {field}");
        for example in selected {
            assert!(validator.is_valid(example), "{names:?} rejects {example}");
        }
    }
}

#[tokio::test]
async fn the_commit_tool_accepts_the_examples_of_the_manual() {
    let cluster = start_cluster(1).await;
    let command = create_command(&["mcp", "--server", &cluster.get_url()]);
    let session = ().serve(TokioChildProcess::new(command).unwrap()).await.unwrap();
    let tools = session.list_all_tools().await.unwrap();
    let tool = tools.iter().find(|tool| tool.name == "commit").unwrap();
    let validator = jsonschema::validator_for(&tool.schema_as_json_value()).unwrap();
    let is_mutation = |it: &Value| serde_json::from_value::<zograph::Mutation>(it.clone()).is_ok();
    let mutations: Vec<_> = list_examples().into_iter().filter(is_mutation).collect();
    assert!(mutations.iter().any(|mutation| mutation["op"] == "create_table"));
    for mutation in mutations {
        assert!(validator.is_valid(&json!({"mutations": [mutation]})), "{mutation}");
    }
    let misspelled = json!({"op": "create_table", "table": "A", "kind": "node", "colums": []});
    assert!(!validator.is_valid(&json!({"mutations": [misspelled]})));
}

/// The server's refusal of an unknown field lists the fields that it accepts, aliases included.
#[tokio::test]
async fn every_endpoint_lists_the_fields_that_it_accepts() {
    let (cluster, document) = (start_cluster(1).await, get_document());
    let (client, mut checked_count) = (cluster.create_client().unwrap(), 0);
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let body = operation.pointer("/requestBody/content/application~1json/schema/$ref");
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let query_names: BTreeSet<&str> = parameters
                .filter(|it| it["in"] == "query")
                .map(|it| it["name"].as_str().unwrap())
                .collect();
            let expected: BTreeSet<&str> = match body {
                Some(reference) => {
                    let schema = document.pointer(&reference.as_str().unwrap()[1..]).unwrap();
                    schema["properties"].as_object().unwrap().keys().map(|name| &**name).collect()
                }
                None if !query_names.is_empty() && method != "post" && !path.contains('{') => {
                    query_names
                }
                _ => continue,
            };
            let (method, fields) = (method.to_uppercase().parse().unwrap(), json!({"unknown": 1}));
            let error = client.call_endpoint::<Value>(method, path, &fields).await.unwrap_err();
            let (_, names) = error.message.split_once("expected").unwrap();
            let accepted: BTreeSet<_> = names.split('`').skip(1).step_by(2).collect();
            assert_eq!(accepted, expected, "{path}");
            checked_count += 1;
        }
    }
    assert!(checked_count >= 30, "{checked_count}");
}
