//! What a comparison does with operands of different types.
//!
//! JSON holds dates, timestamps, durations, bytes and non-finite floats as strings, and a write
//! converts such a string. In openCypher the two would not compare, and a filter would silently
//! match nothing. So every comparison converts the string or fails, and key ranges do the same.

use std::borrow::Cow;

use zograph_graph::{ColumnType, ScalarType, Value as Stored};

use super::{Duration, Value, parse_instant};
use crate::error::{Reason, Result};
use crate::types::{ColumnClass, Type};

/// A set of types whose values compare with each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Domain {
    String,
    Number,
    Instant,
    Duration,
    Bytes,
    Other,
}

impl Domain {
    pub(crate) fn from_value(value: &Value) -> Self {
        match value {
            Value::Duration(_) => Self::Duration,
            other => other.get_scalar_type().map_or(Self::Other, Self::from_scalar_type),
        }
    }

    pub(crate) fn from_scalar_type(scalar_type: ScalarType) -> Self {
        match scalar_type {
            ScalarType::String => Self::String,
            ScalarType::Int64 | ScalarType::Float64 => Self::Number,
            ScalarType::Date | ScalarType::Timestamp => Self::Instant,
            ScalarType::Bytes => Self::Bytes,
            ScalarType::Bool => Self::Other,
        }
    }

    /// Returns whether JSON holds every value of the domain as a string.
    pub(crate) fn is_string_encoded(self) -> bool {
        matches!(self, Self::Instant | Self::Duration | Self::Bytes)
    }

    fn describe(self) -> &'static str {
        match self {
            Self::Instant => "a date or a timestamp",
            Self::Duration => "a duration",
            _ => "bytes",
        }
    }

    /// Returns whether `text` is evidently meant as a value of the domain: for an instant, whether
    /// it has the digits of a year, a month and a day, as `2024-13-01` has, and at most a time after.
    fn is_intended_by(self, text: &str) -> bool {
        let (date, time) = text.split_once(['T', ' ']).unwrap_or((text, ""));
        let count_digits = |it: &str| it.bytes().all(|it| it.is_ascii_digit()).then_some(it.len());
        let lengths: Option<Vec<_>> = date.splitn(3, ['-', '/']).map(count_digits).collect();
        self == Self::Instant
            && matches!(lengths.as_deref(), Some([1 | 2 | 4, 1 | 2, 1 | 2] | [1 | 2, 1 | 2, 4]))
            && time.bytes().next().is_none_or(|it| it.is_ascii_digit())
    }

    pub(crate) fn parse_text(self, text: &str) -> Result<Value> {
        let scalar_type = match self {
            Self::Instant => return parse_instant(text),
            Self::Duration => return Duration::parse(text).map(Value::from),
            Self::Bytes => ScalarType::Bytes,
            _ => ScalarType::Float64,
        };
        match ColumnType::Scalar(scalar_type).convert(Stored::from(text)) {
            Ok(stored) => Value::from_stored(stored),
            Err(error) => Reason::InvalidArgumentValue.fail(error.message),
        }
    }
}

/// The rules for one pair of operands, which follow from the columns that they read.
#[derive(Clone, Copy)]
pub(crate) struct Coercion {
    /// Whether the strings of each operand are converted. Those of a column are only for another
    /// column: an index on the strings could not find the rows that equal a date.
    pub(crate) converts_strings: [bool; 2],
    /// Whether each operand may have strings that are parsed for the other's type, which can fail.
    pub(crate) may_parse_strings: [bool; 2],
    /// False if an operand has other types in other rows, for which the comparison can be meant.
    is_strict: bool,
    /// True for `<`, `<=`, `>` and `>=`, which have no answer for a string that does not parse.
    is_ordering: bool,
}

impl Coercion {
    pub(crate) fn new(left: &Type, right: &Type) -> Self {
        use ColumnClass::{Mixed, String, StringEncoded};
        let classes = [left, right].map(Type::get_column_class);
        let converts_strings = [0, 1].map(|side| {
            !matches!(classes[side], Some(String | Mixed))
                || classes[1 - side] == Some(StringEncoded)
        });
        let may_parse_strings = converts_strings;
        let is_strict = !classes.contains(&Some(Mixed));
        Self { converts_strings, may_parse_strings, is_strict, is_ordering: false }
    }

    /// Returns the rules for `<`, `<=`, `>` and `>=` on the same operands.
    pub(crate) fn for_ordering(self) -> Self {
        Self { is_ordering: true, ..self }
    }

    /// Returns the rules for the same operands in the other order.
    pub(crate) fn swap_operands(self) -> Self {
        let swap = |[left, right]: [bool; 2]| [right, left];
        let (converts_strings, may_parse_strings) =
            (swap(self.converts_strings), swap(self.may_parse_strings));
        Self { converts_strings, may_parse_strings, ..self }
    }

    /// Fails if the operand `side`, of the domain `own`, can neither be compared with a value of
    /// `other` nor be converted.
    pub(crate) fn check_domains(self, side: usize, own: Domain, other: Domain) -> Result<()> {
        let (subject, advice) = match (own, other) {
            _ if !self.is_strict => return Ok(()),
            (Domain::String, _) if other.is_string_encoded() && !self.converts_strings[side] => {
                ("a string column", "toString() converts the value")
            }
            (Domain::Number, Domain::Instant) => ("a number", "see the field epochMillis"),
            (Domain::Number, Domain::Duration) => ("a number", "see its fields, such as seconds"),
            _ => return Ok(()),
        };
        let message = format!("{subject} cannot be compared with {}; {advice}", other.describe());
        Reason::InvalidArgumentType.fail(message)
    }

    /// Converts the operand `side` for a comparison with a value of the domain `other`.
    pub(crate) fn convert_operand(
        self,
        side: usize,
        value: &Value,
        other: Domain,
    ) -> Result<Cow<'_, Value>> {
        self.check_domains(side, Domain::from_value(value), other)?;
        if let Value::String(text) = value
            && self.converts_strings[side]
            && (other.is_string_encoded() || other == Domain::Number)
        {
            match other.parse_text(text) {
                Err(_) if other == Domain::Number => {}
                // The string can be meant for another type, and equals no value of this one.
                Err(_) if !(self.is_strict || self.is_ordering || other.is_intended_by(text)) => {}
                converted => return converted.map(Cow::Owned),
            }
        }
        Ok(Cow::Borrowed(value))
    }

    /// Fails if an operator on strings, such as `STARTS WITH`, has an operand of `domain`.
    pub(crate) fn check_text_operand(self, domain: Domain) -> Result<()> {
        if self.is_strict && domain.is_string_encoded() {
            let found = domain.describe();
            let message =
                format!("expected a string, found {found}; toString() converts the value");
            return Reason::InvalidArgumentType.fail(message);
        }
        Ok(())
    }
}
