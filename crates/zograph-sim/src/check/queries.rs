//! What each query returns and writes, on the model's tables. The model has no index entries, so an
//! answer that the product reads from an index is compared with a scan.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};
use zograph::ErrorCode::{self, Conflict, ConstraintViolation, InvalidRequest, NotFound};

use super::tables::{BALANCE, LABEL, NEW_COLUMN, TableSchema, TableState, Tables};
use crate::workload::Table::{self, Account, Filler, Link};
use crate::workload::{LINK_KEY_FACTOR, Query, QueryRows, Statement, Step, Update};

fn format_row(values: &[i64]) -> Vec<Json> {
    values.iter().map(|&value| value.into()).collect()
}

impl Tables {
    /// Returns whether `rows` is the answer to `query`, or the error that the query must give.
    pub(super) fn matches_answer(&self, query: Query, rows: &QueryRows) -> Result<bool, ErrorCode> {
        let expected: QueryRows = match query {
            Query::Select { table, column, min } => self.select_rows(table, column, min)?,
            Query::Explain { table, column } => {
                let mut texts = rows.iter().flatten().filter_map(Json::as_str);
                return Ok(self.has_index(table, column)? == texts.any(|text| text == "IndexScan"));
            }
            Query::Traverse { id, is_outgoing } => {
                let ids = self.find_reachable(id, is_outgoing)?.into_iter();
                ids.filter_map(|id| Some(format_row(&[id, self.find_balance(id)?]))).collect()
            }
            Query::ListIndexes => {
                let schemas = self.0.values().map(|table| &table.schema);
                let indexes = schemas.flat_map(|schema| {
                    schema.indexes.iter().map(|(id, name)| (name, schema.columns[id]))
                });
                let describe = |(name, column)| vec![json!(name), json!([column]), json!("ready")];
                BTreeMap::from_iter(indexes).into_iter().map(describe).collect()
            }
        };
        Ok(*rows == expected)
    }

    /// An unknown table or column is an invalid query.
    pub(super) fn has_index(&self, table: Table, column: &str) -> Result<bool, ErrorCode> {
        let schema = &self.get(table).or(Err(InvalidRequest))?.schema;
        Ok(schema.indexes.contains_key(&schema.get_column(column)?))
    }

    fn select_rows(&self, table: Table, column: &str, min: i64) -> Result<QueryRows, ErrorCode> {
        let TableState { schema, rows, .. } = self.get(table).or(Err(InvalidRequest))?;
        let column = schema.get_column(column)?;
        let mut groups = BTreeMap::<i64, (i64, i64)>::new();
        for (&(first, second), row) in rows.iter().filter(|(_, row)| row[&column] >= min) {
            let (row_count, key_sum) = match table {
                Link => (1, first * LINK_KEY_FACTOR + second),
                Filler if first > 0 => (first, first * (first - 1) / 2),
                _ => (1, first),
            };
            let group = groups.entry(row[&column]).or_default();
            *group = (group.0 + row_count, group.1 + key_sum);
        }
        Ok(groups
            .into_iter()
            .map(|(value, (count, sum))| format_row(&[value, count, sum]))
            .collect())
    }

    fn find_balance(&self, id: i64) -> Option<i64> {
        self.find_row(Account, (id, 0)).map(|row| row[&BALANCE])
    }

    fn find_by_balance(&self, min: i64) -> Result<BTreeSet<i64>, ErrorCode> {
        let rows = self.get(Account)?.rows.iter();
        Ok(rows.filter(|(_, row)| row[&BALANCE] >= min).map(|(key, _)| key.0).collect())
    }

    /// The accounts at the end of a path of one or more links.
    fn find_reachable(&self, id: i64, is_outgoing: bool) -> Result<BTreeSet<i64>, ErrorCode> {
        let (mut reached, mut frontier) = (BTreeSet::new(), vec![id]);
        while let Some(id) = frontier.pop() {
            for &(from, to) in self.get(Link)?.rows.keys() {
                let (near, far) = if is_outgoing { (from, to) } else { (to, from) };
                if near == id && reached.insert(far) {
                    frontier.push(far);
                }
            }
        }
        Ok(reached)
    }

    fn label_accounts(&mut self, ids: BTreeSet<i64>, value: i64) -> Result<QueryRows, ErrorCode> {
        let label_account = |id| {
            self.apply_step(&Step::SetValue { id, column: "label", value })?;
            Ok(format_row(&[id]))
        };
        ids.into_iter().map(label_account).collect()
    }

