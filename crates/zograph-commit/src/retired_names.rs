//! Keeps the name of a branch whose lost head was given up from getting another head.
//!
//! Its forks still read its files, under the pins that it holds on its sources, and other branches
//! count its versions as merged. A new head would reach none of that, so a collector would delete it.
//! The intents of the name prove that it has had a head, unless a backup has copied them and was
//! interrupted before it published the head. A backup therefore declares such names beforehand.

use zograph_store::{Store, StoreError, encode_object};

use crate::identity::publication::read_optional_object;
use crate::{BranchName, Error, Result};

pub(crate) const UNPUBLISHED_NAME_PREFIX: &str = "unpublished-names/";

pub(crate) fn format_unpublished_name_key(name: &str) -> String {
    BranchName::format_key(UNPUBLISHED_NAME_PREFIX, name)
}

/// Declares that the intents of `name` in `store` belong to no head yet.
pub(crate) async fn declare_unpublished_name(store: &Store, name: &str) -> Result<()> {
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

pub(crate) fn create_retired_name_error(name: &BranchName) -> Error {
    let reason = format!(
        "it is missing, although {} has objects. Branch {:?} was lost and given up, and its forks \
         may need its files; use another name, or put the head back",
        name.format_intent_prefix(),
        name.as_str()
    );
    StoreError::damaged(name.head_key(), reason).into()
}
