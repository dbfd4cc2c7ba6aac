//! Converts the values that are compared with a column whose values JSON holds as strings.
//!
//! A parameter without a type holds dates, timestamps, bytes and non-finite floats as strings.
//! Compared as strings, they would match no row, not even the one that the same parameter has written.

use itertools::Itertools;
use zograph_graph::{ColumnType, ScalarType};

use super::Binder;
use crate::plan::{Expression, Kind, Operation};
use crate::types::Type;

impl Binder<'_> {
    /// Converts each of the `operands` of a chain of comparisons whose neighbor is a column.
    pub(super) fn convert_compared_values(&mut self, operands: &mut [Expression]) {
        let column_types: Vec<_> = operands.iter().map(|it| self.find_column_type(it)).collect();
        for (index, operand) in operands.iter_mut().enumerate() {
            let neighbors = [index.checked_sub(1), Some(index + 1)].into_iter().flatten();
            let neighbor_types = neighbors.filter_map(|neighbor| *column_types.get(neighbor)?);
            let is_string_encoded = column_types[index].is_some_and(is_always_string_encoded);
            for column_type in neighbor_types.dedup().filter(|_| !is_string_encoded) {
                self.convert_to_column(operand, column_type);
            }
        }
    }

    /// Converts `value` for a comparison with a column of `column_type`, or of lists of it.
    fn convert_to_column(&mut self, value: &mut Expression, column_type: ScalarType) {
        if let Kind::Parameter(position) = value.kind {
            let parameter = &mut self.parameters[position];
            parameter.compared_columns.push((column_type, value.span));
            // A converted copy costs one conversion for each execution, not one for each row.
            if is_always_string_encoded(column_type) || column_type == ScalarType::Float64 {
                let name = parameter.name.clone();
                value.kind =
                    Kind::Parameter(self.add_parameter(&name, Some(column_type), value.span));
            }
        } else if is_always_string_encoded(column_type) {
            let (operation, operands) =
                (Operation::ConvertToColumn(column_type), vec![value.clone()]);
            *value = Expression::from_operation(operation, operands, Type::Any, value.span);
        }
    }

    /// Returns the type of the column that `expression` reads, or that of its elements.
    fn find_column_type(&self, expression: &Expression) -> Option<ScalarType> {
        let (_, name) =
            expression.get_slot_property().filter(|_| !self.options.requires_exact_types)?;
        let tables = expression.operands[0].value_type.get_tables().into_iter().flatten();
        let mut column_types = tables.filter_map(|&table| {
            let table = &self.catalog.tables[table];
            Some(table.columns[table.find_column(name)?].column_type)
        });
        let (ColumnType::Scalar(scalar) | ColumnType::List(scalar)) =
            column_types.all_equal_value().ok()?;
        Some(scalar)
    }
}

fn is_always_string_encoded(scalar_type: ScalarType) -> bool {
    matches!(scalar_type, ScalarType::Date | ScalarType::Timestamp | ScalarType::Bytes)
}
