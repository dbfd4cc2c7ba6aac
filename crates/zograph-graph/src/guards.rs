//! Evaluation of the guards of a write.

use zograph_commit::{CATALOG_TREE, ErrorCode, Result, Transaction};
use zograph_table::Cell;

use crate::{
    Graph, Precondition, Record, TableSchema, Value, create_row_error, encode_key_value,
    errors::{add_context, create_conflict_error, create_invalid_request_error},
};

/// Fails with `conflict` if `expected_version` is given and the branch is at another version.
pub fn check_expected_version(
    expected_version: Option<u64>,
    transaction: &Transaction,
) -> Result<()> {
    let Some(expected) = expected_version else { return Ok(()) };
    let version = transaction.read_version();
    // The empty key of the catalog stands for the whole branch.
    transaction.record_guard(CATALOG_TREE, &[], version == expected);
    match version {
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
    /// Fails with `conflict` unless every guard holds.
    pub async fn check_guards(
        &self,
        expected_version: Option<u64>,
        preconditions: Vec<Precondition>,
    ) -> Result<()> {
        check_expected_version(expected_version, self.transaction)?;
        for (position, precondition) in preconditions.into_iter().enumerate() {
            let result = self.check_precondition(precondition).await;
            result
                .map_err(|error| add_context(error, format_args!("preconditions[{position}]")))?;
            self.transaction.complete_step();
        }
        Ok(())
    }

    async fn check_precondition(&self, precondition: Precondition) -> Result<()> {
        let Precondition { table, key, unchanged_since, equals, exists, less_than } = precondition;
        let table = self.schema.get_table(&table)?;
        let key = table.convert_key(key)?;
        let is_from_read = unchanged_since.is_some() || equals.is_some();
        let failure = match (unchanged_since, equals, exists, less_than) {
            // Forks number their versions from 1, so a version of another branch would always pass.
            (Some(limit), None, None, None) if limit > self.transaction.snapshot().version() => {
                let latest = self.transaction.read_version();
                Some(format!("cannot be compared with version {limit}: the latest is {latest}"))
            }
            (Some(limit), None, None, None) => self.describe_change(table, &key, limit).await?,
            (None, Some(expected), None, None) => self.compare_row(table, &key, expected).await?,
            (None, None, Some(expected), None) => (self.contains_row(table, &key).await?
                != expected)
                .then(|| if expected { "does not exist" } else { "already exists" }.to_owned()),
            (None, None, None, Some(bounds)) => self.compare_bounds(table, &key, bounds).await?,
            _ => {
                let message =
                    "give exactly one of `unchanged_since`, `equals`, `exists` and `less_than`";
                return Err(create_invalid_request_error(message));
            }
        };
        if is_from_read {
            self.transaction.record_guard(table.get_primary_tree(), &key, failure.is_none());
        }
        match failure {
            Some(reason) => Err(create_row_error(ErrorCode::Conflict, table, &key, &reason)),
            None => Ok(()),
        }
    }

    /// Describes a change of the row `key` after `version`, if there may be one.
    async fn describe_change(
        &self,
        table: &TableSchema,
        key: &[u8],
        version: u64,
    ) -> Result<Option<String>> {
        let (snapshot, tree) = (self.transaction.snapshot(), table.get_primary_tree());
        let mut change_version = self.transaction.get_change_version(tree, key).await?;
        if change_version > version {
            change_version = match snapshot.get(tree, key).await? {
                Some(Cell { version, value }) => {
                    table.read_row_version(snapshot, key, version, value.is_some()).await?
                }
                None => table.read_purged_version(snapshot).await?,
            };
        }
        if change_version > version {
            return Ok(Some(format!("has changed since version {version}")));
        } else if let Some(name) = table.find_reused_name(snapshot, version).await? {
            return Ok(Some(format!("has changed since version {version}: {name} was replaced")));
        }
        let mut positions = table.list_restored_columns(snapshot, version).await?;
        positions
            .extend(Box::pin(table.list_unrecorded_restorations(snapshot, key, version)).await?);
        for position in positions {
            let column = &table.columns[position];
            if self.get_row(table, key).await?.is_some_and(|row| row[position] != column.default) {
                let name = &column.name;
                return Ok(Some(format!(
                    "has changed since version {version}: column {name:?} was restored"
                )));
            }
        }
        Ok(None)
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
        let difference =
            values.into_iter().find(|(position, value)| !is_equal_value(&row[*position], value));
        Ok(difference.map(|(position, expected)| {
            let describe = |value| Record::default().with(&table.columns[position].name, value);
            format!("has {}, not {}", describe(row[position].clone()), describe(expected))
        }))
    }

    /// Describes the first value of the row `key` that is not below its bound in `bounds`.
    async fn compare_bounds(
        &self,
        table: &TableSchema,
        key: &[u8],
        bounds: Record,
    ) -> Result<Option<String>> {
        if bounds.0.is_empty() {
            return Err(create_invalid_request_error("`less_than` needs at least one column"));
        }
        let mut values = Vec::new();
        for (name, bound) in bounds.0 {
            let position = table.get_column_position(&name)?;
            let bound =
                if bound.is_null() { bound } else { table.convert_value(position, bound)? };
            let is_nan = matches!(bound, Value::Float(float) if float.is_nan());
            if is_nan || matches!(bound, Value::Null | Value::List(_)) {
                let reason = "the bound of `less_than` cannot be null, NaN or a list";
                return Err(table.reject_value(&table.columns[position], reason));
            }
            values.push((position, bound));
        }
        let Some(row) = self.get_row(table, key).await? else { return Ok(None) };
        let failure = values.into_iter().find(|(position, bound)| {
            !row[*position].is_null() && !is_lower_value(&row[*position], bound)
        });
        Ok(failure.map(|(position, bound)| {
            let describe = |value| Record::default().with(&table.columns[position].name, value);
            let actual = describe(row[position].clone());
            format!("has {actual}, which is not less than {}", describe(bound))
        }))
    }
}

/// Returns whether `value` satisfies `equals`. As in keys and queries, `-0.0` equals `0.0`, which is
/// how JavaScript writes it.
fn is_equal_value(value: &Value, expected: &Value) -> bool {
    match (value, expected) {
        (Value::Float(left), Value::Float(right)) if left == right => true,
        (Value::List(left), Value::List(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(l, r)| is_equal_value(l, r))
        }
        _ => value == expected,
    }
}

/// Returns whether `value` is below `bound` in the order of `less_than`, which has no null or list.
pub fn is_lower_value(value: &Value, bound: &Value) -> bool {
    // Key encodings sort as their values do.
    let encode = |value: &Value| {
        let mut encoded = Vec::new();
        encode_key_value(value, &mut encoded);
        encoded
    };
    [value, bound].iter().all(|it| !matches!(it, Value::Null | Value::List(_)))
        && encode(value) < encode(bound)
}
