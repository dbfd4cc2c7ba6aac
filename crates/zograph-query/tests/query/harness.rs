//! A graph in memory that statements run on one at a time.

use serde_json::{Value as Json, json};
use zograph_commit::{Error, Result, Snapshot, Transaction};
use zograph_graph::Graph;
use zograph_query::{Engine, EngineOptions, Limits, split_statements};
use zograph_store::{Runtime, Store};
use zograph_table::{TableOptions, TableStore};

pub(crate) struct Session {
    engine: Engine,
    snapshot: Snapshot,
    pub(crate) runtime: Runtime,
    pub(crate) limits: Limits,
}

impl Session {
    /// Runs the statements of `script` on an empty graph.
    pub(crate) async fn create(script: &str) -> Self {
        Self::with_options(TableOptions::default(), script).await
    }

    pub(crate) async fn with_options(options: TableOptions, script: &str) -> Self {
        let runtime = Runtime::seeded(1);
        let store = Store::in_memory(runtime.clone());
        let snapshot = Snapshot::empty(TableStore::with_options(store, 1 << 20, options));
        let mut session = Self {
            engine: Engine::new(EngineOptions::default()),
            snapshot,
            runtime,
            limits: Limits::READ,
        };
        for statement in split_statements(script).0 {
            session.get_rows(statement).await;
        }
        session
    }

    pub(crate) fn get_memory(&self) -> &zograph_table::MemoryBudget {
        self.snapshot.tables().memory()
    }

    pub(crate) async fn run_statement(
        &mut self,
        text: &str,
        parameters: Json,
    ) -> Result<Vec<Vec<Json>>> {
        let statement = self.engine.prepare(text, &self.runtime).await?;
        let mut transaction = Transaction::new(self.snapshot.clone());
        let mut graph = Graph::open(&mut transaction).await?;
        let seed = self.snapshot.version().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let parameters = parameters.as_object().unwrap().into();
        let output =
            self.engine.execute(&statement, parameters, &mut graph, self.limits, seed).await?;
        graph.finish().await?;
        if statement.is_write() {
            self.snapshot = transaction.into_test_snapshot();
        }
        Ok(output
            .rows
            .iter()
            .map(|row| row.iter().map(|value| value.to_json()).collect())
            .collect())
    }

    pub(crate) async fn get_rows(&mut self, text: &str) -> Json {
        json!(
            self.run_statement(text, json!({}))
                .await
                .unwrap_or_else(|error| panic!("{text}: {error}"))
        )
    }

    pub(crate) async fn get_error(&mut self, text: &str) -> Error {
        self.run_statement(text, json!({})).await.expect_err(&text[..text.floor_char_boundary(200)])
    }
}
