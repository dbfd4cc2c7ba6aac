//! Loops over vectors of one type. Each gives what [`apply_binary`] does for every row, and takes
//! the meaning of its operator from the same functions.
//!
//! [`apply_binary`]: crate::value::operators::apply_binary

use std::cmp::Ordering;

use foldhash::HashSet;
use zograph_graph::ScalarType;

use crate::columnar::{Codebook, Scalars, Vector};
use crate::error::Result;
use crate::parse::ast::BinaryOperator;
use crate::value::Value;
use crate::value::operators::{Comparison, apply_integer_arithmetic, select_text_test};

/// Lists the indexes of the `elements` that `is_selected` accepts, without a branch for each.
#[inline]
pub(super) fn list_rows<T>(elements: &[T], is_selected: impl Fn(&T) -> bool) -> Vec<u32> {
    let (mut rows, mut count) = (vec![0; elements.len()], 0);
    for (row, element) in (0..).zip(elements) {
        rows[count] = row;
        count += usize::from(is_selected(element));
    }
    rows.truncate(count);
    rows
}

pub(super) fn list_true_rows(truths: &[Option<bool>]) -> Vec<u32> {
    list_rows(truths, |&truth| truth == Some(true))
}

/// Values of one type that has at most 64 bits: one for each row, or one for all.
struct Operand<'a> {
    scalar_type: ScalarType,
    column: Option<&'a Scalars>,
    constant: i64,
}

impl<'a> Operand<'a> {
    fn from_vector(vector: &'a Vector) -> Option<Self> {
        match vector {
            Vector::Scalars(scalars) => {
                Some(Self { scalar_type: scalars.scalar_type, column: Some(scalars), constant: 0 })
            }
            Vector::Constant(value) => Scalars::encode_value(value)
                .map(|(scalar_type, constant)| Self { scalar_type, column: None, constant }),
            _ => None,
        }
    }

    #[inline]
    fn get_bits(&self, row: usize) -> i64 {
        self.column.map_or(self.constant, |column| column.bits[row])
    }
}

/// Returns which rows have a null operand; nothing if none has.
fn merge_nulls(left: &Operand<'_>, right: &Operand<'_>) -> Vec<bool> {
    match [left, right].map(|it| it.column.map_or(&[][..], |column| &column.nulls)) {
        [[], nulls] | [nulls, []] => nulls.to_vec(),
        [left, right] => left.iter().zip(right).map(|(left, right)| left | right).collect(),
    }
}

#[inline]
fn compare_scalars(
    comparison: Comparison,
    left: &Operand<'_>,
    right: &Operand<'_>,
    length: usize,
    order: impl Fn(i64, i64) -> Option<Ordering>,
) -> Vector {
    let test = |left, right| i64::from(comparison.accepts(order(left, right)));
    let bits = match (left.column, right.column) {
        (Some(column), None) => {
            column.bits.iter().map(|&bits| test(bits, right.constant)).collect()
        }
        _ => (0..length).map(|row| test(left.get_bits(row), right.get_bits(row))).collect(),
    };
    Vector::Scalars(Scalars {
        scalar_type: ScalarType::Bool,
        bits,
        nulls: merge_nulls(left, right),
    })
}

fn apply_to_scalars(
    operator: BinaryOperator,
    left: &Operand<'_>,
    right: &Operand<'_>,
    length: usize,
) -> Result<Option<Vector>> {
    use BinaryOperator::{Add, Divide, Multiply, Remainder, Subtract};
    Ok(match (Comparison::from_operator(operator), left.scalar_type) {
        _ if left.scalar_type != right.scalar_type => None,
        (Some(comparison), ScalarType::Float64) => {
            Some(compare_scalars(comparison, left, right, length, |left, right| {
                Scalars::decode_float(left).partial_cmp(&Scalars::decode_float(right))
            }))
        }
        (Some(comparison), _) => {
            Some(compare_scalars(comparison, left, right, length, |left, right| {
                Some(left.cmp(&right))
            }))
        }
        (None, ScalarType::Int64)
            if matches!(operator, Add | Subtract | Multiply | Divide | Remainder) =>
        {
            let mut results = Scalars {
                scalar_type: ScalarType::Int64,
                bits: vec![0; length],
                nulls: merge_nulls(left, right),
            };
            for row in 0..length {
                if !results.is_null(row) {
                    results.bits[row] = apply_integer_arithmetic(
                        operator,
                        left.get_bits(row),
                        right.get_bits(row),
                    )?;
                }
            }
            Some(Vector::Scalars(results))
        }
        _ => None,
    })
}

/// Returns the string in `row`, or `None` for null. `vector` must have only those.
#[inline]
fn get_text(vector: &Vector, row: usize) -> Option<&str> {
    match vector {
        Vector::Coded(Codebook::Texts(dictionary), codes) => dictionary.get_text(codes[row]),
        Vector::Constant(Value::String(text)) => Some(text),
        _ => None,
    }
}

