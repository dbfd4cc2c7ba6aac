//! A state as a client sees it, by names alone, and how the manual says to apply a diff to it.

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};

use super::state::Key;
use crate::harness::*;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct TableView {
    primary_key: Json,
    endpoints: [Json; 2],
    columns: BTreeMap<String, Json>,
    /// The columns of each index.
    pub(super) indexes: BTreeMap<String, Json>,
    pub(super) rows: BTreeMap<Key, Json>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct View(pub(super) BTreeMap<String, TableView>);

/// The lists of all pages of a diff, or those of one commit of the change feed.
#[derive(Debug, Default)]
pub(super) struct Diff {
    pub(super) schema_changes: Vec<Json>,
    pub(super) index_changes: Vec<Json>,
    pub(super) changes: Vec<Json>,
}

pub(super) fn get_text(json: &Json) -> String {
    json.as_str().unwrap().to_owned()
}

/// `record` is a row or a key, whose `primary_key` is `id` or `key`.
pub(super) fn extract_key(record: &Json) -> Key {
    ["id", "key", "from", "to"].iter().filter_map(|name| record[name].as_i64()).collect()
}

impl TableView {
    pub(super) fn new(definition: &Json) -> Self {
        let columns = definition["columns"].as_array().unwrap().iter();
        Self {
            primary_key: definition["primary_key"].clone(),
            endpoints: ["from", "to"].map(|field| definition[field].clone()),
            columns: columns.map(|column| (get_text(&column["name"]), column.clone())).collect(),
            ..Self::default()
        }
    }

    /// Returns `row` of the table `old` under this definition.
    fn convert_row(&self, old: &Self, renamed_columns: &Json, row: &Json) -> Json {
        let mut converted = json!({});
        for (name, value) in row.as_object().unwrap() {
            let new_name = renamed_columns[name].as_str().unwrap_or(name);
            let [old_type, new_type] = [old.columns.get(name), self.columns.get(new_name)]
                .map(|column| column.map(|column| &column["type"]));
            if old_type == new_type {
                converted[new_name] = value.clone();
            }
        }
        for (name, column) in &self.columns {
            let fields = converted.as_object_mut().unwrap();
            fields.entry(name).or_insert_with(|| column["default"].clone());
        }
        converted
    }
}

impl View {
    pub(super) async fn read(harness: &Harness, branch: &str, version: u64) -> Self {
        let request = parse(json!({"branch": branch, "version": version}));
        let mut view = Self::default();
        for table in harness.database.list_tables(request).await.unwrap().tables {
            let mut table_view = TableView::new(&to_json(&table));
            let indexes = table.indexes.into_iter();
            table_view.indexes = indexes.map(|index| (index.name, json!(index.columns))).collect();
            view.0.insert(table.name, table_view);
        }
        for ((table, _), row) in harness.dump(branch, Some(version)).await {
            view.0.get_mut(&table).unwrap().rows.insert(extract_key(&row), row);
        }
        view
    }

    /// Applies `diff`. Checks each `before`, and that each listed row does change.
    pub(super) fn apply_diff(&self, diff: &Diff) -> Self {
        let mut result = self.clone();
        for before in diff.schema_changes.iter().map(|change| &change["before"]) {
            if let Some(name) = before["table"].as_str() {
                let old = result.0.remove(name).unwrap();
                let (indexes, rows) = Default::default();
                assert_eq!(TableView { indexes, rows, ..old }, TableView::new(before));
            }
        }
        for change in diff.schema_changes.iter().filter(|change| !change["after"].is_null()) {
            assert_ne!(change["before"], change["after"]);
            let mut table = TableView::new(&change["after"]);
            if let Some(old) = change["before"]["table"].as_str().map(|name| &self.0[name]) {
                let convert = |row| table.convert_row(old, &change["renamed_columns"], row);
                table.rows =
                    old.rows.iter().map(|(key, row)| (key.clone(), convert(row))).collect();
                table.indexes = old.indexes.clone();
            }
            assert_eq!(result.0.insert(get_text(&change["table"]), table), None);
        }
        for change in &diff.index_changes {
            let Some(table) = result.0.get_mut(&get_text(&change["table"])) else { continue };
            change["before"]["name"].as_str().map(|name| table.indexes.remove(name));
            if let Some(name) = change["after"]["name"].as_str() {
                table.indexes.insert(name.to_owned(), change["after"]["columns"].clone());
            }
        }
        for change in &diff.changes {
            let (name, key) = (get_text(&change["table"]), extract_key(&change["key"]));
            assert!(change["before"] != change["after"] || diff.has_new_type(&name), "{change}");
            if !change["before"].is_null() {
                let old_name = diff.find_old_name(&name).unwrap_or_else(|| name.clone());
                assert_eq!(self.0[&old_name].rows[&key], change["before"], "{change}");
            }
            match result.0.get_mut(&name) {
                Some(table) if change["after"].is_null() => drop(table.rows.remove(&key)),
                Some(table) => {
                    let replaced = table.rows.insert(key, change["after"].clone());
                    assert_eq!(replaced.is_none(), change["before"].is_null(), "{change}");
                    assert!(
                        replaced.as_ref() != Some(&change["after"]) || diff.has_new_type(&name)
                    );
                }
                None => assert!(change["after"].is_null(), "{change}"),
            }
        }
        result
    }
}

impl Diff {
    pub(super) async fn read(harness: &Harness, mut request: Json) -> Self {
        let mut diff = Self::default();
        loop {
            let page = harness.database.get_diff(parse(request.clone())).await.unwrap();
            diff.schema_changes.extend(page.schema_changes.iter().map(to_json));
            diff.index_changes.extend(page.index_changes.iter().map(to_json));
            diff.changes.extend(page.changes.iter().map(to_json));
            let Some(cursor) = page.next_cursor else { return diff };
            request["cursor"] = cursor.into();
        }
    }

    fn find_schema_change(&self, name: &str) -> Option<&Json> {
        self.schema_changes.iter().find(|change| change["after"]["table"] == name)
    }

    /// Returns the old name of the new state's table `name`, unless that table was created.
    pub(super) fn find_old_name(&self, name: &str) -> Option<String> {
        let Some(change) = self.find_schema_change(name) else { return Some(name.to_owned()) };
        change["before"]["table"].as_str().map(str::to_owned)
    }

    /// Returns whether a column of table `name` has another type under the same name.
    fn has_new_type(&self, name: &str) -> bool {
        self.find_schema_change(name).is_some_and(|change| {
            let [old, new] = ["before", "after"].map(|side| TableView::new(&change[side]).columns);
            old.iter()
                .any(|(name, old)| new.get(name).is_some_and(|new| new["type"] != old["type"]))
        })
    }
}
