//! Format 1 gave the ID of a dropped table to the next one that was created under the same first name.
//! A merge is refused if one side has done that while the other has changed the table.

use zograph_commit::{CATALOG_TREE, ErrorCode, Result};
use zograph_graph::{Direction, TableId, TableSchema};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions, TreeId};

use super::{
    changes::{MergeStates, find_change_paths},
    conflicts::{Conflicts, Sides},
    schema::Subject,
};
use crate::{
    CommitKind, Database,
    branches::{PAGE_KEY_COUNT, candidates::ChangePath, state::State},
    history::CommitDetails,
};

const COMMIT_PAGE_LENGTH: usize = 100;

const RENAMED_CONFLICT: &str = "has another name on the other side, and an ID of format 1 that one \
    side may have reused after a drop; give them one name, or drop one";
const RECREATED_CONFLICT: &str = "was dropped and created again by release 0.1.0 on one side, and \
    changed on the other; drop it on the side whose rows the merge should discard";

/// Returns whether `tree` has lost all rows that `state` had at `version`, without their tombstones.
async fn has_replaced_rows(state: &State, tree: TreeId, version: u64) -> Result<bool> {
    if state.snapshot.get_purged_version(tree) <= version {
        return Ok(false);
    }
    let mut rows = state.snapshot.scan(tree, KeyRange::all(), ScanOptions::default());
    loop {
        let entries = rows.next_batch(PAGE_KEY_COUNT).await?;
        if entries.is_empty() || entries.iter().any(|entry| entry.version <= version) {
            return Ok(entries.is_empty());
        }
        tokio::task::yield_now().await;
    }
}

