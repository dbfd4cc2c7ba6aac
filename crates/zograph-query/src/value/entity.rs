//! Nodes, relationships and paths.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;
use zograph_graph::{Direction, Row};

use super::{Entries, Value};
use crate::catalog::{Catalog, Table, get_label};
use crate::columnar::ColumnarGraph;
use crate::error::Result;
use crate::memory::{Memory, Reservation};

/// The position of a table in the catalog and a primary key.
pub(crate) type EntityId = (usize, Bytes);

/// An [`EntityId`] for large sets: a short key needs no allocation, and none keeps a page alive.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct CompactId {
    table: u32,
    key: SmallVec<[u8; 16]>,
}

impl CompactId {
    pub(crate) fn new(entity: &Entity) -> Self {
        Self { table: entity.table.position as u32, key: SmallVec::from_slice(&entity.key) }
    }

    pub(crate) fn get_table(&self) -> usize {
        self.table as usize
    }

    pub(crate) fn get_key(&self) -> &[u8] {
        &self.key
    }

    /// Returns the bytes of a hash table entry that has the ID and one more word.
    pub(crate) fn get_entry_size(&self) -> usize {
        size_of::<Self>() + 32 + if self.key.spilled() { self.key.len() + 16 } else { 0 }
    }
}

/// A node or a relationship.
///
/// While a query runs, it is a key whose row is fetched when a column outside the key is first
/// read: `RETURN b.id` after a hop reads no node. In a result it has its row, unless the query
/// deleted it.
pub struct Entity {
    pub(crate) table: Arc<Table>,
    /// The primary key.
    pub(crate) key: Bytes,
    pub(crate) row: OnceLock<Arc<EntityRow>>,
    /// Supersedes `row` once a write of the query may have changed it.
    pub(crate) reread_row: Mutex<Option<Box<RereadRow>>>,
    /// The row as a scan found it, from which single columns are decoded until `row` is set.
    pub(crate) encoded_row: Option<Box<EncodedRow>>,
    /// The arrays that it comes from, which have some of its columns, and its ID in them.
    pub(crate) arrays: Option<(Arc<ColumnarGraph>, u32)>,
}

/// A row that was read from a transaction with writes; `None` if they have deleted it.
pub(crate) struct RereadRow {
    /// The generation of its table's changes, during which it is current.
    pub(crate) generation: u64,
    pub(crate) row: Option<Arc<EntityRow>>,
}

/// The stored value of an entity, counted against the memory of the query that read it.
pub(crate) struct EncodedRow {
    pub(crate) value: Bytes,
    _reservation: Reservation,
}

/// The columns of an entity, counted against the memory of the query that read them.
pub(crate) struct EntityRow {
    pub(crate) values: Vec<Value>,
    _reservation: Reservation,
}

impl EntityRow {
    pub(crate) fn from_stored(row: Row, memory: &Memory) -> Result<Arc<Self>> {
        Self::from_values(row.into_iter().map(Value::from_stored).collect::<Result<_>>()?, memory)
    }

    fn from_values(values: Vec<Value>, memory: &Memory) -> Result<Arc<Self>> {
        let mut reservation = memory.create_reservation();
        reservation.grow(size_of::<Self>() + memory.track_values(&values)?)?;
        Ok(Arc::new(Self { values, _reservation: reservation }))
    }

    fn list_properties<'a>(
        &'a self,
        table: &'a Table,
    ) -> impl Iterator<Item = (&'a str, &'a Value)> {
        let pair = |position: usize| {
            Some((table.columns[position].name.as_str(), self.values.get(position)?))
        };
        table.list_properties().filter_map(pair).filter(|(_, value)| !value.is_null())
    }

    pub(crate) fn to_entries(&self, table: &Table) -> Entries {
        self.list_properties(table).map(|(name, value)| (name.into(), value.clone())).collect()
    }
}

impl Entity {
    pub(crate) fn new(table: &Arc<Table>, key: Bytes, row: Option<Arc<EntityRow>>) -> Arc<Self> {
        let row = row.map_or_else(OnceLock::new, OnceLock::from);
        Arc::new(Self {
            table: Arc::clone(table),
            key,
            row,
            reread_row: Mutex::default(),
            encoded_row: None,
            arrays: None,
        })
    }

