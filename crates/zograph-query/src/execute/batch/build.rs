//! What a program computes once, before its operators run.

use std::ops::RangeInclusive;

use futures::TryStreamExt;

use super::BatchExecution;
use super::parallel::create_start;
use super::sides::list_edges;
use crate::error::Result;
use crate::execute::join_table::JoinTable;
use crate::memory::Reservation;
use crate::plan::batch::{Build, BuildKind, Side};

/// The nodes whose edges are read together.
const NODES_PER_STEP: usize = 256;

/// A set of IDs.
#[derive(Default)]
pub(super) struct IdSet(Vec<u64>);

impl IdSet {
    #[inline]
    pub(super) fn contains(&self, id: u32) -> bool {
        self.0.get(id as usize / 64).is_some_and(|bits| bits >> (id % 64) & 1 == 1)
    }

    /// Returns whether `id` is new.
    #[inline]
    pub(super) fn insert(&mut self, id: u32) -> bool {
        let (index, is_new) = (id as usize / 64, !self.contains(id));
        if index >= self.0.len() {
            self.0.resize(index + 1, 0);
        }
        self.0[index] |= 1 << (id % 64);
        is_new
    }

    /// Empties the set, whose elements are `ids`.
    pub(super) fn clear(&mut self, ids: impl Iterator<Item = u32>) {
        ids.for_each(|id| self.0.get_mut(id as usize / 64).into_iter().for_each(|bits| *bits = 0));
    }
}

/// What [`BuildKind`] asks for; the other fields are empty.
pub(super) struct BuildResult {
    pub(super) ids: Vec<u32>,
    /// `None` if the keys cannot be hashed.
    pub(super) table: Option<JoinTable<u32>>,
    pub(super) members: IdSet,
    /// By the ID of a node.
    pub(super) degrees: Vec<u32>,
    reservation: Reservation,
}

impl<'a> BatchExecution<'a> {
    pub(super) async fn run_build(self, build: &'a Build) -> Result<BuildResult> {
        let memory = &self.execution.state.memory;
        let keys = if let BuildKind::Rows(keys) = &build.kind { keys.as_slice() } else { &[] };
        let table = (!keys.is_empty()).then(|| JoinTable::new(keys.len(), memory));
        let (ids, members, degrees) = Default::default();
        let mut result =
            BuildResult { ids, table, members, degrees, reservation: memory.create_reservation() };
        let mut batches = self.run_operators(&build.operators, create_start());
        while let Some(batch) = batches.try_next().await? {
            let ids = batch.get_ids(build.slot);
            result.reservation.grow(2 * size_of_val(&*ids))?;
            result.ids.extend(&*ids);
            let (vectors, _reservation) = self.evaluate_all(keys.iter(), &batch).await?;
            vectors.iter().for_each(|vector| vector.prefetch_texts());
            for (row, &id) in ids.iter().enumerate() {
                let Some(table) = &mut result.table else { break };
                if !table.insert_row(
                    vectors.iter().map(|it| it.get_value(row)),
                    id,
                    size_of::<(u32, Option<u32>)>(),
                )? {
                    result.table = None;
                }
            }
            self.add_rows(batch.length * 16 * keys.len()).await;
        }
        match &build.kind {
            BuildKind::Rows(_) => {}
            BuildKind::Members => result.ids.drain(..).for_each(|id| _ = result.members.insert(id)),
            BuildKind::Degrees(sides) => self.count_member_edges(sides, &mut result).await?,
            BuildKind::Reachable(sides, lengths) => {
                self.find_reachable(sides, lengths, &mut result).await?
            }
        }
        result.reservation.grow(size_of_val(&result.members.0[..]))?;
        Ok(result)
    }

    async fn count_member_edges(self, sides: &[Side], result: &mut BuildResult) -> Result<()> {
        result.reservation.grow(self.graph.node_count * size_of::<u32>())?;
        result.ids.drain(..).for_each(|id| _ = result.members.insert(id));
        result.degrees = vec![0; self.graph.node_count];
        for edges in list_edges(sides, self.graph) {
            for (degrees, first_node) in
                result.degrees.chunks_mut(NODES_PER_STEP).zip((0..).step_by(NODES_PER_STEP))
            {
                let mut edge_count = 0;
                for (degree, node) in degrees.iter_mut().zip(first_node..) {
                    let neighbors =
                        edges.find_range(node).map(|position| edges.get_neighbor(position));
                    edge_count += 1 + neighbors.len();
                    *degree += neighbors
                        .filter(|&it| {
                            result.members.contains(it) && !(edges.skips_loops && it == node)
                        })
                        .count() as u32;
                }
                self.add_rows(edge_count).await;
            }
        }
        Ok(())
    }

    async fn find_reachable(
        self,
        sides: &[Side],
        lengths: &RangeInclusive<usize>,
        result: &mut BuildResult,
    ) -> Result<()> {
        result.reservation.grow(self.graph.node_count * size_of::<u32>())?;
        let (sides, mut frontier) =
            (list_edges(sides, self.graph), std::mem::take(&mut result.ids));
        frontier
            .iter()
            .filter(|_| lengths.contains(&0))
            .for_each(|&id| _ = result.members.insert(id));
        for _ in 0..*lengths.end() {
            let mut next_frontier = Vec::new();
            for nodes in frontier.chunks(NODES_PER_STEP) {
                let mut edge_count = 8 * nodes.len();
                for edges in &sides {
                    let positions =
                        edges.prefetch_ranges(nodes.iter().copied()).into_iter().flatten();
                    let neighbors =
                        positions.inspect(|_| edge_count += 1).map(|it| edges.get_neighbor(it));
                    next_frontier
                        .extend(neighbors.filter(|&neighbor| result.members.insert(neighbor)));
                }
                self.add_rows(edge_count).await;
            }
            if next_frontier.is_empty() {
                break;
            }
            frontier = next_frontier;
        }
        Ok(())
    }
}
