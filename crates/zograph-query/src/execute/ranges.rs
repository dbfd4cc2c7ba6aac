//! Key conditions to key ranges.

use bytes::Bytes;
use zograph_graph::{ColumnType, ScalarType, Value as Stored, encode_key_value, get_prefix_end};
use zograph_table::KeyRange;

use super::{Execution, Row};
use crate::catalog::Table;
use crate::error::{Result, WithSpan};
use crate::memory::Reservation;
use crate::parse::ast::BinaryOperator as Operator;
use crate::plan::{KeyAccess, KeyOrder};
use crate::value::{Value, test_equality};

/// Returns the value of type `column_type` that equals `value`, if there is one.
fn convert_exactly(value: &Value, column_type: ColumnType) -> Option<Stored> {
    let converted = match (value, column_type) {
        (Value::Float(float), ColumnType::Scalar(ScalarType::Int64)) => {
            Value::Integer(*float as i64)
        }
        (Value::Integer(integer), ColumnType::Scalar(ScalarType::Float64)) => {
            Value::Float(*integer as f64)
        }
        _ => value.clone(),
    };
    let has_type = converted.get_scalar_type().map(ColumnType::Scalar) == Some(column_type);
    (has_type && test_equality(value, &converted) == Some(true))
        .then(|| converted.to_stored_scalar())?
}

/// Encodes the key columns of one tree.
struct KeyEncoder<'a> {
    table: &'a Table,
    order: KeyOrder,
}

impl KeyEncoder<'_> {
    fn append_value(&self, prefix: &[u8], value: Stored) -> Bytes {
        let mut key =
            Vec::with_capacity(prefix.len() + value.as_str().map_or(9, |text| text.len() + 2));
        key.extend_from_slice(prefix);
        match self.order {
            KeyOrder::Table(_) => encode_key_value(&value, &mut key),
            KeyOrder::Index(position) => {
                key.extend_from_slice(&self.table.indexes[position].get_equal_range(&[value]).start)
            }
        }
        key.into()
    }

    /// Returns the keys after `prefix` whose next column can satisfy `operator value`.
    fn create_range(
        &self,
        prefix: &[u8],
        column_type: ColumnType,
        operator: Operator,
        value: &Value,
    ) -> Option<KeyRange> {
        if operator == Operator::StartsWith {
            let text = value
                .to_str()
                .ok()
                .filter(|_| column_type == ColumnType::Scalar(ScalarType::String))?;
            let range = match self.order {
                KeyOrder::Table(_) => self.table.get_key_prefix_range(text),
                KeyOrder::Index(position) => {
                    self.table.indexes[position].get_prefix_range(&[], text)
                }
            };
            return Some(KeyRange::with_prefix(&[prefix, &range.start].concat()));
        }
        let whole = KeyRange::with_prefix(prefix);
        let Some(bound) = convert_exactly(value, column_type) else {
            // `id < 2.5` has no integer bound, and the filter decides. Other types never compare.
            let is_numeric =
                matches!(column_type, ColumnType::Scalar(ScalarType::Int64 | ScalarType::Float64));
            return (is_numeric && value.to_float().is_ok()).then_some(whole);
        };
        let bound = self.append_value(prefix, bound);
        Some(match operator {
            Operator::GreaterEqual => KeyRange { start: bound, ..whole },
            Operator::Greater => KeyRange { start: get_prefix_end(&bound)?, ..whole },
            Operator::Less => KeyRange { end: Some(bound), ..whole },
            _ => KeyRange { end: get_prefix_end(&bound), ..whole },
        })
    }
}

fn intersect_ranges(left: KeyRange, right: &KeyRange) -> Option<KeyRange> {
    let start = left.start.max(right.start.clone());
    let end = left.end.into_iter().chain(right.end.clone()).min();
    end.as_ref().is_none_or(|end| start < *end).then_some(KeyRange { start, end })
}

impl<'a> Execution<'a> {
    /// Returns the key prefixes after `prefix` that the equalities of `access` select, ascending.
    pub(super) async fn list_prefixes(
        self,
        access: &'a KeyAccess,
        prefix: Bytes,
        row: &mut Row,
    ) -> Result<Vec<Bytes>> {
        let encoder =
            KeyEncoder { table: &self.plan.catalog.tables[access.table], order: access.order };
        let mut prefixes = vec![prefix];
        let mut reservation: Option<Reservation> = None;
        for (column_type, condition) in &access.equalities {
            let value = self.evaluate(&condition.value, row).await?;
            let is_list = condition.operator == Operator::In && !value.is_null();
            let values = if is_list {
                value.to_slice().with_span(condition.value.span)?
            } else {
                std::slice::from_ref(&value)
            };
            let mut extended = Vec::new();
            for prefix in &prefixes {
                for value in values.iter().filter_map(|value| convert_exactly(value, *column_type))
                {
                    let key = encoder.append_value(prefix, value);
                    if is_list || prefixes.len() > 1 {
                        reservation
                            .get_or_insert_with(|| self.state.memory.create_reservation())
                            .grow(key.len() + 64)?;
                        self.state.scheduler.add_work_and_yield(4).await;
                    }
                    extended.push(key);
                }
            }
            extended.sort_unstable();
            extended.dedup();
            prefixes = extended;
        }
        Ok(prefixes)
    }

    /// Returns the ranges after `prefix` that all conditions of `access` select, ascending.
    pub(super) async fn list_ranges(
        self,
        access: &'a KeyAccess,
        prefix: Bytes,
        row: &mut Row,
    ) -> Result<Vec<KeyRange>> {
        let encoder =
            KeyEncoder { table: &self.plan.catalog.tables[access.table], order: access.order };
        let prefixes = self.list_prefixes(access, prefix, row).await?;
        let mut bounds = Vec::new();
        for (column_type, condition) in &access.range {
            bounds.push((
                *column_type,
                condition.operator,
                self.evaluate(&condition.value, row).await?,
            ));
        }
        let restrict = |prefix: &Bytes| {
            bounds.iter().try_fold(
                KeyRange::with_prefix(prefix),
                |range, (column_type, operator, value)| {
                    intersect_ranges(
                        range,
                        &encoder.create_range(prefix, *column_type, *operator, value)?,
                    )
                },
            )
        };
        Ok(prefixes.iter().filter_map(restrict).collect())
    }
}
