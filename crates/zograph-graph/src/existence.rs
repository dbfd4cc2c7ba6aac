//! Checks whether many keys exist.

use zograph_commit::{Result, Transaction, WriteVisibility};
use zograph_table::TreeId;

use crate::run_sorted_lookups;

/// The keys that are looked up between two chances to yield.
const GROUP_LENGTH: usize = 512;

/// Returns whether each of `keys`, which are sorted, exists. The cold ones are read concurrently.
pub async fn check_existence(
    transaction: &Transaction,
    keys: &[(TreeId, &[u8])],
    visibility: WriteVisibility,
) -> Result<Vec<bool>> {
    let mut results = check_cached_existence(transaction, keys, visibility).await?;
    let cold_indexes = Vec::from_iter((0..keys.len()).filter(|&index| results[index].is_none()));
    if !cold_indexes.is_empty() {
        let lookups = run_sorted_lookups(cold_indexes.len(), |index| {
            let (tree, key) = keys[cold_indexes[index]];
            transaction.check_key(tree, key, visibility)
        });
        for (&index, exists) in cold_indexes.iter().zip(Box::pin(lookups).await?) {
            results[index] = Some(exists);
        }
    }
    Ok(results.into_iter().flatten().collect())
}

/// Like [`check_existence`], with `None` for each key that needs a load.
pub(crate) async fn check_cached_existence(
    transaction: &Transaction,
    keys: &[(TreeId, &[u8])],
    visibility: WriteVisibility,
) -> Result<Vec<Option<bool>>> {
    let (mut results, mut start) = (vec![None; keys.len()], 0);
    let trees = keys.chunk_by(|left, right| left.0 == right.0);
    for group in Vec::from_iter(trees.flat_map(|keys| keys.chunks(GROUP_LENGTH))) {
        transaction.yield_if_due(group.len()).await;
        let tagged_keys = group.iter().zip(start..).map(|(&(_, key), index)| (index, key));
        transaction.check_cached_keys(group[0].0, tagged_keys, visibility, |index, exists| {
            results[index] = Some(exists);
        })?;
        start += group.len();
    }
    Ok(results)
}
