//! A graph in memory whose tables are inferred from the statements that run on it.
//!
//! A statement that needs a missing table or column fails with details that name it. The session
//! then adds it and runs the statement again, so the inference is exact for any statement.

use std::sync::Arc;

use serde_json::{Map, Value as Json};
use zograph_commit::{Error, Result, Snapshot, Transaction};
use zograph_graph::Graph;
use zograph_query::{Engine, EngineOptions, Limits, Procedure, QueryOutput};
use zograph_store::{Runtime, Store};
use zograph_table::TableStore;

pub(crate) struct Session {
    engine: Engine,
    snapshot: Snapshot,
    runtime: Runtime,
}

fn quote_name(name: &str) -> String {
    format!("`{}`", name.replace('\\', r"\\").replace('`', "``"))
}

/// Returns the statement that adds what `error` reports as missing.
fn infer_schema_change(error: &Error) -> Option<String> {
    let details = error.get_details();
    let table = details["table"].as_str()?;
    match (details["reason"].as_str()?, details["endpoints"].as_array().map(Vec::as_slice)) {
        ("UnknownTable", Some([Json::String(source), Json::String(target)])) => {
            let [name, source, target] = [&format!("{table}({source}->{target})"), source, target]
                .map(|name| quote_name(name));
            Some(format!(
                "CREATE REL TABLE {name}(FROM {source} TO {target}, _id INT64 PRIMARY KEY)"
            ))
        }
        ("UnknownTable", _) => {
            Some(format!("CREATE NODE TABLE {}(_id INT64 PRIMARY KEY)", quote_name(table)))
        }
        ("UnknownColumn", _) => {
            // An empty list has no element type, and fits any list column.
            let column_type = details["value_type"]
                .as_str()
                .unwrap_or("list<string>")
                .replace("list<", "")
                .replace('>', "[]");
            Some(format!(
                "ALTER TABLE {} ADD {} {column_type}",
                quote_name(table),
                quote_name(details["column_name"].as_str()?)
            ))
        }
        _ => None,
    }
}

impl Session {
    pub(crate) fn new(procedures: Vec<Arc<Procedure>>) -> Self {
        let options = EngineOptions {
            allows_unknown_names: true,
            requires_exact_types: true,
            procedures,
            ..EngineOptions::default()
        };
        let runtime = Runtime::seeded(1);
        let snapshot = Snapshot::empty(TableStore::new(Store::in_memory(runtime.clone()), 1 << 20));
        Self { engine: Engine::new(options), snapshot, runtime }
    }

    pub(crate) async fn run_statement(
        &mut self,
        text: &str,
        parameters: &Map<String, Json>,
    ) -> Result<QueryOutput> {
        loop {
            match self.run_once(text, parameters).await {
                Err(error) => {
                    self.run_once(&infer_schema_change(&error).ok_or(error)?, parameters).await?
                }
                output => return output,
            };
        }
    }

    async fn run_once(
        &mut self,
        text: &str,
        parameters: &Map<String, Json>,
    ) -> Result<QueryOutput> {
        let statement = self.engine.prepare(text, &self.runtime).await?;
        let mut transaction = Transaction::new(self.snapshot.clone());
        let mut graph = Graph::open(&mut transaction).await?;
        let output = self
            .engine
            .execute(
                &statement,
                parameters.into(),
                &mut graph,
                Limits::READ,
                self.runtime.generate_u64(),
            )
            .await?;
        graph.finish().await?;
        self.snapshot = transaction.into_test_snapshot();
        Ok(output)
    }
}
