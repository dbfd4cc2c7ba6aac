//! Property maps to typed rows.

use std::sync::Arc;

use serde_json::json;
use zograph_commit::ErrorCode;
use zograph_graph::{Direction, Value as Stored};

use super::{Execution, Row, reject_deleted};
use crate::catalog::{Table, UNLABELED_TABLE};
use crate::error::{Reason, Result};
use crate::plan::NewElement;
use crate::value::{Entries, Value};

impl<'a> Execution<'a> {
    /// Returns the entries of a map, or the properties of a node or relationship.
    pub(super) async fn load_entries(self, source: &Value) -> Result<Entries> {
        if let Some(entity) = source.as_entity() {
            self.load_row(entity).await?;
        }
        self.get_entries(source)
    }

    /// Returns the position of the column `name` and `value` in its type. Null is not checked
    /// against the column, and needs none.
    pub(super) fn convert_property(
        self,
        table: &Table,
        name: &str,
        value: &Value,
    ) -> Result<Option<(usize, Stored)>> {
        let (position, stored) = (table.find_column(name), value.to_stored()?);
        if stored.is_null() {
            return Ok(position.map(|position| (position, stored)));
        }
        let value_type = value.get_column_type();
        let details =
            || json!({ "table": table.name, "column_name": name, "value_type": value_type });
        let Some(position) = position else {
            let message =
                format!("table {:?} has no column {name:?}; ALTER TABLE adds one", table.name);
            return Err(Reason::UnknownColumn.to_error(message).with_details(details()));
        };
        match table.convert_value(position, stored) {
            Ok(converted) => Ok(Some((position, converted))),
            Err(error) if error.code != ErrorCode::InvalidRequest => Err(error.into()),
            Err(error) => {
                let mut details = details();
                details["column_type"] = json!(table.columns[position].column_type);
                Err(Reason::ColumnTypeMismatch.to_error(error.message).with_details(details))
            }
        }
    }

    /// Returns the table and the columns of a new node or relationship. Generated keys are null.
    pub(super) async fn build_new_row(
        self,
        element: &'a NewElement,
        is_merge: bool,
        row: &mut Row,
    ) -> Result<(&'a Arc<Table>, Vec<Stored>)> {
        let mut entries = Entries::new();
        if let Some(properties) = &element.properties {
            entries = self.load_entries(&self.evaluate(properties, row).await?).await?;
        }
        if is_merge {
            entries.iter().try_for_each(|(name, value)| check_merge_property(name, value))?;
        }
        let endpoints = element
            .endpoints
            .iter()
            .flatten()
            .map(|&slot| row[slot].to_node())
            .collect::<Result<Vec<_>>>()?;
        for node in &endpoints {
            if self.is_deleted(node).await? {
                return reject_deleted(node);
            }
        }
        let mut tables = element.tables.iter().map(|&table| &self.plan.catalog.tables[table]);
        let connects = |table: &&Arc<Table>| {
            let directions = [Direction::Outgoing, Direction::Incoming];
            endpoints
                .iter()
                .zip(directions)
                .all(|(node, direction)| table.get_origin(direction) == node.table.position)
        };
        let Some(table) = tables.find(connects) else {
            let names: Vec<_> = endpoints.iter().map(|node| node.table.name.as_str()).collect();
            let label = element.label.as_deref().unwrap_or(UNLABELED_TABLE);
            let message = match names.as_slice() {
                [source, target] => format!(
                    "no table of the relationship type {label:?} connects {source:?} to {target:?}"
                ),
                _ if element.label.is_none() => {
                    "a new node needs a label: the name of its table".to_owned()
                }
                _ => format!("there is no node table {label:?}"),
            };
            return Err(Reason::UnknownTable
                .to_error(message)
                .with_details(json!({ "table": label, "endpoints": names })));
        };
        let mut values: Vec<_> =
            table.columns.iter().map(|column| column.default.clone()).collect();
        for (value, node) in values.iter_mut().zip(&endpoints) {
            *value = node.table.decode_column(0, &node.key, &[])?;
        }
        for (name, value) in &entries {
            match self.convert_property(table, name, value)? {
                Some((position, _)) if position < endpoints.len() => {
                    return Reason::KeyChange.fail(format!(
                        "the column {name:?} of a relationship comes from the pattern"
                    ));
                }
                // A null property is an absent one, so the column keeps its default.
                Some((position, value)) if !value.is_null() => {
                    // The conversion turns the string "NaN" into that float.
                    if is_merge {
                        check_merge_property(name, &Value::from_stored(value.clone())?)?;
                    }
                    values[position] = value;
                }
                _ => {}
            }
        }
        Ok((table, values))
    }
}

/// Fails if `value` equals no value, because `MERGE` would then create a row on every run.
fn check_merge_property(name: &str, value: &Value) -> Result<()> {
    let is_nan = |value: &Value| matches!(value, Value::Float(float) if float.is_nan());
    if value.is_null() || value.as_elements().iter().any(is_nan) {
        return Reason::MergeReadOwnWrites
            .fail(format!("MERGE cannot match or create the property {name:?} with null or NaN"));
    }
    Ok(())
}
