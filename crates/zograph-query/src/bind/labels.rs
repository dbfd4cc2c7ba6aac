//! Binding of label expressions to sets of tables.

use serde_json::json;

use super::Binder;
use crate::catalog::{Table, TableSet, get_label};
use crate::error::{QueryError, Reason, Result};
use crate::parse::ast::{Labels, LabelsKind};

fn create_unknown_label_error(label: &str, is_edge: Option<bool>) -> QueryError {
    let kind = is_edge.map_or("", |is_edge| if is_edge { "relationship " } else { "node " });
    Reason::UnknownTable
        .to_error(format!("there is no {kind}table {label:?}; CALL show_tables() lists the tables"))
        .with_details(json!({ "table": label, "is_edge": is_edge }))
}

impl Binder<'_> {
    /// Returns the node tables, edge tables or (`None`) tables of both kinds that `labels` selects.
    pub(super) fn bind_labels(
        &self,
        labels: Option<&Labels>,
        is_edge: Option<bool>,
    ) -> Result<TableSet> {
        let is_of_kind = |table: &Table| is_edge.is_none_or(|is_edge| is_edge == table.is_edge());
        let mut tables = self.catalog.select_tables(is_of_kind);
        let Some(labels) = labels else { return Ok(tables) };

        match &labels.kind {
            LabelsKind::Name(name) => {
                tables.retain(|&table| get_label(&self.catalog.tables[table]) == Some(name));
                if tables.is_empty() {
                    return Err(create_unknown_label_error(name, is_edge).with_span(labels.span));
                }
            }
            LabelsKind::Wildcard => {
                tables.retain(|&table| get_label(&self.catalog.tables[table]).is_some())
            }
            LabelsKind::Not(inner) => {
                let excluded = self.bind_labels(Some(inner), is_edge)?;
                tables.retain(|table| !excluded.contains(table));
            }
            LabelsKind::And(operands) | LabelsKind::Or(operands) => {
                let sets = operands.iter().map(|operand| self.bind_labels(Some(operand), is_edge));
                let sets = sets.collect::<Result<Vec<_>>>()?;
                let required_count =
                    if matches!(labels.kind, LabelsKind::And(_)) { sets.len() } else { 1 };
                tables.retain(|table| {
                    sets.iter().filter(|set| set.contains(table)).count() >= required_count
                });
            }
        }

        Ok(tables)
    }
}
