//! Backups that run during the workload, to a second store with faults of its own.

use std::collections::BTreeMap;

use tokio::time::timeout;
use zograph::maintenance::{BackupOptions, VerifyRequest};
use zograph::{Database, ErrorCode, LogRequest, MAIN_BRANCH, Result};

use super::{BRANCHES, Session};
use crate::environment::StoreFault;

/// The latest version of each branch name in the copy.
pub(super) type CopiedVersions = BTreeMap<&'static str, u64>;

impl Session {
    /// Runs one backup, which may be killed, and checks whatever the destination then holds.
    pub(super) async fn run_backup(&self) {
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
        let start_versions = BRANCHES.map(|branch| (branch, cluster.store.get_version(branch)));
        let destination = cluster.connect_backup_store(&server);
        let backup = server.call(|database| async move {
            database.node().back_up(destination, BackupOptions::default()).await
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
        match reader.call(|database| check_copy(database, expected)).await {
            Ok(Ok(Ok(versions))) => *min_versions = versions,
            outcome => return simulator.report_violation(format!("the copy gives {outcome:?}")),
        }
        // The check of the history compares these rows with the model.
        for (&branch, &version) in min_versions.iter().filter(|(_, version)| **version > 0) {
            self.read(&reader, branch, Some(version), None).await;
        }
    }
}

/// Returns the versions of the copy, or the promise that it breaks.
async fn check_copy(
    database: Database,
    min_versions: CopiedVersions,
) -> Result<Result<CopiedVersions, String>> {
    database.has_main().await?;
    let mut versions = CopiedVersions::new();
    for branch in BRANCHES {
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
    for branch in database.node().list_branches(None, BRANCHES.len()).await? {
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
