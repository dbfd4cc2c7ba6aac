//! Counts of the edges of nodes. Each node's edges are read once, however many paths end at it.

use std::sync::Arc;

use futures::TryStreamExt;
use indexmap::IndexMap;
use parking_lot::Mutex;
use zograph_graph::Direction::Outgoing;

use super::expand::EdgeSelection;
use super::{Execution, Row, Rows};
use crate::error::Result;
use crate::memory::Reservation;
use crate::plan::{EdgeCount, Hop, KeyOrder};
use crate::value::{CompactId, Entity, Value};

struct DegreeCache {
    degrees: IndexMap<CompactId, usize>,
    reservation: Reservation,
}

impl<'a> Execution<'a> {
    /// Gives each row the number of edges that extend its path, and drops those with none.
    pub(super) fn count_edges(self, input: Rows<'a>, count: &'a EdgeCount) -> Rows<'a> {
        let reservation = self.state.memory.create_reservation();
        let cache = Arc::new(Mutex::new(DegreeCache { degrees: IndexMap::new(), reservation }));
        self.map_items(input, move |mut row: Row| {
            let cache = Arc::clone(&cache);
            async move {
                let origin = row[count.hop.origin].to_node()?;
                let mut edge_count = self.get_degree(&count.hop, origin, &cache).await?;
                let excluded = count.excluded.iter().flat_map(|&it| row[it].as_elements());
                for relationship in excluded.filter_map(Value::as_entity) {
                    let is_counted = is_followed(&count.hop, origin, relationship)?;
                    edge_count = edge_count.saturating_sub(is_counted.into());
                }
                row[count.output] = edge_count.into();
                Ok((edge_count > 0).then_some(row))
            }
        })
    }

    async fn get_degree(
        self,
        hop: &'a Hop,
        origin: &Arc<Entity>,
        cache: &Mutex<DegreeCache>,
    ) -> Result<usize> {
        let id = CompactId::new(origin);
        if let Some(&degree) = cache.lock().degrees.get(&id) {
            return Ok(degree);
        }
        let (accesses, is_undirected) = (&hop.accesses[..], hop.is_undirected);
        let selection = EdgeSelection { accesses, is_undirected, decodes_rows: false };
        // The accesses have no conditions, so they need no row.
        let edges = self.open_edges(selection, Arc::clone(origin), None, &mut Row::new()).await?;
        let degree = edges.try_fold(0, |count, _| std::future::ready(Ok(count + 1))).await?;
        let (mut cache, byte_count) = (cache.lock(), id.get_entry_size());
        if !self.state.memory.is_half_used() && cache.degrees.insert(id, degree).is_none() {
            cache.reservation.grow(byte_count)?;
        }
        Ok(degree)
    }
}

/// Returns whether `relationship` is among the edges that `hop` follows from `origin`.
fn is_followed(hop: &Hop, origin: &Entity, relationship: &Entity) -> Result<bool> {
    let table = &relationship.table;
    let [source, target, _] = table.split_edge_key(Outgoing, &relationship.key)?;
    Ok(hop.accesses.iter().filter(|access| access.table == table.position).any(|access| {
        matches!(access.order, KeyOrder::Table(direction)
            if table.get_origin(direction) == origin.table.position
                && origin.key == if direction == Outgoing { source } else { target })
    }))
}
