//! The ends of variable-length paths, each once, without an enumeration of the paths.
//!
//! A shortest path repeats no relationship, so a breadth-first search of nodes finds the ends of
//! all paths that have no lower bound above 1. `journal/query-scans.md` has the other cases.

use std::sync::Arc;

use async_fn_stream::try_fn_stream;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use indexmap::{IndexMap, IndexSet};

use super::traverse::list_excluded;
use super::{Execution, Items, Row, Rows};
use crate::error::Result;
use crate::plan::Traversal;
use crate::value::{CompactId, Entity, EntityId, Value};

/// The nodes of one level that are turned into entities at a time.
const FRONTIER_CHUNK_LENGTH: usize = 8_192;

/// How the search first reached a node.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    pub(super) distance: u32,
    /// The index of the second node on the path; 0 for the origin.
    subtree: u32,
}

impl Visit {
    pub(super) const ORIGIN: Self = Self { distance: 0, subtree: 0 };

    /// Returns the visit of a neighbor of this node, which has `own_index`. `new_index` is the index
    /// that the neighbor gets if it is new.
    pub(super) fn extend(self, own_index: usize, new_index: usize) -> Self {
        let subtree = if own_index == 0 { new_index as u32 } else { self.subtree };
        Self { distance: self.distance + 1, subtree }
    }

    /// Returns whether this visit, from the node at `parent` to one that has had `earlier`, closes a
    /// cycle through the origin.
    pub(super) fn closes_cycle(
        self,
        parent: usize,
        (index, earlier): (usize, Self),
        is_undirected: bool,
        max_length: usize,
    ) -> bool {
        // Without a direction, a cycle through the origin is a loop at it or joins two subtrees.
        // Its other edges were followed first, so none is followed back.
        match is_undirected {
            false => index == 0,
            true => {
                (parent == 0 || index > 0 && earlier.subtree != self.subtree)
                    && (self.distance + earlier.distance) as usize <= max_length
            }
        }
    }
}

/// One breadth-first search.
struct NodeSearch {
    origin: Arc<Entity>,
    target: Option<Arc<Entity>>,
    excluded: IndexSet<EntityId>,
    includes_empty_path: bool,
    max_length: usize,
}

impl<'a> Execution<'a> {
    /// Returns one copy of `row` for each node at which a path from `origin` ends.
    pub(super) fn find_reachable_nodes(
        self,
        traversal: &'a Traversal,
        origin: Arc<Entity>,
        target: Option<Arc<Entity>>,
        row: Row,
    ) -> Rows<'a> {
        let (min_length, max_length) = (traversal.min_length, traversal.max_length);
        let excluded = list_excluded(traversal, &row);
        let has_other_target = target.as_ref().is_some_and(|target| !target.is_same(&origin));
        if has_other_target && min_length <= 1 && excluded.is_empty() {
            return self.find_shortest_paths(traversal, origin, target, row);
        }
        let max_end_count = if target.is_some() { 1 } else { usize::MAX };
        let includes_empty_path = min_length == 0;
        let search = NodeSearch { origin, target, excluded, includes_empty_path, max_length };
        let ends = match min_length {
            0 | 1 => self.search_nodes(traversal, search, row.clone()),
            _ => self.search_after_prefixes(traversal, search, row.clone()),
        };
        let bind = move |end: Result<_>| self.bind_path(traversal, &row, Vec::new(), &end?);
        ends.take(max_end_count).map(bind).boxed()
    }

    /// Enumerates the paths that are one short of the lower bound, and continues each with a search
    /// that avoids its relationships.
    fn search_after_prefixes(
        self,
        traversal: &'a Traversal,
        search: NodeSearch,
        row: Row,
    ) -> Items<'a, Arc<Entity>> {
        let prefix_length = traversal.min_length - 1;
        let origin = Arc::clone(&search.origin);
        let lengths = prefix_length..=prefix_length;
        let prefixes = self.search_paths(traversal, origin, None, row.clone(), lengths, true);
        let ends = self.flat_map_items(prefixes, move |prefix| {
            let mut excluded = search.excluded.clone();
            let relationships = prefix.relationships.iter().filter_map(Value::as_entity);
            excluded.extend(relationships.map(|relationship| relationship.get_id()));
            let continuation = NodeSearch {
                origin: prefix.end,
                target: search.target.clone(),
                excluded,
                includes_empty_path: false,
                max_length: search.max_length - prefix_length,
            };
            std::future::ready(Ok(self.search_nodes(traversal, continuation, row.clone())))
        });
        let (mut seen, mut reservation) = (IndexSet::new(), self.state.memory.create_reservation());
        let keep_if_new = move |end: Arc<Entity>| {
            let id = CompactId::new(&end);
            let byte_count = id.get_entry_size();
            std::future::ready(match seen.insert(id) {
                true => reservation.grow(byte_count).map(|()| Some(end)),
                false => Ok(None),
            })
        };
        ends.try_filter_map(keep_if_new).boxed()
    }

    fn search_nodes(
        self,
        traversal: &'a Traversal,
        search: NodeSearch,
        row: Row,
    ) -> Items<'a, Arc<Entity>> {
        let NodeSearch { origin, target, excluded, includes_empty_path, max_length } = search;
        try_fn_stream(move |output| async move {
            let is_target =
                |node: &Entity| target.as_ref().is_none_or(|target| target.is_same(node));
            if includes_empty_path && is_target(&origin) {
                output.emit(Arc::clone(&origin)).await;
            }
            let mut needs_cycle = !includes_empty_path && is_target(&origin);
            let mut reservation = self.state.memory.create_reservation();
            let mut visits = IndexMap::from([(CompactId::new(&origin), Visit::ORIGIN)]);
            let mut next_index = 0;
            while let Some(distance) = visits.get_index(next_index).map(|(_, it)| it.distance)
                && (distance as usize) < max_length
            {
                let frontier: Vec<_> = (visits[next_index..].iter().zip(next_index..))
                    .take_while(|((_, visit), _)| visit.distance == distance)
                    .take(FRONTIER_CHUNK_LENGTH.min(self.demand.max(next_index).max(64)))
                    .map(|((id, _), index)| {
                        let table = &self.plan.catalog.tables[id.get_table()];
                        (index, Entity::new(table, Bytes::copy_from_slice(id.get_key()), None))
                    })
                    .collect();
                next_index += frontier.len();
                let is_last_level = distance as usize + 1 == max_length;
                let last_target = target.clone().filter(|_| is_last_level);
                let accesses = &traversal.hop.accesses;
                let mut edges =
                    self.expand_frontier(traversal, accesses, frontier, last_target, &row);
                while let Some((parent, (relationship, node))) = edges.try_next().await? {
                    if !excluded.is_empty() && excluded.contains(&relationship.get_id()) {
                        continue;
                    }
                    let id = CompactId::new(&node);
                    let (byte_count, node_count) = (id.get_entry_size(), visits.len());
                    let visit = visits[parent].extend(parent, node_count);
                    let entry = visits.entry(id);
                    let index = entry.index();
                    let earlier = *entry.or_insert(visit);
                    if index == node_count {
                        reservation.grow(byte_count)?;
                        if is_target(&node) {
                            output.emit(node).await;
                        }
                        continue;
                    }
                    let is_undirected = traversal.hop.is_undirected;
                    let closes_cycle =
                        visit.closes_cycle(parent, (index, earlier), is_undirected, max_length);
                    if closes_cycle && std::mem::take(&mut needs_cycle) {
                        output.emit(Arc::clone(&origin)).await;
                    }
                }
            }
            Ok(())
        })
        .boxed()
    }
}
