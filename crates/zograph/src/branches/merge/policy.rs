//! The rules that select a side for each conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{Record, Schema};

use super::conflicts::Sides;
use crate::branches::{OnConflict, Resolution};

/// The most `resolutions` of one request.
const MAX_RESOLUTION_COUNT: usize = 200_000;

/// A table's name, and the key of one of its rows with the columns in key order.
pub(super) type Subject<'a> = (&'a str, Option<&'a Record>);

/// `on_conflict` and `resolutions`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Policy {
    default: OnConflict,
    tables: BTreeMap<String, OnConflict>,
    /// By table, and by key in JSON.
    rows: BTreeMap<String, BTreeMap<String, OnConflict>>,
}

fn reject_resolution(index: usize, mut error: Error) -> Error {
    error.message = format!("resolutions[{index}]: {}", error.message);
    error
}

fn add_rule(
    rules: &mut BTreeMap<String, OnConflict>,
    name: String,
    take: OnConflict,
) -> Result<()> {
    if rules.insert(name, take).is_some_and(|earlier| earlier != take) {
        return Err(Error::new(ErrorCode::InvalidRequest, "it contradicts an earlier resolution"));
    }
    Ok(())
}

impl From<OnConflict> for Policy {
    fn from(default: OnConflict) -> Self {
        Self { default, ..Self::default() }
    }
}

impl Policy {
    /// Returns the rules for whole tables, which are all that the merge of `schemas` needs.
    pub(super) fn for_tables(
        default: OnConflict,
        resolutions: &[Resolution],
        schemas: Sides<&Schema>,
    ) -> Result<Self> {
        if resolutions.len() > MAX_RESOLUTION_COUNT {
            let count = resolutions.len();
            let message =
                format!("the merge has {count} resolutions; the limit is {MAX_RESOLUTION_COUNT}");
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        let mut policy = Self::from(default);
        for (index, Resolution { table, key, take }) in resolutions.iter().enumerate() {
            let result =
                schemas.target.get_table(table).or_else(|_| schemas.source.get_table(table));
            let result = result.and_then(|_| match key {
                None => add_rule(&mut policy.tables, table.clone(), *take),
                Some(_) => Ok(()),
            });
            result.map_err(|error| reject_resolution(index, error))?;
        }
        Ok(policy)
    }

    /// Adds the rules for single rows, whose names are those of the merged `schema`.
    pub(super) fn add_rows(&mut self, resolutions: &[Resolution], schema: &Schema) -> Result<()> {
        for (index, Resolution { table, key, take }) in resolutions.iter().enumerate() {
            let Some(key) = key else { continue };
            let result = schema.get_table(table).and_then(|table| {
                let key = table.describe_key(&table.convert_key(key.clone())?)?;
                let rules = self.rows.entry(table.name.clone()).or_default();
                add_rule(rules, key.to_json().to_string(), *take)
            });
            result.map_err(|error| reject_resolution(index, error))?;
        }
        Ok(())
    }

    /// Returns the side that wins every conflict, if no rule names a table or a row.
    pub(super) fn find_uniform_side(&self) -> Option<OnConflict> {
        (self.tables.is_empty() && self.rows.is_empty()).then_some(self.default)
    }

    /// Returns the first rule for a row of `subjects`, else the first for a table, else the default.
    pub(super) fn select_side(&self, subjects: &[Subject<'_>]) -> OnConflict {
        let find_row_rule =
            |(table, key): &Subject<'_>| self.rows.get(*table)?.get(&(*key)?.to_json().to_string());
        let find_table_rule = || subjects.iter().find_map(|(table, _)| self.tables.get(*table));
        *subjects.iter().find_map(find_row_rule).or_else(find_table_rule).unwrap_or(&self.default)
    }
}
