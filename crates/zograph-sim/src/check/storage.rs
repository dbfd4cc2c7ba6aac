//! Checks the stored objects after a run.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use zograph::maintenance::{CollectRequest, VerifyRequest};
use zograph::{Database, ErrorCode, Result};
use zograph_cluster::MEMBER_LIST_KEY;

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
/// apart from the member list, one witness for each name and one for all deletions, and those that it has written itself.
pub async fn check_collection(session: &Session) {
    let (cluster, simulator) = (&session.cluster, &session.cluster.simulator);
    sleep(EXPIRY_DELAY).await;
    let mut old_keys = cluster.store.list_keys();
    let old_witnesses =
        BTreeSet::from_iter(old_keys.iter().filter(|key| parse_witness(key).is_some()).cloned());
    old_keys.retain(|key| key != MEMBER_LIST_KEY && !key.starts_with("name-witnesses/"));
    let reachable_keys =
        match cluster.start_batch_process().call(collect_and_list_reachable_keys).await {
            Ok(Ok(keys)) => keys,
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
    let (witnesses, mut subjects) = (&old_witnesses & &keys, BTreeSet::new());
    if !witnesses.iter().all(|key| subjects.insert(parse_witness(key))) {
        simulator
            .report_violation(format!("after a collection, some of {witnesses:?} are redundant"));
    }
}

/// Returns what the witness at `key` stands for: the activation of one name, or all deactivations.
fn parse_witness(key: &str) -> Option<&str> {
    let path = key.strip_prefix("name-witnesses/")?;
    match path.split_once('/')? {
        ("active", _) => Some(path.rsplit_once('-')?.0),
        (directory, _) => Some(directory),
    }
}

async fn collect_and_list_reachable_keys(database: Database) -> Result<BTreeSet<String>> {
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
    Ok(keys)
}
