//! The edges of each node, in compressed sparse row form. Indexes count the rows of one table.

use std::ops::Range;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

/// The edges of one table in one direction, in the order of that direction's tree.
#[derive(Default)]
pub(crate) struct Adjacency {
    /// The start of each origin's edges in `neighbors`, and the end of the last.
    offsets: Vec<u32>,
    pub(crate) neighbors: Vec<u32>,
    /// The index of each edge in primary key order; empty for the outgoing direction, which has
    /// that order.
    pub(crate) edges: Vec<u32>,
    /// Of the outgoing direction: the sums of the squared degrees of the sources and of the targets.
    pub(crate) squared_degrees: [f64; 2],
    /// Of the outgoing direction: whether the ends of some edge have the same index.
    pub(crate) has_loops: bool,
}

impl Adjacency {
    /// Starts the outgoing direction. [`Self::append_edges`] fills it, and [`Self::finish`] ends it.
    pub(super) fn with_capacity(origin_count: usize, edge_count: usize) -> Self {
        let (offsets, neighbors) = (vec![0; origin_count + 1], Vec::with_capacity(edge_count));
        Self { offsets, neighbors, ..Self::default() }
    }

    pub(super) fn append_edges(&mut self, origins: &[u32], neighbors: &[u32]) {
        origins.iter().for_each(|&origin| self.offsets[origin as usize + 1] += 1);
        self.has_loops |=
            origins.iter().zip(neighbors).any(|(origin, neighbor)| origin == neighbor);
        self.neighbors.extend(neighbors);
    }

    pub(super) fn finish(mut self, target_count: usize) -> Self {
        let mut in_degrees = vec![0; target_count];
        self.neighbors.iter().for_each(|&target| in_degrees[target as usize] += 1);
        let sum_squares =
            |degrees: &Vec<u32>| degrees.iter().map(|&it| f64::from(it).powi(2)).sum();
        self.squared_degrees = [&self.offsets, &in_degrees].map(sum_squares);
        self.neighbors.shrink_to_fit();
        self.sum_degrees()
    }

    /// Converts the degrees in `offsets` to their running sum.
    fn sum_degrees(mut self) -> Self {
        self.offsets.iter_mut().fold(0, |sum, offset| {
            *offset += sum;
            *offset
        });
        self
    }

    /// Returns the incoming direction of the outgoing one, by a stable counting sort.
    pub(super) fn reverse_edges(&self, target_count: usize) -> Self {
        let mut reversed = Self::with_capacity(target_count, 0);
        reversed.append_edges(&self.neighbors, &[]);
        let mut reversed = reversed.sum_degrees();
        let mut next_indexes = reversed.offsets.clone();
        let edge_count = self.neighbors.len();
        (reversed.neighbors, reversed.edges) = (vec![0; edge_count], vec![0; edge_count]);
        for source in 0..self.offsets.len() as u32 - 1 {
            for edge in self.get_range(source) {
                let index = &mut next_indexes[self.neighbors[edge as usize] as usize];
                reversed.neighbors[*index as usize] = source;
                reversed.edges[*index as usize] = edge;
                *index += 1;
            }
        }
        reversed
    }

    /// Returns the positions of the edges of `origin`; none if it is out of bounds.
    #[inline]
    pub(crate) fn get_range(&self, origin: u32) -> Range<u32> {
        match self.offsets.get(origin as usize..origin as usize + 2) {
            Some(&[start, end]) => start..end,
            _ => 0..0,
        }
    }

    /// Returns the origin of the edge at `position`, without a search if it is `hint` or the next.
    #[inline]
    pub(crate) fn find_origin(&self, position: u32, hint: u32) -> u32 {
        let is_origin = |origin: &u32| self.get_range(*origin).contains(&position);
        (hint..hint + 2)
            .find(is_origin)
            .unwrap_or_else(|| self.offsets.partition_point(|&it| it <= position) as u32 - 1)
    }

    pub(super) fn estimate_bytes(origin_count: usize, edge_count: usize) -> usize {
        size_of::<u32>() * (origin_count + edge_count)
    }
}

/// Finds the index of a node by the hash of its key. No two nodes have the same hash, and the ends
/// of every edge exist, so no key has to be compared.
pub(super) struct KeyIndex(HashTable<([u32; 2], u32)>);

fn split_hash(hash: u64) -> [u32; 2] {
    [hash as u32, (hash >> 32) as u32]
}

fn join_hash(&([low, high], _): &([u32; 2], u32)) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

impl KeyIndex {
    pub(super) fn with_capacity(node_count: usize) -> Self {
        Self(HashTable::with_capacity(node_count))
    }

    pub(super) fn estimate_bytes(node_count: usize) -> usize {
        (node_count * 8 / 7).next_power_of_two() * (size_of::<([u32; 2], u32)>() + 1)
    }

    /// Adds the next node. Returns false if another has the same `hash`.
    pub(super) fn push(&mut self, hash: u64) -> bool {
        let index = self.0.len() as u32;
        let entry = self.0.entry(hash, |it| it.0 == split_hash(hash), join_hash);
        let Entry::Vacant(entry) = entry else { return false };
        entry.insert((split_hash(hash), index));
        true
    }

    #[inline]
    pub(super) fn find_node(&self, hash: u64) -> Option<u32> {
        self.0.find(hash, |it| it.0 == split_hash(hash)).map(|it| it.1)
    }
}
