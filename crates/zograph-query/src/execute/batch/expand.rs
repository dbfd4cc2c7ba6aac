//! Steps over one relationship: expansions, their counts and their intersections.

use std::borrow::Cow;
use std::hint::black_box;
use std::ops::Range;

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use smallvec::SmallVec;
use zograph_graph::Direction;

use super::build::BuildResult;
use super::sides::{Edges, list_edges};
use super::{Batch, BatchExecution, Batches, Extension};
use crate::columnar::{ColumnarGraph, NULL_INDEX};
use crate::error::Result;
use crate::plan::batch::{Expansion, Side, WEIGHT};
use crate::plan::{Endpoints, Slot};

/// An expansion of one batch.
struct Expander<'a> {
    sides: SmallVec<[Edges<'a>; 2]>,
    origins: Cow<'a, [u32]>,
    targets: Option<Cow<'a, [u32]>>,
    excluded: Vec<Cow<'a, [u32]>>,
}

/// Some edges of one input row.
struct EdgeRange {
    row: u32,
    side: u32,
    positions: Range<u32>,
}

impl<'a> Expander<'a> {
    fn new(expansion: &Expansion, batch: &'a Batch, graph: &'a ColumnarGraph) -> Self {
        Self {
            sides: list_edges(&expansion.sides, graph),
            origins: batch.get_ids(expansion.origin),
            targets: expansion.is_target_bound.then(|| batch.get_ids(expansion.target)),
            excluded: expansion.excluded.iter().map(|&slot| batch.get_ids(slot)).collect(),
        }
    }

    /// Lists the ranges of each row and side that are not empty. In loops of their own, the cache
    /// misses of the rows overlap.
    fn list_ranges(&self) -> Vec<EdgeRange> {
        let mut ranges = Vec::with_capacity(self.origins.len());
        for (row, &origin) in (0..).zip(&*self.origins) {
            let sides = (0..).zip(&self.sides);
            ranges.extend(sides.map(|(side, edges)| EdgeRange {
                row,
                side,
                positions: edges.find_range(origin),
            }));
        }
        self.prefetch_edges(ranges.iter().map(|range| (range.side as usize, &range.positions)));
        if let Some(targets) = &self.targets {
            for EdgeRange { row, side, positions } in &mut ranges {
                *positions = self.sides[*side as usize]
                    .narrow_range(positions.clone(), targets[*row as usize]);
            }
        }
        ranges.retain(|range| !range.positions.is_empty());
        ranges
    }

    /// Loads `ranges`, each of a side, into the processor's cache.
    fn prefetch_edges<'r>(&self, ranges: impl Iterator<Item = (usize, &'r Range<u32>)>) {
        black_box(ranges.fold(0, |sum, (side, range)| sum ^ self.sides[side].touch_range(range)));
    }

    /// Returns the edge at `position` and its far node, unless the row must not follow it.
    #[inline]
    fn follow_edge(&self, edges: &Edges<'_>, row: u32, position: u32) -> Option<[u32; 2]> {
        let (edge, neighbor) = (edges.get_edge(position), edges.get_neighbor(position));
        let is_skipped = edges.skips_loops && neighbor == self.origins[row as usize];
        (!is_skipped && self.excluded.iter().all(|ids| ids[row as usize] != edge))
            .then_some([edge, neighbor])
    }

    /// Moves up to `max_count` edges from `range` to `output`. The IDs of edges are optional.
    #[inline]
    fn append_edges(
        &self,
        range: &mut EdgeRange,
        max_count: usize,
        needs_edges: bool,
        output: &mut Extension<2>,
    ) {
        let (edges, row) = (&self.sides[range.side as usize], range.row);
        let positions = range.positions.start
            ..range.positions.start + range.positions.len().min(max_count) as u32;
        range.positions.start = positions.end;
        if edges.skips_loops || !self.excluded.is_empty() {
            return positions
                .filter_map(|it| self.follow_edge(edges, row, it))
                .for_each(|ids| output.push(row, ids));
        }
        output.rows.extend(std::iter::repeat_n(row, positions.len()));
        if needs_edges {
            output.ids[0].extend(positions.clone().map(|position| edges.get_edge(position)));
        }
        edges.append_neighbors(positions, &mut output.ids[1]);
    }

    fn count_edges(&self) -> Vec<i64> {
        let mut counts = vec![0; self.origins.len()];
        for (side, edges) in self.sides.iter().enumerate() {
            let mut ranges: Vec<_> =
                self.origins.iter().map(|&origin| edges.find_range(origin)).collect();
            if self.targets.is_some() || edges.skips_loops {
                self.prefetch_edges(ranges.iter().map(|range| (side, range)));
            }
            for (range, &target) in
                ranges.iter_mut().zip(self.targets.as_deref().unwrap_or_default())
            {
                *range = edges.narrow_range(range.clone(), target);
            }
            counts.iter_mut().zip(&ranges).for_each(|(count, range)| *count += range.len() as i64);
            for row in (0..counts.len()).filter(|_| edges.skips_loops) {
                counts[row] -=
                    edges.narrow_range(ranges[row].clone(), self.origins[row]).len() as i64;
            }
            for excluded in &self.excluded {
                for (row, (range, &edge)) in ranges.iter().zip(&**excluded).enumerate() {
                    let target = self.targets.as_ref().map(|targets| targets[row]);
                    counts[row] -=
                        i64::from(edges.contains_edge(self.origins[row], range, target, edge));
                }
            }
        }
        counts
    }
}

