//! Creates the pins on merge bases again that a restore of one branch has lost.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::maintenance::NameSelection;
use zograph_commit::{ErrorCode, PinHolder, Result, Snapshot};

use crate::branches::lineage::AncestorScanner;
use crate::branches::state::State;
use crate::history::describe_commit;
use crate::write::WriteOptions;
use crate::{CommitInfo, Database, MAIN_BRANCH};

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
        ignore_missing_history(restore_pin(database, main, name, held_versions).await)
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

/// These errors mean that a branch has been deleted, or that its ancestor is lost or has expired.
fn ignore_missing_history<T: Default>(result: Result<T>) -> Result<T> {
    use ErrorCode::{Damaged, NotFound, VersionExpired};
    match result {
        Err(error) if matches!(error.code, NotFound | Damaged | VersionExpired) => Ok(T::default()),
        result => result,
    }
}

/// Pins the source of each fork and latest merge between two existing branches. A collection releases
/// no such pin before its version has expired, so one that is missing has been lost.
pub(super) async fn restore_direct_pins(database: &Database) -> Result<()> {
    // Unlike a listing of the branches, this does not fail for one damaged head.
    let selection = NameSelection::Active { after: None, limit: usize::MAX };
    let entries = database.node().select_names(selection).await?;
    let names = &BTreeSet::from_iter(entries.into_iter().map(|entry| entry.name));
    let list_commits = |name: String| async move {
        ignore_missing_history(list_holding_commits(database, &name, names).await)
    };
    let mut lists =
        stream::iter(names.clone()).map(list_commits).buffer_unordered(MAX_CONCURRENT_HOLDERS);
    let mut commits_by_source = BTreeMap::<_, Vec<_>>::new();
    while let Some(commits) = lists.try_next().await? {
        for commit in commits {
            if let Some((source, version)) = commit.source.zip(commit.source_version)
                && source != commit.branch
                && names.contains(&source)
            {
                let holder = (commit.branch, commit.write_id);
                commits_by_source.entry(source).or_default().push((holder, version));
            }
        }
    }
    let restore_source = |(source, commits): (String, _)| async move {
        ignore_missing_history(restore_pins_on_source(database, &source, commits).await)
    };
    stream::iter(commits_by_source)
        .map(restore_source)
        .buffer_unordered(MAX_CONCURRENT_HOLDERS)
        .try_collect()
        .await
}

/// Lists the creation of the branch `name`, and the merges that have added its ancestors in `names`.
async fn list_holding_commits(
    database: &Database,
    name: &str,
    names: &BTreeSet<String>,
) -> Result<Vec<CommitInfo>> {
    let state = database.open_state(name, None).await?;
    let created_version = state.lineage.created_version;
    let mut versions = BTreeSet::from([created_version.max(1)]);
    for mut scanner in AncestorScanner::for_each_layer(&state.snapshot, Some(created_version)) {
        while let Some((incarnation, _, since_version)) = scanner.next().await? {
            versions.extend(names.contains(&incarnation.branch).then_some(since_version));
        }
    }
    let (branch, mut commits) = (database.get_branch(name)?, Vec::new());
    for version in versions {
        commits.push(describe_commit(name, branch.read_log_entry(version).await?)?);
    }
    Ok(commits)
}

/// Each of `commits` is the branch and write ID of a fork or merge, with its version of `source`.
async fn restore_pins_on_source(
    database: &Database,
    source: &str,
    commits: Vec<((String, String), u64)>,
) -> Result<()> {
    let source_state = database.open_state(source, None).await?;
    let mut held_versions = BTreeSet::new();
    for pin in source_state.snapshot.list_all_pins().await? {
        if let PinHolder::Branch { name, .. } | PinHolder::BranchFiles { name, .. } = pin.holder {
            held_versions.insert((name, pin.version));
        }
    }
    let min_version = source_state.snapshot.get_control().bounds.min_version;
    for ((name, write_id), version) in commits {
        if version < min_version.max(source_state.lineage.created_version)
            || held_versions.contains(&(name.clone(), version))
        {
            continue;
        }
        let restore = async {
            let state = database.open_state(&name, None).await?;
            // After a restore, `version` can be a commit of an incarnation that the holder has never seen.
            let ancestor = database.open_state(source, Some(version)).await?;
            database.check_ancestor(&state, &ancestor).await?;
            let holder = WriteOptions { branch: name, write_id: Some(write_id), ..<_>::default() };
            database.pin_source(source, Some(version), &holder, |_| async {}).await.map(drop)
        };
        ignore_missing_history(restore.await)?;
    }
    Ok(())
}
