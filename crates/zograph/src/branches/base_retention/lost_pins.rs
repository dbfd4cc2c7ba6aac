//! Creates the pins on merge bases again that a restore of `main` has lost.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::{ErrorCode, PinHolder, Result, Snapshot};

use crate::branches::state::State;
use crate::write::WriteOptions;
use crate::{Database, MAIN_BRANCH};

const MAX_CONCURRENT_HOLDERS: usize = 16;

/// Pins the latest ancestor in `main` of each other branch. A collection releases those that are no base.
pub(super) async fn restore_pins(database: &Database) -> Result<()> {
    let list_pins = |snapshot: Snapshot| async move { snapshot.list_all_pins().await };
    let mut held_versions = BTreeSet::new();
    for pin in database.get_branch(MAIN_BRANCH)?.read_system_trees(list_pins).await? {
        if let PinHolder::Branch { name, .. } = pin.holder {
            held_versions.insert((name, pin.version));
        }
    }
    let (main, held_versions) = (&database.open_state(MAIN_BRANCH, None).await?, &held_versions);
    let restore_holder = |name: String| async move {
        use ErrorCode::{Damaged, NotFound, VersionExpired};
        match restore_pin(database, main, name, held_versions).await {
            // The branch has been deleted, or its ancestor is lost or has expired.
            Err(error) if matches!(error.code, NotFound | Damaged | VersionExpired) => Ok(()),
            result => result,
        }
    };
    let branches = database.node().list_branches(None, usize::MAX).await?;
    let names = Vec::from_iter(branches.into_iter().map(|branch| branch.name));
    stream::iter(names)
        .map(restore_holder)
        .buffer_unordered(MAX_CONCURRENT_HOLDERS)
        .try_collect()
        .await
}

async fn restore_pin(
    database: &Database,
    main: &State,
    name: String,
    held_versions: &BTreeSet<(String, u64)>,
) -> Result<()> {
    let state = database.open_state(&name, None).await?;
    let ancestor = main.to_ancestor().0.find_ancestor(&state.snapshot).await?;
    let Some((ancestor, since_version)) = ancestor else { return Ok(()) };
    if held_versions.contains(&(name.clone(), ancestor.version)) {
        return Ok(());
    }
    database.check_common_history([&state, main]).await?;
    let entry = database.get_branch(&name)?.read_log_entry(since_version).await?;
    let holder = WriteOptions { branch: name, write_id: Some(entry.write_id), ..<_>::default() };
    database.pin_source(MAIN_BRANCH, Some(ancestor.version), &holder, |_| async {}).await.map(drop)
}
