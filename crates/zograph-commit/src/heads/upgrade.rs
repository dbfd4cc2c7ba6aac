//! Upgrades a database from format 1. Only heads change: every other object is read in both formats.
//!
//! 1. The marker of `main` fixes the database's ID for every process that takes part.
//! 2. Each other branch gets its marker, and then its head by one swap, like a takeover.
//! 3. The swap of `main` completes the upgrade. Until then this release refuses a bucket.
//!
//! Every step may be repeated, so an upgrade may be killed or run twice at once. A process of
//! format 1 can still create a head for an unused name; whichever process reads it upgrades it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use zograph_store::{
    FORMAT_VERSION, StoreError, SwapOutcome, boxed_future, compute_backoff, encode_object,
    read_format_version,
};

use super::{HeadTracker, read_database_id};
use crate::context::{BranchScope, Context};
use crate::format::{DatabaseId, Epoch, Head, Role, StoredHead};
use crate::identity::{agree_on_database_id, create_missing_database_error};
use crate::name::{HEAD_PREFIX, list_names};
use crate::retired_names::{format_lost_head_key, list_lost_owners, mark_lost_heads};
use crate::{BranchName, Error, ErrorCode, MAIN_BRANCH, Result, register_branch};

const MAX_CONCURRENT_BRANCHES: usize = 64;

/// The time limit for one head, whose swap races those of a running committer.
const HEAD_TIMEOUT: Duration = Duration::from_secs(120);

/// An idle committer of format 1 reads no head, and would accept writes that it cannot publish. It
/// gives up its role after 3 s, so the upgrade waits this long for the role to become vacant.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(4);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A head that has not changed for this long names no running committer.
const ABANDONED_HEAD_AGE_MS: u64 = 10_000;

/// A process of format 1 that last saw a held role waits for that committer, and reports a timeout
/// instead of the new format. So a held role first becomes vacant in format 1, for long enough that
/// every waiting process reads it, and not so long that one claims it.
const VACANCY_DURATION: Duration = Duration::from_millis(500);
/// If the role is claimed again this often, the upgrade replaces a held head.
const MAX_VACANCY_COUNT: u32 = 3;

/// The result of [`Node::upgrade_database`](crate::Node::upgrade_database).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpgradeReport {
    pub database_id: DatabaseId,
    /// The branch names, including those of deleted branches.
    pub branch_count: u64,
    /// The names whose head had format 1 when this call first read it.
    pub upgraded_branch_count: u64,
    /// The names whose head is damaged, and is left as it is, and the key of the marker of each head
    /// that was lost in format 1.
    pub damaged_branches: BTreeSet<String>,
}

#[boxed_future]
pub(crate) async fn upgrade_database(context: &Arc<Context>) -> Result<UpgradeReport> {
    let (store, main) = (&context.store, BranchName::new(MAIN_BRANCH)?);
    store.check_put_conditions().await?;
    let is_format_1 = match store.get(main.head_key()).await {
        Ok(object) => Head::decode_format_1(main.head_key(), &object.bytes)?.is_some(),
        Err(StoreError::NotFound { .. }) => false,
        Err(error) => return Err(error.into()),
    };
    let database_id = if is_format_1 {
        agree_on_database_id(store, DatabaseId::generate_for_upgrade(store.runtime())).await?
    } else {
        read_database_id(context).await?.ok_or_else(create_missing_database_error)?
    };
    let mut report = UpgradeReport { database_id, ..UpgradeReport::default() };
    let mut visited_names = BTreeSet::from([main.to_string()]);
    upgrade_unvisited_heads(context, &mut visited_names, &mut report).await?;
    if is_format_1 {
        mark_lost_heads(store).await?;
    }
    let is_upgraded =
        HeadTracker::new(BranchScope::new(context.clone(), main)).upgrade_head(database_id).await?;
    report.upgraded_branch_count += u64::from(is_upgraded);
    // Until that swap, processes of format 1 could fork `main`.
    upgrade_unvisited_heads(context, &mut visited_names, &mut report).await?;
    report.branch_count = visited_names.len() as u64;
    let lost_owners = list_lost_owners(store).await?;
    for key in lost_owners.into_iter().map(format_lost_head_key) {
        tracing::warn!(key, "a branch has lost its head before the upgrade");
        report.damaged_branches.insert(key);
    }
    Ok(report)
}

