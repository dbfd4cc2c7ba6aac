use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zograph_commit::{Snapshot, Transaction};
use zograph_store::{Runtime, Store};
use zograph_table::{KeyRange, TableStore};

use crate::cluster::COUNTER_TREE;

#[tokio::test]
async fn scans_merge_own_writes_like_a_map() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut snapshot =
        Snapshot::empty(TableStore::new(Store::in_memory(Runtime::seeded(1)), 1 << 20));
    let mut model = BTreeMap::new();
    for round in 0..200u8 {
        let mut transaction = Transaction::new(snapshot);
        for _ in 0..8 {
            let [key, start, end] =
                [(); 3].map(|()| Bytes::from(vec![random.random_range(0..16u8)]));
            if random.random_bool(0.6) {
                transaction.put(COUNTER_TREE, key.clone(), vec![round].into());
                model.insert(key, Bytes::from(vec![round]));
            } else {
                transaction.delete(COUNTER_TREE, key.clone());
                model.remove(&key);
            }
            let (range, limit) = (KeyRange { start, end: Some(end) }, random.random_range(0..6));
            let rows = model.clone().into_iter().filter(|(key, _)| range.contains(key));
            let expected: Vec<_> = rows.take(limit).collect();
            assert_eq!(transaction.scan(COUNTER_TREE, range, limit).await.unwrap(), expected);
        }
        snapshot = transaction.into_test_snapshot();
    }
}
