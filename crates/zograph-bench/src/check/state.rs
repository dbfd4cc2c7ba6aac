//! The reference model: what the API says that commits, merges and reads do to one branch.
//!
//! It interprets the clients' own JSON. Node keys are the string column `id`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Map, Value};

pub(super) type Row = Map<String, Value>;
/// The table, then `id` and an empty string for a node, or `from` and `to` for an edge.
pub(super) type RowKey = Arc<[String; 3]>;
/// The source and the target table of each edge table.
pub(super) type EdgeTables = BTreeMap<String, [String; 2]>;
/// The reason why a write must be refused.
pub(super) type Refusal = String;

#[derive(Clone, Default)]
pub(super) struct State {
    pub version: u64,
    pub is_live: bool,
    /// Each row, with the version that last changed it.
    pub rows: BTreeMap<RowKey, (Arc<Row>, u64)>,
}

pub(super) fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

pub(super) fn list_items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn list_fields(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

fn build_key(table: &Value, row: &Value) -> RowKey {
    let first = row.get("id").unwrap_or(&row["from"]);
    Arc::new([get_text(table), get_text(first), get_text(&row["to"])])
}

fn require(condition: bool, describe: impl FnOnce() -> Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(describe()) }
}

/// The three-way rule: the side that differs from the base wins.
fn choose_side<T: PartialEq>(base: T, source: T, target: T) -> Option<T> {
    if source == base || source == target {
        Some(target)
    } else {
        (target == base).then_some(source)
    }
}

impl State {
    pub(super) fn get_row(&self, key: &RowKey) -> Option<&Arc<Row>> {
        self.rows.get(key).map(|(row, _)| row)
    }

    fn put_row(&mut self, key: RowKey, row: Row) {
        self.rows.insert(key, (Arc::new(row), self.version + 1));
    }

    /// Returns the state after the commit request `body`.
    pub(super) fn apply_commit(
        &self,
        body: &Value,
        edge_tables: &EdgeTables,
    ) -> Result<Self, Refusal> {
        if let Some(expected) = body["expected_version"].as_u64() {
            require(expected == self.version, || format!("expected_version is {expected}"))?;
        }
        for precondition in list_items(&body["preconditions"]) {
            require(self.satisfies_precondition(precondition), || {
                format!("{precondition} is false")
            })?;
        }
        let mut next = self.clone();
        for mutation in list_items(&body["mutations"]) {
            next.apply_mutation(mutation, edge_tables)?;
        }
        next.check_endpoints(edge_tables)?;
        Ok(next)
    }

    fn satisfies_precondition(&self, precondition: &Value) -> bool {
        let entry = self.rows.get(&build_key(&precondition["table"], &precondition["key"]));
        if let Some(exists) = precondition["exists"].as_bool() {
            return entry.is_some() == exists;
        }
        // Clients use the other two guards only on rows that exist.
        entry.is_some_and(|(row, changed_version)| {
            precondition["unchanged_since"].as_u64().is_none_or(|since| *changed_version <= since)
                && list_fields(&precondition["equals"])
                    .all(|(name, value)| row.get(name) == Some(value))
        })
    }

