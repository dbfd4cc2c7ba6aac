//! Command-line options that describe the system under test.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use zograph_emulator::Profile;

/// The servers and the store to start, or to use.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub(crate) struct ClusterOptions {
    /// Number of server processes to start.
    #[arg(long = "servers", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub server_count: u16,
    /// Worker threads of each server [default: 2 above 32 servers, else one per core].
    #[arg(long)]
    pub server_threads: Option<usize>,
    /// Cache of each server, in MiB.
    #[arg(long, default_value_t = 256)]
    pub cache_mib: u64,
    /// Distribute the servers evenly over this many zones, each with a shared cache of its own.
    #[arg(long = "zones", default_value = "1")]
    pub zone_count: NonZeroUsize,
    /// Start the servers with no connections between them.
    #[arg(long)]
    pub store_only: bool,
    /// An extra argument for `zograph serve`; repeatable.
    #[arg(long = "server-argument", allow_hyphen_values = true)]
    pub server_arguments: Vec<String>,
    /// An extra argument for `zograph load`; repeatable.
    #[arg(long = "load-argument", allow_hyphen_values = true)]
    pub load_arguments: Vec<String>,
    /// Use these running servers instead of starting any; comma-separated.
    #[arg(long = "server-urls", value_delimiter = ',')]
    pub server_urls: Vec<String>,
    /// Bearer token for the servers.
    #[arg(long, env = "ZOGRAPH_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Latency profile of the emulator.
    #[arg(long, default_value = "s3")]
    pub profile: String,
    /// Keep the emulator's objects in this directory instead of in memory.
    #[arg(long)]
    pub emulator_data_dir: Option<PathBuf>,
    /// Start from a copy of the graph that `populate` has saved in this directory.
    #[arg(long, conflicts_with_all = ["emulator_data_dir", "server_urls", "store_endpoint", "store_url"])]
    pub dataset_dir: Option<PathBuf>,
    /// Use this running S3 endpoint (http://HOST:PORT) instead of starting an emulator.
    #[arg(long)]
    pub store_endpoint: Option<String>,
    /// Location of the database [default: a new prefix in the bucket `zograph`].
    #[arg(long = "store")]
    pub store_url: Option<String>,
    /// The `zograph` executable [default: the one beside this executable].
    #[arg(long = "zograph")]
    pub executable: Option<PathBuf>,
    /// Directory for the logs of child processes [default: temporary, kept after a violation].
    #[arg(long)]
    pub log_directory: Option<PathBuf>,
}

impl ClusterOptions {
    /// Returns the URL of `prefix` in the bucket of the profile, if an emulator is to be started.
    pub(super) fn build_store_url(&self, prefix: &str) -> String {
        let starts_emulator = self.store_endpoint.is_none() && self.server_urls.is_empty();
        let profile = Profile::from_str(&self.profile, false).ok().filter(|_| starts_emulator);
        format!("s3://{}/{prefix}", profile.unwrap_or_default().get_bucket())
    }

    /// Returns the URL of the database in a `dataset_dir`.
    pub(crate) fn build_saved_store_url(&self) -> String {
        self.build_store_url("dataset")
    }

    pub(super) fn find_executable(&self) -> Result<PathBuf> {
        let path = match &self.executable {
            Some(path) => path.clone(),
            None => std::env::current_exe()
                .context("cannot locate this executable")?
                .with_file_name("zograph"),
        };
        ensure!(path.is_file(), "{} does not exist: build it or pass --zograph", path.display());
        Ok(path)
    }
}
