//! A cluster on this machine: an emulator and a proxy in this process, and server processes.

mod server_process;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use axum::body::{Body, to_bytes};
use axum::http::Method;
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::process::Command;
use zograph_emulator::{DEFAULT_BUCKET, Emulator, EmulatorArguments, Profile, Proxy, ProxyOptions};
use zograph_store::boxed_future;

pub use self::server_process::{ServerProcess, Signal};
use crate::client::Client;

const START_CONCURRENCY: usize = 32;

// The options that `dev` and `demo` share. A doc comment would replace the commands' help.
#[derive(clap::Args)]
pub(crate) struct ClusterArguments {
    /// Number of server processes
    #[arg(long, default_value_t = 4, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=2000))]
    pub(crate) servers: u16,
    /// Latencies and rate limits of the emulator
    #[arg(long, value_name = "NAME", value_enum, default_value = "s3")]
    profile: Profile,
    /// Use no connections between servers
    #[arg(long)]
    store_only: bool,
}

impl ClusterArguments {
    pub(crate) fn build_options(&self) -> Result<ClusterOptions> {
        let mut options = ClusterOptions::new(std::env::current_exe()?, self.servers.into());
        options.profile = self.profile;
        options.server_arguments.extend(self.store_only.then(|| "--store-only".to_owned()));
        Ok(options)
    }
}

/// A store URL with the environment variables that reach it.
#[derive(Clone, Debug)]
pub struct StoreLocation {
    /// The value of `--store`.
    pub url: String,
    /// The `AWS_*` variables.
    pub variables: Vec<(String, String)>,
}

impl StoreLocation {
    /// Returns `prefix` in the bucket `zograph` of the S3 server at `endpoint`.
    pub fn on_endpoint(endpoint: &str, prefix: &str, key_id: &str, secret_key: &str) -> Self {
        let variables = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_ACCESS_KEY_ID", key_id),
            ("AWS_SECRET_ACCESS_KEY", secret_key),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ALLOW_HTTP", "true"),
        ];
        let variables = variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
        Self { url: format!("s3://{DEFAULT_BUCKET}/{prefix}"), variables }
    }
}

/// The settings of a [`Cluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `zograph` binary.
    pub executable: PathBuf,
    /// The number of servers at start.
    pub server_count: usize,
    /// Further arguments of each `zograph serve`.
    pub server_arguments: Vec<String>,
    /// The emulator's profile. Default: no latency.
    pub profile: Profile,
    /// The emulator's directory. Default: memory.
    pub data_directory: Option<PathBuf>,
    /// A store to use instead of the emulator.
    pub external_store: Option<StoreLocation>,
    /// Default: a free loopback port.
    pub proxy_address: SocketAddr,
}

impl ClusterOptions {
    /// Returns the default options of `server_count` servers.
    pub fn new(executable: impl Into<PathBuf>, server_count: usize) -> Self {
        Self {
            executable: executable.into(),
            server_count,
            server_arguments: Vec::new(),
            profile: Profile::None,
            data_directory: None,
            external_store: None,
            proxy_address: (Ipv4Addr::LOCALHOST, 0).into(),
        }
    }
}

/// Returns a command for `executable` that inherits no store or zograph settings but the logging.
pub fn create_isolated_command(executable: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new(executable);
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("AWS_")
            || (text.starts_with("ZOGRAPH_") && !text.starts_with("ZOGRAPH_LOG"))
        {
            command.env_remove(name);
        }
    }
    command.env("NO_PROXY", "127.0.0.1,localhost").kill_on_drop(true);
    command
}

/// A running cluster. Dropping it kills the servers.
pub struct Cluster {
    servers: Vec<ServerProcess>,
    proxy: Proxy,
    /// Stops when the cluster is dropped.
    _emulator: Option<Emulator>,
    store: StoreLocation,
    options: ClusterOptions,
}

