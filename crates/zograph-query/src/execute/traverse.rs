//! Variable-length paths, breadth first: shorter paths come first, and the reads of one level are
//! concurrent.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_fn_stream::try_fn_stream;
use futures::{Stream, StreamExt, TryStreamExt};
use indexmap::IndexSet;

use super::expand::{Edge, EdgeSelection};
use super::{Execution, Items, Row, Rows, stream_items};
use crate::error::Result;
use crate::plan::{Expression, KeyAccess, Slot, Traversal};
use crate::value::{Entity, EntityId, Value};

/// The bytes of a visited node or relationship besides its key.
pub(super) const VISIT_BYTES: usize = 192;

/// The last relationship of a path, and the position of the path without it.
type Step = Option<(Arc<Entity>, usize)>;

/// Lists the relationships of the path `step`, last first.
fn list_steps<'s>(steps: &'s [Step], step: &'s Step) -> impl Iterator<Item = &'s Arc<Entity>> {
    let chain = std::iter::successors(step.as_ref(), |(_, parent)| steps[*parent].as_ref());
    chain.map(|(relationship, _)| relationship)
}

pub(super) struct FoundPath {
    /// From the origin on; empty unless they are needed.
    pub(super) relationships: Vec<Value>,
    pub(super) end: Arc<Entity>,
    length: usize,
}

/// Lists the relationships that other links of the pattern have matched in `row`.
pub(super) fn list_excluded(traversal: &Traversal, row: &Row) -> IndexSet<EntityId> {
    let excluded = traversal.excluded.iter().flat_map(|&slot| row[slot].as_elements());
    excluded.filter_map(|value| Some(value.as_entity()?.get_id())).collect()
}

impl<'a> Execution<'a> {
    pub(super) async fn test_element(
        self,
        filters: &'a [(Slot, Expression)],
        element: &Arc<Entity>,
        row: &mut Row,
    ) -> Result<bool> {
        for (slot, predicate) in filters {
            row[*slot] = Arc::clone(element).into_value();
            if self.test_predicate(predicate, row).await? != Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Streams the edges of each node in `frontier` that pass the filters, with the node's tag.
    pub(super) fn expand_frontier(
        self,
        traversal: &'a Traversal,
        accesses: &'a [KeyAccess],
        frontier: Vec<(usize, Arc<Entity>)>,
        target: Option<Arc<Entity>>,
        row: &'a Row,
    ) -> Items<'a, (usize, Edge)> {
        let decodes_rows = !traversal.relationship_filters.is_empty();
        let selection =
            EdgeSelection { accesses, is_undirected: traversal.hop.is_undirected, decodes_rows };
        let edges = self.flat_map_items(stream_items(frontier), move |(tag, node)| {
            let target = target.clone();
            async move {
                // The accesses of a traversal have no conditions, so they need no row.
                let edges =
                    self.open_edges(selection, node, target.as_ref(), &mut Row::new()).await?;
                Ok(edges.map_ok(move |edge| (tag, edge)).boxed())
            }
        });
        if traversal.relationship_filters.is_empty() && traversal.node_filters.is_empty() {
            return edges;
        }
        self.map_items(edges, move |(tag, edge)| async move {
            let mut row = row.clone();
            let is_accepted =
                self.test_element(&traversal.relationship_filters, &edge.0, &mut row).await?
                    && self.test_element(&traversal.node_filters, &edge.1, &mut row).await?;
            Ok(is_accepted.then_some((tag, edge)))
        })
    }

    /// Returns `row` with a path bound. `relationships` run from the origin to `end`.
    pub(super) fn bind_path(
        self,
        traversal: &Traversal,
        row: &Row,
        mut relationships: Vec<Value>,
        end: &Arc<Entity>,
    ) -> Result<Row> {
        let mut output = row.clone();
        if !traversal.hop.is_target_bound {
            output[traversal.hop.target] = Value::Node(Arc::clone(end));
        }
        if traversal.needs_relationships(self.plan) {
            self.state.scheduler.add_work(relationships.len() / 4);
            if traversal.is_reversed {
                relationships.reverse();
            }
            output[traversal.hop.relationship] = Value::create_list(relationships)?;
            self.state.memory.track_value(&output[traversal.hop.relationship])?;
        }
        Ok(output)
    }

    pub(super) async fn open_traversal(
        self,
        traversal: &'a Traversal,
        mut row: Row,
    ) -> Result<Rows<'a>> {
        let origin = Arc::clone(row[traversal.hop.origin].to_node()?);
        let target = traversal
            .hop
            .is_target_bound
            .then(|| row[traversal.hop.target].to_node().cloned())
            .transpose()?;
        if traversal.min_length > traversal.max_length
            || !self.test_element(&traversal.node_filters, &origin, &mut row).await?
        {
            return Ok(stream_items([]));
        }
        if traversal.shortest.is_some() {
            return Ok(self.find_shortest_paths(traversal, origin, target, row));
        }
        if traversal.visits_nodes_once(self.plan) {
            return Ok(self.find_reachable_nodes(traversal, origin, target, row));
        }
        Ok(self.enumerate_paths(traversal, origin, target, row).map_ok(|(row, _)| row).boxed())
    }