async fn upgrade_unvisited_heads(
    context: &Arc<Context>,
    visited_names: &mut BTreeSet<String>,
    report: &mut UpgradeReport,
) -> Result<()> {
    let mut names = list_names(&context.store, HEAD_PREFIX, None, usize::MAX).await?;
    names.retain(|name| visited_names.insert(name.to_string()));
    let (context, database_id) = (context.clone(), report.database_id);
    let upgrade = move |name| {
        let heads = HeadTracker::new(BranchScope::new(context.clone(), name));
        async move { Ok::<_, Error>((heads.upgrade_head(database_id).await, heads)) }
    };
    let mut outcomes = stream::iter(names).map(upgrade).buffer_unordered(MAX_CONCURRENT_BRANCHES);
    while let Some((outcome, heads)) = outcomes.try_next().await? {
        match outcome {
            Ok(is_upgraded) => report.upgraded_branch_count += u64::from(is_upgraded),
            // One damaged head must not keep the other branches from being served.
            Err(error) if error.code == ErrorCode::Damaged => {
                tracing::warn!(branch = %heads.scope.name(), %error, "cannot upgrade the branch");
                report.damaged_branches.insert(heads.scope.name().to_string());
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

impl HeadTracker {
    /// Replaces a head with staged intents by a vacant one that has finished or undone each of them.
    async fn resolve_staged_intents(&self) -> Result<()> {
        let (store, key) = (self.scope.store(), self.scope.name().head_key());
        loop {
            let object = store.get(key).await?;
            let StoredHead { mut head, etag, .. } =
                StoredHead::decode(key, object.bytes, object.etag)?;
            if head.staged.is_empty() {
                return Ok(());
            }
            self.ensure_marker(&head).await?;
            self.finish_intents(&mut head).await?;
            let epoch =
                Epoch { sequence: head.sequence + 1, nonce: store.runtime().generate_u64() };
            head.start_epoch(epoch, Role::Vacant { is_contended: false });
            let outcome = store.swap(key, encode_object(&head), Some(&etag)).await;
            if !matches!(outcome, SwapOutcome::Applied(_)) {
                sleep(RELEASE_POLL_INTERVAL).await;
            }
        }
    }

    /// Handles a head that a read has returned and that [needs an upgrade](Head::needs_upgrade).
    #[boxed_future]
    pub(crate) async fn upgrade_on_read(&self) -> Result<()> {
        let (context, key) = (&self.scope.context, self.scope.name().head_key());
        if read_format_version(key, &context.store.get(key).await?.bytes)? > 1 {
            return self.scope.limit_read_time(self.resolve_staged_intents()).await;
        }
        if !self.is_main() {
            let id = read_database_id(context).await?.ok_or_else(create_missing_database_error)?;
            return self.upgrade_head(id).await.map(drop);
        }
        if !self.scope.store().is_directory() {
            let message = format!(
                "the database has format version 1, and this release needs version \
                 {FORMAT_VERSION}; run `zograph upgrade` on this store. Servers of earlier \
                 releases stop serving it then"
            );
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let UpgradeReport { branch_count, .. } = upgrade_database(context).await?;
        tracing::info!(branch_count, "upgraded the database to format version {FORMAT_VERSION}");
        Ok(())
    }

    /// Returns whether the head had format 1.
    async fn upgrade_head(&self, database_id: DatabaseId) -> Result<bool> {
        let (store, key) = (self.scope.store(), self.scope.name().head_key());
        register_branch(store, self.scope.name(), database_id).await?;
        let start = Instant::now();
        let (mut swap_count, mut vacancy_count, mut is_committer_running) = (0, 0, false);
        while start.elapsed() < HEAD_TIMEOUT {
            let object = store.get(key).await?;
            let Some(mut head) = Head::decode_format_1(key, &object.bytes)? else {
                let actual_id =
                    StoredHead::decode(key, object.bytes, object.etag)?.head.database_id;
                if actual_id != database_id {
                    let reason = format!("it belongs to database {actual_id}, not {database_id}");
                    return Err(StoreError::damaged(key, reason).into());
                }
                return Ok(swap_count > 0);
            };
            let is_held = matches!(head.role, Role::Held { .. });
            let is_recent = object.modified_ms + ABANDONED_HEAD_AGE_MS > store.estimate_clock_ms();
            if is_held && is_recent && start.elapsed() < RELEASE_TIMEOUT {
                sleep(RELEASE_POLL_INTERVAL).await;
                continue;
            }
            if is_held && !is_committer_running {
                // The time that this takes would lose every race against a running committer.
                self.finish_intents(&mut head).await?;
            } else if head.role == (Role::Vacant { is_contended: true }) {
                sleep(VACANCY_DURATION).await;
            }
            let epoch =
                Epoch { sequence: head.sequence + 1, nonce: self.scope.runtime().generate_u64() };
            head.start_epoch(epoch, Role::Vacant { is_contended: false });
            let is_last_swap = !is_held || vacancy_count >= MAX_VACANCY_COUNT;
            let bytes = if is_last_swap {
                head.database_id = database_id;
                head.clear_replies();
                encode_object(&head)
            } else {
                head.encode_format_1_vacancy()
            };
            swap_count += 1;
            match store.swap(key, bytes, Some(&object.etag)).await {
                SwapOutcome::Applied(_) if is_last_swap => return Ok(true),
                SwapOutcome::Applied(_) => vacancy_count += 1,
                SwapOutcome::Rejected => is_committer_running = true,
                _ => {
                    let base = self.scope.estimate_put_latency();
                    sleep(compute_backoff(self.scope.runtime(), swap_count, base / 4, base * 4))
                        .await;
                }
            }
        }
        let message = format!(
            "the store has applied no swap of {key} within {} s; stop the servers of the earlier \
             release and run `zograph upgrade` again",
            HEAD_TIMEOUT.as_secs()
        );
        Err(Error::new(ErrorCode::Unavailable, message))
    }
}
