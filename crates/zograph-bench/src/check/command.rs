//! The `check` command: its options, its cluster and its schedule of faults.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use super::checker::{HistoryChecker, add_verdict};
use super::features::Feature;
use super::injector::{Injector, LATE_EFFECT_DELAY};
use crate::api::Api;
use crate::cluster::{Cluster, ClusterOptions, Link};
use crate::dataset::mix_bits;
use crate::faults::ServerFault;
use crate::report::Report;
use crate::scenarios::parse_seconds;

const TAKEOVER_FAULTS: [ServerFault; 4] =
    [ServerFault::Kill, ServerFault::Pause, ServerFault::Isolate, ServerFault::DelayStoreResponses];
const SHORT_RETENTION_S: u64 = 6;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct CheckOptions {
    /// Seconds of load and faults.
    #[arg(long, default_value = "60", value_parser = parse_seconds)]
    duration: Duration,
    /// Clients that send commits, reads and status calls.
    #[arg(long = "clients", default_value_t = 48)]
    client_count: usize,
    /// Features to leave out; comma-separated.
    #[arg(long, value_enum, value_delimiter = ',')]
    without: Vec<Feature>,
    /// Inject no faults. Servers given by --server-urls never get any.
    #[arg(long)]
    no_faults: bool,
    /// Inject the emulator's faults into the store of --store-endpoint too.
    #[arg(long, conflicts_with = "no_faults")]
    store_faults: bool,
    /// Set the retention of the whole database to these seconds, so that collection deletes files
    /// [default: 6 for a database that this run creates, else unchanged].
    #[arg(long = "retention", value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    retention_s: Option<u64>,
    /// Seed of the requests and the faults [default: random].
    #[arg(long)]
    seed: Option<u64>,
    /// Check this saved history instead of recording one.
    #[arg(long = "history")]
    history_path: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub(crate) async fn run_check(options: CheckOptions) -> Result<Report> {
    let mut report = Report::default();
    if let Some(path) = &options.history_path {
        let content =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        add_verdict(&mut report, &serde_json::from_slice(&content)?);
        return Ok(report);
    }
    let seed = options.seed.unwrap_or_else(rand::random);
    eprintln!("seed {seed}");
    let links = [Link::FromClients, Link::FromPeers, Link::ToStore];
    let cluster = Arc::new(
        Cluster::start(&options.cluster, if options.no_faults { &[] } else { &links }).await?,
    );
    let mut checker = HistoryChecker::start(&cluster, seed).await?;
    let is_new_database = cluster.owns_servers() && options.cluster.store_url.is_none();
    let shortens_retention = is_new_database && !options.without.contains(&Feature::Maintenance);
    if let Some(retention_s) =
        options.retention_s.or(shortens_retention.then_some(SHORT_RETENTION_S))
    {
        checker.set_retention(retention_s).await?;
    }

    let stop = CancellationToken::new();
    let injector = Injector::new(&cluster, stop.clone());
    let has_server_faults = cluster.owns_servers() && !options.no_faults;
    let has_store_faults =
        options.store_faults || (has_server_faults && options.cluster.store_endpoint.is_none());
    let select_faults = |faults| if has_server_faults { faults } else { &[][..] };
    let features = Feature::list_except(&options.without);
    let run_clients = async {
        let stop_later = async {
            tokio::time::sleep(options.duration).await;
            stop.cancel();
        };
        tokio::join!(checker.run_clients(options.client_count, &features, &stop), stop_later);
        Ok(())
    };
    let inject_store_faults = async {
        if has_store_faults {
            injector.inject_store_faults(options.duration, mix_bits(seed ^ 3)).await?;
            tokio::time::sleep(LATE_EFFECT_DELAY).await;
        }
        Ok(())
    };
    tokio::try_join!(
        run_clients,
        inject_store_faults,
        injector.inject_server_faults(select_faults(&TAKEOVER_FAULTS), 0.9, mix_bits(seed ^ 1)),
        injector.inject_server_faults(
            select_faults(ServerFault::value_variants()),
            0.4,
            mix_bits(seed ^ 2)
        ),
    )?;
    checker.check_recovery(&mut report).await;
    let forwarded_counts = cluster.read_metric_of_all("zograph_forwarded_reads_total").await;
    report.add_number("follower_reads", forwarded_counts.into_iter().flatten().sum::<f64>());
    if cluster.owns_servers() {
        cluster.restart_all_servers().await?;
    }
    checker.finish(&injector.records.into_inner(), &mut report).await?;
    if features.contains(&Feature::Maintenance) {
        verify_store(&cluster, &mut report).await;
    }
    report.add("seed", seed);
    report.add_cluster(&cluster);
    Ok(report)
}

/// Runs the product's own verification, which also reads files that no client has read.
async fn verify_store(cluster: &Arc<Cluster>, report: &mut Report) {
    let api = Api::new(cluster.clone(), false);
    match api.run_job("/v1/verify", &json!({"all_branches": true})).await {
        Ok(job) if job["result"]["problems"] == json!([]) => {
            report.add("verified_fragments", job["result"]["fragment_count"].clone());
        }
        Ok(job) => report.violations.push(format!("damaged store: {job}")),
        Err(error) => report.violations.push(format!("damaged store: {error:#}")),
    }
}