/// The intersection of two expansions of one batch.
struct Intersector<'a> {
    first: Expander<'a>,
    second: Expander<'a>,
    excludes_first: bool,
    /// For each row, the range of each side of the second expansion.
    second_ranges: Vec<Range<u32>>,
}

impl Intersector<'_> {
    /// Consumes `range` of the first expansion until `output` has `max_count` rows. Each list skips
    /// to the next neighbor of the other, so the cost follows the shorter one. Returns the steps.
    fn append_matches(
        &self,
        range: &mut EdgeRange,
        max_count: usize,
        output: &mut Extension<3>,
    ) -> usize {
        let (edges, row, side_count) =
            (&self.first.sides[range.side as usize], range.row, self.second.sides.len());
        let mut cursors = SmallVec::<[Range<u32>; 2]>::from(
            &self.second_ranges[row as usize * side_count..][..side_count],
        );
        let mut step_count = 0;
        while !range.positions.is_empty() && output.rows.len() < max_count {
            let (position, mut next_node) = (range.positions.start, NULL_INDEX);
            let node = edges.get_neighbor(position);
            for (other, cursor) in self.second.sides.iter().zip(&mut cursors) {
                cursor.start = other.seek_neighbor(cursor.clone(), node);
                if let Some(own_position) = cursor.clone().next() {
                    next_node = next_node.min(other.get_neighbor(own_position));
                }
            }
            step_count += 1;
            if next_node != node {
                range.positions.start = edges.seek_neighbor(range.positions.clone(), next_node);
                continue;
            }
            range.positions.start += 1;
            let Some([first_edge, _]) = self.first.follow_edge(edges, row, position) else {
                continue;
            };
            for (other, cursor) in self.second.sides.iter().zip(&cursors) {
                let matches = cursor.clone().take_while(|&it| other.get_neighbor(it) == node);
                for [edge, _] in matches.filter_map(|it| self.second.follow_edge(other, row, it)) {
                    if !self.excludes_first || edge != first_edge {
                        output.push(row, [first_edge, edge, node]);
                    }
                }
            }
        }
        step_count
    }
}

