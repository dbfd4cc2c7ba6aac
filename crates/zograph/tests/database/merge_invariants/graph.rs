//! A small code graph with every kind of owner, and random changes to it.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};
use zograph::Runtime;

use crate::harness::*;

/// The name of a table and the JSON text of a key.
pub(super) type RowId = (String, String);

pub(super) struct Table {
    pub(super) name: &'static str,
    key_columns: &'static [&'static str],
    /// The node tables of an edge table.
    endpoints: Option<[&'static str; 2]>,
    /// The column that has the key of the owner in `File`.
    owner_column: Option<&'static str>,
}

const fn define_table(
    name: &'static str,
    key_columns: &'static [&'static str],
    endpoints: Option<[&'static str; 2]>,
    owner_column: Option<&'static str>,
) -> Table {
    Table { name, key_columns, endpoints, owner_column }
}

const TABLES: [Table; 7] = [
    define_table("File", &["id"], None, None),
    define_table("Symbol", &["id"], None, Some("file")),
    define_table("Counter", &["id"], None, None),
    define_table("Calls", &["from", "to", "file"], Some(["Symbol", "Symbol"]), Some("file")),
    define_table("Imports", &["from", "to"], Some(["File", "File"]), Some("from")),
    define_table("Refers", &["from", "to"], Some(["Symbol", "Symbol"]), Some("file")),
    define_table("Links", &["from", "to"], Some(["Symbol", "Counter"]), None),
];

fn get_table(name: &str) -> &'static Table {
    TABLES.iter().find(|table| table.name == name).unwrap()
}

/// Returns the mutations that create [`TABLES`], and `Filler` for rows that only enlarge a merge.
pub(super) fn create_tables() -> Json {
    let define_column = |name: &str, column_type: &str, nullable: bool| json!({"name": name, "type": column_type, "nullable": nullable});
    let filler = json!({"op": "create_table", "table": "Filler", "kind": "node", "primary_key": "id",
        "columns": [define_column("id", "string", false), define_column("text", "string", true)]});
    let tables = TABLES.iter().map(|table| {
        let mut mutation = json!({"op": "create_table", "table": table.name});
        let mut columns = Vec::from(["size", "rank"].map(|it| define_column(it, "int64", true)));
        if let Some([from, to]) = table.endpoints {
            mutation["kind"] = "edge".into();
            (mutation["from"], mutation["to"]) = (from.into(), to.into());
            mutation["key_columns"] = table.key_columns[2..].into();
        } else {
            (mutation["kind"], mutation["primary_key"]) = ("node".into(), "id".into());
            columns.push(define_column("id", "string", false));
        }
        if let Some(column) = table.owner_column {
            mutation["owner"] = json!({"table": "File", "column": column});
            let is_nullable = !table.key_columns.contains(&column);
            columns
                .extend((column != "from").then(|| define_column(column, "string", is_nullable)));
        }
        mutation["columns"] = columns.into();
        mutation
    });
    tables.chain([filler]).collect()
}

/// Returns the ID of a row, or of a key.
pub(super) fn get_row_id(table: &str, row: &Json) -> RowId {
    let key = get_table(table).key_columns.iter().map(|&column| (column, &row[column]));
    (table.to_owned(), json!(BTreeMap::from_iter(key)).to_string())
}

pub(super) fn parse_key((_, key): &RowId) -> Json {
    serde_json::from_str(key).unwrap()
}

pub(super) fn get_owner((table, _): &RowId, row: &Json) -> Option<RowId> {
    let owner = &row[get_table(table).owner_column?];
    owner.is_string().then(|| get_row_id("File", &json!({"id": owner})))
}

/// Lists the rows without which `row` dangles: its endpoints and its owner.
pub(super) fn list_references(id: &RowId, row: &Json) -> Vec<RowId> {
    let endpoints = get_table(&id.0).endpoints.into_iter().flatten().zip(["from", "to"]);
    let endpoints = endpoints.map(|(table, column)| get_row_id(table, &json!({"id": row[column]})));
    endpoints.chain(get_owner(id, row)).collect()
}

pub(super) fn list_row_ids<'a>(states: impl IntoIterator<Item = &'a Rows>) -> BTreeSet<&'a RowId> {
    states.into_iter().flat_map(Rows::keys).collect()
}

/// Reads the rows of [`TABLES`].
pub(super) async fn read_rows(harness: &Harness, branch: &str, version: Option<u64>) -> Rows {
    let scans = Vec::from_iter(TABLES.iter().map(|it| json!({"op": "scan", "table": it.name})));
    let request = json!({"branch": branch, "version": version, "requests": scans});
    let response = to_json(harness.database.read(parse(request)).await.unwrap());
    let results = TABLES.iter().zip(response["results"].as_array().unwrap());
    let rows = results.flat_map(|(table, result)| {
        let rows = result["rows"].as_array().unwrap().iter();
        rows.map(|row| (get_row_id(table.name, row), row.clone()))
    });
    rows.collect()
}

