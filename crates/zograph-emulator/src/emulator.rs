//! Arguments, start-up and run-time settings of the emulator.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::FutureExt;
use parking_lot::Mutex;
use s3s::service::S3Service;
use tokio_util::sync::CancellationToken;

use crate::injection::{self, Scheduler};
use crate::limits::RateLimiter;
use crate::listener::Listener;
use crate::statistics::Recorder;
use crate::storage::Storage;
use crate::{Faults, Profile, Statistics, admin, s3};

/// The bucket that exists at start.
pub const DEFAULT_BUCKET: &str = "zograph";
/// The directory bucket that exists at start. It has the rules of S3 Express One Zone.
pub const DEFAULT_DIRECTORY_BUCKET: &str = "zograph--use1-az4--x-s3";

/// Options of `zograph emulator`.
#[derive(Clone, Debug, clap::Args)]
pub struct EmulatorArguments {
    /// Address to listen on; port 0 selects a free port. Any client that reaches it has full access
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// Latencies and rate limits
    #[arg(long, value_name = "NAME", value_enum, default_value_t)]
    pub profile: Profile,
    /// Keep objects in this directory, with fsync, instead of in memory
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
    /// Seed of the latencies [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Initial faults, for example '{"seed": 1, "apply_then_reset": 0.01}'
    #[arg(long, value_name = "JSON", value_parser = parse_faults)]
    pub faults: Option<Faults>,
}

impl EmulatorArguments {
    /// Returns the arguments of an in-memory emulator on a free loopback port.
    pub fn on_ephemeral_port(profile: Profile) -> Self {
        let listen = (Ipv4Addr::LOCALHOST, 0).into();
        Self { listen, profile, data_directory: None, seed: None, faults: None }
    }
}

fn parse_faults(text: &str) -> serde_json::Result<Faults> {
    serde_json::from_str(text)
}

/// Starts an emulator, prints `listening on http://ADDRESS` and serves until Ctrl-C.
pub async fn run(arguments: EmulatorArguments) -> Result<()> {
    let emulator = Emulator::start(&arguments).await?;
    println!("listening on {}", emulator.get_endpoint());
    tokio::signal::ctrl_c().await.context("cannot wait for the interrupt signal")
}

/// The state shared by all requests.
pub(crate) struct State {
    pub(crate) service: S3Service,
    pub(crate) storage: Arc<Storage>,
    pub(crate) limiter: Arc<RateLimiter>,
    pub(crate) scheduler: Mutex<Scheduler>,
    pub(crate) recorder: Mutex<Recorder>,
    pub(crate) shutdown: CancellationToken,
}

impl State {
    pub(crate) fn get_statistics(&self) -> Statistics {
        let recorder = self.recorder.lock().clone();
        self.summarize_requests(recorder)
    }

    pub(crate) fn reset_statistics(&self) -> Statistics {
        let recorder = std::mem::replace(&mut *self.recorder.lock(), Recorder::new());
        self.summarize_requests(recorder)
    }

    fn summarize_requests(&self, recorder: Recorder) -> Statistics {
        let (object_count, stored_bytes) = self.storage.get_usage();
        recorder.into_statistics(object_count, stored_bytes)
    }
}

/// An emulator on the current Tokio runtime. Dropping it stops it.
/// [`EmulatorClient`](crate::EmulatorClient) controls one through its admin API.
pub struct Emulator {
    pub(crate) state: Arc<State>,
    listener: Listener,
}

impl Emulator {
    /// Loads the data directory, if any, and starts listening.
    pub async fn start(arguments: &EmulatorArguments) -> Result<Self> {
        let mut scheduler =
            Scheduler::new(arguments.profile, arguments.seed.unwrap_or_else(rand::random));
        scheduler.set_faults(arguments.faults.clone().unwrap_or_default())?;
        let directory = arguments.data_directory.clone();
        let storage = tokio::task::spawn_blocking(|| {
            Storage::open(directory, &[DEFAULT_BUCKET, DEFAULT_DIRECTORY_BUCKET])
        });
        let (storage, limiter) = (Arc::new(storage.await??), Arc::<RateLimiter>::default());
        let state = Arc::new(State {
            service: s3::build_service(storage.clone(), limiter.clone()),
            storage,
            limiter,
            scheduler: Mutex::new(scheduler),
            recorder: Mutex::new(Recorder::new()),
            shutdown: CancellationToken::new(),
        });
        let handler_state = state.clone();
        let listener = Listener::start(arguments.listen, state.shutdown.clone(), move |request| {
            if request.uri().path().starts_with(admin::PATH_PREFIX) {
                admin::handle_request(handler_state.clone(), request).map(Ok).left_future()
            } else {
                injection::start_request(handler_state.clone(), request).right_future()
            }
        })?;
        Ok(Self { state, listener })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.listener.address
    }

    /// Returns `http://ADDRESS`, the value for `AWS_ENDPOINT_URL`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.listener.address)
    }

    /// Replaces all fault settings for requests that arrive from now on.
    pub fn set_faults(&self, faults: Faults) -> Result<()> {
        self.state.scheduler.lock().set_faults(faults)
    }

    /// Returns the counters since the start or the last reset.
    pub fn get_statistics(&self) -> Statistics {
        self.state.get_statistics()
    }

    /// Sets the counters to zero and returns their previous values, atomically.
    pub fn reset_statistics(&self) -> Statistics {
        self.state.reset_statistics()
    }
}
