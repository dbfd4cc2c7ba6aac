//! Queries through the commit path.

mod code_graph;
mod contention;
mod indexes;
mod large_jobs;
mod parameter_memory;
mod parameters;
mod queues;
mod random_updates;
mod statement_lists;
mod streams;
mod transactions;
mod update_jobs;
mod updates;

use serde_json::{Value as Json, json};
use zograph::Database;
use zograph::query::QueryRequest;

async fn get_rows(database: &Database, text: &str) -> Json {
    json!(
        database
            .query(QueryRequest::new(text))
            .await
            .unwrap_or_else(|error| panic!("{text}: {error}"))
            .rows
    )
}