    /// Applies `statement`, and returns its result.
    pub(super) fn execute(&mut self, statement: Statement) -> Result<QueryRows, ErrorCode> {
        Ok(match statement {
            Statement::Deposit { id, label } => {
                let balance = self.find_balance(id);
                if balance.is_none() {
                    self.apply_step(&Step::InsertAccount { id, label })?;
                }
                self.apply_step(&Step::IncrementBalance { id, amount: 1 })?;
                vec![format_row(&[balance.unwrap_or(0) + 1])]
            }
            Statement::Transfer { from, to } => match [from, to].map(|id| self.find_balance(id)) {
                [Some(source @ 1..), Some(target)] if from != to => {
                    self.apply_step(&Step::IncrementBalance { id: from, amount: -1 })?;
                    self.apply_step(&Step::IncrementBalance { id: to, amount: 1 })?;
                    vec![format_row(&[source - 1, target + 1])]
                }
                _ => Vec::new(),
            },
            Statement::Connect { from, to, label } => {
                let has_endpoints = [from, to].iter().all(|&id| self.find_balance(id).is_some());
                if has_endpoints {
                    let links = self.get_mut(Link)?;
                    let new_row = links.create_row(label);
                    links.rows.entry((from, to)).or_insert(new_row).insert(LABEL, label);
                }
                vec![format_row(&[has_endpoints.into()])]
            }
            Statement::LabelByBalance { min, label } => {
                self.label_accounts(self.find_by_balance(min)?, label)?
            }
            Statement::LabelReachable { id, label } => {
                self.label_accounts(self.find_reachable(id, true)?, label)?
            }
            Statement::DeleteByBalance { min } => {
                let ids = self.find_by_balance(min)?;
                ids.iter().try_for_each(|&id| {
                    self.apply_step(&Step::DeleteAccount { id, detach: true })
                })?;
                vec![format_row(&[ids.len() as i64])]
            }
            Statement::Job(Update::IncrementByBalance { min }) => {
                for id in self.find_by_balance(min)? {
                    self.apply_step(&Step::IncrementBalance { id, amount: 1 })?;
                }
                Vec::new()
            }
            Statement::Job(Update::DeleteByBalance { min }) => {
                self.execute(Statement::DeleteByBalance { min }).map(|_| Vec::new())?
            }
            Statement::Job(Update::LabelTargets { min, label }) => {
                let (sources, links) = (self.find_by_balance(min)?, self.get(Link)?.rows.keys());
                let targets: Vec<_> =
                    links.filter(|it| sources.contains(&it.0)).map(|it| it.1).collect();
                self.label_accounts(targets.iter().copied().collect(), label)?;
                vec![format_row(&[targets.len() as i64])]
            }
            Statement::AddColumn { table, column } => self.alter_columns(table, |schema| {
                schema.get_column(column).err().ok_or(Conflict)?;
                schema.columns.insert((column, NEW_COLUMN), column);
                Ok(())
            })?,
            Statement::DropColumn { table, column } => self.alter_columns(table, |schema| {
                let id = schema.get_column(column)?;
                if schema.indexes.contains_key(&id) {
                    return Err(ConstraintViolation);
                }
                schema.columns.remove(&id);
                schema.dropped_columns.insert(id);
                Ok(())
            })?,
            Statement::RenameColumn { table, column, new_name } => {
                self.alter_columns(table, |schema| {
                    let id = schema.get_column(column)?;
                    schema.get_column(new_name).err().ok_or(Conflict)?;
                    schema.columns.insert(id, new_name);
                    Ok(())
                })?
            }
            Statement::CreateIndex { table, column } => {
                let schema = &mut self.get_mut(table)?.schema;
                let (id, name) = (schema.get_column(column)?, table.format_index_name(column));
                if schema.indexes.iter().any(|index| *index.0 == id || *index.1 == name) {
                    return Err(Conflict);
                }
                schema.indexes.insert(id, name.clone());
                vec![vec![format!("created index {name}").into()]]
            }
            Statement::DropIndex { table, column } => {
                let (indexes, name) =
                    (&mut self.get_mut(table)?.schema.indexes, table.format_index_name(column));
                indexes.extract_if(.., |_, other| *other == name).next().ok_or(NotFound)?;
                vec![vec![format!("dropped index {name}").into()]]
            }
        })
    }

    fn alter_columns(
        &mut self,
        table: Table,
        alter: impl FnOnce(&mut TableSchema) -> Result<(), ErrorCode>,
    ) -> Result<QueryRows, ErrorCode> {
        let TableState { schema, rows, .. } = self.get_mut(table)?;
        alter(schema)?;
        rows.values_mut().for_each(|row| *row = schema.complete_row(row));
        Ok(vec![vec![format!("altered table {table:?}").into()]])
    }
}