    pub(crate) fn with_arrays(
        table: &Arc<Table>,
        key: Bytes,
        graph: Arc<ColumnarGraph>,
        id: u32,
    ) -> Arc<Self> {
        let (table, arrays) = (Arc::clone(table), Some((graph, id)));
        Arc::new(Self {
            table,
            key,
            row: OnceLock::new(),
            reread_row: Mutex::default(),
            encoded_row: None,
            arrays,
        })
    }

    /// Returns the row, if the arrays of the entity have all its columns.
    pub(crate) fn read_arrays(&self, memory: &Memory) -> Result<Option<Arc<EntityRow>>> {
        let values: Option<_> =
            (0..self.table.columns.len()).map(|position| self.find_column(position)).collect();
        values.map(|values| EntityRow::from_values(values, memory)).transpose()
    }

    /// Returns the column at `position`, if the arrays of the entity have it.
    pub(crate) fn find_column(&self, position: usize) -> Option<Value> {
        let (graph, id) = self.arrays.as_ref()?;
        graph.find_value(self.table.position, *id, position)
    }

    pub(crate) fn with_encoded_row(
        table: &Arc<Table>,
        key: Bytes,
        value: Bytes,
        memory: &Memory,
    ) -> Result<Arc<Self>> {
        let mut reservation = memory.create_reservation();
        reservation.grow(size_of::<EncodedRow>() + value.len())?;
        let encoded_row = Some(Box::new(EncodedRow { value, _reservation: reservation }));
        Ok(Arc::new(Self {
            table: Arc::clone(table),
            key,
            row: OnceLock::new(),
            reread_row: Mutex::default(),
            encoded_row,
            arrays: None,
        }))
    }

    pub(crate) fn into_value(self: Arc<Self>) -> Value {
        if self.table.is_edge() { Value::Relationship(self) } else { Value::Node(self) }
    }

    /// Lists every column with its value; none if the row is not loaded.
    pub(crate) fn list_columns(&self) -> impl Iterator<Item = (&str, &Value)> {
        let values = self.row.get().map(|row| row.values.as_slice()).unwrap_or_default();
        self.table.columns.iter().map(|column| column.name.as_str()).zip(values)
    }

    pub(crate) fn get_id(&self) -> EntityId {
        (self.table.position, self.key.clone())
    }

    pub(crate) fn is_same(&self, other: &Self) -> bool {
        self.table.position == other.table.position && self.key == other.key
    }

    /// Returns the source and the target of a relationship.
    pub(crate) fn get_endpoints(&self, catalog: &Catalog) -> Result<[Arc<Self>; 2]> {
        let [source, target, _] = self.table.split_edge_key(Direction::Outgoing, &self.key)?;
        Ok([(Direction::Outgoing, source), (Direction::Incoming, target)].map(
            |(direction, key)| {
                Self::new(
                    &catalog.tables[self.table.get_origin(direction)],
                    self.key.slice_ref(key),
                    None,
                )
            },
        ))
    }

    /// Returns the label of a node or the type of a relationship.
    pub fn get_label(&self) -> Option<&str> {
        get_label(&self.table)
    }

    /// Lists the non-null properties, in column order.
    pub fn list_properties(&self) -> Vec<(&str, &Value)> {
        self.row.get().map(|row| row.list_properties(&self.table).collect()).unwrap_or_default()
    }
}

impl fmt::Debug for Entity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{:?}", self.table.name, self.key)
    }
}

/// A path: `relationships[i]` connects `nodes[i]` and `nodes[i + 1]`, in either direction.
#[derive(Debug)]
pub struct Path {
    /// One more [`Value::Node`] than there are relationships.
    pub nodes: Vec<Value>,
    /// The [`Value::Relationship`]s.
    pub relationships: Vec<Value>,
}

impl Path {
    /// Returns whether `relationships[index]` points from `nodes[index]` to the next node.
    pub fn is_forward(&self, index: usize) -> bool {
        let node = self.nodes.get(index).and_then(Value::as_entity);
        let edge = self.relationships.get(index).and_then(Value::as_entity);
        node.zip(edge).is_some_and(|(node, edge)| {
            edge.table.get_origin(Direction::Outgoing) == node.table.position
                && edge.key.starts_with(&node.key)
        })
    }
}