fn apply_to_texts(
    operator: BinaryOperator,
    left: &Vector,
    right: &Vector,
    length: usize,
) -> Option<Vector> {
    let has_texts = |vector: &Vector| {
        matches!(vector, Vector::Coded(Codebook::Texts(_), _) | Vector::Constant(Value::String(_)))
    };
    let (comparison, text_test) = (Comparison::from_operator(operator), select_text_test(operator));
    if !has_texts(left) || !has_texts(right) || comparison.is_none() && text_test.is_none() {
        return None;
    }
    let test = |left: &str, right: &str| match comparison {
        Some(comparison) => comparison.accepts(Some(left.cmp(right))),
        None => text_test.is_some_and(|test| test(left, right)),
    };
    Some(match (left, right) {
        (
            Vector::Coded(Codebook::Texts(dictionary), codes),
            Vector::Constant(Value::String(constant)),
        ) if dictionary.get_length() < length / 2 => {
            let texts = (0..dictionary.get_length() as u32).map(|code| dictionary.get_text(code));
            Vector::from_truths(texts.map(|text| Some(test(text?, constant)))).select_rows(codes)
        }
        _ => Vector::from_truths(
            (0..length).map(|row| Some(test(get_text(left, row)?, get_text(right, row)?))),
        ),
    })
}

/// Evaluates `IN` for integers, or strings, and a constant list of only those.
fn test_membership(values: &Vector, list: &Vector, length: usize) -> Option<Vector> {
    let Vector::Constant(Value::List(list)) = list else { return None };
    list.first()?;
    match values {
        Vector::Scalars(scalars) if scalars.scalar_type == ScalarType::Int64 => {
            let members: HashSet<_> =
                list.iter().map(|it| it.to_integer().ok()).collect::<Option<_>>()?;
            let test = |row| (!scalars.is_null(row)).then(|| members.contains(&scalars.bits[row]));
            Some(Vector::from_truths((0..length).map(test)))
        }
        Vector::Coded(Codebook::Texts(_), _) => {
            let members: HashSet<_> =
                list.iter().map(|it| it.to_str().ok()).collect::<Option<_>>()?;
            Some(Vector::from_truths(
                (0..length).map(|row| Some(members.contains(get_text(values, row)?))),
            ))
        }
        _ => None,
    }
}

/// Returns `None` if there is no loop for the operator and the types.
pub(super) fn apply_kernel(
    operator: BinaryOperator,
    left: &Vector,
    right: &Vector,
    length: usize,
) -> Result<Option<Vector>> {
    match Operand::from_vector(left).zip(Operand::from_vector(right)) {
        Some((left, right)) => apply_to_scalars(operator, &left, &right, length),
        None if operator == BinaryOperator::In => Ok(test_membership(left, right, length)),
        None => Ok(apply_to_texts(operator, left, right, length)),
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;
    use crate::types::Type;
    use crate::value::Coercion;
    use crate::value::operators::apply_binary;

    /// Lists values of each type, with the edge cases of its operators.
    fn list_columns() -> Vec<Vec<Value>> {
        let floats = [f64::NAN, f64::NEG_INFINITY, -0.0, 0.0, 1.0, 9_007_199_254_740_992.0];
        let columns: [Vec<Value>; 5] = [
            [i64::MIN, -7, -1, 0, 1, 9_007_199_254_740_993, i64::MAX].map(Value::Integer).into(),
            floats.map(Value::Float).into(),
            [false, true].map(Value::Boolean).into(),
            [-1, 0, 1].map(Value::Date).into(),
            [-1, 0, 1, 86_400_000_000].map(Value::Timestamp).into(),
        ];
        let texts = ["", "a", "ab", "b", "é"].map(Value::from).into();
        let lists = [
            vec![],
            vec![1usize.into()],
            vec!["a".into(), "".into()],
            vec![Value::Null, 1usize.into()],
        ];
        let lists = lists.map(|list| Value::create_list(list).unwrap()).into();
        columns
            .into_iter()
            .chain([texts, lists])
            .map(|values| [values, vec![Value::Null]].concat())
            .collect()
    }

    /// Returns the row `index` of `values` in each form that a vector can have.
    fn list_forms(values: &[Value], index: usize) -> [Vector; 2] {
        let column = match values[0] {
            Value::String(_) => Vector::from_texts(values.iter().map(|value| value.to_str().ok())),
            _ => Vector::from_values(values.to_vec()),
        };
        [column.select_rows(&[index as u32; 16]), Vector::Constant(values[index].clone())]
    }

    #[test]
    fn kernels_agree_with_the_operators_on_values() {
        use BinaryOperator::*;
        let operators = [
            Xor,
            Equal,
            NotEqual,
            Less,
            LessEqual,
            Greater,
            GreaterEqual,
            In,
            StartsWith,
            EndsWith,
            Contains,
            Concat,
            Add,
            Subtract,
            Multiply,
            Divide,
            Remainder,
            Power,
        ];
        let columns = list_columns();
        let rows =
            columns.iter().flat_map(|values| (0..values.len()).map(move |index| (values, index)));
        let mut kernel_count = 0;
        for (operator, (lefts, left), (rights, right)) in iproduct!(operators, rows.clone(), rows) {
            let expected = apply_binary(
                operator,
                &lefts[left],
                &rights[right],
                Coercion::new(&Type::Any, &Type::Any),
            );
            for (left_vector, right_vector) in
                iproduct!(list_forms(lefts, left), list_forms(rights, right))
            {
                let Some(actual) =
                    apply_kernel(operator, &left_vector, &right_vector, 16).transpose()
                else {
                    continue;
                };
                kernel_count += 1;
                let actual = actual.map(|vector| vector.get_value(15));
                assert_eq!(
                    format!("{actual:?}"),
                    format!("{expected:?}"),
                    "{:?} {operator:?} {:?}",
                    lefts[left],
                    rights[right]
                );
            }
        }
        assert!(kernel_count > 5_000, "only {kernel_count} cases have a kernel");
    }
}
