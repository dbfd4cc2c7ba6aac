//! Branch markers: one immutable object for each name that has had a head.
//!
//! A marker is written after its head and before a record is published, so a marker without a head
//! proves that the head is lost. It holds the database's ID.

use std::collections::BTreeSet;

use tokio::time::sleep;
use zograph_store::{Store, StoreError, SwapOutcome, boxed_future, decode_object, encode_object};

use crate::format::DatabaseId;
use crate::name::{HEADS, MARKERS, list_names};
use crate::{BranchName, Error, ErrorCode, MAIN_BRANCH, Result};

const MAX_RESERVATION_TRIES: u32 = 12;

pub const UNPUBLISHED_NAME_PREFIX: &str = "unpublished-names/";

pub fn format_unpublished_name_key(name: &str) -> String {
    BranchName::format_key(UNPUBLISHED_NAME_PREFIX, name)
}

/// Deletes the declarations of the names whose markers prove that they have had a head.
pub async fn delete_stale_declarations(store: &Store) -> Result<()> {
    let names = list_names(store, UNPUBLISHED_NAME_PREFIX).await?;
    if names.is_empty() {
        return Ok(());
    }
    let markers = MARKERS.list_names(store).await?;
    let used_names: BTreeSet<_> = markers.iter().map(BranchName::as_str).collect();
    let names = names.iter().map(BranchName::as_str).filter(|name| used_names.contains(name));
    let keys = names.map(format_unpublished_name_key).collect();
    Ok(store.delete(keys).await?)
}

/// Writes the marker of `name`, whose head must exist in `store`.
pub async fn register_branch(store: &Store, name: &BranchName, id: DatabaseId) -> Result<()> {
    Ok(store.put_immutable(&name.format_marker_key(), encode_object(&id)).await?)
}

/// Returns the ID of the database in `store`. If there is none, it reserves one for a copy of
/// `source` in the marker of `main`, so the store is refused as damaged until `main` has a head.
#[boxed_future]
pub async fn reserve_database_id(store: &Store, source: DatabaseId) -> Result<DatabaseId> {
    let has_head = HEADS.find_any_key(store).await?.is_some();
    if has_head && read_marker(store, &BranchName::new(MAIN_BRANCH)?).await?.is_none() {
        let message = "the destination store already holds another database";
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    agree_on_database_id(store, DatabaseId::generate_for_copy(store.runtime(), source)).await
}

/// Returns the ID in the marker of `main`, which is created with `proposal` if it is missing.
#[boxed_future]
pub(crate) async fn agree_on_database_id(
    store: &Store,
    proposal: DatabaseId,
) -> Result<DatabaseId> {
    let name = BranchName::new(MAIN_BRANCH)?;
    let key = name.format_marker_key();
    for try_index in 0..MAX_RESERVATION_TRIES {
        if let Some(id) = read_marker(store, &name).await? {
            return Ok(id);
        }
        if let SwapOutcome::Applied(_) = store.swap(&key, encode_object(&proposal), None).await {
            return Ok(proposal);
        }
        sleep(store.get_median_put_latency() * try_index).await;
    }
    Err(Error::new(ErrorCode::Unavailable, format!("the store does not apply puts of {key}")))
}

/// An object that does not decode counts as none, since it may be another program's.
pub async fn read_marker(store: &Store, name: &BranchName) -> Result<Option<DatabaseId>> {
    let key = name.format_marker_key();
    match store.get(&key).await {
        Ok(object) => Ok(decode_object(&key, &object.bytes).ok()),
        Err(StoreError::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
