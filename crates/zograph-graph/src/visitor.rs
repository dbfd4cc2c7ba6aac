//! The output of the key and row decoders.

use crate::{ColumnSchema, Value};

/// Receives the values of a row in column order, each through one call.
///
/// The decoder calls a method per type because returning an enum per value, through memory, costs
/// more than decoding it. See `journal/read-path.md`.
pub trait RowVisitor {
    /// Receives any value.
    fn visit_value(&mut self, value: Value);

    /// Receives a string that is borrowed from the encoded row.
    #[inline]
    fn visit_text(&mut self, text: &str) {
        self.visit_value(Value::String(text.to_owned()));
    }

    /// Receives a string before it is validated and unescaped, and returns whether it took the
    /// place of [`Self::visit_text`]. It may do so only if every byte is in `0x20..0x80`.
    #[inline]
    fn try_visit_ascii(&mut self, _encoded_text: &[u8]) -> bool {
        false
    }

    /// Receives an `int64`.
    #[inline]
    fn visit_integer(&mut self, integer: i64) {
        self.visit_value(Value::Int(integer));
    }

    /// Visits `column`, which is at `position`, by calling `decode`, which fails for a malformed value.
    /// A visitor that has seen the same `encoded` bytes in this column may skip the call.
    #[inline]
    fn visit_column(
        &mut self,
        _position: usize,
        _column: &ColumnSchema,
        _encoded: Option<&[u8]>,
        decode: impl FnOnce(&mut Self) -> Option<()>,
    ) -> Option<()> {
        decode(self)
    }
}

/// Appends the values.
impl RowVisitor for Vec<Value> {
    #[inline]
    fn visit_value(&mut self, value: Value) {
        self.push(value);
    }
}

/// Keeps the last value.
impl RowVisitor for Value {
    #[inline]
    fn visit_value(&mut self, value: Value) {
        *self = value;
    }
}
