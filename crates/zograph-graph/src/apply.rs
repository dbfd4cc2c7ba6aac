//! Evaluation of guards and mutations.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result, Transaction};

use crate::{
    Graph, Mutation, MutationBatch, Precondition, Record, Schema, TableSchema, Value,
    create_row_error,
    errors::{add_context, create_conflict_error, create_invalid_request_error},
};

/// Fails with `conflict` if `expected_version` is given and the branch is at another version.
pub fn check_expected_version(
    expected_version: Option<u64>,
    transaction: &Transaction,
) -> Result<()> {
    let Some(expected) = expected_version else { return Ok(()) };
    match transaction.read_version() {
        version if version == expected => Ok(()),
        version => {
            let message =
                format!("the branch is at version {version}, not expected_version {expected}");
            Err(create_conflict_error(message)
                .with_details(serde_json::json!({ "version": version })))
        }
    }
}

impl Graph<'_> {
    /// Checks the guards of `batch`, then applies its mutations in order.
    pub(crate) async fn apply_batch(&mut self, batch: MutationBatch) -> Result<()> {
        check_expected_version(batch.expected_version, self.transaction)?;
        for (position, precondition) in batch.preconditions.into_iter().enumerate() {
            let result = self.check_precondition(precondition).await;
            result
                .map_err(|error| add_context(error, format_args!("preconditions[{position}]")))?;
        }
        // One reference for the batch: every core would contend for a count updated per mutation.
        let mut schema = Arc::clone(&self.schema);
        for (position, mutation) in batch.mutations.into_iter().enumerate() {
            if !Arc::ptr_eq(&schema, &self.schema) {
                schema = Arc::clone(&self.schema);
            }
            let result = self.apply_mutation(&schema, mutation).await;
            result.map_err(|error| add_context(error, format_args!("mutations[{position}]")))?;
        }
        Ok(())
    }

    async fn check_precondition(&self, precondition: Precondition) -> Result<()> {
        let Precondition { table, key, unchanged_since, equals, exists } = precondition;
        let table = self.schema.get_table(&table)?;
        let key = table.convert_key(key)?;
        let failure = match (unchanged_since, equals, exists) {
            // Forks number their versions from 1, so a version of another branch would always pass.
            (Some(limit), None, None) if limit > self.transaction.snapshot().version() => {
                let latest = self.transaction.read_version();
                Some(format!("cannot be compared with version {limit}: the latest is {latest}"))
            }
            (Some(limit), None, None) => {
                let tree = table.get_primary_tree();
                let version = self.transaction.get_change_version(tree, &key).await?;
                (version > limit).then(|| format!("has changed since version {limit}"))
            }
            (None, Some(expected), None) => self.compare_row(table, &key, expected).await?,
            (None, None, Some(expected)) => (self.contains_row(table, &key).await? != expected)
                .then(|| if expected { "does not exist" } else { "already exists" }.to_owned()),
            _ => {
                let message = "give exactly one of `unchanged_since`, `equals` and `exists`";
                return Err(create_invalid_request_error(message));
            }
        };
        match failure {
            Some(reason) => Err(create_row_error(ErrorCode::Conflict, table, &key, &reason)),
            None => Ok(()),
        }
    }

    /// Describes the first difference between the row `key` and `expected`.
    async fn compare_row(
        &self,
        table: &TableSchema,
        key: &[u8],
        expected: Record,
    ) -> Result<Option<String>> {
        let mut values = Vec::new();
        for (name, value) in expected.0 {
            let position = table.get_column_position(&name)?;
            let value =
                if value.is_null() { value } else { table.convert_value(position, value)? };
            values.push((position, value));
        }
        let Some(row) = self.get_row(table, key).await? else {
            return Ok(Some("does not exist".to_owned()));
        };
        let difference = values.into_iter().find(|(position, value)| row[*position] != *value);
        Ok(difference.map(|(position, expected)| {
            let describe = |value| Record::default().with(&table.columns[position].name, value);
            format!("has {}, not {}", describe(row[position].clone()), describe(expected))
        }))
    }

    async fn apply_mutation(&mut self, schema: &Schema, mutation: Mutation) -> Result<()> {
        match mutation {
            Mutation::Upsert { table, row } => {
                let table = schema.get_table(&table)?;
                let row = table.convert_row(row)?;
                self.put_row(table, table.encode_key(&row)?, &row).await
            }
            Mutation::Insert { table, row } => {
                let table = schema.get_table(&table)?;
                self.insert_row(table, &table.convert_row(row)?).await.map(drop)
            }
            Mutation::InsertIfAbsent { table, row } => {
                let table = schema.get_table(&table)?;
                let row = table.convert_row(row)?;
                let key = table.encode_key(&row)?;
                if self.contains_row(table, &key).await? {
                    return Ok(());
                }
                self.put_row(table, key, &row).await
            }
            Mutation::Update { table, key, set, increment } => {
                let table = schema.get_table(&table)?;
                self.update_row(table, table.convert_key(key)?, set, increment).await
            }
            // The rarer operations are boxed to keep the future of every commit small.
            Mutation::Delete { table, key, detach } => {
                let table = schema.get_table(&table)?;
                Box::pin(self.delete_row(table, &table.convert_key(key)?, detach)).await.map(drop)
            }
            Mutation::ReplaceEdges { table, from, to, rows } => {
                Box::pin(self.replace_edges(schema.get_table(&table)?, [from, to], rows)).await
            }
            Mutation::CreateTable(definition) => self.create_table(&definition).map(drop),
            Mutation::DropTable { table } => self.drop_table(&table),
            Mutation::RenameTable { table, new_name } => self.rename_table(&table, &new_name),
            Mutation::AddColumn { table, column } => {
                Box::pin(self.add_column(&table, &column)).await
            }
            Mutation::DropColumn { table, column } => self.drop_column(&table, &column),
            Mutation::RenameColumn { table, column, new_name } => {
                self.rename_column(&table, &column, &new_name)
            }
        }
    }

    async fn update_row(
        &mut self,
        table: &TableSchema,
        key: Bytes,
        set: Record,
        increment: Record,
    ) -> Result<()> {
        let set_count = set.0.len();
        let mut changes = Vec::<(usize, Value)>::with_capacity(set_count + increment.0.len());
        for (name, value) in set.0.into_iter().chain(increment.0) {
            let position = table.get_column_position(&name)?;
            let value = table.convert_value(position, value)?;
            let reject = |reason| Err(table.reject_value(&table.columns[position], reason));
            if position < table.key_column_count {
                return reject("a key column cannot be updated");
            } else if changes.iter().any(|change| change.0 == position) {
                return reject("it is given twice in `set` and `increment`");
            } else if changes.len() >= set_count
                && !matches!(value, Value::Int(_) | Value::Float(_))
            {
                return reject("`increment` takes a number for an int64 or float64 column");
            }
            changes.push((position, value));
        }
        let Some(mut row) = self.get_row(table, &key).await? else {
            return Err(create_row_error(ErrorCode::Conflict, table, &key, "does not exist"));
        };
        for (change_position, (position, mut value)) in changes.into_iter().enumerate() {
            if change_position >= set_count {
                let sum = add_numbers(&row[position], value);
                value = sum.ok_or_else(|| create_overflow_error(table, &key, position))?;
            }
            row[position] = value;
        }
        self.put_row(table, key, &row).await
    }

    /// Writes only the differences, so an indexer's unchanged edges cost no storage.
    async fn replace_edges(
        &mut self,
        table: &TableSchema,
        endpoints: [Option<Value>; 2],
        rows: Vec<Record>,
    ) -> Result<()> {
        let [from, to] = endpoints.clone();
        let (direction, prefix) = table.convert_edge_prefix(from, to)?;
        let mut edges = BTreeMap::new();
        for (position, row) in rows.into_iter().enumerate() {
            let name_row = |error| add_context(error, format_args!("rows[{position}]"));
            let row = table.convert_replacement(&endpoints, row).map_err(name_row)?;
            let key = table.encode_key(&row).map_err(name_row)?;
            if edges.insert(key.clone(), table.encode_value(&row).map_err(name_row)?).is_some() {
                let code = ErrorCode::InvalidRequest;
                return Err(name_row(create_row_error(code, table, &key, "is given twice")));
            }
        }
        for (key, previous) in self.list_edges(table, direction, &prefix).await? {
            let value = edges.remove(&key);
            if value.as_ref() != Some(&previous) {
                self.replace_entry(table, key, Some(&previous), value)?;
            }
        }
        edges
            .into_iter()
            .try_for_each(|(key, value)| self.replace_entry(table, key, None, Some(value)))
    }
}

