//! A graph in memory whose tables are inferred from the statements that run on it.
//!
//! The engine has a server's settings. A write that needs a missing table or column fails with
//! details that name it; the session then adds it and runs the write again. Nothing is added for a
//! read, so one that names a label or property that no write has used is refused.

use std::sync::Arc;

use serde_json::{Map, Value as Json};
use zograph_commit::{Error, KeyGenerator, Result, Snapshot, Transaction};
use zograph_graph::Graph;
use zograph_query::{Engine, EngineOptions, Limits, Procedure, QueryOutput};
use zograph_store::{Runtime, Store};
use zograph_table::TableStore;

pub(crate) struct Session {
    engine: Engine,
    snapshot: Snapshot,
    key_generator: KeyGenerator,
    runtime: Runtime,
}

fn quote_name(name: &str) -> String {
    format!("`{}`", name.replace('\\', r"\\").replace('`', "``"))
}

/// The type of a column whose first value is not known yet. Nothing converts to it.
const PLACEHOLDER_TYPE: &str = "bool[]";

/// Returns the statements that add what `error` reports as missing.
fn infer_schema_changes(error: &Error) -> Option<Vec<String>> {
    let details = error.get_details();
    let table = details["table"].as_str()?;
    let create_edge_table = |source: &str, target: &str| {
        let [name, source, target] =
            [&format!("{table}({source}->{target})"), source, target].map(quote_name);
        format!("CREATE REL TABLE {name}(FROM {source} TO {target}, _id INT64 PRIMARY KEY)")
    };
    let create_node_table =
        |name: &str| format!("CREATE NODE TABLE {}(_id INT64 PRIMARY KEY)", quote_name(name));
    let column = quote_name(details["column_name"].as_str().unwrap_or_default());
    let column_type = details["value_type"].as_str().unwrap_or(PLACEHOLDER_TYPE);
    let column_type = column_type.replace("list<", "").replace('>', "[]");
    let alter = format!("ALTER TABLE {}", quote_name(table));
    let add_column = format!("{alter} ADD {column} {column_type}");
    Some(match (details["reason"].as_str()?, details["endpoints"].as_array().map(Vec::as_slice)) {
        ("UnknownTable", Some([Json::String(source), Json::String(target)])) => {
            vec![create_edge_table(source, target)]
        }
        ("UnknownTable", _) if details["is_edge"] == true => {
            vec![
                create_node_table("_").replace("TABLE", "TABLE IF NOT EXISTS"),
                create_edge_table("_", "_"),
            ]
        }
        ("UnknownTable", _) => vec![create_node_table(table)],
        ("UnknownColumn", _) => vec![add_column],
        ("ColumnTypeMismatch", _)
            if details["column_type"] == "list<bool>" && column_type != PLACEHOLDER_TYPE =>
        {
            vec![format!("{alter} DROP {column}"), add_column]
        }
        _ => return None,
    })
}

impl Session {
    pub(crate) fn new(procedures: Vec<Arc<Procedure>>) -> Self {
        let options = EngineOptions { procedures, ..EngineOptions::default() };
        let runtime = Runtime::seeded(1);
        let snapshot = Snapshot::empty(TableStore::new(Store::in_memory(runtime.clone()), 1 << 20));
        let key_generator = KeyGenerator::new(snapshot.tables().store().clone());
        Self { engine: Engine::new(options), snapshot, key_generator, runtime }
    }

    pub(crate) async fn run_statement(
        &mut self,
        text: &str,
        parameters: &Map<String, Json>,
    ) -> Result<QueryOutput> {
        let is_write = self.engine.prepare(text, &self.runtime).await?.is_write();
        loop {
            match self.run_once(text, parameters).await {
                Err(error) if is_write => {
                    for change in infer_schema_changes(&error).ok_or(error)? {
                        self.run_once(&change, parameters).await?;
                    }
                }
                output => return output,
            }
        }
    }

    async fn run_once(
        &mut self,
        text: &str,
        parameters: &Map<String, Json>,
    ) -> Result<QueryOutput> {
        let statement = self.engine.prepare(text, &self.runtime).await?;
        let mut transaction = match statement.is_write() {
            true => Transaction::new(self.snapshot.clone()),
            false => Transaction::read_only(self.snapshot.clone()),
        };
        transaction.set_key_generator(&self.key_generator);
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
