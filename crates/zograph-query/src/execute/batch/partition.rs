//! Divides the groups of an aggregation by the hashes of their keys.

use std::hash::{BuildHasher, Hasher};
use std::sync::Arc;

use foldhash::quality::RandomState;

use super::Batch;
use super::kernels::list_rows;
use crate::columnar::{Codebook, ColumnarGraph, Vector};
use crate::plan::Slot;
use crate::value::hash_value;

/// There are at most 16 partitions, since each costs the time of the whole input.
const MAX_BIT_COUNT: u32 = 4;
/// Set in every hash, so that 0 can stand for an unknown one.
const KNOWN_BIT: u8 = 0x80;

/// The groups whose hashes end in the `bit_count` bits of `suffix`.
#[derive(Clone, Copy, Default)]
pub(super) struct Partition {
    bit_count: u32,
    suffix: u8,
}

impl Partition {
    /// Returns its quarters, unless it is too small.
    pub(super) fn divide(self) -> Option<[Self; 4]> {
        let Self { bit_count, suffix } = self;
        let create =
            |bits: u8| Self { bit_count: bit_count + 2, suffix: bits << bit_count | suffix };
        (bit_count < MAX_BIT_COUNT).then(|| [0, 1, 2, 3].map(create))
    }
}

/// The hashes of the values of one key. Equal values have one, whatever their vectors are.
struct Key {
    slot: Slot,
    hasher: RandomState,
    /// The latest dictionary, with the hashes of its strings.
    texts: Option<(Codebook, Vec<u8>)>,
}

pub(super) struct KeyHasher(Vec<Key>);

impl Key {
    fn add_hashes(&mut self, vector: &Vector, graph: &Arc<ColumnarGraph>, sums: &mut [u8]) {
        let Self { hasher, texts, .. } = self;
        let compute_hash = |row: usize| {
            let mut hasher = hasher.build_hasher();
            match vector {
                Vector::Coded(Codebook::Entities(_), ids) => hasher.write_u32(ids[row]),
                other => {
                    // Another batch can have the same entity as an ID.
                    let value = other.get_value(row);
                    let entity = value.as_entity().filter(|it| graph.has_keys(it.table.position));
                    match entity.map(|entity| graph.find_id(entity)) {
                        Some(id) => hasher.write_u32(id),
                        None => hash_value(&value, &mut hasher),
                    }
                }
            }
            hasher.finish() as u8 | KNOWN_BIT
        };
        for (row, sum) in sums.iter_mut().enumerate().filter(|(row, _)| !vector.is_null(*row)) {
            *sum = sum.wrapping_add(match vector {
                Vector::Coded(codebook @ Codebook::Texts(dictionary), codes) => {
                    texts.take_if(|(own, _)| !own.is_same(codebook));
                    let (_, hashes) = texts.get_or_insert_with(|| {
                        (codebook.clone(), vec![0; dictionary.get_length()])
                    });
                    let hash = &mut hashes[codes[row] as usize];
                    if *hash == 0 {
                        *hash = compute_hash(row);
                    }
                    *hash
                }
                _ => compute_hash(row),
            });
        }
    }
}

impl KeyHasher {
    pub(super) fn new(slots: &[Slot]) -> Self {
        Self(
            slots
                .iter()
                .map(|&slot| Key { slot, hasher: RandomState::default(), texts: None })
                .collect(),
        )
    }

    /// Returns the rows of `batch` whose groups are in `partition`.
    pub(super) fn select_rows(
        &mut self,
        batch: Batch,
        graph: &Arc<ColumnarGraph>,
        Partition { bit_count, suffix }: Partition,
    ) -> Batch {
        if bit_count == 0 {
            return batch;
        }
        let mut hashes = vec![0; batch.length];
        self.0
            .iter_mut()
            .for_each(|key| key.add_hashes(batch.get_vector(key.slot), graph, &mut hashes));
        let slots: Vec<_> = batch.vectors.iter().map(|(slot, _)| *slot).collect();
        batch.filter_rows(&list_rows(&hashes, |hash| hash % (1 << bit_count) == suffix), &slots)
    }
}
