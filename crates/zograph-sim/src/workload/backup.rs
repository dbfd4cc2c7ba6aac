//! Backups that run during the workload, to a second store with faults of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::timeout;
use zograph::maintenance::{BackupOptions, CollectRequest, SetRetentionRequest, VerifyRequest};
use zograph::{Database, ErrorCode, LogRequest, MAIN_BRANCH, NodeOptions, Result, Store};
use zograph_store::Object;

use super::{Change, Request, Session};
use crate::environment::StoreFault;

const PROMOTION_TIMEOUT: Duration = Duration::from_secs(3600);

/// The latest version of each branch name in the copy.
pub(super) type CopiedVersions = BTreeMap<&'static str, u64>;

impl Session {
    /// Runs one backup, which may be killed, and checks whatever the destination then holds.
    pub async fn run_backup(&self) {
        let Ok(mut min_versions) = self.copied_versions.try_lock() else { return };
        let (cluster, random) = (&self.cluster, self.random());
        let (simulator, server) = (&cluster.simulator, cluster.start_batch_process());
        let (process, fault_source) = (server.process, simulator.clone());
        let fault_probability = random.choose_item(&[0.0, 0.0, 0.005, 0.03]);
        cluster.backup_store.set_interceptor(move |request| {
            let random = fault_source.random();
            (request.process == process && random.sample_bool(fault_probability))
                .then(|| random.choose_item(&StoreFault::TRANSIENT))
        });
        let branches = self.options.branches;
        let start_versions = Vec::from_iter(
            branches.iter().map(|&branch| (branch, cluster.store.get_version(branch))),
        );
        let destination = cluster.connect_backup_store(&server);
        let backup = server.call(|database| async move {
            zograph_maintenance::back_up_database(
                database.node(),
                destination,
                BackupOptions::default(),
            )
            .await
        });
        let lifetime_ms = random.choose_item(&[20..=5_000, 60_000..=100_000]);
        let outcome = timeout(random.sample_duration(lifetime_ms), backup).await;
        simulator.crash_process(process);
        let name = match outcome {
            Ok(Ok(Ok(_))) => {
                min_versions.extend(start_versions);
                "Ok".to_owned()
            }
            Ok(Ok(Err(error)))
                if matches!(error.code, ErrorCode::Damaged | ErrorCode::Conflict) =>
            {
                return simulator.report_violation(format!("a backup failed: {error}"));
            }
            Ok(Ok(Err(error))) => format!("{:?}", error.code),
            _ => "Killed".to_owned(),
        };
        simulator.count_events(format!("job/Backup/{name}"), 1);
        if min_versions.is_empty() && cluster.backup_store.get_version(MAIN_BRANCH) == 0 {
            return;
        }
        let reader = cluster.start_backup_reader();
        let expected = min_versions.clone();
        match reader.call(|database| check_copy(database, branches, expected)).await {
            Ok(Ok(Ok(versions))) => *min_versions = versions,
            outcome => return simulator.report_violation(format!("the copy gives {outcome:?}")),
        }
        self.check_deletions(&min_versions);
        if name == "Killed" {
            let objects = cluster.backup_store.copy_objects();
            let promotion = reader.call(|database| promote_copy(database, objects));
            match timeout(PROMOTION_TIMEOUT, promotion).await {
                Ok(Ok(Ok(problems))) if problems.is_empty() => {}
                outcome => simulator.report_violation(format!("a promotion gives {outcome:?}")),
            }
        }
        // The check of the history compares these rows with the model.
        for (&branch, &version) in min_versions.iter().filter(|(_, version)| **version > 0) {
            self.read(&reader, branch, Some(version), None).await;
        }
    }

    /// A copy that has the deletion of a branch must have the earlier forks and merges of it.
    fn check_deletions(&self, versions: &CopiedVersions) {
        let commits = self.filter_calls(|call| {
            let Request::Write { change, .. } = &call.request else { return None };
            let version = call.outcome.as_ref()?.1.as_ref().ok()?.get_version()?;
            let time_ms = self.cluster.store.get_publication_time_ms(call.branch, version)?;
            Some((call.branch, change.clone(), version <= versions[call.branch], time_ms))
        });
        let deletions = commits
            .iter()
            .filter(|(_, change, is_copied, _)| *is_copied && *change == Change::Delete);
        for (deleted, _, _, deletion_time_ms) in deletions {
            for (branch, change, is_copied, time_ms) in &commits {
                if let Change::Fork { source, .. }
                | Change::Merge { source, .. }
                | Change::PartialMerge { source, .. } = change
                    && source == deleted
                    && time_ms < deletion_time_ms
                    && !is_copied
                {
                    self.cluster.simulator.report_violation(format!(
                        "the copy has {versions:?}, with a deletion of {deleted} but without the \
                         earlier {change:?} of {branch}"
                    ));
                }
            }
        }
    }
}

/// Makes a database of `objects`, which an interrupted backup has left, and maintains it. Returns
/// the problems of its own backup.
async fn promote_copy(reader: Database, objects: BTreeMap<String, Object>) -> Result<Vec<String>> {
    let [store, destination] = [(); 2].map(|()| Store::in_memory(reader.store().runtime().clone()));
    for (key, object) in objects {
        store.put_immutable(&key, object.bytes).await?;
    }
    // With a seed's queue of one request, a job's heartbeat would get any of these calls throttled.
    let max_pending_requests = NodeOptions::default().max_pending_requests;
    let options = NodeOptions { max_pending_requests, ..reader.node().options().clone() };
    let open = |store| Database::new(store, options.clone());
    let promoted = open(store);
    let retention =
        SetRetentionRequest { branch: MAIN_BRANCH.into(), retention_s: Some(0), write_id: None };
    promoted.set_retention(retention).await?;
    promoted.collect_garbage(CollectRequest { all_branches: true, ..Default::default() }).await?;
    promoted.node().get_branch(MAIN_BRANCH)?.checkpoint().await?;
    zograph_maintenance::back_up_database(
        promoted.node(),
        destination.clone(),
        BackupOptions::default(),
    )
    .await?;
    promoted.close().await;
    let request = VerifyRequest { all_branches: true, ..VerifyRequest::default() };
    Ok(open(destination).verify(request).await?.problems)
}

/// Returns the versions of the copy, or the promise that it breaks.
async fn check_copy(
    database: Database,
    branches: &'static [&'static str],
    min_versions: CopiedVersions,
) -> Result<Result<CopiedVersions, String>> {
    database.has_main().await?;
    let mut versions = CopiedVersions::new();
    for &branch in branches {
        let stored = database.node().get_branch(branch)?.read_head().await?;
        versions.insert(branch, stored.map_or(0, |stored| stored.head.state.version));
    }
    if min_versions.iter().any(|(branch, version)| versions[branch] < *version) {
        return Ok(Err(format!("it has {versions:?}, and must have {min_versions:?}")));
    }
    let request = VerifyRequest { all_branches: true, ..VerifyRequest::default() };
    if let Some(problem) = database.verify(request).await?.problems.pop() {
        return Ok(Err(problem));
    }
    for branch in database.node().list_branches(None, branches.len()).await? {
        let request = LogRequest { branch: branch.name, ..LogRequest::default() };
        for commit in database.get_log(request).await?.commits {
            if let Some((source, version)) = commit.source.as_deref().zip(commit.source_version)
                && versions[source] < version
            {
                return Ok(Err(format!("it has {versions:?}, and the later commit {commit:?}")));
            }
        }
    }
    Ok(Ok(versions))
}
