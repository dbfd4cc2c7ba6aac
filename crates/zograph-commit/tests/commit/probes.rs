//! Probes of a transaction that has read very many ranges.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zograph_commit::{Snapshot, Transaction};
use zograph_store::{Runtime, Store};
use zograph_table::{KeyRange, TableStore, TreeId};

use crate::cluster::COUNTER_TREE;

#[tokio::test]
async fn probes_between_writes_answer_like_a_set_and_depend_on_their_ranges() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut snapshot =
        Snapshot::empty(TableStore::new(Store::in_memory(Runtime::seeded(1)), 1 << 20));
    let mut model = BTreeSet::new();
    for _ in 0..8 {
        let (mut transaction, mut empty_prefixes) = (Transaction::new(snapshot), BTreeSet::new());
        while !transaction.has_many_ranges() {
            transaction.watch_tree(TreeId(COUNTER_TREE.0 + 1));
        }
        for _ in 0..3_000 {
            let key = Bytes::from(vec![random.random(), random.random_range(0..2u8)]);
            match random.random_range(0..20) {
                0 => {
                    transaction.put(COUNTER_TREE, key.clone(), Bytes::new());
                    model.insert(key);
                }
                1..6 => {
                    transaction.delete(COUNTER_TREE, key.clone());
                    model.remove(&key);
                }
                _ => {
                    let range = KeyRange::with_prefix(&key[..1]);
                    let expected = model.iter().any(|key| range.contains(key));
                    let has_row = transaction.probe_range(COUNTER_TREE, &range).await.unwrap();
                    assert_eq!(has_row, expected);
                    empty_prefixes.extend((!has_row).then_some(key[0]));
                }
            }
        }
        let reads = transaction.take_read_ranges(usize::MAX);
        for key in empty_prefixes.into_iter().flat_map(|it| [vec![it], vec![it, u8::MAX]]) {
            assert!(reads.iter().any(|(tree, it)| *tree == COUNTER_TREE && it.contains(&key)));
        }
        snapshot = transaction.into_test_snapshot();
    }
}
