//! Random commits. Names come from small sets, so that they are often reused and swapped.

use serde_json::{Value as Json, json};
use zograph::Runtime;

use super::state::{Column, Key, State, Table};
use crate::harness::upsert;

const TABLE_NAMES: [&str; 4] = ["A", "B", "C", "D"];
const COLUMN_NAMES: [&str; 4] = ["a", "b", "c", "d"];
const KEY_COUNT: usize = 5;

pub(super) fn choose_index(random: &Runtime, count: usize) -> usize {
    (random.generate_u64() % count as u64) as usize
}

pub(super) fn choose_item<T>(random: &Runtime, items: impl IntoIterator<Item = T>) -> Option<T> {
    let mut items = Vec::from_iter(items);
    (!items.is_empty()).then(|| items.swap_remove(choose_index(random, items.len())))
}

/// Changes `state`, and lists the mutations that do the same. A method that returns `None` found
/// nothing to change.
pub(super) struct CommitBuilder<'a> {
    /// Selects the operations and their names. Two builders with equal seeds add the same names.
    pub(super) random: &'a Runtime,
    /// Selects identities, defaults and values.
    pub(super) value_random: &'a Runtime,
    pub(super) state: State,
    pub(super) mutations: Vec<Json>,
}

impl CommitBuilder<'_> {
    fn choose_index(&self, count: usize) -> usize {
        choose_index(self.random, count)
    }

    fn create_identity(&self) -> usize {
        self.value_random.generate_u64() as usize
    }

    fn choose_value(&self, column: &Column) -> Json {
        match choose_index(self.value_random, 4) {
            0 if column.definition["nullable"] == true => Json::Null,
            number if column.column_type == "int64" => number.into(),
            1 => "NaN".into(),
            number => (number as f64 + 0.5).into(),
        }
    }

    fn choose_table_name(&self) -> Option<Json> {
        let is_free = |name: &&str| self.state.tables.iter().all(|table| table.name != *name);
        choose_item(self.random, TABLE_NAMES.into_iter().filter(is_free)).map(Json::from)
    }

    fn choose_column_name(&self, table: &Table) -> Option<Json> {
        let is_free = |name: &&str| table.columns.iter().all(|column| column.name != *name);
        choose_item(self.random, COLUMN_NAMES.into_iter().filter(is_free)).map(Json::from)
    }

    fn create_column(&self, name: Json) -> Column {
        let mut column = Column {
            identities: [self.create_identity()].into(),
            name,
            column_type: if self.choose_index(8) == 0 { "float64" } else { "int64" },
            definition: json!({"nullable": true, "default": null}),
            ..Column::default()
        };
        if choose_index(self.value_random, 3) == 0 {
            column.definition["nullable"] = (choose_index(self.value_random, 3) > 0).into();
            column.definition["default"] = self.choose_value(&column);
        }
        column
    }

    pub(super) fn create_table(&mut self, name: Option<Json>, is_edge: bool) -> Option<()> {
        let choose_node = || {
            let nodes = self.state.tables.iter().filter(|table| table.endpoints.is_none());
            choose_item(self.random, nodes)?.identities.first().copied()
        };
        let mut table = Table {
            identities: [self.create_identity()].into(),
            name: name.or_else(|| self.choose_table_name())?,
            endpoints: is_edge.then(|| choose_node().zip(choose_node())).flatten().map(Into::into),
            ..Table::default()
        };
        if table.endpoints.is_none() {
            table.key_name = if self.choose_index(8) == 0 { "key" } else { "id" }.into();
        }
        for _ in 0..2 {
            table.columns.push(self.create_column(self.choose_column_name(&table)?));
        }
        let mut mutation = self.state.describe_definition(&table);
        mutation["op"] = "create_table".into();
        self.mutations.push(mutation);
        self.state.tables.push(table);
        Some(())
    }

    /// Returns the name that the drop frees.
    fn drop_table(&mut self, index: usize) -> Option<Json> {
        let mut endpoints = self.state.tables.iter().filter_map(|table| table.endpoints).flatten();
        endpoints.all(|node| !self.state.tables[index].identities.contains(&node)).then_some(())?;
        let name = self.state.tables.remove(index).name;
        self.mutations.push(json!({"op": "drop_table", "table": name}));
        Some(name)
    }

    /// Returns the old name.
    fn rename_table(&mut self, index: usize, new_name: Json) -> Json {
        let name = std::mem::replace(&mut self.state.tables[index].name, new_name.clone());
        self.mutations.push(json!({"op": "rename_table", "table": name, "new_name": new_name}));
        name
    }

    fn add_column(&mut self, index: usize, name: Json) {
        let column = self.create_column(name);
        let (table, definition) = (&mut self.state.tables[index], column.describe_definition());
        self.mutations.push(json!({"op": "add_column", "table": table.name, "column": definition}));
        table.rows.values_mut().for_each(|row| row.values.push(column.get_default().clone()));
        table.columns.push(column);
    }

    /// Returns the name that the drop frees.
    fn drop_column(&mut self, index: usize, position: usize) -> Option<Json> {
        let table = &mut self.state.tables[index];
        table.columns[position].index.as_null()?;
        let name = table.columns.remove(position).name;
        table.rows.values_mut().for_each(|row| drop(row.values.remove(position)));
        self.mutations.push(json!({"op": "drop_column", "table": table.name, "column": name}));
        Some(name)
    }

    /// Renames the column at `position`, or else the key. Returns the old name.
    fn rename_column(&mut self, index: usize, position: Option<usize>, new_name: Json) -> Json {
        let table = &mut self.state.tables[index];
        let name =
            position.map_or(&mut table.key_name, |position| &mut table.columns[position].name);
        let name = std::mem::replace(name, new_name.clone());
        self.mutations.push(
            json!({"op": "rename_column", "table": table.name, "column": name, "new_name": new_name}),
        );
        name
    }

    /// Adds a table or a column.
    pub(super) fn extend_schema(&mut self) -> Option<()> {
        if self.choose_index(2) == 0 {
            return self.create_table(None, self.choose_index(3) == 0);
        }
        let mut indexes = Vec::from_iter(0..self.state.tables.len());
        indexes.sort_by_key(|index| self.state.tables[*index].name.as_str());
        let index = choose_item(self.random, indexes)?;
        self.add_column(index, self.choose_column_name(&self.state.tables[index])?);
        Some(())
    }

    /// Makes one change, or two of which the second takes the name that the first frees.
    pub(super) fn change_schema(&mut self) -> Option<()> {
        let choose_table =
            |builder: &Self| choose_item(builder.random, 0..builder.state.tables.len());
        let (kind, index) = (self.choose_index(18), choose_table(self));
        let Some(index) = index.filter(|_| kind >= 3) else {
            return self.create_table(None, kind == 0);
        };
        let choose_column = |builder: &Self| {
            choose_item(builder.random, 0..builder.state.tables[index].columns.len())
        };
        let free_name = self.choose_column_name(&self.state.tables[index]);
        match kind {
            3..8 => {
                let name = match kind {
                    3..6 => self.drop_table(index)?,
                    _ => self.rename_table(index, self.choose_table_name()?),
                };
                match (self.choose_index(4), choose_table(self)) {
                    (0, _) => self.create_table(Some(name), self.choose_index(4) == 0)?,
                    (1, Some(other)) => drop(self.rename_table(other, name)),
                    _ => {}
                }
            }
            8..11 => self.add_column(index, free_name?),
            11..17 => {
                let name = match kind {
                    11..15 => self.drop_column(index, choose_column(self)?)?,
                    _ => self.rename_column(index, Some(choose_column(self)?), free_name?),
                };
                match self.choose_index(4) {
                    0 => self.add_column(index, name),
                    1 => drop(self.rename_column(index, Some(choose_column(self)?), name)),
                    _ => {}
                }
            }
            _ => {
                let is_id = self.state.tables[index].key_name.as_str()? == "id";
                self.rename_column(index, None, if is_id { "key" } else { "id" }.into());
            }
        }
        Some(())
    }

    /// Writes a random value to one column of the row `key`, which it inserts if needed.
    fn write_row(&mut self, index: usize, key: Key) {
        let table = &self.state.tables[index];
        let mut row = table.rows.get(&key).cloned().unwrap_or_else(|| table.create_default_row());
        if let Some(position) = choose_item(self.random, 0..table.columns.len()) {
            row.values[position] = self.choose_value(&table.columns[position]);
        }
        let table = &mut self.state.tables[index];
        table.rows.insert(key.clone(), row);
        self.mutations.push(upsert(table.name.as_str().unwrap(), table.describe_row(&key)));
    }

    /// Writes or deletes one row.
    pub(super) fn change_row(&mut self) -> Option<()> {
        let index = choose_item(self.random, 0..self.state.tables.len())?;
        let table = &self.state.tables[index];
        let key_length = if table.endpoints.is_some() { 2 } else { 1 };
        let key = Key::from_iter((0..key_length).map(|_| self.choose_index(KEY_COUNT) as i64));
        if self.choose_index(6) > 0 {
            return (!self.state.is_dangling(table, &key)).then(|| self.write_row(index, key));
        }
        let key_record = table.describe_key(&key);
        self.mutations
            .push(json!({"op": "delete", "table": table.name, "key": key_record, "detach": true}));
        self.state.tables[index].rows.remove(&key);
        let state = self.state.clone();
        for (table, old) in self.state.tables.iter_mut().zip(&state.tables) {
            table.rows.retain(|key, _| !state.is_dangling(old, key));
        }
        Some(())
    }

    /// Writes `row_count` nodes whose keys start at `first_key`.
    pub(super) fn write_padding(&mut self, first_key: i64, row_count: i64) -> Option<()> {
        let index = self.state.tables.iter().position(|table| table.endpoints.is_none())?;
        (first_key..first_key + row_count).for_each(|key| self.write_row(index, vec![key]));
        Some(())
    }

    /// Creates or drops an index, and returns the query that does so.
    pub(super) fn change_index(&mut self) -> Option<String> {
        let name = format!("index_{}", self.create_identity());
        let table = choose_item(self.random, &mut self.state.tables)?;
        let (table_name, column) =
            (table.name.as_str()?, choose_item(self.random, &mut table.columns)?);
        if let Json::String(name) = column.index.take() {
            return Some(format!("DROP INDEX {name}"));
        }
        column.index = name.as_str().into();
        Some(format!("CREATE INDEX {name} ON {table_name}({})", column.name.as_str()?))
    }
}
