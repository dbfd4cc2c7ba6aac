//! The demo's code graph and its commits, each of which follows from its index and the seed.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

pub(super) const FILE_COUNT: u64 = 500;
const SYMBOLS_PER_FILE: u64 = 10;
pub(super) const SYMBOL_COUNT: u64 = FILE_COUNT * SYMBOLS_PER_FILE;
const CALLS_PER_COMMIT: u64 = 8;

fn format_path(file_index: u64) -> String {
    format!("src/module_{file_index}.py")
}

fn format_symbol(symbol_index: u64) -> String {
    format!("{}#function_{symbol_index}", format_path(symbol_index / SYMBOLS_PER_FILE))
}

fn build_insert(table: &str, row: Value) -> Value {
    json!({"op": "insert", "table": table, "row": row})
}

/// Returns the commit that creates the tables, the files and the symbols that they define.
pub(super) fn build_initial_commit() -> Value {
    let mut mutations = vec![
        json!({"op": "create_table", "table": "File", "kind": "node", "primary_key": "path",
            "columns": [{"name": "path", "type": "string"}, {"name": "edit_count", "type": "int64"}]}),
        json!({"op": "create_table", "table": "Symbol", "kind": "node", "primary_key": "name",
            "columns": [{"name": "name", "type": "string"}]}),
        json!({"op": "create_table", "table": "Defines", "kind": "edge", "from": "File", "to": "Symbol"}),
        json!({"op": "create_table", "table": "Calls", "kind": "edge", "from": "Symbol", "to": "Symbol",
            "key_columns": ["ordinal"], "columns": [{"name": "ordinal", "type": "int64"}]}),
    ];
    for index in 0..FILE_COUNT {
        mutations.push(build_insert("File", json!({"path": format_path(index), "edit_count": 0})));
    }
    for index in 0..SYMBOL_COUNT {
        let (path, name) = (format_path(index / SYMBOLS_PER_FILE), format_symbol(index));
        mutations.push(build_insert("Symbol", json!({"name": name})));
        mutations.push(build_insert("Defines", json!({"from": path, "to": name})));
    }
    json!({"message": "Load the code graph", "mutations": mutations})
}

/// One commit of 10 rows in 3 tables: it counts an edit of a file and adds a function with its calls.
pub(super) struct Edit {
    pub(super) write_id: String,
    pub(super) path: String,
    pub(super) function: String,
    pub(super) calls: Vec<Value>,
}

impl Edit {
    pub(super) fn generate(seed: u64, index: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed.wrapping_add(index));
        // Log-uniform ranks approximate a Zipf distribution, so commits meet on the same rows.
        let mut sample_rank = |count: u64| (count as f64).powf(random.random::<f64>()) as u64 - 1;
        let path = format_path(sample_rank(FILE_COUNT));
        let function = format!("{path}#added_{index}");
        let calls = (0..CALLS_PER_COMMIT).map(|ordinal| {
            json!({"from": function, "to": format_symbol(sample_rank(SYMBOL_COUNT)), "ordinal": ordinal})
        });
        Self { write_id: format!("edit-{index}"), calls: calls.collect(), path, function }
    }

    pub(super) fn build_commit(&self) -> Value {
        let mut mutations = vec![
            json!({"op": "update", "table": "File", "key": {"path": self.path}, "increment": {"edit_count": 1}}),
            build_insert("Symbol", json!({"name": self.function})),
        ];
        mutations.extend(self.calls.iter().map(|row| build_insert("Calls", row.clone())));
        json!({"write_id": self.write_id, "mutations": mutations})
    }
}
