//! The tables of one version on plain maps, and what mutations and loads do to them.

pub(super) mod identity;

use std::collections::{BTreeMap, BTreeSet};

use zograph::ErrorCode::{self, Conflict, ConstraintViolation, InvalidRequest, NotFound};
use zograph::load::LoadMode;

use crate::workload::{ADDED_COLUMN_DEFAULT, Rows, Step, Table, Values};

/// The name that a column was added under, and the number of the commit that added it, or 0 if it
/// was created with its table.
pub(super) type ColumnId = (&'static str, u64);

/// Stands for the number of the commit that is being evaluated.
pub(super) const NEW_COLUMN: u64 = u64::MAX;

/// The source and the target of a link, or the ID of a node and 0. A positive ID in
/// [`Table::Filler`] stands for that many equal rows, with the IDs from 0 on.
pub(super) type Key = (i64, i64);

/// A value for every column outside the key.
pub(super) type Row = BTreeMap<ColumnId, i64>;

pub(super) const BALANCE: ColumnId = ("balance", 0);
pub(super) const LABEL: ColumnId = ("label", 0);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct TableSchema {
    /// The present name of each column outside the key.
    pub(super) columns: BTreeMap<ColumnId, &'static str>,
    pub(super) dropped_columns: BTreeSet<ColumnId>,
    /// The name of the index of each column that has one.
    pub(super) indexes: BTreeMap<ColumnId, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct TableState {
    pub(super) schema: TableSchema,
    pub(super) rows: BTreeMap<Key, Row>,
    /// The numbers of the commits that created this table, or one that a merge unified with it.
    pub(super) identities: BTreeSet<u64>,
    /// The ID here of each column that a merge has unified with another.
    pub(super) aliases: BTreeMap<ColumnId, ColumnId>,
    /// In a merge base, each column's common ID with every identity that it has in that version.
    pub(super) base_identities: BTreeSet<(ColumnId, ColumnId)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Tables(pub(super) BTreeMap<Table, TableState>);

impl TableSchema {
    pub(super) fn get_column(&self, name: &str) -> Result<ColumnId, ErrorCode> {
        let column = self.columns.iter().find(|column| *column.1 == name);
        column.map(|column| *column.0).ok_or(InvalidRequest)
    }

    /// Returns `row` with exactly these columns. Those that it lacks have their default.
    pub(super) fn complete_row(&self, row: &Row) -> Row {
        let get_value = |id: &ColumnId| row.get(id).copied().unwrap_or(ADDED_COLUMN_DEFAULT);
        self.columns.keys().map(|id| (*id, get_value(id))).collect()
    }
}

impl TableState {
    fn new(table: Table) -> Self {
        let columns = table.list_columns().iter().map(|&name| ((name, 0), name)).collect();
        Self { schema: TableSchema { columns, ..TableSchema::default() }, ..Self::default() }
    }

    /// Returns a row with `label`, a balance of 0 and the defaults of the other columns.
    pub(super) fn create_row(&self, label: i64) -> Row {
        self.schema.complete_row(&Row::from([(BALANCE, 0), (LABEL, label)]))
    }

    fn upsert_row(&mut self, key: Key, label: i64) {
        self.rows.insert(key, self.create_row(label));
    }

    /// Returns the rows whose keys `convert_key` accepts, with the names of their columns.
    fn list_rows<K: Ord>(&self, convert_key: fn(Key) -> Option<K>) -> BTreeMap<K, Values> {
        let name_values = |row: &Row| {
            self.schema.columns.iter().map(|(id, name)| (name.to_string(), row[id])).collect()
        };
        let rows = self.rows.iter();
        rows.filter_map(|(key, row)| Some((convert_key(*key)?, name_values(row)))).collect()
    }
}

impl Tables {
    pub(super) fn create_initial() -> Self {
        let tables = [Table::Account, Table::Link, Table::Filler];
        Self(tables.map(|table| (table, TableState::new(table))).into())
    }

    pub(super) fn get(&self, table: Table) -> Result<&TableState, ErrorCode> {
        self.0.get(&table).ok_or(NotFound)
    }

    pub(super) fn get_mut(&mut self, table: Table) -> Result<&mut TableState, ErrorCode> {
        self.0.get_mut(&table).ok_or(NotFound)
    }

    pub(super) fn find_row(&self, table: Table, key: Key) -> Option<&Row> {
        self.0.get(&table)?.rows.get(&key)
    }

    pub(super) fn has_equal_schema(&self, other: &Self) -> bool {
        Table::ALL.into_iter().all(|table| {
            self.get(table).map(|state| &state.schema)
                == other.get(table).map(|state| &state.schema)
        })
    }

    /// Like [`Self::has_equal_schema`], but a table that was created again is another one.
    pub(super) fn has_equal_definitions(&self, other: &Self) -> bool {
        let list_identities =
            |it: &Self| Vec::from_iter(it.0.values().map(|it| it.identities.clone()));
        self.has_equal_schema(other) && list_identities(self) == list_identities(other)
    }

    /// Returns what a full read must return.
    pub(super) fn to_rows(&self) -> Result<Rows, ErrorCode> {
        Ok(Rows {
            accounts: self.get(Table::Account)?.list_rows(|key| Some(key.0)),
            links: self.get(Table::Link)?.list_rows(Some),
            filler: self.get(Table::Filler)?.list_rows(|key| (key.0 > 0).then_some(())),
        })
    }

    pub(super) fn apply_steps(mut self, steps: &[Step]) -> Result<Self, ErrorCode> {
        steps.iter().try_for_each(|step| self.apply_step(step))?;
        self.check_endpoints()
    }

    pub(super) fn apply_step(&mut self, step: &Step) -> Result<(), ErrorCode> {
        use Table::{Account, Filler, Link, Note};
        match *step {
            Step::InsertAccount { id, .. } if self.find_row(Account, (id, 0)).is_some() => {
                return Err(Conflict);
            }
            Step::InsertAccount { id, label } | Step::UpsertAccount { id, label } => {
                self.get_mut(Account)?.upsert_row((id, 0), label);
            }
            Step::IncrementBalance { id, amount } => {
                let accounts = self.get_mut(Account)?;
                let new_row = accounts.create_row(0);
                *accounts.rows.entry((id, 0)).or_insert(new_row).entry(BALANCE).or_default() +=
                    amount;
            }
            Step::SetValue { id, column, value } => {
                let accounts = self.get_mut(Account)?;
                let column = accounts.schema.get_column(column)?;
                accounts.rows.get_mut(&(id, 0)).ok_or(Conflict)?.insert(column, value);
            }
            Step::DeleteAccount { id, detach } => {
                if self.get_mut(Account)?.rows.remove(&(id, 0)).is_some() && detach {
                    self.get_mut(Link)?.rows.retain(|&(from, to), _| from != id && to != id);
                }
            }
            Step::UpsertLink { from, to, label } => {
                self.get_mut(Link)?.upsert_row((from, to), label)
            }
            Step::DeleteLink { from, to } => drop(self.get_mut(Link)?.rows.remove(&(from, to))),
            Step::ReplaceLinks { from, to, label } => {
                let links = self.get_mut(Link)?;
                links.rows.retain(|key, _| key.1 != to);
                links.upsert_row((from, to), label);
            }
            Step::Fill { row_count, label } => {
                self.get_mut(Filler)?.upsert_row((row_count, 0), label)
            }
            Step::WriteRow { table, id, label: Some(label) } => {
                self.get_mut(table)?.upsert_row((id, 0), label);
            }
            Step::WriteRow { table, id, label: None } => {
                self.get_mut(table)?.rows.remove(&(id, 0));
            }
            Step::CreateNotes if self.0.contains_key(&Note) => return Err(Conflict),
            Step::CreateNotes => drop(self.0.insert(Note, TableState::new(Note))),
            Step::DropNotes => drop(self.0.remove(&Note).ok_or(NotFound)?),
        }
        Ok(())
    }

    pub(super) fn apply_load(
        mut self,
        mode: LoadMode,
        ids: [i64; 2],
        (from, to): (i64, i64),
        label: i64,
    ) -> Result<Self, ErrorCode> {
        let has_key = ids.iter().any(|&id| self.find_row(Table::Account, (id, 0)).is_some())
            || self.find_row(Table::Link, (from, to)).is_some();
        match mode {
            LoadMode::Insert if has_key => return Err(Conflict),
            LoadMode::Replace => {
                self.get_mut(Table::Account)?.rows.clear();
                self.get_mut(Table::Link)?.rows.clear();
            }
            _ => {}
        }
        let accounts = ids.map(|id| (Table::Account, (id, 0)));
        for (table, key) in accounts.into_iter().chain([(Table::Link, (from, to))]) {
            let state = self.get_mut(table)?;
            let new_row = state.create_row(label);
            // The files omit the added columns, which keep their values in an existing row.
            let loaded_values = [BALANCE, LABEL].map(|id| Some((id, *new_row.get(&id)?)));
            state.rows.entry(key).or_insert(new_row).extend(loaded_values.into_iter().flatten());
        }
        self.check_endpoints()
    }

    pub(super) fn check_endpoints(self) -> Result<Self, ErrorCode> {
        let mut endpoints = self.get(Table::Link)?.rows.keys().flat_map(|&(from, to)| [from, to]);
        let is_valid = endpoints.all(|id| self.find_row(Table::Account, (id, 0)).is_some());
        drop(endpoints);
        is_valid.then_some(self).ok_or(ConstraintViolation)
    }
}
