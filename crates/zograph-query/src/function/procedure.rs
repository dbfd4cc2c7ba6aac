//! Procedures, which `CALL` runs.

use std::sync::Arc;

use serde_json::{Value as Json, json};
use zograph_commit::Result;
use zograph_graph::Schema;

use crate::types::Kinds;

/// Computes the rows of a procedure from the schema and the arguments.
pub type ProcedureBody = dyn Fn(&Schema, &[Json]) -> Result<Vec<Vec<Json>>> + Send + Sync;

/// A function that returns rows. It must have no side effects: a write query can run repeatedly.
pub struct Procedure {
    /// The case-insensitive name, which may contain dots.
    pub name: String,
    /// The names and types of the arguments.
    pub parameters: Vec<(String, Kinds)>,
    /// The names of the result columns. With none, `CALL` passes its input rows on.
    pub columns: Vec<String>,
    /// The implementation.
    pub body: Box<ProcedureBody>,
}

fn define_procedure(
    name: &str,
    parameters: &[&str],
    columns: &[&str],
    body: impl Fn(&Schema, &[Json]) -> Result<Vec<Vec<Json>>> + Send + Sync + 'static,
) -> Arc<Procedure> {
    Arc::new(Procedure {
        name: name.to_owned(),
        parameters: parameters.iter().map(|&name| (name.to_owned(), Kinds::STRING)).collect(),
        columns: columns.iter().map(|&name| name.to_owned()).collect(),
        body: Box::new(body),
    })
}

pub(crate) fn list_builtin_procedures() -> Vec<Arc<Procedure>> {
    vec![
        define_procedure("show_tables", &[], &["name", "kind", "from", "to"], |schema, _| {
            let describe = |table: &Arc<_>| {
                let table = schema.describe_table(table)?;
                Ok(vec![json!(table.table), json!(table.kind), json!(table.from), json!(table.to)])
            };
            schema.list_tables().iter().map(describe).collect()
        }),
        define_procedure(
            "table_info",
            &["table"],
            &["name", "type", "nullable", "key", "default"],
            |schema, arguments| {
                let table = schema
                    .get_table(arguments.first().and_then(Json::as_str).unwrap_or_default())?;
                let rows = table.columns.iter().enumerate().map(|(position, column)| {
                    let is_key = position < table.key_column_count;
                    vec![
                        json!(column.name),
                        json!(column.column_type),
                        json!(column.nullable),
                        json!(is_key),
                        column.default.to_json(),
                    ]
                });
                Ok(rows.collect())
            },
        ),
        define_procedure(
            "show_indexes",
            &[],
            &["table", "name", "columns", "state"],
            |schema, _| {
                let mut rows = Vec::new();
                for table in schema.list_tables() {
                    for index in &table.indexes {
                        let positions =
                            index.columns.iter().filter_map(|&id| table.find_column_by_id(id));
                        let columns: Vec<_> =
                            positions.map(|position| &table.columns[position].name).collect();
                        rows.push(vec![
                            json!(table.name),
                            json!(index.name),
                            json!(columns),
                            json!(index.state),
                        ]);
                    }
                }
                Ok(rows)
            },
        ),
    ]
}
