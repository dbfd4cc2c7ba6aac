//! Steps over one relationship.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use zograph_graph::Direction;

use super::{Execution, Items, Row, Rows, stream_items};
use crate::error::Result;
use crate::plan::{Endpoints, Hop, KeyAccess, KeyOrder};
use crate::value::{Entity, Value};

/// A relationship, and the node that it leads to.
pub(super) type Edge = (Arc<Entity>, Arc<Entity>);

/// The edges of a node to read.
#[derive(Clone, Copy)]
pub(super) struct EdgeSelection<'a> {
    pub(super) accesses: &'a [KeyAccess],
    pub(super) is_undirected: bool,
    /// The relationships get their columns.
    pub(super) decodes_rows: bool,
}

impl<'a> Execution<'a> {
    /// Streams the edges of `origin`, only those to `target` if it is given.
    pub(super) async fn open_edges(
        self,
        selection: EdgeSelection<'a>,
        origin: Arc<Entity>,
        target: Option<&Arc<Entity>>,
        row: &mut Row,
    ) -> Result<Items<'a, Edge>> {
        let catalog = &*self.plan.catalog;
        // `DELETE` leaves the edges of a node in their tables, but no pattern matches them.
        if self.is_deleted(&origin).await? {
            return Ok(stream_items([]));
        }
        let mut streams = Vec::new();
        for access in selection.accesses {
            let (table, KeyOrder::Table(direction)) = (&catalog.tables[access.table], access.order)
            else {
                continue;
            };
            let neighbor_table = &catalog.tables[table.get_neighbor(direction)];
            let prefix = match target {
                _ if table.get_origin(direction) != origin.table.position => continue,
                Some(target) if target.table.position != neighbor_table.position => continue,
                Some(target) => [&origin.key[..], &target.key].concat().into(),
                None => origin.key.clone(),
            };
            let ranges = self.list_ranges(access, prefix, row).await?;
            let relationships = self.scan_ranges(
                ranges.into_iter().map(|range| (access, range)).collect(),
                selection.decodes_rows,
            );
            // Without a direction, a self-loop is in both orders, and matches once.
            let skips_loops = selection.is_undirected
                && direction == Direction::Incoming
                && neighbor_table.position == origin.table.position;
            let origin_length = origin.key.len();
            let pair = move |relationship: Arc<Entity>| {
                let [source, target, _] =
                    table.split_edge_key(Direction::Outgoing, &relationship.key)?;
                if skips_loops && source.len() == origin_length && source == target {
                    return Ok(None);
                }
                let key = relationship.key.slice_ref(if direction == Direction::Outgoing {
                    target
                } else {
                    source
                });
                Ok(Some((relationship, Entity::new(neighbor_table, key, None))))
            };
            let mut edges = relationships
                .try_filter_map(move |relationship| std::future::ready(pair(relationship)))
                .boxed();
            if self.changes.has_deletions(neighbor_table.position) {
                edges = self.map_items(edges, move |edge: Edge| async move {
                    Ok((!self.is_deleted(&edge.1).await?).then_some(edge))
                });
            }
            streams.push(edges);
        }
        if streams.len() == 1
            && let Some(edges) = streams.pop()
        {
            return Ok(edges);
        }
        Ok(self.flat_map_items(stream_items(streams), |edges| std::future::ready(Ok(edges))))
    }

    pub(super) async fn open_expansion(self, hop: &'a Hop, mut row: Row) -> Result<Rows<'a>> {
        let origin = Arc::clone(row[hop.origin].to_node()?);
        let target = hop.is_target_bound.then(|| row[hop.target].to_node().cloned()).transpose()?;
        let decodes_rows = self.plan.is_read(hop.relationship);
        let selection = EdgeSelection {
            accesses: &hop.accesses,
            is_undirected: hop.is_undirected,
            decodes_rows,
        };
        let edges = self.open_edges(selection, origin, target.as_ref(), &mut row).await?;
        let bind = move |(relationship, neighbor): Edge| {
            let mut output = row.clone();
            output[hop.relationship] = Value::Relationship(relationship);
            if !hop.is_target_bound {
                output[hop.target] = Value::Node(neighbor);
            }
            output
        };
        Ok(edges.map_ok(bind).boxed())
    }

    /// Returns whether this query has deleted one of `relationships`, or one of their nodes.
    pub(super) async fn has_deleted_element(self, relationships: &Value) -> Result<bool> {
        for relationship in relationships.as_elements() {
            let Value::Relationship(relationship) = relationship else { continue };
            let [source, target] = relationship.get_endpoints(&self.plan.catalog)?;
            for entity in [relationship, &source, &target] {
                if self.is_deleted(entity).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns a copy of `row` for each way in which the bound relationships match the link.
    pub(super) fn resolve_endpoints(self, endpoints: &Endpoints, row: &Row) -> Result<Vec<Row>> {
        let value = &row[endpoints.relationship];
        match endpoints.length {
            _ if value.is_null() => return Ok(Vec::new()),
            Some((min, max)) if !(min..=max).contains(&value.to_slice()?.len()) => {
                return Ok(Vec::new());
            }
            Some(_) => {}
            None => _ = value.to_relationship()?,
        }
        let (mut pairs, mut seen) = (Vec::new(), HashSet::new());
        for relationship in value.as_elements() {
            let relationship = relationship.to_relationship()?;
            let is_repeated = endpoints.length.is_some() && !seen.insert(relationship.get_id());
            if is_repeated || !endpoints.tables.contains(&relationship.table.position) {
                return Ok(Vec::new());
            }
            pairs.push(relationship.get_endpoints(&self.plan.catalog)?);
        }
        self.state.scheduler.add_work(pairs.len());
        let orientations: &[usize] = match endpoints.direction {
            Some(Direction::Outgoing) => &[0],
            Some(Direction::Incoming) => &[1],
            None => &[0, 1],
        };
        let mut starts: Vec<_> = match pairs.first() {
            Some(pair) => orientations.iter().map(|&side| Arc::clone(&pair[side])).collect(),
            None => endpoints
                .nodes
                .iter()
                .filter(|node| node.1)
                .filter_map(|node| row[node.0].as_entity())
                .cloned()
                .collect(),
        };
        starts.dedup_by(|left, right| left.is_same(right));
        let [(left_slot, _), (right_slot, _)] = endpoints.nodes;
        let mut outputs = Vec::new();
        for start in starts {
            let end = pairs.iter().try_fold(Arc::clone(&start), |node, pair| {
                orientations
                    .iter()
                    .find(|&&side| pair[side].is_same(&node))
                    .map(|&side| Arc::clone(&pair[1 - side]))
            });
            let Some(end) = end.filter(|end| left_slot != right_slot || end.is_same(&start)) else {
                continue;
            };
            let mut output = row.clone();
            let is_match =
                endpoints.nodes.into_iter().zip([start, end]).all(|((slot, is_bound), node)| {
                    if !is_bound {
                        output[slot] = Value::Node(Arc::clone(&node));
                    }
                    output[slot].as_entity().is_some_and(|bound| bound.is_same(&node))
                });
            outputs.extend(is_match.then_some(output));
        }
        Ok(outputs)
    }
}
