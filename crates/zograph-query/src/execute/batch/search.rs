//! Variable-length paths over adjacency lists, in the order of the executor of single rows.

use std::sync::Arc;

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};
use smallvec::SmallVec;

use super::build::IdSet;
use super::sides::{Edges, list_edges};
use super::{Batch, BatchExecution, Batches, Extension};
use crate::columnar::{ColumnarGraph, NULL_INDEX, Vector};
use crate::error::Result;
use crate::execute::reach::Visit;
use crate::plan::Slot;
use crate::plan::batch::{Search, SearchMode, get_length_slot};
use crate::value::Value;

/// The edges that are followed between two checks of the time slice and the memory.
const EDGES_PER_STEP: usize = 8_192;
const PREFETCHED_PATH_COUNT: usize = 32;
/// In `EXISTS`, the paths of one input row after which its first matches are tested.
const FIRST_TESTED_PATH_COUNT: usize = 8;

/// A path from the origin.
#[derive(Clone, Copy)]
struct Path {
    end: u32,
    last_edge: u32,
    /// The index of the path without the last edge.
    parent: u32,
    visit: Visit,
}

/// The searches of one operator, one input row after another.
struct Searcher<'a> {
    search: &'a Search,
    sides: SmallVec<[Edges<'a>; 2]>,
    /// The relationships, and the nodes, that a path may have.
    filters: [Option<&'a IdSet>; 2],
    /// The paths that can be extended, shortest first.
    paths: Vec<Path>,
    /// The first of them that is not yet extended.
    next_index: usize,
    /// Unless all paths are needed: their ends.
    visited: IdSet,
    /// For a cycle without a direction: by the ID of a visited node, the index of its path.
    indexes: Vec<u32>,
    /// Whether anything reads the IDs of edges, which can cost a cache miss each.
    needs_edges: bool,
    has_found_target: bool,
    target: Option<u32>,
    excluded: SmallVec<[u32; 2]>,
    needs_cycle: bool,
    /// The results that are not yet in a batch.
    found: Vec<Path>,
}

impl Searcher<'_> {
    fn is_allowed(&self, filter: usize, id: u32) -> bool {
        self.filters[filter].is_none_or(|allowed| allowed.contains(id))
    }

    fn is_target(&self, node: u32) -> bool {
        self.target.is_none_or(|target| target == node)
    }

    fn start_search(&mut self, origin: u32) {
        let Search { mode, min_length, max_length, .. } = *self.search;
        if mode != SearchMode::SharedEnds {
            self.visited.clear(self.paths.iter().map(|path| path.end));
        }
        self.paths.clear();
        self.next_index = 0;
        if origin == NULL_INDEX
            || min_length > max_length
            || !self.is_allowed(1, origin)
            || self.visited.contains(origin)
        {
            return;
        }
        let path = Path { end: origin, last_edge: NULL_INDEX, parent: 0, visit: Visit::ORIGIN };
        self.paths.push(path);
        // A shared search marks only the nodes that it has returned.
        if mode != SearchMode::Paths && (mode != SearchMode::SharedEnds || min_length == 0) {
            self.mark_visited(origin, 0);
        }
        self.needs_cycle = mode == SearchMode::Ends && min_length > 0 && self.is_target(origin);
        self.has_found_target = false;
        if min_length == 0 {
            self.add_result(path);
        }
    }

    fn mark_visited(&mut self, node: u32, index: usize) {
        self.visited.insert(node);
        if let Some(own_index) = self.indexes.get_mut(node as usize) {
            *own_index = index as u32;
        }
    }

    fn add_result(&mut self, path: Path) {
        if self.is_target(path.end) {
            self.has_found_target = self.search.mode != SearchMode::Paths && self.target.is_some();
            self.found.push(path);
        }
    }

    /// Loads the edges of the next paths into the processor's cache, all at once.
    fn prefetch_edges(&self) {
        let paths = &self.paths
            [self.next_index..self.paths.len().min(self.next_index + PREFETCHED_PATH_COUNT)];
        self.sides
            .iter()
            .for_each(|edges| _ = edges.prefetch_ranges(paths.iter().map(|path| path.end)));
    }

    fn is_finished(&self) -> bool {
        self.has_found_target
            || self
                .paths
                .get(self.next_index)
                .is_none_or(|path| path.visit.distance as usize >= self.search.max_length)
    }

    /// Lists the edges of `path`, last first.
    fn list_edges(&self, path: Path) -> impl Iterator<Item = u32> {
        let paths =
            std::iter::successors(Some(path), |path| Some(self.paths[path.parent as usize]));
        paths.take(path.visit.distance as usize).map(|path| path.last_edge)
    }

    /// Extends the next path by each edge of its end, and returns the work in edges.
    fn extend_path(&mut self) -> usize {
        let (index, Search { mode, min_length, max_length, is_undirected, .. }) =
            (self.next_index, self.search);
        let (parent, mut edge_count) = (self.paths[index], 8);
        let length = parent.visit.distance as usize + 1;
        if index % PREFETCHED_PATH_COUNT == 1 {
            self.prefetch_edges();
        }
        self.next_index += 1;
        for side in 0..self.sides.len() {
            let mut range = self.sides[side].find_range(parent.end);
            if let Some(target) = self.target.filter(|_| length == *max_length) {
                range = self.sides[side].narrow_range(range, target);
            }
            edge_count += range.len() * if *mode == SearchMode::Paths { length } else { 1 };
            for position in range {
                let edges = &self.sides[side];
                let node = edges.get_neighbor(position);
                let is_new = !self.visited.contains(node);
                // Only an edge to the origin can close a cycle that has a direction.
                if !(is_new || self.needs_cycle && (*is_undirected || node == self.paths[0].end)) {
                    continue;
                }
                let edge = if self.needs_edges { edges.get_edge(position) } else { NULL_INDEX };
                if edges.skips_loops && node == parent.end
                    || self.excluded.contains(&edge)
                    || !self.is_allowed(0, edge)
                    || !self.is_allowed(1, node)
                {
                    continue;
                }
                let visit = parent.visit.extend(index, self.paths.len());
                let path = Path { end: node, last_edge: edge, parent: index as u32, visit };
                if *mode == SearchMode::Paths {
                    if self.list_edges(parent).any(|other| other == edge) {
                        continue;
                    }
                    self.paths.extend((length < *max_length).then_some(path));
                } else if is_new {
                    self.mark_visited(node, self.paths.len());
                    self.paths.push(path);
                } else {
                    let other = self.indexes.get(node as usize).map_or(0, |&index| index as usize);
                    if visit.closes_cycle(
                        index,
                        (other, self.paths[other].visit),
                        *is_undirected,
                        *max_length,
                    ) {
                        self.needs_cycle = false;
                        self.add_result(Path { end: self.paths[0].end, ..path });
                    }
                    continue;
                }
                if length >= *min_length {
                    self.add_result(path);
                }
            }
        }
        edge_count
    }

    fn create_list(&self, path: Path, graph: &Arc<ColumnarGraph>) -> Result<Value> {
        let mut relationships: Vec<_> =
            self.list_edges(path).map(|id| graph.create_entity(id).into_value()).collect();
        if !self.search.is_reversed {
            relationships.reverse();
        }
        Value::create_list(relationships)
    }
}

