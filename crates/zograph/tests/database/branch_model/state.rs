//! The whole content of one version, in which every created table and column has its own identity.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};

use super::view::{TableView, View};

/// The identities of the objects that merges have made one.
pub(super) type Identities = BTreeSet<usize>;
/// A node's key, or the two of an edge.
pub(super) type Key = Vec<i64>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Column {
    pub(super) identities: Identities,
    pub(super) name: Json,
    pub(super) column_type: &'static str,
    /// `nullable` and `default`.
    pub(super) definition: Json,
    /// The name of the index on this column, or null.
    pub(super) index: Json,
    /// Only in a merge base: one base has dropped the column, and another has changed it.
    pub(super) may_be_absent: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Row {
    /// In the order of the table's `columns`.
    pub(super) values: Vec<Json>,
    pub(super) may_be_absent: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Table {
    pub(super) identities: Identities,
    pub(super) name: Json,
    /// Null in an edge table.
    pub(super) key_name: Json,
    /// One identity of each node table of an edge table.
    pub(super) endpoints: Option<[usize; 2]>,
    /// Without the key.
    pub(super) columns: Vec<Column>,
    pub(super) rows: BTreeMap<Key, Row>,
    pub(super) may_be_absent: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct State {
    pub(super) tables: Vec<Table>,
}

impl Column {
    pub(super) fn get_default(&self) -> &Json {
        &self.definition["default"]
    }

    pub(super) fn describe_definition(&self) -> Json {
        json!({"name": self.name, "type": self.column_type,
            "nullable": self.definition["nullable"], "default": self.get_default()})
    }
}

impl Table {
    pub(super) fn describe_key(&self, key: &Key) -> Json {
        match self.key_name.as_str() {
            Some(name) => json!({name: key[0]}),
            None => json!({"from": key[0], "to": key[1]}),
        }
    }

    pub(super) fn describe_row(&self, key: &Key) -> Json {
        let mut record = self.describe_key(key);
        for (column, value) in self.columns.iter().zip(&self.rows[key].values) {
            record[column.name.as_str().unwrap()] = value.clone();
        }
        record
    }

    pub(super) fn create_default_row(&self) -> Row {
        let values = self.columns.iter().map(|column| column.get_default().clone()).collect();
        Row { values, may_be_absent: false }
    }
}

impl State {
    pub(super) fn find_table(&self, identity: usize) -> Option<&Table> {
        self.tables.iter().find(|table| table.identities.contains(&identity))
    }

    /// Lists the identities of each table and of each column.
    pub(super) fn list_identities(&self) -> impl Iterator<Item = &Identities> {
        let columns = self.tables.iter().flat_map(|table| &table.columns);
        self.tables.iter().map(|table| &table.identities).chain(columns.map(|it| &it.identities))
    }

    /// Returns the fields of the `create_table` mutation of `table`.
    pub(super) fn describe_definition(&self, table: &Table) -> Json {
        let mut columns = Vec::from_iter(table.columns.iter().map(Column::describe_definition));
        let [from, to] = table.endpoints.map_or([Json::Null, Json::Null], |endpoints| {
            endpoints.map(|identity| self.find_table(identity).unwrap().name.clone())
        });
        if from.is_null() {
            let key = json!({"name": table.key_name, "type": "int64", "nullable": false, "default": null});
            columns.insert(0, key);
        }
        json!({"table": table.name, "kind": if from.is_null() { "node" } else { "edge" },
            "primary_key": table.key_name, "from": from, "to": to, "columns": columns})
    }

    pub(super) fn is_dangling(&self, table: &Table, key: &Key) -> bool {
        let mut endpoints = table.endpoints.iter().flatten().zip(key);
        endpoints.any(|(node, id)| !self.find_table(*node).unwrap().rows.contains_key(&vec![*id]))
    }

    /// Returns what a client sees of this state.
    pub(super) fn to_view(&self) -> View {
        let describe_table = |table: &Table| {
            let mut view = TableView::new(&self.describe_definition(table));
            view.rows =
                table.rows.keys().map(|key| (key.clone(), table.describe_row(key))).collect();
            for column in &table.columns {
                let name = column.index.as_str().map(str::to_owned);
                view.indexes.extend(name.map(|name| (name, json!([column.name]))));
            }
            (table.name.as_str().unwrap().to_owned(), view)
        };
        View(self.tables.iter().map(describe_table).collect())
    }
}