    /// Streams `row` with each path of `traversal` bound, and the length of the path.
    pub(super) fn enumerate_paths(
        self,
        traversal: &'a Traversal,
        origin: Arc<Entity>,
        target: Option<Arc<Entity>>,
        row: Row,
    ) -> impl Stream<Item = Result<(Row, usize)>> + Unpin + Send + 'a {
        let lengths = traversal.min_length..=traversal.max_length;
        let needs_relationships = traversal.needs_relationships(self.plan);
        let paths =
            self.search_paths(traversal, origin, target, row.clone(), lengths, needs_relationships);
        paths.map(move |path| {
            let FoundPath { relationships, end, length } = path?;
            Ok((self.bind_path(traversal, &row, relationships, &end)?, length))
        })
    }

    /// Streams the paths with one of `lengths` that repeat no relationship.
    pub(super) fn search_paths(
        self,
        traversal: &'a Traversal,
        origin: Arc<Entity>,
        target: Option<Arc<Entity>>,
        row: Row,
        lengths: RangeInclusive<usize>,
        needs_relationships: bool,
    ) -> Items<'a, FoundPath> {
        try_fn_stream(move |output| async move {
            let is_target =
                |node: &Entity| target.as_ref().is_none_or(|target| target.is_same(node));
            let excluded = list_excluded(traversal, &row);
            if lengths.contains(&0) && is_target(&origin) {
                let end = Arc::clone(&origin);
                output.emit(FoundPath { relationships: Vec::new(), end, length: 0 }).await;
            }
            let mut reservation = self.state.memory.create_reservation();
            let (mut steps, mut frontier) = (vec![None], vec![(0, origin)]);
            for length in 1..=*lengths.end() {
                if frontier.is_empty() {
                    break;
                }
                let is_last = length == *lengths.end();
                let last_target = target.clone().filter(|_| is_last);
                let mut edges = self.expand_frontier(
                    traversal,
                    &traversal.hop.accesses,
                    std::mem::take(&mut frontier),
                    last_target,
                    &row,
                );
                while let Some((parent, (relationship, node))) = edges.try_next().await? {
                    self.state.scheduler.add_work(length / 16);
                    if !excluded.is_empty() && excluded.contains(&relationship.get_id())
                        || list_steps(&steps, &steps[parent]).any(|it| it.is_same(&relationship))
                    {
                        continue;
                    }
                    if !is_last {
                        reservation.grow(2 * VISIT_BYTES + relationship.key.len())?;
                    }
                    let step = Some((relationship, parent));
                    if lengths.contains(&length) && is_target(&node) {
                        let path = list_steps(&steps, &step).take_while(|_| needs_relationships);
                        let mut relationships: Vec<_> =
                            path.cloned().map(Value::Relationship).collect();
                        relationships.reverse();
                        let end = Arc::clone(&node);
                        output.emit(FoundPath { relationships, end, length }).await;
                    }
                    if !is_last {
                        frontier.push((steps.len(), node));
                        steps.push(step);
                    }
                }
            }
            Ok(())
        })
        .boxed()
    }
}