impl Cluster {
    /// Starts the cluster on the current Tokio runtime, and waits until every server listens.
    #[boxed_future]
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let proxy_options = ProxyOptions { listen: options.proxy_address, ..Default::default() };
        let proxy = Proxy::start(proxy_options).await?;
        let (emulator, store) = match options.external_store.clone() {
            Some(store) => (None, store),
            None => {
                let mut arguments = EmulatorArguments::on_ephemeral_port(options.profile);
                arguments.data_directory = options.data_directory.clone();
                let emulator = Emulator::start(&arguments).await?;
                let mut store =
                    StoreLocation::on_endpoint(&emulator.get_endpoint(), "graph", "local", "local");
                // The database in a data directory stays in one bucket, whatever the profile.
                if options.data_directory.is_none() {
                    store.url = format!("s3://{}/graph", options.profile.get_bucket());
                }
                (Some(emulator), store)
            }
        };
        let mut cluster = Self { servers: Vec::new(), proxy, _emulator: emulator, store, options };
        let starts = (0..cluster.options.server_count).map(|_| cluster.start_server());
        let starts: Vec<_> = starts.collect();
        cluster.servers =
            stream::iter(starts).buffer_unordered(START_CONCURRENCY).try_collect().await?;
        cluster.update_upstreams();
        Ok(cluster)
    }

    async fn start_server(&self) -> Result<ServerProcess> {
        // Twice an equal share of the cores, because the committer does more than the others.
        let core_count = std::thread::available_parallelism()?.get();
        let thread_count =
            (2 * core_count / self.options.server_count.max(1)).clamp(2, core_count.max(2));
        let mut command = self.create_command();
        command.env("ZOGRAPH_THREADS", thread_count.to_string());
        command.env("ZOGRAPH_LOG", std::env::var("ZOGRAPH_LOG").as_deref().unwrap_or("warn"));
        command.args(["serve", "--listen", "127.0.0.1:0"]).args(&self.options.server_arguments);
        ServerProcess::start(command).await
    }

    fn update_upstreams(&self) {
        self.proxy.set_upstreams(self.servers.iter().map(ServerProcess::get_address).collect());
    }

    /// Returns a `zograph` command whose environment names this cluster's store.
    pub fn create_command(&self) -> Command {
        let mut command = create_isolated_command(&self.options.executable);
        command.envs(self.store.variables.iter().cloned()).env("ZOGRAPH_STORE", &self.store.url);
        command
    }

    /// Returns a client of the proxy.
    pub fn create_client(&self) -> Result<Client> {
        Client::connect(&self.get_url(), None)
    }

    /// Returns the proxy's URL.
    pub fn get_url(&self) -> String {
        self.proxy.get_endpoint()
    }

    /// Returns the proxy, to inject faults.
    pub fn get_proxy(&self) -> &Proxy {
        &self.proxy
    }

    /// Returns the store.
    pub fn get_store(&self) -> &StoreLocation {
        &self.store
    }

    /// Returns the servers, stopped ones included.
    pub fn get_servers(&self) -> &[ServerProcess] {
        &self.servers
    }

    /// Ends server `index` with `signal`. The proxy skips it once it refuses connections.
    #[boxed_future]
    pub async fn stop_server(
        &mut self,
        index: usize,
        signal: Signal,
    ) -> Result<std::process::ExitStatus> {
        self.servers
            .get_mut(index)
            .with_context(|| format!("no server {index}"))?
            .stop(signal)
            .await
    }

    /// Starts a new server on a new port as server `index`, and kills the old one if it runs.
    #[boxed_future]
    pub async fn replace_server(&mut self, index: usize) -> Result<()> {
        self.stop_server(index, Signal::KILL).await?;
        self.servers[index] = self.start_server().await?;
        self.update_upstreams();
        Ok(())
    }

    /// Returns the index of a server that is the committer of some branch.
    #[boxed_future]
    pub async fn find_committer(&self) -> Option<usize> {
        for (index, server) in self.servers.iter().enumerate() {
            let count = read_metric(server.get_url(), "zograph_committer_branches").await;
            if count.is_ok_and(|count| count > 0.0) {
                return Some(index);
            }
        }
        None
    }

    /// Stops every server gracefully, then the emulator.
    pub async fn shut_down(mut self) -> Result<()> {
        future::try_join_all(self.servers.iter_mut().map(|server| server.stop(Signal::TERM)))
            .await?;
        Ok(())
    }
}

/// Returns the value of `series`, a metric's name with any labels, on the server at `url`.
#[boxed_future]
pub async fn read_metric(url: &str, series: &str) -> Result<f64> {
    let client = Client::connect(url, None)?;
    let response = client.send_stream(Method::GET, "/metrics", Body::empty());
    let response = tokio::time::timeout(std::time::Duration::from_secs(5), response).await??;
    let text = String::from_utf8(to_bytes(response.into_body(), usize::MAX).await?.into())?;
    let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("{url} has no metric {series}"))?.parse()?)
}
