//! The tools. Their input schemas come from the OpenAPI document.

use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::Method;
use rmcp::model::{JsonObject, Tool, ToolAnnotations};
use serde_json::{Value, json};
use zograph::query::is_write_statement;
use zograph::{Error, ErrorCode, Runtime};
use zograph_commit::json::PlainJson;
use zograph_store::boxed_future;

use crate::client::Client;

/// Pages of the API's default size would rarely fit the output limit.
const DEFAULT_PAGE_SIZE: u64 = 50;

/// The argument of every tool that stands for the timeout header.
const TIMEOUT_ARGUMENT: &str = "timeout_ms";

fn parse_timeout(value: &Value) -> zograph::Result<Duration> {
    value.as_u64().filter(|&timeout_ms| timeout_ms > 0).map(Duration::from_millis).ok_or_else(
        || {
            Error::new(
                ErrorCode::InvalidRequest,
                format!("`{TIMEOUT_ARGUMENT}` must be a positive integer"),
            )
        },
    )
}

/// The reply of a write or a statement. A proxy's own JSON with status 200 has no `version`.
#[derive(serde::Deserialize)]
#[serde(try_from = "PlainJson")]
struct VersionedJson(Value);

impl TryFrom<PlainJson> for VersionedJson {
    type Error = &'static str;

    fn try_from(PlainJson(reply): PlainJson) -> Result<Self, Self::Error> {
        reply["version"].is_u64().then_some(Self(reply)).ok_or("`version` is not an integer")
    }
}

/// An endpoint that is offered as a tool.
pub(super) struct Endpoint {
    pub(super) name: &'static str,
    pub(super) is_write: bool,
    method: Method,
    path: &'static str,
    description: &'static str,
}

macro_rules! define_tools {
    ($($name:literal $method:ident $path:literal is_write: $is_write:literal $description:literal,)*) => {
        pub(super) static TOOLS: &[Endpoint] = &[$(Endpoint {
            name: $name, is_write: $is_write, method: Method::$method, path: $path, description: $description,
        },)*];
    };
}

define_tools! {
    "schema" GET "/v1/tables" is_write: false
        "List a branch's node and edge tables with their keys, columns and indexes.",
    "query" POST "/v1/query" is_write: false
        "Run a read-only Cypher query. Pass values as `parameters`, and add a LIMIT.",
    "write_query" POST "/v1/query" is_write: true
        "Run a Cypher query that creates, changes or deletes rows, as one commit.",
    "transaction" POST "/v1/transaction" is_write: true
        "Run several Cypher statements as one commit. To write only if what you read is unchanged, repeat that query with its rows as `expected_rows`.",
    "commit" POST "/v1/commit" is_write: true
        "Apply row and schema mutations in order, as one commit.",
    "load" POST "/v1/loads" is_write: true
        "Import a SCIP index or rows, given as base64 `content`, as one commit.",
    "log" GET "/v1/log" is_write: false
        "List a branch's commits, newest first.",
    "get_write" GET "/v1/writes" is_write: false
        "Return the receipt of the commit with `write_id`. After `not_found`, the write may still commit.",
    "list_branches" GET "/v1/branches" is_write: false
        "List the branches that the caller may read.",
    "create_branch" POST "/v1/branches" is_write: true
        "Create `branch` as a fork of `source`. It copies no rows.",
    "delete_branch" DELETE "/v1/branches" is_write: true
        "Delete a branch. One with unmerged commits is deleted only with `force`, which abandons them.",
    "diff" GET "/v1/diff" is_write: false
        "Show the rows that differ between two states; with only `branch`, what it changed since it left main.",
    "merge" POST "/v1/merge" is_write: true
        "Merge `source` into `branch` as one commit, or report the conflicts. `tables` merges only those. `dry_run` commits nothing.",
}

impl Endpoint {
    #[boxed_future]
    pub(super) async fn call_endpoint(
        &self,
        client: &Client,
        mut arguments: JsonObject,
    ) -> zograph::Result<Value> {
        let client = match arguments.remove(TIMEOUT_ARGUMENT).filter(|value| !value.is_null()) {
            Some(value) => client.clone().with_timeout(Some(parse_timeout(&value)?)),
            None => client.clone(),
        };
        match self.name {
            "query" => arguments.extend([("read_only".to_owned(), true.into())]),
            "delete_branch" if arguments.get("force").is_none_or(Value::is_null) => {
                arguments.insert("force".to_owned(), false.into());
            }
            "log" | "list_branches" | "diff" if arguments.get("summary") != Some(&true.into()) => {
                arguments.entry("limit").or_insert(DEFAULT_PAGE_SIZE.into());
            }
            _ => {}
        }
        // The status call after a lost reply is itself a write, which a read must not cause.
        let is_read = !self.is_write || self.has_only_reads(&arguments).await;
        if self.is_write && is_read {
            arguments.insert("read_only".to_owned(), true.into());
        }
        let (method, path) = (self.method.clone(), self.path);
        if !self.is_write && !matches!(self.name, "get_write" | "query") {
            let PlainJson(response) = client.call_endpoint(method, path, &arguments).await?;
            return Ok(response);
        }
        let VersionedJson(response) = match is_read {
            true => client.call_endpoint(method, path, &arguments).await?,
            false => client.send_write(method, path, &arguments).await?,
        };
        Ok(response)
    }

