//! One `zograph serve` child process.

use std::net::SocketAddr;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::timeout;
use zograph_store::boxed_future;

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// A running server. It ends when this value is dropped or this process ends, however that happens.
pub struct ServerProcess {
    child: Child,
    /// The kernel closes this pipe when this process dies, and the server then exits.
    _stdin: Option<ChildStdin>,
    pid: u32,
    url: String,
    address: SocketAddr,
}

impl ServerProcess {
    /// Runs `command`, a `zograph serve`, and waits until it listens.
    #[boxed_future]
    pub async fn start(mut command: Command) -> Result<Self> {
        // In a group of its own, the server gets no Ctrl-C: its parent stops it before the store.
        command.arg("--exit-on-stdin-close").process_group(0).kill_on_drop(true);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.context("cannot start a server process")?;
        let pid = child.id().context("the server has no process ID")?;
        let mut lines = BufReader::new(child.stdout.take().context("no stdout pipe")?).lines();
        let line =
            timeout(START_TIMEOUT, lines.next_line()).await.context("a server did not start")??;
        let url = line.as_deref().and_then(|line| line.strip_prefix("listening on "));
        let url = url.context("a server exited before it listened")?.to_owned();
        let address = url.rsplit('/').next().unwrap_or_default().parse()?;
        Ok(Self { _stdin: child.stdin.take(), child, pid, url, address })
    }

    /// Returns the server's URL.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> u32 {
        self.pid
    }

    /// Sends `signal`, such as `STOP` or `CONT`, unless the process has been reaped.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let pid = self.child.id().and_then(|pid| Pid::from_raw(pid.cast_signed()));
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Sends `signal`, `TERM` for a graceful shutdown or `KILL` for a crash, and waits for the exit.
    #[boxed_future]
    pub async fn stop(&mut self, signal: Signal) -> Result<ExitStatus> {
        self.send_signal(signal)?;
        self.send_signal(Signal::CONT)?;
        Ok(self.child.wait().await?)
    }
}
