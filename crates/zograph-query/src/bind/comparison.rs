//! Converts the values that are compared with a column of dates, timestamps or bytes.
//!
//! JSON has no such types, so a parameter holds them as strings. Compared as strings, they would
//! match no row, not even the one that the same parameter has written.

use itertools::Itertools;
use zograph_graph::{ColumnType, ScalarType};

use super::Binder;
use crate::plan::{Expression, Operation};
use crate::types::Type;

fn convert_to_column(value: &mut Expression, column_type: ColumnType) {
    let (operation, operands) = (Operation::ConvertToColumn(column_type), vec![value.clone()]);
    *value = Expression::from_operation(operation, operands, Type::Any, value.span);
}

impl Binder<'_> {
    /// Converts each of the `operands` of a chain of comparisons whose neighbor is such a column.
    pub(super) fn convert_compared_values(&self, operands: &mut [Expression]) {
        let column_types: Vec<_> =
            operands.iter().map(|it| self.find_string_encoded_type(it)).collect();
        for (index, operand) in operands.iter_mut().enumerate() {
            let neighbors =
                &column_types[index.saturating_sub(1)..column_types.len().min(index + 2)];
            if column_types[index].is_none()
                && let Some(column_type) = neighbors.iter().flatten().next()
            {
                convert_to_column(operand, *column_type);
            }
        }
    }

    /// Converts one of the `operands` of `IN` if the other is such a column.
    pub(super) fn convert_membership_values(&self, operands: &mut [Expression]) {
        let [element, list] = operands else { return };
        match [&*element, &*list].map(|operand| self.find_string_encoded_type(operand)) {
            [Some(ColumnType::Scalar(scalar)), None] => {
                convert_to_column(list, ColumnType::List(scalar))
            }
            [None, Some(ColumnType::List(scalar))] => {
                convert_to_column(element, ColumnType::Scalar(scalar))
            }
            _ => {}
        }
    }

    /// Returns the type of the column that `expression` reads, if JSON holds that type as a string.
    fn find_string_encoded_type(&self, expression: &Expression) -> Option<ColumnType> {
        let (_, name) =
            expression.get_slot_property().filter(|_| !self.options.requires_exact_types)?;
        let tables = expression.operands[0].value_type.get_tables().into_iter().flatten();
        let mut column_types = tables.filter_map(|&table| {
            let table = &self.catalog.tables[table];
            Some(table.columns[table.find_column(name)?].column_type)
        });
        let column_type = column_types.all_equal_value().ok()?;
        let (ColumnType::Scalar(scalar) | ColumnType::List(scalar)) = column_type;
        matches!(scalar, ScalarType::Date | ScalarType::Timestamp | ScalarType::Bytes)
            .then_some(column_type)
    }
}
