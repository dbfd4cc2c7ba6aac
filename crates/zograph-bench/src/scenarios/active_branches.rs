//! Many branches, of which some take commits and reads at the same time.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::{parse_rate, parse_seconds, run_under_commits};
use crate::api::{ReadResponse, Receipt};
use crate::dataset::JsonRow;
use crate::meter::Meter;
use crate::open_loop::{Sample, measure};
use crate::report::Report;
use crate::session::{Session, SessionOptions};
use crate::workload::{Change, WriteKind};

const SETUP_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ActiveBranchesOptions {
    /// Forks of `main` with one commit each, created before the measurement.
    #[arg(long = "branches", default_value_t = 1500)]
    branch_count: usize,
    /// The forks that have clients.
    #[arg(long = "active", default_value_t = 300)]
    active_count: usize,
    /// Clients of each active fork. Each commits and reads in turn, through random servers.
    #[arg(long = "clients", default_value_t = 2)]
    client_count: usize,
    /// Measured seconds.
    #[arg(long, default_value = "60", value_parser = parse_seconds)]
    duration: Duration,
    /// Concurrent small commits per second on `main`.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    commit_rate: f64,
    #[command(flatten)]
    session: SessionOptions,
}

/// Commits on `branch`, and reads the first row of that commit back. Returns the timing of each.
async fn commit_and_read(session: &Session, branch: &str) -> Result<(Sample<bool>, Sample<bool>)> {
    let (write, workload) = (session.generate_write(WriteKind::Small), &session.workload);
    let changes = workload.generate_changes(write);
    let Some(&Change::Upsert(group, member)) = changes.first() else {
        anyhow::bail!("a small commit starts with an upsert")
    };
    let body = workload.encode_commit(branch, &write.format_id(), &changes);
    let mut version = 0;
    let commit = async {
        version = session.api.post_bytes::<Receipt>("/v1/commit", body).await?.version;
        Ok(())
    };
    let commit = measure(Instant::now(), commit).await.require_success()?;
    let read = async {
        let request = workload.dataset.build_read_request(group, 1);
        let body = json!({"branch": branch, "requests": [request]});
        let response: ReadResponse<JsonRow> = session.api.post("/v1/read", &body).await?;
        let rows = &response.results.first().context("a read has no result")?.rows;
        ensure!(
            response.version >= version,
            "{branch} is at {}, before {version}",
            response.version
        );
        // A later commit may have changed the row.
        let is_expected = *rows == [workload.dataset.build_row(group, member)];
        ensure!(is_expected || response.version > version, "{branch} has the wrong rows {rows:?}");
        Ok(())
    };
    Ok((commit, measure(Instant::now(), read).await.require_success()?))
}

pub(crate) async fn run_active_branches(options: ActiveBranchesOptions) -> Result<Report> {
    ensure!(options.active_count <= options.branch_count, "--active must not exceed --branches");
    let session = &Session::start(&options.session, &[], f64::INFINITY).await?;
    run_under_commits(session, WriteKind::Small, options.commit_rate, async |report| {
        let create_fork = async |_| {
            let name = format!("active-{:016x}", session.generate_seed());
            let body = json!({"branch": name, "source": "main", "write_id": "fork"});
            session.api.post::<Receipt>("/v1/branches", &body).await?;
            commit_and_read(session, &name).await.map(|_| name)
        };
        let forks = stream::iter(0..options.branch_count).map(create_fork);
        let forks: Vec<_> = forks.buffer_unordered(SETUP_CONCURRENCY).try_collect().await?;
        let (meter, start) = (Meter::start(session.cluster()).await, Instant::now());
        let run_client = async |branch: &String| {
            let mut samples = Vec::new();
            while start.elapsed() < options.duration {
                samples.push(commit_and_read(session, branch).await?);
            }
            anyhow::Ok(samples)
        };
        let branches = forks[..options.active_count].iter().cycle();
        let clients = branches.take(options.active_count * options.client_count).map(run_client);
        let (commits, reads): (Vec<_>, Vec<_>) =
            try_join_all(clients).await?.into_iter().flatten().unzip();
        report.add_latency("fork_commit", &commits);
        report.add_latency("fork_read", &reads);
        meter.finish(session.cluster(), "fork_commit", commits.len(), report).await;
        Ok(())
    })
    .await
}
