//! The rows of a small import as they travel to the committer.
//!
//! The sender encodes and sorts them, so the committer only compares bytes. The sender has not read
//! the branch's schema: it encodes with the column IDs of a template, which the committer replaces.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_formats::scip::{FileGraph, ScipTable};
use zograph_graph::{ColumnId, Record, Schema, TableSchema, Value};
use zograph_table::encoding::{read_varint, write_varint};

/// The tables of the code graph.
pub(super) type Tables = BTreeMap<ScipTable, Arc<TableSchema>>;

/// Returns the tables as an empty schema would create them. Their IDs are always the same.
pub(super) fn create_templates() -> Result<Tables> {
    let mut schema = Schema::default();
    let add_table = |table: ScipTable| Ok((table, schema.add_table(&table.define_table(""))?));
    ScipTable::ALL.into_iter().map(add_table).collect()
}

/// Keys and values in key order, each after its length.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PackedRows(Bytes);

/// One file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PackedFile {
    pub(super) file: Record,
    /// Its edges, and the symbols at their ends.
    pub(super) rows: BTreeMap<ScipTable, PackedRows>,
}

impl PackedFile {
    pub(super) fn pack(
        templates: &Tables,
        FileGraph { file, symbols, edges }: FileGraph,
    ) -> Result<Self> {
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for (table, record) in symbols.into_iter().map(|it| (ScipTable::Symbol, it)).chain(edges) {
            let template = &templates[&table];
            let row = template.convert_row(record)?;
            tables
                .entry(table)
                .or_default()
                .push([template.encode_key(&row)?, template.encode_value(&row)?]);
        }
        let pack_rows = |(table, mut rows): (_, Vec<[Bytes; 2]>)| {
            rows.sort_unstable();
            let mut packed = Vec::new();
            for part in rows.iter().flatten() {
                write_varint(&mut packed, part.len() as u64);
                packed.extend_from_slice(part);
            }
            (table, PackedRows(packed.into()))
        };
        Ok(Self { file, rows: tables.into_iter().map(pack_rows).collect() })
    }
}

impl PackedRows {
    /// Returns the keys, and the values with the column IDs of the template.
    pub(super) fn unpack(&self) -> Result<Vec<(Bytes, Bytes)>> {
        let (mut remainder, mut rows) = (&self.0[..], Vec::new());
        while !remainder.is_empty() {
            let mut read_part = || {
                let length = usize::try_from(read_varint(&mut remainder)?).ok()?;
                Some(self.0.slice_ref(remainder.split_off(..length)?))
            };
            let create_error =
                || Error::new(ErrorCode::InvalidRequest, "cannot decode the rows of the import");
            rows.push(read_part().zip(read_part()).ok_or_else(create_error)?);
        }
        Ok(rows)
    }
}

/// Gives values that were encoded with a template the column IDs of the branch's table.
pub(super) struct ValueTranslator<'a> {
    table: &'a TableSchema,
    column_ids: BTreeMap<ColumnId, ColumnId>,
    /// A column that users have added, and that a row of the import cannot omit.
    required_position: Option<usize>,
}

impl<'a> ValueTranslator<'a> {
    pub(super) fn new(template: &TableSchema, table: &'a TableSchema) -> Self {
        let (mut column_ids, mut required_position) = (BTreeMap::new(), None);
        for (position, column) in table.columns.iter().enumerate() {
            match template.find_column(&column.name) {
                Some(own) => _ = column_ids.insert(template.columns[own].id, column.id),
                None if !column.nullable && column.default.is_null() => {
                    required_position = Some(position)
                }
                None => {}
            }
        }
        Self { table, column_ids, required_position }
    }

    pub(super) fn translate_value(&self, value: &[u8]) -> Result<Bytes> {
        if let Some(position) = self.required_position {
            self.table.convert_value(position, Value::Null)?;
        }
        self.table.replace_column_ids(value, &self.column_ids)
    }
}