    /// Returns whether this tool runs statements, and none of those in `arguments` can write.
    async fn has_only_reads(&self, arguments: &JsonObject) -> bool {
        let queries = match (self.name, arguments.get("statements")) {
            ("write_query", _) => vec![arguments.get("query")],
            ("transaction", Some(Value::Array(statements))) => {
                statements.iter().map(|statement| statement.get("query")).collect()
            }
            _ => return false,
        };
        if arguments.get("read_only") == Some(&true.into()) {
            return true;
        }
        for text in queries.into_iter().flatten().filter_map(Value::as_str) {
            if is_write_statement(text, &Runtime::system()).await != Ok(false) {
                return false;
            }
        }
        true
    }

    /// Returns the tool as clients see it, from the OpenAPI `document`.
    pub(super) fn build_description(&self, document: &Value) -> Result<Tool> {
        let operation = &document["paths"][self.path][self.method.as_str().to_lowercase()];
        let body = operation.pointer("/requestBody/content/application~1json/schema/$ref");
        let mut schema = match (body.and_then(Value::as_str), operation["parameters"].as_array()) {
            (Some(reference), _) => resolve_reference(document, reference)?.1,
            (None, Some(parameters)) => build_object_schema(parameters),
            (None, None) => anyhow::bail!("the API has no endpoint {} {}", self.method, self.path),
        };
        let mut definitions = JsonObject::new();
        localize_references(&mut schema, document, &mut definitions)?;
        schema["properties"][TIMEOUT_ARGUMENT] = json!({"type": "integer", "minimum": 1,
            "description": "Stops the call after this long. A write may still commit then."});
        let mut schema: JsonObject = serde_json::from_value(schema)?;
        schema.insert("$defs".to_owned(), definitions.into());
        let annotations = ToolAnnotations::new().read_only(!self.is_write).open_world(false);
        Ok(Tool::new(self.name, self.description, schema).with_annotations(annotations))
    }
}

/// Returns the name and the schema that `reference` points to.
fn resolve_reference(document: &Value, reference: &str) -> Result<(String, Value)> {
    let name = reference.rsplit('/').next().unwrap_or_default();
    let schema = document["components"]["schemas"].get(name);
    Ok((name.to_owned(), schema.with_context(|| format!("the API has no schema {name}"))?.clone()))
}

/// Returns the schema of an object whose properties are the query `parameters`.
fn build_object_schema(parameters: &[Value]) -> Value {
    let properties =
        parameters.iter().filter(|parameter| parameter["in"] == "query").map(|parameter| {
            let mut schema = parameter["schema"].clone();
            schema["description"] = parameter["description"].as_str().unwrap_or_default().into();
            (parameter["name"].as_str().unwrap_or_default().to_owned(), schema)
        });
    let required = parameters.iter().filter(|parameter| parameter["required"] == true);
    json!({
        "type": "object",
        "properties": properties.collect::<JsonObject>(),
        "required": required.map(|parameter| &parameter["name"]).collect::<Vec<_>>(),
        "additionalProperties": false,
    })
}

/// Points each `$ref` in `schema` at `$defs`, and copies its target into `definitions`.
fn localize_references(
    schema: &mut Value,
    document: &Value,
    definitions: &mut JsonObject,
) -> Result<()> {
    if let Some(Value::String(reference)) = schema.get_mut("$ref") {
        let (name, mut target) = resolve_reference(document, reference)?;
        *reference = format!("#/$defs/{name}");
        if !definitions.contains_key(&name) {
            // The placeholder ends the recursion of a schema that contains itself.
            definitions.insert(name.clone(), Value::Null);
            localize_references(&mut target, document, definitions)?;
            definitions.insert(name, target);
        }
    }
    let children: Vec<_> = match schema {
        Value::Object(fields) => fields.values_mut().collect(),
        Value::Array(items) => items.iter_mut().collect(),
        _ => Vec::new(),
    };
    children.into_iter().try_for_each(|child| localize_references(child, document, definitions))
}
