//! What is known about an expression's value before the query runs.

use crate::catalog::TableSet;
use crate::value::Value;

/// A static type. Every type includes null.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Type {
    Any,
    Null,
    Boolean,
    Integer,
    Float,
    String,
    List(Box<Type>),
    Map,
    /// With the tables that it can belong to, if they are known.
    Node(Option<TableSet>),
    Relationship(Option<TableSet>),
    Path,
    /// Any value, read from columns whose class decides how it is compared.
    Column(ColumnClass),
}

/// The types that a property has in the tables that it can come from, or the types of its elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ColumnClass {
    /// Strings in some tables, and no string-encoded type in the others.
    String,
    /// Dates, timestamps or bytes in all tables.
    StringEncoded,
    /// A string-encoded type in some tables, and another type in the others.
    Mixed,
}

/// A set of types, as a bit mask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kinds(u16);

impl Kinds {
    /// Booleans.
    pub const BOOLEAN: Self = Self(1);
    /// Integers.
    pub const INTEGER: Self = Self(1 << 1);
    /// Integers and floats.
    pub const NUMBER: Self = Self(0b11 << 1);
    /// Strings.
    pub const STRING: Self = Self(1 << 3);
    /// Lists.
    pub const LIST: Self = Self(1 << 4);
    /// Maps.
    pub const MAP: Self = Self(1 << 5);
    /// Nodes.
    pub const NODE: Self = Self(1 << 6);
    /// Relationships.
    pub const RELATIONSHIP: Self = Self(1 << 7);
    /// Paths.
    pub const PATH: Self = Self(1 << 8);
    /// Every value.
    pub const ANY: Self = Self(u16::MAX);
    pub(crate) const ENTITY: Self = Self::NODE.or(Self::RELATIONSHIP);
    pub(crate) const MAP_OR_ENTITY: Self = Self::ENTITY.or(Self::MAP);

    pub(crate) const fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Returns false if no value of `value_type` other than null is in this set.
    pub(crate) fn admits(self, value_type: &Type) -> bool {
        self.0 & value_type.get_kinds().0 != 0
    }

    pub(crate) fn describe(self) -> String {
        const NAMES: [&str; 9] = [
            "a boolean",
            "an integer",
            "a float",
            "a string",
            "a list",
            "a map",
            "a node",
            "a relationship",
            "a path",
        ];
        let names = NAMES.iter().enumerate().filter(|(bit, _)| self.0 >> bit & 1 == 1);
        names.map(|(_, name)| *name).collect::<Vec<_>>().join(" or ")
    }
}

impl Type {
    pub(crate) fn from_value(value: &Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Boolean(_) => Self::Boolean,
            Value::Integer(_) => Self::Integer,
            Value::Float(_) => Self::Float,
            Value::String(_) => Self::String,
            Value::List(_) => Self::Any.into_list(),
            Value::Map(_) => Self::Map,
            Value::Node(_) => Self::Node(None),
            Value::Relationship(_) => Self::Relationship(None),
            Value::Path(_) => Self::Path,
            Value::Bytes(_)
            | Value::Date(_)
            | Value::Timestamp(_)
            | Value::DateTime(_)
            | Value::Duration(_) => Self::Any,
        }
    }

    pub(crate) fn get_kinds(&self) -> Kinds {
        match self {
            Self::Any | Self::Null | Self::Column(_) => Kinds::ANY,
            Self::Boolean => Kinds::BOOLEAN,
            Self::Integer => Kinds::INTEGER,
            Self::Float => Kinds(1 << 2),
            Self::String => Kinds::STRING,
            Self::List(_) => Kinds::LIST,
            Self::Map => Kinds::MAP,
            Self::Node(_) => Kinds::NODE,
            Self::Relationship(_) => Kinds::RELATIONSHIP,
            Self::Path => Kinds::PATH,
        }
    }

    /// Returns the type of a list of this type. Nested lists lose their element type, which
    /// bounds the size of types.
    pub(crate) fn into_list(self) -> Self {
        let element =
            if matches!(self, Self::List(_)) { Self::List(Box::new(Self::Any)) } else { self };
        Self::List(Box::new(element))
    }

    pub(crate) fn get_element_type(&self) -> Self {
        match self {
            Self::List(element) => (**element).clone(),
            Self::Column(_) => self.clone(),
            _ => Self::Any,
        }
    }

    pub(crate) fn get_column_class(&self) -> Option<ColumnClass> {
        match self {
            Self::Column(class) => Some(*class),
            Self::List(element) => element.get_column_class(),
            _ => None,
        }
    }

    /// Returns false if no value of this type, and none within it, is a string.
    pub(crate) fn admits_strings(&self) -> bool {
        match self {
            Self::Any | Self::Map | Self::String => true,
            Self::Column(class) => *class != ColumnClass::StringEncoded,
            Self::List(element) => element.admits_strings(),
            _ => false,
        }
    }

    /// Returns false if no value of this type, and none within it, is string-encoded in JSON.
    pub(crate) fn admits_encoded_values(&self) -> bool {
        match self {
            Self::Any | Self::Map => true,
            Self::Column(class) => *class != ColumnClass::String,
            Self::List(element) => element.admits_encoded_values(),
            _ => false,
        }
    }

    pub(crate) fn get_tables(&self) -> Option<&TableSet> {
        match self {
            Self::Node(tables) | Self::Relationship(tables) => tables.as_ref(),
            _ => None,
        }
    }

    /// Returns a type that includes both.
    pub(crate) fn merge(self, other: Self) -> Self {
        match (self, other) {
            (left, right) if left == right => left,
            (Self::Null, other) | (other, Self::Null) => other,
            (mixed @ Self::Column(ColumnClass::Mixed), _)
            | (_, mixed @ Self::Column(ColumnClass::Mixed)) => mixed,
            (Self::Node(_), Self::Node(_)) => Self::Node(None),
            (Self::Relationship(_), Self::Relationship(_)) => Self::Relationship(None),
            (Self::List(left), Self::List(right)) => left.merge(*right).into_list(),
            _ => Self::Any,
        }
    }
}
