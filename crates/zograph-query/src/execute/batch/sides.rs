//! The edges of nodes, by their IDs.

use std::hint::black_box;
use std::ops::Range;

use smallvec::SmallVec;
use zograph_graph::Direction;

use crate::columnar::{Adjacency, ColumnarGraph};
use crate::plan::batch::Side;

/// The edges of one table in one direction. An edge has a position in them.
pub(super) struct Edges<'a> {
    adjacency: &'a Adjacency,
    outgoing: &'a Adjacency,
    is_outgoing: bool,
    first_origin: u32,
    first_neighbor: u32,
    first_edge: u32,
    pub(super) skips_loops: bool,
}

pub(super) fn list_edges<'a>(sides: &[Side], graph: &'a ColumnarGraph) -> SmallVec<[Edges<'a>; 2]> {
    let create = |&Side { table, direction, skips_loops }: &Side| {
        let schema = &graph.catalog.tables[table];
        Edges {
            adjacency: graph.get_adjacency(table, direction),
            outgoing: graph.get_adjacency(table, Direction::Outgoing),
            is_outgoing: direction == Direction::Outgoing,
            first_origin: graph.get_ids(schema.get_origin(direction)).start,
            first_neighbor: graph.get_ids(schema.get_neighbor(direction)).start,
            first_edge: graph.get_ids(table).start,
            skips_loops: skips_loops && graph.get_adjacency(table, Direction::Outgoing).has_loops,
        }
    };
    sides.iter().map(create).collect()
}

impl Edges<'_> {
    /// Returns the positions of the edges of `origin`; none if it is null or in another table.
    #[inline]
    pub(super) fn find_range(&self, origin: u32) -> Range<u32> {
        self.adjacency.get_range(origin.wrapping_sub(self.first_origin))
    }

    #[inline]
    pub(super) fn get_neighbor(&self, position: u32) -> u32 {
        self.first_neighbor + self.adjacency.neighbors[position as usize]
    }

    #[inline]
    pub(super) fn get_edge(&self, position: u32) -> u32 {
        self.first_edge
            + if self.is_outgoing { position } else { self.adjacency.edges[position as usize] }
    }

    /// Reads the first and the last neighbor in `range`, without a branch that waits for them.
    #[inline]
    pub(super) fn touch_range(&self, range: &Range<u32>) -> u32 {
        let read =
            |position: u32| self.adjacency.neighbors.get(position as usize).copied().unwrap_or(0);
        read(range.start) ^ read(range.end.wrapping_sub(1))
    }

    /// Returns the ranges of `origins`, and loads them into the processor's cache, all at once.
    pub(super) fn prefetch_ranges(&self, origins: impl Iterator<Item = u32>) -> Vec<Range<u32>> {
        let ranges: Vec<_> = origins.map(|origin| self.find_range(origin)).collect();
        black_box(ranges.iter().fold(0, |sum, range| sum ^ self.touch_range(range)));
        ranges
    }

    #[inline]
    pub(super) fn append_neighbors(&self, range: Range<u32>, ids: &mut Vec<u32>) {
        let neighbors = &self.adjacency.neighbors[range.start as usize..range.end as usize];
        ids.extend(neighbors.iter().map(|neighbor| self.first_neighbor + neighbor));
    }

    /// Returns the first position in `range` whose neighbor is at least `node`. The steps double, so
    /// the cost is logarithmic in the distance from the start.
    #[inline]
    pub(super) fn seek_neighbor(&self, range: Range<u32>, node: u32) -> u32 {
        let neighbors = &self.adjacency.neighbors[range.start as usize..range.end as usize];
        let (index, mut start, mut step) = (node.saturating_sub(self.first_neighbor), 0, 8);
        while neighbors.get(start + step).is_some_and(|&neighbor| neighbor < index) {
            (start, step) = (start + step, 2 * step);
        }
        let candidates = &neighbors[start..neighbors.len().min(start + step)];
        range.start + (start + candidates.partition_point(|&neighbor| neighbor < index)) as u32
    }

    /// Narrows `range`, which is of one origin, to the edges that lead to `target`.
    #[inline]
    pub(super) fn narrow_range(&self, range: Range<u32>, target: u32) -> Range<u32> {
        let start = self.seek_neighbor(range.clone(), target);
        match start < range.end && self.get_neighbor(start) == target {
            true => start..self.seek_neighbor(start..range.end, target + 1),
            false => start..start,
        }
    }

    /// Returns whether `edge` is among those in `range`, which is of `origin`, and is not skipped.
    #[inline]
    pub(super) fn contains_edge(
        &self,
        origin: u32,
        range: &Range<u32>,
        target: Option<u32>,
        edge: u32,
    ) -> bool {
        let (origin, index) =
            (origin.wrapping_sub(self.first_origin), edge.wrapping_sub(self.first_edge));
        let leaves = |source: u32| self.outgoing.get_range(source).contains(&index);
        let enters = |target: u32| self.outgoing.neighbors.get(index as usize) == Some(&target);
        let is_in_range = match self.is_outgoing {
            true => range.contains(&index),
            false => {
                enters(origin)
                    && target.is_none_or(|it| leaves(it.wrapping_sub(self.first_neighbor)))
            }
        };
        is_in_range && !(self.skips_loops && leaves(origin) && enters(origin))
    }
}
