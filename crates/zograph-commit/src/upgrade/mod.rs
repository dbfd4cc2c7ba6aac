//! Upgrades a database from format 1 or 2. Only heads change: every other object is read in all formats.
//!
//! 1. Each head is replaced by a *seal*, which holds the whole head in format 3. No earlier release
//!    can read or swap it.
//! 2. Each head but that of `main` moves from its seal to its new key.
//! 3. A server of an earlier release may be creating a fork, whose source it has pinned already. So the
//!    old key of every name that a pin mentions is sealed too, and these steps repeat until no name is left.
//! 4. The head of `main` replaces its seal, which opens the database to this release.
//!
//! Every step may be repeated, so an upgrade may be killed or run twice at once. See `journal/format-3.md`.

mod migration;
mod staged;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use zograph_store::{FORMAT_VERSION, boxed_future};

use crate::context::Context;
use crate::format::legacy::{HeadObject, LegacyHead, Seal};
use crate::format::{DatabaseId, Head};
use crate::heads::read_database_id;
use crate::identity::publication::{read_optional_object, upgrade_state};
use crate::identity::{agree_on_database_id, create_missing_database_error, read_marker};
use crate::name::{HEADS, MARKERS, list_names};
use crate::retired_names::{format_lost_head_key, list_lost_owners, mark_lost_heads};
use crate::{BranchName, Error, ErrorCode, MAIN_BRANCH, Result, register_branch};
use migration::Migration;
pub(crate) use migration::format_upgraded_head_key;

const MAX_CONCURRENT_BRANCHES: usize = 256;

/// The result of [`Node::upgrade_database`](crate::Node::upgrade_database).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpgradeReport {
    pub database_id: DatabaseId,
    /// The branch names, including those of deleted branches.
    pub branch_count: u64,
    /// The names whose head had an earlier format when this call first read it.
    pub upgraded_branch_count: u64,
    /// The names whose head is damaged or lost, and the key of the marker of each head that was lost
    /// in format 1.
    pub damaged_branches: BTreeSet<String>,
}

/// Upgrades a directory. In a bucket, one new process must not stop the servers of an earlier release.
pub(crate) async fn upgrade_on_read(context: Arc<Context>) -> Result<()> {
    if !context.store.is_directory() {
        let message = format!(
            "the database has an earlier format, and this release needs version {FORMAT_VERSION}; \
             run `zograph upgrade` on this store. Servers of earlier releases stop serving it then"
        );
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    let UpgradeReport { branch_count, .. } = upgrade_database(&context).await?;
    tracing::info!(branch_count, "upgraded the database to format version {FORMAT_VERSION}");
    Ok(())
}

/// Upgrades `name` if a server of an earlier release has given it a head without a commit since the
/// upgrade of the database. Returns whether the name then has a head.
#[boxed_future]
pub(crate) async fn upgrade_unused_name<'a>(
    context: &'a Arc<Context>,
    name: &'a str,
) -> Result<bool> {
    let Some(database_id) = context.identity.get_database_id() else { return Ok(false) };
    Migration::new(context, name, database_id)?.move_unused_head().await
}

#[boxed_future]
pub(crate) async fn upgrade_database(context: &Arc<Context>) -> Result<UpgradeReport> {
    let store = &context.store;
    store.check_put_conditions().await?;
    match upgrade_state(store).await {
        // No release publishes a backup over a damaged state, and a rescan repairs it.
        Err(error) if error.code == ErrorCode::Damaged => {}
        result => result?,
    }
    let (database_id, is_open) = identify_database(context).await?;
    let mut report = UpgradeReport { database_id, ..UpgradeReport::default() };
    migrate_branches(context, is_open, &mut report).await?;
    Migration::new(context, MAIN_BRANCH, database_id)?.open_database().await?;

    let names = HEADS.list_names(store).await?;
    report.branch_count = names.len() as u64;
    let repair_marker = |name| async move {
        if read_marker(store, &name).await? != Some(database_id) {
            register_branch(store, &name, database_id).await?;
        }
        Ok::<_, Error>(())
    };
    stream::iter(names)
        .map(Ok)
        .try_for_each_concurrent(MAX_CONCURRENT_BRANCHES, repair_marker)
        .await?;
    for key in list_lost_owners(store).await?.into_iter().map(format_lost_head_key) {
        tracing::warn!(key, "a branch has lost its head before the upgrade");
        report.damaged_branches.insert(key);
    }
    Ok(report)
}

/// Returns the ID of the database, and whether an upgrade has already opened it or it needed none.
async fn identify_database(context: &Arc<Context>) -> Result<(DatabaseId, bool)> {
    let (store, main) = (&context.store, BranchName::new(MAIN_BRANCH)?);
    let object = read_optional_object(store, main.head_key()).await?;
    Ok(match object.map(|it| HeadObject::decode(main.head_key(), &it.bytes)).transpose()? {
        Some(HeadObject::Legacy(LegacyHead { format_version: 1, .. })) => {
            mark_lost_heads(store).await?;
            let proposal = DatabaseId::generate_for_upgrade(store.runtime());
            (agree_on_database_id(store, proposal).await?, false)
        }
        Some(HeadObject::Legacy(legacy)) => (legacy.head.database_id, false),
        Some(HeadObject::Sealed(Seal { head })) => {
            (Head::decode(main.head_key(), &head.unwrap_or_default())?.database_id, false)
        }
        Some(HeadObject::Current(_)) | None => {
            (read_database_id(context).await?.ok_or_else(create_missing_database_error)?, true)
        }
    })
}

/// Migrates every name that has an old key and, unless the database `is_open`, that a pin mentions.
async fn migrate_branches(
    context: &Arc<Context>,
    is_open: bool,
    report: &mut UpgradeReport,
) -> Result<()> {
    let (mut known_names, mut visited_names) =
        (BTreeSet::from([MAIN_BRANCH.to_owned()]), BTreeSet::new());
    let database_id = report.database_id;
    let migrate_branch = |name: String| async move {
        let migration = Migration::new(context, &name, database_id)?;
        let mut outcome = migration.move_head(is_open).await;
        let is_damaged = outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Damaged);
        if is_damaged && !migration.record_damage(is_open).await? {
            outcome = Ok(false);
        }
        let has_pins = outcome.is_ok() && !is_open;
        let holders = if has_pins { migration.list_pin_holders().await? } else { Vec::new() };
        Ok::<_, Error>((name, outcome, holders))
    };
    loop {
        for prefix in [HEADS.flat_prefix, MARKERS.flat_prefix] {
            known_names
                .extend(list_names(&context.store, prefix).await?.iter().map(ToString::to_string));
        }
        let names = &known_names - &visited_names;
        if names.is_empty() {
            return Ok(());
        }
        let mut outcomes =
            stream::iter(names).map(migrate_branch).buffer_unordered(MAX_CONCURRENT_BRANCHES);
        while let Some((name, outcome, holders)) = outcomes.try_next().await? {
            match outcome {
                Ok(is_upgraded) => report.upgraded_branch_count += u64::from(is_upgraded),
                // One damaged head must not keep the other branches from being served.
                Err(error) if error.code == ErrorCode::Damaged && name != MAIN_BRANCH => {
                    tracing::warn!(branch = name, %error, "cannot upgrade the branch");
                    report.damaged_branches.insert(name.clone());
                }
                Err(error) => return Err(error),
            }
            visited_names.insert(name);
            known_names.extend(holders);
        }
    }
}
