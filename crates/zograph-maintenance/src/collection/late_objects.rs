//! Finds the finalized names under which a delayed put has landed since they were archived.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use zograph_commit::maintenance::{NameSelection, encode_void_marker};
use zograph_commit::{BranchName, Node, Result};
use zograph_store::{ObjectInfo, Store, boxed_future};
use zograph_table::{FileId, FileKind};

use super::listing::PAGE_LENGTH;

/// The archived names, by the segment of their owner ID in keys.
type Owners = BTreeMap<String, String>;

/// Returns the archived ones of `stored_names` that have another object beside a final checkpoint.
#[boxed_future]
pub(super) async fn list_names_with_late_objects(
    node: &Node,
    mut stored_names: BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    for entry in node.select_names(NameSelection::Unarchived).await? {
        stored_names.remove(&entry.name);
    }
    let mut owners = Owners::new();
    for name in stored_names {
        owners.insert(BranchName::new(&name)?.owner().to_string(), name);
    }
    let (mut object_counts, mut finalized_names) = (BTreeMap::<&str, u64>::new(), BTreeSet::new());
    let void_marker_size = encode_void_marker().len() as u64;
    for prefix in ["intents/", "data/"] {
        if owners.is_empty() {
            break;
        }
        visit_objects(node.store(), prefix, &owners, |name, object| {
            *object_counts.entry(name).or_default() += u64::from(object.size != void_marker_size);
            let is_final = |file: FileId| file.kind == FileKind::FinalCheckpoint;
            finalized_names
                .extend(FileId::parse_key(&object.key).is_some_and(is_final).then_some(name));
        })
        .await?;
    }
    let late_names = finalized_names.into_iter().filter(|name| object_counts[name] > 1);
    Ok(late_names.map(str::to_owned).collect())
}

/// Passes each object of `owners` under `prefix` to `visit`. It lists at most one page of any other owner.
async fn visit_objects<'a>(
    store: &Store,
    prefix: &str,
    owners: &'a Owners,
    mut visit: impl FnMut(&'a str, &ObjectInfo),
) -> Result<()> {
    let parse_owner = |key: &str| Some(key.strip_prefix(prefix)?.split_once('/')?.0.to_owned());
    let mut visit_page = |page: &[ObjectInfo]| {
        for object in page {
            if let Some(name) = parse_owner(&object.key).and_then(|owner| owners.get(&owner)) {
                visit(name, object);
            }
        }
    };
    if let Some(mut pages) = store.scan_unordered(prefix) {
        while let Some(page) = pages.try_next().await? {
            visit_page(&page);
        }
        return Ok(());
    }
    let mut start_after = None;
    loop {
        let page = store.list_page(prefix, start_after.as_deref(), PAGE_LENGTH).await?;
        visit_page(&page);
        let Some(last) = page.get(PAGE_LENGTH - 1) else { return Ok(()) };
        let skipped_owner = parse_owner(&last.key).filter(|owner| !owners.contains_key(owner));
        // The keys of an owner continue with a hexadecimal digit, which precedes `g`.
        let end_key = skipped_owner.map(|owner| format!("{prefix}{owner}/g"));
        start_after = end_key.max(Some(last.key.clone()));
    }
}
