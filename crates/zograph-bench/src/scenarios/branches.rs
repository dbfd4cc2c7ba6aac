//! Forks, merges, and the first request to an idle branch.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use serde_json::{Value, json};

use super::{parse_rate, parse_seconds, run_under_commits};
use crate::api::{ReadResponse, Receipt, RetryPolicy};
use crate::dataset::{Group, JsonRow};
use crate::http::encode_body;
use crate::meter::Meter;
use crate::open_loop::{Sample, measure};
use crate::report::Report;
use crate::session::{PAGE_SIZE, ReadKind, Session, SessionOptions, WriteResult};
use crate::workload::{Change, Write, WriteKind};

const SETUP_CONCURRENCY: usize = 32;
const MEASUREMENT_CONCURRENCY: usize = 4;

/// By then an idle committer has made all its requests, except the swap that gives up a quiet role.
const SETTLING_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct BranchesOptions {
    /// Forks of `main` to measure.
    #[arg(long = "forks", default_value_t = 200)]
    fork_count: usize,
    /// Forks in flight at once.
    #[arg(long, default_value = "4")]
    fork_concurrency: NonZeroUsize,
    /// Merges of 1,000 changed rows into `main` to measure, one after another.
    #[arg(long = "merges", default_value_t = 20)]
    merge_count: usize,
    /// Concurrent small commits per second on `main`.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    commit_rate: f64,
    #[command(flatten)]
    session: SessionOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct IdleOptions {
    /// Measured writes, and measured status calls. Each goes to a branch of its own.
    #[arg(long = "requests", default_value_t = 200)]
    request_count: usize,
    /// Seconds without traffic before the first measured request. After 60, the branches have no committer.
    #[arg(long, default_value = "65", value_parser = parse_seconds)]
    idle: Duration,
    #[command(flatten)]
    session: SessionOptions,
}

/// A fork of `main`, and the server that has received all requests for it so far.
pub(super) struct Fork {
    pub name: String,
    allowed_source_versions: RangeInclusive<u64>,
    policy: RetryPolicy,
    pub creation: Sample<bool>,
}

impl Fork {
    /// Forks the latest version of `main`, and checks one read of the fork.
    pub(super) async fn create(session: &Session) -> Result<Self> {
        let fork = Self::send_creation(session).await?;
        let source_version = fork.read_source_version(session).await?;
        let group = session.choose_group(ReadKind::Mixed, false, session.generate_seed());
        session.record_rows(group, source_version, &fork.read_rows(session, group).await?);
        Ok(fork)
    }

    pub(super) async fn send_creation(session: &Session) -> Result<Self> {
        let seed = session.generate_seed();
        let name = format!("fork-{seed:016x}");
        let first_server = Some(seed as usize % session.cluster().get_server_count());
        let policy = RetryPolicy { first_server, ..RetryPolicy::default() };
        let allowed_source_versions = session.get_allowed_versions(None);
        let body = encode_body(&json!({"branch": name, "source": "main", "write_id": "fork"}));
        let create = async {
            let exchange = session.api.send(Method::POST, "/v1/branches", body, policy).await;
            let Receipt { version, .. } =
                exchange.parse().with_context(|| format!("cannot create {name}"))?;
            ensure!(version == 1, "the new branch {name} has version {version}");
            Ok(())
        };
        let creation = measure(Instant::now(), create).await.require_success()?;
        Ok(Self { name, allowed_source_versions, policy, creation })
    }

    /// Reads from the log which version of `main` was forked, and checks that it was the latest.
    pub(super) async fn read_source_version(&self, session: &Session) -> Result<u64> {
        let (allowed_versions, policy) = (&self.allowed_source_versions, self.policy);
        let path = format!("/v1/log?branch={}", self.name);
        let log: Value =
            session.api.send(Method::GET, &path, Default::default(), policy).await.parse()?;
        let source_version = log["commits"][0]["source_version"].as_u64();
        let source_version = source_version.filter(|version| allowed_versions.contains(version));
        source_version.with_context(|| {
            format!("the fork's source version is not in {allowed_versions:?}: {log}")
        })
    }

    async fn read_rows(&self, session: &Session, group: Group) -> Result<Vec<JsonRow>> {
        let request = session.workload.dataset.build_read_request(group, PAGE_SIZE);
        let body = encode_body(&json!({"branch": self.name, "requests": [request]}));
        let exchange = session.api.send(Method::POST, "/v1/read", body, self.policy).await;
        Ok(exchange
            .parse::<ReadResponse<JsonRow>>()?
            .results
            .pop()
            .context("a read has no result")?
            .rows)
    }

    /// Commits `write` as the branch's `expected_version`.
    async fn commit_write(
        &self,
        session: &Session,
        write: Write,
        expected_version: u64,
        policy: RetryPolicy,
    ) -> Result<()> {
        let changes = session.workload.generate_changes(write);
        let body = session.workload.encode_commit(&self.name, &write.format_id(), &changes);
        let Receipt { version, .. } =
            session.api.send(Method::POST, "/v1/commit", body, policy).await.parse()?;
        ensure!(
            version == expected_version,
            "{} has version {version}, not {expected_version}",
            self.name
        );
        Ok(())
    }

    /// Checks that the branch has the first row of `write`.
    async fn verify_write(&self, session: &Session, write: Write) -> Result<()> {
        if let Some(&Change::Upsert(group, member)) =
            session.workload.generate_changes(write).first()
        {
            let rows = self.read_rows(session, group).await?;
            ensure!(
                rows == [session.workload.dataset.build_row(group, member)],
                "{} has the wrong rows {rows:?}",
                self.name
            );
        }
        Ok(())
    }

    /// Commits one small write on this fork, which has none yet.
    pub(super) async fn commit_first_write(&self, session: &Session) -> Result<Write> {
        let write = session.generate_write(WriteKind::Small);
        self.commit_write(session, write, 2, self.policy).await?;
        self.verify_write(session, write).await?;
        Ok(write)
    }
}

/// Forks `main`, changes 1,000 rows, and measures their merge into `main`.
pub(super) async fn measure_merge(session: &Session) -> Result<Sample<WriteResult>> {
    let (fork, write) = (Fork::create(session).await?, session.generate_write(WriteKind::Merge));
    fork.commit_write(session, write, 2, fork.policy).await?;
    let body = encode_body(&json!({"source": fork.name, "write_id": write.format_id()}));
    let merge = async {
        session.record_exchange(
            write,
            session.api.send(Method::POST, "/v1/merge", body, RetryPolicy::default()).await,
        )
    };
    Ok(measure(Instant::now(), merge).await)
}

/// Creates `count` forks that have one commit each.
pub(super) async fn create_written_forks(
    session: &Session,
    count: usize,
) -> Result<Vec<(Fork, Write)>> {
    let create_fork = async |_| {
        let fork = Fork::create(session).await?;
        let write = fork.commit_first_write(session).await?;
        Ok((fork, write))
    };
    stream::iter(0..count).map(create_fork).buffer_unordered(SETUP_CONCURRENCY).try_collect().await
}

pub(crate) async fn run_branches(options: BranchesOptions) -> Result<Report> {
    let session = Session::start(&options.session, &[], options.commit_rate).await?;
    run_under_commits(&session, WriteKind::Small, options.commit_rate, async |report| {
        let (meter, start) = (Meter::start(session.cluster()).await, Instant::now());
        let forks = stream::iter(0..options.fork_count).map(|_| Fork::create(&session));
        let forks =
            forks.buffer_unordered(options.fork_concurrency.get()).map_ok(|fork| fork.creation);
        report.add_latency("fork", &forks.try_collect::<Vec<_>>().await?);
        report.add_number("fork_total_s", start.elapsed().as_secs_f64());
        meter.finish(session.cluster(), "fork", options.fork_count, report).await;
        let merges = stream::iter(0..options.merge_count).then(|_| measure_merge(&session));
        report.add_latency("merge", &merges.try_collect::<Vec<_>>().await?);
        Ok(())
    })
    .await
}

pub(crate) async fn run_idle(options: IdleOptions) -> Result<Report> {
    let session = Session::start(&options.session, &[], 0.0).await?;
    let server_count = session.cluster().get_server_count();
    ensure!(server_count > 1, "this benchmark needs at least 2 servers");
    run_under_commits(&session, WriteKind::Small, 0.0, async |report| {
        let forks = create_written_forks(&session, 2 * options.request_count).await?;
        tokio::time::sleep(options.idle).await;
        let choose_new_server = |fork: &Fork| {
            let first_server = fork.policy.first_server.map(|index| (index + 1) % server_count);
            RetryPolicy { first_server, ..fork.policy }
        };
        let measure_write = async |(fork, _): &(Fork, Write)| {
            let write = session.generate_write(WriteKind::Small);
            let commit = fork.commit_write(&session, write, 3, choose_new_server(fork));
            let sample = measure(Instant::now(), commit).await.require_success()?;
            fork.verify_write(&session, write).await.map(|()| sample)
        };
        // Half of the calls name a committed write. The others need a fence, which is a write itself.
        let measure_status = async |(fork, write): &(Fork, Write)| {
            let (write_id, expected) = if write.seed.is_multiple_of(2) {
                (write.format_id(), json!(["committed", 2]))
            } else {
                ("unused".to_owned(), json!(["not_committed", null]))
            };
            let body = encode_body(&json!({"branch": fork.name, "write_id": write_id}));
            let ask_status = async {
                let status: Value = session
                    .api
                    .send(Method::POST, "/v1/write-status", body, choose_new_server(fork))
                    .await
                    .parse()?;
                ensure!(
                    json!([status["status"], status["version"]]) == expected,
                    "{} has the wrong status {status}",
                    fork.name
                );
                Ok(())
            };
            measure(Instant::now(), ask_status).await.require_success()
        };
        let (write_forks, status_forks) = forks.split_at(options.request_count);
        let writes =
            stream::iter(write_forks).map(measure_write).buffer_unordered(MEASUREMENT_CONCURRENCY);
        let statuses = stream::iter(status_forks)
            .map(measure_status)
            .buffer_unordered(MEASUREMENT_CONCURRENCY);
        let meter = Meter::start(session.cluster()).await;
        let (writes, statuses): (Vec<_>, Vec<_>) =
            tokio::try_join!(writes.try_collect(), statuses.try_collect())?;
        tokio::time::sleep(SETTLING_DELAY).await;
        meter.finish(session.cluster(), "request", forks.len(), report).await;
        report.add_latency("idle_write", &writes);
        report.add_latency("idle_status", &statuses);
        Ok(())
    })
    .await
}
