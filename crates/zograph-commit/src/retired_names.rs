//! Keeps the name of a branch whose lost head was given up from getting another head.
//!
//! Its forks still read its files, under the pins that it holds on its sources, and other branches
//! count its versions as merged. A new head would reach none of that, so a collector would delete it.
//! The intents of the name prove that it has had a head, unless a backup has copied them and was
//! interrupted before it published the head. A backup therefore declares such names beforehand.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use zograph_store::{ObjectInfo, Store, StoreError, boxed_future, encode_object};
use zograph_table::OwnerId;

use crate::identity::publication::read_optional_object;
use crate::identity::{UNPUBLISHED_NAME_PREFIX, format_unpublished_name_key};
use crate::name::{HEADS, LIST_PAGE_SIZE, format_intent_prefix, list_names};
use crate::{BranchName, Error, Result};

pub(crate) const INTENT_PREFIX: &str = "intents/";
const LOST_HEAD_PREFIX: &str = "lost-heads/";

/// Declares that the intents of `name` in `store` belong to no head yet, unless it was given up there.
pub async fn declare_unpublished_name(store: &Store, name: &str) -> Result<()> {
    if let NameUse::Used = find_name_use(store, &BranchName::new(name)?).await? {
        return Ok(());
    }
    Ok(store.put_immutable(&format_unpublished_name_key(name), encode_object(&())).await?)
}

/// What the objects of a name prove.
pub(crate) enum NameUse {
    Unused,
    /// Its declaration must be deleted once it has a head.
    Unpublished,
    /// It has a head, or has had one.
    Used,
}

pub(crate) async fn find_name_use(store: &Store, name: &BranchName) -> Result<NameUse> {
    if store.list_page(&name.format_intent_prefix(), None, 1).await?.is_empty() {
        return Ok(NameUse::Unused);
    }
    let declaration =
        read_optional_object(store, &format_unpublished_name_key(name.as_str())).await;
    Ok(if declaration?.is_some() { NameUse::Unpublished } else { NameUse::Used })
}

/// Returns one intent of each name that has had a head and has none. Only the name's hash is known.
pub async fn list_retired_names(store: &Store) -> Result<BTreeMap<OwnerId, ObjectInfo>> {
    let mut intents = list_first_intents(store).await?;
    // In this order: a head precedes its intents, and a declaration is deleted after its head's put.
    let declared_names = list_names(store, UNPUBLISHED_NAME_PREFIX).await?;
    for name in declared_names.into_iter().chain(HEADS.list_names(store).await?) {
        intents.remove(&name.owner());
    }
    Ok(intents)
}

pub(crate) fn format_lost_head_key(owner: OwnerId) -> String {
    format!("{LOST_HEAD_PREFIX}{owner}")
}

/// Format 1 had no markers, so a name without a head was lost and not given up. This writes the
/// equivalent of its marker, by the name's hash.
pub(crate) async fn mark_lost_heads(store: &Store) -> Result<()> {
    let mut intents = list_first_intents(store).await?;
    for name in list_names(store, HEADS.flat_prefix).await? {
        intents.remove(&name.owner());
    }
    for owner in intents.into_keys() {
        store.put_immutable(&format_lost_head_key(owner), encode_object(&())).await?;
    }
    Ok(())
}

/// Returns the owners that [`mark_lost_heads`] has marked, unless their heads have been put back.
#[boxed_future]
pub(crate) async fn list_lost_owners(store: &Store) -> Result<Vec<OwnerId>> {
    let markers = store.list(LOST_HEAD_PREFIX).await?;
    if markers.is_empty() {
        return Ok(Vec::new());
    }
    let mut keys: BTreeSet<_> = markers.into_iter().map(|marker| marker.key).collect();
    // A marker stays after its head is put back, and a listing of all intents is expensive.
    for name in HEADS.list_names(store).await? {
        keys.remove(&format_lost_head_key(name.owner()));
    }
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let is_marked = |owner: &OwnerId| keys.contains(&format_lost_head_key(*owner));
    Ok(list_retired_names(store).await?.into_keys().filter(is_marked).collect())
}

fn parse_intent_owner(key: &str) -> Option<OwnerId> {
    let (text, _) = key.strip_prefix(INTENT_PREFIX)?.split_once('/')?;
    let owner = OwnerId(u128::from_str_radix(text, 16).ok()?.to_be_bytes());
    key.starts_with(&format_intent_prefix(owner)).then_some(owner)
}

/// Returns one intent of each owner, with at most one request for each if the store lists in order.
async fn list_first_intents(store: &Store) -> Result<BTreeMap<OwnerId, ObjectInfo>> {
    let mut intents = BTreeMap::new();
    let mut add_page = |page: Vec<ObjectInfo>| {
        for object in page {
            parse_intent_owner(&object.key).map(|owner| intents.entry(owner).or_insert(object));
        }
    };
    if let Some(mut pages) = store.scan_unordered(INTENT_PREFIX) {
        while let Some(page) = pages.try_next().await? {
            add_page(page);
        }
        return Ok(intents);
    }
    let mut start_after = None;
    loop {
        let page = store.list_page(INTENT_PREFIX, start_after.as_deref(), LIST_PAGE_SIZE).await?;
        // The keys of an owner continue with a hexadecimal digit, which precedes `g`.
        start_after =
            page.get(LIST_PAGE_SIZE - 1).map(|last| match parse_intent_owner(&last.key) {
                Some(owner) => format!("{}g", format_intent_prefix(owner)).max(last.key.clone()),
                None => last.key.clone(),
            });
        add_page(page);
        if start_after.is_none() {
            return Ok(intents);
        }
    }
}

pub(crate) fn create_retired_name_error(name: &BranchName) -> Error {
    let reason = format!(
        "it is missing, although {} has objects. Branch {:?} was lost and given up, and its forks \
         may need its files; use another name, or put the head back",
        name.format_intent_prefix(),
        name.as_str()
    );
    StoreError::damaged(name.head_key(), reason).into()
}