impl<'a> BatchExecution<'a> {
    pub(super) fn expand_nodes(
        self,
        mut input: Batches<'a>,
        expansion: &'a Expansion,
        live: &'a [Slot],
    ) -> Batches<'a> {
        let (max_count, needs_edges) =
            (self.run.batch_row_count, live.contains(&expansion.relationship));
        try_fn_stream(move |output| async move {
            let mut extension = Extension::new([expansion.relationship, expansion.target]);
            while let Some(batch) = input.try_next().await? {
                let (expander, is_open) =
                    (Expander::new(expansion, &batch, self.graph), self.select_open_rows(&batch));
                let mut ranges = expander.list_ranges().into_iter().peekable();
                while ranges.peek().is_some() {
                    while extension.rows.len() < max_count
                        && let Some(range) = ranges.peek_mut()
                    {
                        if is_open(range.row) {
                            expander.append_edges(
                                range,
                                max_count - extension.rows.len(),
                                needs_edges,
                                &mut extension,
                            );
                        }
                        ranges.next_if(|range| range.positions.is_empty() || !is_open(range.row));
                    }
                    if let Some(expanded) =
                        extension.take_batch(&batch, live, self.graph).into_option()
                    {
                        output.emit(expanded).await;
                    }
                }
                self.add_rows(2 * batch.length).await;
            }
            Ok(())
        })
        .boxed()
    }

    /// Returns the rows that `expansion` gives for each row of `batch`.
    pub(super) fn count_edges(self, batch: &Batch, expansion: &Expansion) -> Vec<i64> {
        self.execution.state.scheduler.add_work(batch.length / 16);
        Expander::new(expansion, batch, self.graph).count_edges()
    }

    fn count_edges_to_members(
        self,
        batch: &Batch,
        expansion: &Expansion,
        build: &BuildResult,
    ) -> Vec<i64> {
        self.execution
            .state
            .scheduler
            .add_work(batch.length * (1 + 8 * expansion.excluded.len()) / 16);
        let Expander { sides, origins, excluded, .. } = Expander::new(expansion, batch, self.graph);
        let count = |(row, &origin): (usize, &u32)| {
            let is_counted = |(ids, (edges, side)): &(&Cow<'_, [u32]>, (&Edges<'_>, &Side))| {
                edges.contains_edge(origin, &edges.find_range(origin), None, ids[row]) && {
                    let ends = self.graph.find_endpoints(side.table, ids[row], origin);
                    build.members.contains(ends[usize::from(side.direction == Direction::Outgoing)])
                }
            };
            let excluded_count = excluded
                .iter()
                .cartesian_product(sides.iter().zip(&expansion.sides))
                .filter(is_counted)
                .count();
            i64::from(build.degrees.get(origin as usize).copied().unwrap_or(0))
                - excluded_count as i64
        };
        origins.iter().enumerate().map(count).collect()
    }

    pub(super) fn weight_by_degree(
        self,
        batch: &Batch,
        expansion: &Expansion,
        build: Option<usize>,
        live: &[Slot],
    ) -> Result<Batch> {
        let mut counts = match build {
            Some(build) => self.count_edges_to_members(batch, expansion, self.run.get_build(build)),
            None => self.count_edges(batch, expansion),
        };
        if live == [WEIGHT] {
            let mut weighted = batch.clone().keep_slots(live);
            weighted.multiply_weights(counts)?;
            return super::group::collapse_rows(weighted, live);
        }
        let rows = super::kernels::list_rows(&counts, |&count| count > 0);
        let mut weighted = batch.filter_rows(&rows, live);
        counts = rows.iter().map(|&row| counts[row as usize]).collect();
        weighted.multiply_weights(counts)?;
        Ok(weighted)
    }

    pub(super) fn intersect_neighbors(
        self,
        mut input: Batches<'a>,
        [first, second]: &'a [Expansion; 2],
        live: &'a [Slot],
    ) -> Batches<'a> {
        let max_count = self.run.batch_row_count;
        try_fn_stream(move |output| async move {
            let mut extension =
                Extension::new([first.relationship, second.relationship, first.target]);
            while let Some(batch) = input.try_next().await? {
                let [first_expander, other] =
                    [first, second].map(|it| Expander::new(it, &batch, self.graph));
                let second_ranges: Vec<_> = other
                    .origins
                    .iter()
                    .flat_map(|&origin| other.sides.iter().map(move |it| it.find_range(origin)))
                    .collect();
                other.prefetch_edges((0..other.sides.len()).cycle().zip(&second_ranges));
                let excludes_first = second.excluded.contains(&first.relationship);
                let intersector = Intersector {
                    first: first_expander,
                    second: other,
                    excludes_first,
                    second_ranges,
                };
                let (mut ranges, is_open) = (
                    intersector.first.list_ranges().into_iter().peekable(),
                    self.select_open_rows(&batch),
                );
                while ranges.peek().is_some() {
                    let mut step_count = 0;
                    while extension.rows.len() < max_count
                        && step_count < 16 * max_count
                        && let Some(range) = ranges.peek_mut()
                    {
                        if is_open(range.row) {
                            step_count +=
                                intersector.append_matches(range, max_count, &mut extension);
                        }
                        ranges.next_if(|range| range.positions.is_empty() || !is_open(range.row));
                    }
                    if let Some(matches) =
                        extension.take_batch(&batch, live, self.graph).into_option()
                    {
                        output.emit(matches).await;
                    }
                    self.add_rows(4 * step_count).await;
                }
            }
            Ok(())
        })
        .boxed()
    }

    /// Returns a row for each way in which a bound relationship matches the link.
    pub(super) fn bind_endpoints(
        self,
        batch: &Batch,
        endpoints: &Endpoints,
        live: &[Slot],
    ) -> Batch {
        let [left_slot, right_slot] = endpoints.nodes.map(|(slot, _)| slot);
        let bound_nodes =
            endpoints.nodes.map(|(slot, is_bound)| is_bound.then(|| batch.get_ids(slot)));
        let (mut extension, mut hint) = (Extension::new([left_slot, right_slot]), 0);
        for (row, &id) in (0..).zip(&*batch.get_ids(endpoints.relationship)) {
            let Some(&table) =
                endpoints.tables.iter().find(|&&table| self.graph.get_ids(table).contains(&id))
            else {
                continue;
            };
            let [source, target] = self.graph.find_endpoints(table, id, hint);
            let forward =
                (endpoints.direction != Some(Direction::Incoming)).then_some([source, target]);
            let backward =
                (endpoints.direction != Some(Direction::Outgoing)).then_some([target, source]);
            for nodes in forward.into_iter().chain(backward.filter(|_| backward != forward)) {
                let is_match = |side: usize| {
                    bound_nodes[side].as_ref().is_none_or(|ids| ids[row as usize] == nodes[side])
                };
                if is_match(0) && is_match(1) && (left_slot != right_slot || source == target) {
                    extension.push(row, nodes);
                }
            }
            hint = source;
        }
        extension.take_batch(batch, live, self.graph)
    }
}
