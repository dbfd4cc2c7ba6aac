//! Calls of the database as JSON, so that they can be stored with their answers and repeated.

use std::io::Cursor;

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, from_value, json};
use zograph::load::{Input, LoadContent, LoadOptions, LoadRequest, LoadResources, Source};
use zograph::{Database, Error, ErrorCode, Result};

/// The name of a method of [`Database`], and its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    pub(crate) method: String,
    pub(crate) request: Json,
}

/// A call and its answer in the release that wrote the database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordedCall {
    #[serde(flatten)]
    pub(crate) call: Call,
    pub(crate) response: Json,
}

/// Builds a load of `{"write_id", "files": [[TABLE, CSV]]}`.
fn build_load(request: &Json) -> LoadRequest {
    let files: Vec<(String, String)> = from_value(request["files"].clone()).unwrap();
    let create_input = |(table, text): (String, String)| {
        (table, Input::new("input.csv", Source::Reader(Box::new(Cursor::new(text)))))
    };
    LoadRequest {
        write_id: from_value(request["write_id"].clone()).unwrap(),
        content: LoadContent::Tables(
            files.into_iter().map(create_input).collect(),
            LoadOptions::default(),
        ),
        resources: LoadResources { thread_count: 1, ..LoadResources::default() },
        ..LoadRequest::default()
    }
}

impl Call {
    pub(crate) fn new(method: &str, request: Json) -> Self {
        Self { method: method.to_owned(), request }
    }

    pub(crate) async fn send(&self, database: &Database) -> Result<Json> {
        macro_rules! dispatch {
            ($($method:ident),*) => {
                match self.method.as_str() {
                    "load" => json!(Box::pin(database.load(build_load(&self.request))).await?),
                    "get_job" => json!(database.get_job(self.request.as_str().unwrap()).await?),
                    $(stringify!($method) => {
                        let request = from_value(self.request.clone())
                            .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
                        json!(Box::pin(database.$method(request)).await?)
                    })*
                    other => panic!("unknown method {other}"),
                }
            };
        }
        Ok(dispatch!(
            collect_garbage,
            commit,
            compact_tables,
            get_retention,
            list_pins,
            verify,
            create_branch,
            create_pin,
            create_tag,
            delete_branch,
            get_changes,
            get_diff,
            get_log,
            get_row_history,
            get_write_status,
            list_branches,
            list_tables,
            list_tags,
            merge_branch,
            query,
            read,
            restore_version,
            revert_commit
        ))
    }
}
