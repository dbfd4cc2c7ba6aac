//! Checks the stored objects after a run.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use zograph::maintenance::{CollectRequest, VerifyRequest};
use zograph::{Database, ErrorCode, Result};
use zograph_cluster::MEMBER_LIST_KEY;
use zograph_commit::BranchName;
use zograph_commit::format::NameEntry;
use zograph_commit::maintenance::NameSelection;

use crate::workload::Session;

/// Longer than a collector waits for an abandoned fork, even if a clock was a day ahead.
const EXPIRY_DELAY: Duration = Duration::from_secs(50 * 3600);

/// Requires that the product's own verification finds every retained object intact.
pub async fn check_storage(session: &Session) {
    let request = VerifyRequest { all_branches: true, ..VerifyRequest::default() };
    let server = session.cluster.start_batch_process();
    match server.call(|database| async move { database.verify(request).await }).await {
        Ok(Ok(report)) if report.problems.is_empty() => {}
        outcome => {
            session.cluster.simulator.report_violation(format!("verification gives {outcome:?}"))
        }
    }
}

/// Waits out the retention, and requires that one collection leaves exactly the reachable objects,
/// apart from the member list, the witnesses that are not redundant, and the objects that it has written itself.
pub async fn check_collection(session: &Session) {
    let (cluster, simulator) = (&session.cluster, &session.cluster.simulator);
    sleep(EXPIRY_DELAY).await;
    let mut old_keys = cluster.store.list_keys();
    old_keys.remove(MEMBER_LIST_KEY);
    let (old_witnesses, old_keys): (BTreeSet<_>, BTreeSet<_>) =
        old_keys.into_iter().partition(|key| key.starts_with("name-witnesses/"));
    let (reachable_keys, old_entries) =
        match cluster.start_batch_process().call(collect_and_list_reachable_keys).await {
            Ok(Ok(result)) => result,
            outcome => {
                return simulator
                    .report_violation(format!("the last collection gives {outcome:?}"));
            }
        };
    let keys = cluster.store.list_keys();
    let (missing, leaked) = (&reachable_keys - &keys, &(&old_keys & &keys) - &reachable_keys);
    if !missing.is_empty() || !leaked.is_empty() {
        simulator.report_violation(format!(
            "after a collection, {missing:?} are missing and {leaked:?} are unreachable"
        ));
    }
    let witnesses = &old_witnesses & &keys;
    let deactivation_count = witnesses.iter().filter(|key| key.contains("/inactive/")).count();
    if deactivation_count > 1 || witnesses.iter().any(|key| is_superseded(key, &old_entries)) {
        simulator
            .report_violation(format!("after a collection, some of {witnesses:?} are redundant"));
    }
}

/// Whether `key` is the witness of an activation that precedes the entry of its name. A later one stays,
/// because its activation may have been lost.
fn is_superseded(key: &str, entries: &[NameEntry]) -> bool {
    let fields = key.strip_prefix("name-witnesses/active/").and_then(|it| it.rsplit_once('-'));
    let Some((escaped_name, sequence)) = fields else { return false };
    let key_suffix = format!("/{}", escaped_name.replace('.', "-"));
    entries.iter().any(|entry| {
        BranchName::new(&entry.name).is_ok_and(|name| name.head_key().ends_with(&key_suffix))
            && u64::from_str_radix(sequence, 16).is_ok_and(|sequence| sequence < entry.sequence)
    })
}

/// Returns the reachable keys, and the catalog of names from before the collection.
async fn collect_and_list_reachable_keys(
    database: Database,
) -> Result<(BTreeSet<String>, Vec<NameEntry>)> {
    let entries = database.node().read_catalog(NameSelection::ChangedAfter(0)).await?;
    let request = CollectRequest { all_branches: true, ..CollectRequest::default() };
    let job = loop {
        match database.start_collection(request.clone()).await {
            // The committer's own merges can fill a tiny queue.
            Err(error) if error.code == ErrorCode::Throttled => sleep(Duration::from_secs(1)).await,
            result => break result?,
        }
    };
    job.run_to_end().await?;
    let mut keys = BTreeSet::new();
    for name in database.node().list_branch_names(None, usize::MAX).await? {
        keys.extend(
            zograph_maintenance::list_reachable_keys(&database.node().get_branch(name.as_str())?)
                .await?,
        );
    }
    Ok((keys, entries.unwrap_or_default()))
}