impl TableSchema {
    /// Converts one of the `rows` of `replace_edges`, whose `from` and `to` are `endpoints`.
    pub(crate) fn convert_replacement(
        &self,
        endpoints: &[Option<Value>; 2],
        mut row: Record,
    ) -> Result<crate::Row> {
        for (position, (column, endpoint)) in self.columns.iter().zip(endpoints).enumerate() {
            let Some(endpoint) = endpoint else { continue };
            let convert = |value: &Value| self.convert_value(position, value.clone());
            match row.get(&column.name) {
                None => row.0.push((column.name.clone(), endpoint.clone())),
                Some(value) if convert(value)? == convert(endpoint)? => {}
                Some(_) => return Err(self.reject_value(column, "it differs from the mutation's")),
            }
        }
        self.convert_row(row)
    }
}

/// Adds `increment` to `current`, where null counts as zero. Returns `None` on overflow.
fn add_numbers(current: &Value, increment: Value) -> Option<Value> {
    match (current, increment) {
        (Value::Int(current), Value::Int(increment)) => {
            current.checked_add(increment).map(Value::Int)
        }
        (Value::Float(current), Value::Float(increment)) => {
            let sum = current + increment;
            let has_overflowed = current.is_finite() && increment.is_finite() && !sum.is_finite();
            (!has_overflowed).then_some(Value::Float(sum))
        }
        (_, increment) => Some(increment),
    }
}

fn create_overflow_error(table: &TableSchema, key: &[u8], position: usize) -> Error {
    let column = &table.columns[position];
    let reason = format!("would overflow {} in column {:?}", column.column_type, column.name);
    create_row_error(ErrorCode::ConstraintViolation, table, key, &reason)
}
