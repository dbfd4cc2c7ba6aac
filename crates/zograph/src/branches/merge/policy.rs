//! The rules that select a side for each conflict.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{Record, Schema, TableId};

use super::{conflicts::Sides, decisions::Winner};
use crate::branches::{OnConflict, Resolution};

/// The most `resolutions` of one request.
const MAX_RESOLUTION_COUNT: usize = 200_000;

/// What a rule names, in ascending precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RuleScope {
    Default,
    Table,
    Row,
}

/// `on_conflict` and `resolutions`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Policy {
    default: OnConflict,
    tables: BTreeMap<String, OnConflict>,
    /// By table, and by key in JSON.
    rows: BTreeMap<String, BTreeMap<String, OnConflict>>,
    /// Those of `rows` that select a side in an owned table, by encoded key. Only planning needs them.
    #[serde(skip)]
    owned_rows: BTreeMap<TableId, BTreeMap<Bytes, Winner>>,
    /// The tables whose schema conflicts `default` does not resolve. Only planning needs them.
    #[serde(skip)]
    pub(super) unverified_tables: BTreeSet<String>,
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

/// Lists the tables that both sides have, and that one of them calls `name`.
fn list_common_tables(schemas: Sides<&Schema>, name: &str) -> Vec<TableId> {
    let sides = [schemas.source, schemas.target];
    let mut ids = Vec::from_iter(sides.iter().filter_map(|side| Some(side.find_table(name)?.id)));
    ids.retain(|id| sides.iter().all(|side| side.find_table_by_id(*id).is_some()));
    ids.dedup();
    ids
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
        // A renamed table has its rule under both names, unless one of them is ambiguous.
        for (name, take) in policy.tables.clone() {
            let [id] = list_common_tables(schemas, &name)[..] else { continue };
            for table in [schemas.source, schemas.target].map(|side| side.get_table_by_id(id)) {
                let other_name = &table?.name;
                if list_common_tables(schemas, other_name) == [id]
                    && add_rule(&mut policy.tables, other_name.clone(), take).is_err()
                {
                    let message = format!(
                        "the resolutions for {name:?} and {other_name:?}, which are the names of \
                         one table, contradict each other"
                    );
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
            }
        }
        Ok(policy)
    }

    /// Returns the rules for the conflicts of `schemas`, in which the rule for one endpoint pair
    /// covers the other pairs of its relationship type. Rules that differ resolve none of them.
    pub(super) fn extend_to_pairs(&self, schemas: Sides<&Schema>) -> Self {
        let mut policy = self.clone();
        for side in [schemas.source, schemas.target] {
            let mut type_rules = BTreeMap::new();
            for (name, take) in &self.tables {
                if let Some(name) = side.find_table(name).and_then(|it| it.find_relationship_type())
                {
                    let rule = type_rules.entry(name).or_insert(*take);
                    *rule = if rule == take { *take } else { OnConflict::Fail };
                }
            }
            for table in side.list_tables() {
                if let Some(take) = table.find_relationship_type().and_then(|it| type_rules.get(it))
                {
                    let rule = policy.tables.entry(table.name.clone()).or_insert(*take);
                    *rule = if *take == OnConflict::Fail { *take } else { *rule };
                }
            }
        }
        policy
    }

    /// Adds the rules for single rows, whose names are those of `schema`, the merge of `schemas`.
    /// Fails if the rule for a table would not apply to its rows.
    pub(super) fn add_rows(
        &mut self,
        resolutions: &[Resolution],
        schemas: Sides<&Schema>,
        schema: &Schema,
    ) -> Result<()> {
        for (index, Resolution { table, key, take }) in resolutions.iter().enumerate() {
            let result = match key {
                Some(key) => self.add_row(schema, table, key, *take),
                None => self.check_table_name(schemas, schema, table),
            };
            result.map_err(|error| reject_resolution(index, error))?;
        }
        Ok(())
    }

    fn add_row(
        &mut self,
        schema: &Schema,
        name: &str,
        key: &Record,
        take: OnConflict,
    ) -> Result<()> {
        let table = schema.get_table(name)?;
        let key = table.convert_key(key.clone())?;
        let rules = self.rows.entry(table.name.clone()).or_default();
        add_rule(rules, table.describe_key(&key)?.to_json().to_string(), take)?;
        if let Some(winner) = table.owner.and(Winner::from_resolution(take)) {
            self.owned_rows.entry(table.id).or_default().insert(key, winner);
        }
        Ok(())
    }

    fn check_table_name(&self, schemas: Sides<&Schema>, schema: &Schema, name: &str) -> Result<()> {
        let ids = list_common_tables(schemas, name);
        let tables = Vec::from_iter(ids.iter().filter_map(|id| schema.find_table_by_id(*id)));
        match tables.first() {
            Some(table) if tables.iter().all(|it| !self.tables.contains_key(&it.name)) => {
                let message = format!(
                    "table {name:?} is named {:?} after the merge; use that name",
                    table.name
                );
                Err(Error::new(ErrorCode::InvalidRequest, message))
            }
            _ => Ok(()),
        }
    }

    /// Returns the side that wins every conflict, if no rule names a table or a row.
    pub(super) fn find_uniform_side(&self) -> Option<OnConflict> {
        (self.tables.is_empty() && self.rows.is_empty() && self.unverified_tables.is_empty())
            .then_some(self.default)
    }

    pub(super) fn get_default(&self) -> OnConflict {
        self.default
    }

    /// `key` has its columns in key order.
    pub(super) fn find_row_rule(&self, table: &str, key: &Record) -> Option<OnConflict> {
        self.rows.get(table)?.get(&key.to_json().to_string()).copied()
    }

    pub(super) fn find_table_rule(&self, table: &str) -> Option<OnConflict> {
        self.tables.get(table).copied()
    }

    pub(super) fn find_owned_row_rules(&self, id: TableId) -> Option<&BTreeMap<Bytes, Winner>> {
        self.owned_rows.get(&id)
    }

    pub(super) fn has_owned_row_rules(&self) -> bool {
        !self.owned_rows.is_empty()
    }

    /// Returns `row_rule`, else `table_rule`, else the default.
    pub(super) fn select_rule(
        &self,
        row_rule: Option<OnConflict>,
        table_rule: Option<OnConflict>,
    ) -> (OnConflict, RuleScope) {
        match (row_rule, table_rule) {
            (Some(take), _) => (take, RuleScope::Row),
            (None, Some(take)) => (take, RuleScope::Table),
            (None, None) => (self.default, RuleScope::Default),
        }
    }
}