/// The results of searches that are not yet in a batch.
struct Results {
    ends: Extension<1>,
    lengths: Vec<i64>,
    lists: Vec<Value>,
}

impl<'a> BatchExecution<'a> {
    fn take_results(
        self,
        results: &mut Results,
        input: &Batch,
        search: &Search,
        live: &[Slot],
    ) -> Batch {
        let (mut batch, slot) =
            (results.ends.take_batch(input, live, self.graph), search.expansion.relationship);
        batch.set_vector(
            get_length_slot(slot),
            Vector::from_integers(std::mem::take(&mut results.lengths)),
        );
        batch.set_vector(slot, Vector::Values(std::mem::take(&mut results.lists)));
        batch.keep_slots(live)
    }

    pub(super) fn search_paths(
        self,
        mut input: Batches<'a>,
        search: &'a Search,
        live: &'a [Slot],
    ) -> Batches<'a> {
        let (expansion, state, max_count) =
            (&search.expansion, self.execution.state, self.run.batch_row_count);
        let needs_lists = live.contains(&expansion.relationship);
        try_fn_stream(move |output| async move {
            let mut reservation = state.memory.create_reservation();
            let node_count =
                if search.mode == SearchMode::Paths { 0 } else { self.graph.node_count };
            let index_count = if search.mode == SearchMode::Ends && search.is_undirected {
                node_count
            } else {
                0
            };
            reservation.grow(node_count / 8 + index_count * size_of::<u32>())?;
            self.add_rows(index_count / 16).await;
            let mut searcher = Searcher {
                search,
                sides: list_edges(&expansion.sides, self.graph),
                filters: search.filters.map(|build| Some(&self.run.get_build(build?).members)),
                paths: Vec::new(),
                next_index: 0,
                visited: IdSet::default(),
                indexes: vec![0; index_count],
                needs_edges: needs_lists
                    || search.mode == SearchMode::Paths
                    || search.filters[0].is_some()
                    || !expansion.excluded.is_empty(),
                has_found_target: false,
                target: None,
                excluded: SmallVec::new(),
                needs_cycle: false,
                found: Vec::new(),
            };
            let mut results = Results {
                ends: Extension::new([expansion.target]),
                lengths: Vec::new(),
                lists: Vec::new(),
            };
            let (mut path_reservation, mut list_reservation) =
                (state.memory.create_reservation(), state.memory.create_reservation());
            while let Some(batch) = input.try_next().await? {
                let is_open = self.select_open_rows(&batch);
                let targets = expansion.is_target_bound.then(|| batch.get_ids(expansion.target));
                let excluded: Vec<_> =
                    expansion.excluded.iter().map(|&slot| batch.get_ids(slot)).collect();
                for (row, &origin) in (0..).zip(&*batch.get_ids(expansion.origin)) {
                    searcher.target = targets.as_ref().map(|ids| ids[row as usize]);
                    searcher.excluded = excluded.iter().map(|ids| ids[row as usize]).collect();
                    searcher.start_search(origin);
                    let is_in_exists = !self.satisfied.is_empty();
                    let mut demand = if is_in_exists { FIRST_TESTED_PATH_COUNT } else { max_count };
                    while is_open(row) && !(searcher.found.is_empty() && searcher.is_finished()) {
                        let mut edge_count = 0;
                        while searcher.found.len() < demand
                            && edge_count < EDGES_PER_STEP
                            && !searcher.is_finished()
                        {
                            edge_count += searcher.extend_path();
                        }
                        path_reservation.resize(
                            (searcher.paths.capacity() + searcher.found.capacity())
                                * size_of::<Path>(),
                        )?;
                        for index in 0..searcher.found.len() {
                            let path = searcher.found[index];
                            results.ends.push(row, [path.end]);
                            results.lengths.push(path.visit.distance.into());
                            if needs_lists {
                                let list = searcher.create_list(path, self.graph)?;
                                list_reservation.grow(state.memory.track_value(&list)?)?;
                                results.lists.push(list);
                                state
                                    .scheduler
                                    .add_work_and_yield(4 * path.visit.distance as usize)
                                    .await;
                            }
                            if results.lengths.len() == max_count {
                                output
                                    .emit(self.take_results(&mut results, &batch, search, live))
                                    .await;
                                list_reservation.resize(0)?;
                            }
                        }
                        searcher.found.clear();
                        if is_in_exists && !searcher.is_finished() && !results.lengths.is_empty() {
                            output
                                .emit(self.take_results(&mut results, &batch, search, live))
                                .await;
                            list_reservation.resize(0)?;
                            demand = max_count.min(2 * demand);
                        }
                        state.scheduler.add_work_and_yield(edge_count / 16).await;
                    }
                    searcher.found.clear();
                }
                if let Some(last) =
                    self.take_results(&mut results, &batch, search, live).into_option()
                {
                    output.emit(last).await;
                }
            }
            Ok(())
        })
        .boxed()
    }
}