/// Returns whether a commit of `path` may have dropped the table `id`.
async fn may_have_dropped_table(path: &ChangePath, id: TableId) -> Result<bool> {
    let Some(segments) = path.list_segments(id) else { return Ok(true) };
    let tree = path.get_ends()[0].get_stored_id(id).get_tree(Direction::Outgoing);
    for (state, version) in segments {
        if has_replaced_rows(state, tree, version).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the commits of `state` after `version` that precede the upgrade have dropped the table
/// `stored_id` and created it again. Those that have expired count as having done neither.
async fn has_logged_recreation(
    database: &Database,
    state: &State,
    stored_id: TableId,
    mut version: u64,
) -> Result<bool> {
    let (name, tree) = (&state.revision.branch, stored_id.get_tree(Direction::Outgoing));
    let (branch, mut is_dropped) = (database.get_branch(name)?, false);
    let drop_version = state.snapshot.get_purged_version(tree);
    while version < if is_dropped { state.revision.version } else { drop_version }
        && !branch.is_commit_after_upgrade(version + 1).await?
    {
        let length = COMMIT_PAGE_LENGTH.min((state.revision.version - version) as usize);
        let commits = match branch.read_commits(version, length).await {
            Err(error) if error.code == ErrorCode::VersionExpired => Vec::new(),
            commits => commits?,
        };
        let Some(last) = commits.last() else { break };
        version = last.entry.version;
        for commit in commits {
            let is_ordinary =
                CommitDetails::decode_attachment(&commit.entry)?.0 == CommitKind::Commit;
            let mut edits = commit.bulk_edits.iter();
            let is_drop = is_ordinary && edits.any(|it| it.tree == tree && it.is_replacement);
            is_dropped |= is_drop;
            if is_drop || is_dropped && commit.changes.iter().any(|it| it.0 == CATALOG_TREE) {
                let result = database.open_state(name, Some(commit.entry.version)).await?;
                // A revert brings back the dropped table itself.
                is_dropped = result.find_table(stored_id).is_none();
                if !is_dropped && is_ordinary {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// Returns whether an ordinary commit was the last to remove all rows of the table `stored_id` at
/// once, and format 1 then defined the table. A load that replaces the rows has another kind.
async fn has_traces_of_recreation(
    database: &Database,
    state: &State,
    stored_id: TableId,
) -> Result<bool> {
    let tree = stored_id.get_tree(Direction::Outgoing);
    let drop_version = state.snapshot.get_purged_version(tree);
    let table = state.get_stored_schema().get_table_by_id(stored_id)?;
    let creation_version = table.find_format_1_definition_version(&state.snapshot).await?;
    let Some(creation_version) = creation_version.filter(|it| *it >= drop_version) else {
        return Ok(false);
    };
    let branch = database.get_branch(&state.revision.branch)?;
    for version in [drop_version, creation_version] {
        let entry = branch.read_log_entry(version).await?;
        if CommitDetails::decode_attachment(&entry)?.0 != CommitKind::Commit {
            return Ok(false);
        }
    }
    has_replaced_rows(state, tree, drop_version - 1).await
}

/// Returns whether commits of `path` that none of `bases` has dropped the table `id` and created it again.
async fn has_recreated_table(
    database: &Database,
    path: &ChangePath,
    bases: &[&State],
    id: TableId,
) -> Result<bool> {
    let stored_id = path.get_ends()[0].get_stored_id(id);
    let tree = stored_id.get_tree(Direction::Outgoing);
    for (state, mut version) in path.list_segments(id).unwrap_or_default() {
        let (incarnation, drop_version) =
            (state.to_ancestor().0, state.snapshot.get_purged_version(tree));
        for base in bases {
            let known_version = match base.to_ancestor() {
                (own, ancestor) if own == incarnation => Some(ancestor.version),
                _ => incarnation.find_ancestor(&base.snapshot).await?.map(|it| it.0.version),
            };
            version = version.max(known_version.unwrap_or(0));
        }
        if drop_version > version
            && (has_traces_of_recreation(database, state, stored_id).await?
                || has_replaced_rows(state, tree, version).await?
                    && Box::pin(has_logged_recreation(database, state, stored_id, version)).await?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl MergeStates {
    #[boxed_future]
    pub(super) async fn report_reused_ids(
        &self,
        database: &Database,
        conflicts: &mut Conflicts,
    ) -> Result<()> {
        let (schemas, mut paths) = (self.get_schemas(), None);
        for base in schemas.base.list_tables() {
            let tables = [&self.source, &self.target].map(|side| side.find_table(base.id));
            let [Some(source), Some(target)] = tables else { continue };
            // A rename in a later format adds a generated identity.
            if self.source.is_table_omitted(base.id)
                || !source.identities.iter().chain(&target.identities).all(|it| it.is_name_hash())
            {
                continue;
            }
            let paths = match &mut paths {
                Some(paths) => paths,
                None => paths.insert(futures::try_join!(
                    find_change_paths(database, &self.base, &self.source),
                    find_change_paths(database, &self.base, &self.target)
                )?),
            };
            if self.has_reused_id(database, [(source, &paths.0), (target, &paths.1)]).await? {
                let names = Sides { base: &base.name, source: &source.name, target: &target.name };
                let is_renamed = source.name != target.name;
                let reason = if is_renamed { RENAMED_CONFLICT } else { RECREATED_CONFLICT };
                conflicts.report(|| Subject::from_table(&target.name).describe(names, reason));
            }
        }
        Ok(())
    }

    /// Each of `sides` has a table and the paths from the bases. If the tables have two names, it
    /// suffices that a side may have reused their ID.
    async fn has_reused_id(
        &self,
        database: &Database,
        sides @ [source, target]: [(&TableSchema, &[ChangePath]); 2],
    ) -> Result<bool> {
        let id = source.0.id;
        let bases = self.base.get_table_base(id).list_states();
        for [(_, paths), (other_table, other_paths)] in [sides, [target, source]] {
            let mut is_reused = false;
            for path in paths {
                is_reused |= match source.0.name == target.0.name {
                    _ if !path.has_table(id) => false,
                    true => has_recreated_table(database, path, &bases, id).await?,
                    false => may_have_dropped_table(path, id).await?,
                };
            }
            for path in other_paths {
                if is_reused
                    && path.has_table(id)
                    && (path.get_ends()[0].find_table(id) != Some(other_table)
                        || path.scan_candidates(id, None).read_page(1).await?.is_some())
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