    fn apply_mutation(
        &mut self,
        mutation: &Value,
        edge_tables: &EdgeTables,
    ) -> Result<(), Refusal> {
        let table = &mutation["table"];
        let key = build_key(table, mutation.get("row").unwrap_or(&mutation["key"]));
        let existing = self.get_row(&key).cloned();
        let copy_row = |row: &Value| row.as_object().cloned().unwrap_or_default();
        match mutation["op"].as_str().unwrap_or_default() {
            "create_table" => {}
            "insert" if existing.is_some() => return Err(format!("{key:?} exists")),
            "insert_if_absent" if existing.is_some() => {}
            "insert" | "insert_if_absent" | "upsert" => {
                self.put_row(key, copy_row(&mutation["row"]))
            }
            "update" => {
                let mut row = Row::clone(&*existing.ok_or_else(|| format!("{key:?} is missing"))?);
                row.extend(copy_row(&mutation["set"]));
                for (name, amount) in list_fields(&mutation["increment"]) {
                    let sum = row
                        .get(name)
                        .and_then(Value::as_i64)
                        .zip(amount.as_i64())
                        .map(|(a, b)| a + b);
                    row.insert(name.clone(), sum.into());
                }
                self.put_row(key, row);
            }
            "delete" => {
                self.rows.remove(&key);
                if mutation["detach"] == true {
                    self.rows.retain(|edge, _| !list_endpoints(edge, edge_tables).contains(&key));
                }
            }
            "replace_edges" => {
                self.rows.retain(|edge, _| *table != edge[0] || mutation["from"] != edge[1]);
                for row in list_items(&mutation["rows"]) {
                    let mut row = row.clone();
                    row["from"] = mutation["from"].clone();
                    self.put_row(build_key(table, &row), copy_row(&row));
                }
            }
            _ => return Err(format!("the model does not know the mutation {mutation}")),
        }
        Ok(())
    }

    fn check_endpoints(&self, edge_tables: &EdgeTables) -> Result<(), Refusal> {
        self.rows.keys().try_for_each(|edge| {
            let endpoints = list_endpoints(edge, edge_tables);
            require(endpoints.iter().all(|node| self.rows.contains_key(node)), || {
                format!("{edge:?} has a missing endpoint")
            })
        })
    }

    /// Returns the state after a three-way merge of `source` into this state, property by property.
    pub(super) fn apply_merge(
        &self,
        base: &Self,
        source: &Self,
        edge_tables: &EdgeTables,
    ) -> Result<Self, Refusal> {
        let mut next = self.clone();
        let keys: BTreeSet<&RowKey> = base.rows.keys().chain(source.rows.keys()).collect();
        for key in keys {
            let describe_conflict = || format!("both sides changed {key:?}");
            let sides = [base, source, self].map(|state| state.get_row(key));
            let merged = match (choose_side(sides[0], sides[1], sides[2]), sides) {
                (Some(row), _) => row.map(|row| Row::clone(row)),
                (None, [base, Some(source), Some(target)]) => {
                    let merge_property = |(name, value): (&String, &Value)| {
                        let base_value = base.and_then(|row| row.get(name));
                        Some((
                            name.clone(),
                            choose_side(base_value, Some(value), target.get(name))??.clone(),
                        ))
                    };
                    Some(
                        source
                            .iter()
                            .map(merge_property)
                            .collect::<Option<Row>>()
                            .ok_or_else(describe_conflict)?,
                    )
                }
                (None, _) => return Err(describe_conflict()),
            };
            match merged {
                Some(row) => next.put_row(key.clone(), row),
                None => drop(next.rows.remove(key)),
            }
        }
        next.check_endpoints(edge_tables)?;
        Ok(next)
    }

    /// Returns the rows of all pages of one entry of a `/v1/read` body, in key order.
    pub(super) fn read_rows(&self, request: &Value) -> Vec<&Row> {
        let is_selected = |key: &RowKey| match request["op"].as_str() {
            Some("get") => *key == build_key(&request["table"], &request["key"]),
            Some("edges") => request["from"] == key[1] || request["to"] == key[2],
            _ => true,
        };
        let rows =
            self.rows.iter().filter(|(key, _)| request["table"] == key[0] && is_selected(key));
        rows.map(|(_, (row, _))| &**row).collect()
    }
}

/// Returns the keys of an edge's two nodes, and nothing for a node.
fn list_endpoints(key: &RowKey, edge_tables: &EdgeTables) -> Vec<RowKey> {
    let tables = edge_tables.get(&key[0]).into_iter().flatten();
    tables
        .zip(&key[1..])
        .map(|(table, id)| Arc::new([table.clone(), id.clone(), String::new()]))
        .collect()
}