fn delete_row(id: &RowId) -> Json {
    json!({"op": "delete", "table": id.0, "key": parse_key(id), "detach": true})
}

fn insert_node(id: RowId) -> Json {
    json!({"op": "insert_if_absent", "table": id.0, "row": parse_key(&id)})
}

/// Returns mutations that turn `old` into `new`, and that also rewrite every unchanged row.
pub(super) fn replace_all_rows(old: &Rows, new: &Rows) -> Json {
    let deletions = old.keys().filter(|id| !new.contains_key(id)).map(delete_row);
    deletions.chain(new.iter().map(|(id, row)| upsert(&id.0, row.clone()))).collect()
}

/// Formats one row per line, without its null columns.
pub(super) fn format_rows(rows: &Rows) -> String {
    let format_row = |((table, _), row): (&RowId, &Json)| {
        let mut row = row.as_object().unwrap().clone();
        row.retain(|_, value| !value.is_null());
        format!("\n  {table} {}", Json::Object(row))
    };
    rows.iter().map(format_row).collect()
}

/// Formats the rows that `new` has changed, and the keys of those that it lacks.
pub(super) fn format_diff(old: &Rows, new: &Rows) -> String {
    let mut written = new.clone();
    written.retain(|id, row| old.get(id) != Some(row));
    let deleted = old.keys().filter(|id| !new.contains_key(id));
    format_rows(&written)
        + &String::from_iter(deleted.map(|id| format!("\n  {} {} deleted", id.0, id.1)))
}

/// Generates changes to a subset of the tables. Few keys and values make most merges conflict.
pub(super) struct Generator {
    random: Runtime,
    tables: Vec<&'static Table>,
    key_count: usize,
}

impl Generator {
    pub(super) fn new(seed: u64) -> Self {
        let mut generator = Self { random: Runtime::seeded(seed), tables: vec![], key_count: 0 };
        let is_used = |table: &&Table| table.endpoints.is_none() || generator.sample_index(2) == 0;
        generator.tables = TABLES.iter().filter(is_used).collect();
        generator.key_count = 2 + generator.sample_index(2);
        generator
    }

    pub(super) fn sample_index(&self, count: usize) -> usize {
        (self.random.generate_u64() % count as u64) as usize
    }

    pub(super) fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.sample_index(items.len())].clone()
    }

    /// Keys are unique among all node tables, so that a message can be searched for one.
    fn generate_key(&self, table: &str) -> Json {
        let key_count = self.key_count + usize::from(table == "Symbol");
        format!("{}{}", table.to_lowercase(), self.sample_index(key_count)).into()
    }

    fn generate_row(&self, table: &Table) -> Json {
        let mut row = json!({"size": self.sample_index(2)});
        match table.endpoints {
            Some(tables) => [row["from"], row["to"]] = tables.map(|it| self.generate_key(it)),
            None => row["id"] = self.generate_key(table.name),
        }
        let has_owner = table.key_columns.contains(&"file") || self.sample_index(6) > 0;
        if table.owner_column == Some("file") && has_owner {
            row["file"] = self.generate_key("File");
        }
        row
    }

    /// Returns the mutations of a commit that is valid on `rows`.
    pub(super) fn generate_commit(&self, rows: &Rows) -> Json {
        let table = self.choose_item(&self.tables);
        let existing = Vec::from_iter(rows.keys().filter(|id| id.0 == table.name));
        let existing = (!existing.is_empty()).then(|| self.choose_item(&existing));
        let update = |id: &RowId, set| json!({"op": "update", "table": id.0, "key": parse_key(id), "set": set});
        let can_move = table.owner_column == Some("file") && !table.key_columns.contains(&"file");
        match (existing, self.sample_index(8)) {
            (Some(id), 0 | 1) => json!([delete_row(id)]),
            (Some(id), 2 | 3) => {
                let column = self.choose_item(&["size", "rank"]);
                json!([update(id, json!({column: self.sample_index(3)}))])
            }
            (Some(id), 4 | 5) if can_move => {
                let file = self.generate_key("File");
                let insertion = insert_node(get_row_id("File", &json!({"id": file})));
                json!([insertion, update(id, json!({"file": file}))])
            }
            _ => self.generate_upsert(table),
        }
    }

    fn generate_upsert(&self, table: &Table) -> Json {
        let row = self.generate_row(table);
        let references = list_references(&get_row_id(table.name, &row), &row).into_iter();
        let insertions = references.map(insert_node);
        insertions.chain([upsert(table.name, row)]).collect()
    }

    /// Returns the mutations that fill the empty tables.
    pub(super) fn generate_initial_commit(&self) -> Json {
        let tables = self.tables.iter().cycle().take(self.tables.len() * self.key_count);
        tables.flat_map(|table| parse::<Vec<Json>>(self.generate_upsert(table))).collect()
    }
}
