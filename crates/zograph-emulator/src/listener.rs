//! An HTTP/1.1 listener whose handler can close or reset a connection instead of responding.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result};
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use s3s::Body;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The kernel lowers this to its own maximum. The default of 128 or 1,024 drops connection attempts
/// when hundreds of processes start together, and each drop costs a retransmission after 1 s.
const BACKLOG: u32 = 65_535;
/// Costs 8 bytes of kernel memory each.
const MAX_RESERVED_DESCRIPTORS: u64 = 65_536;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Ends a connection without a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disconnect {
    Close,
    Reset,
}

impl fmt::Display for Disconnect {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "injected disconnect: {self:?}")
    }
}

impl Error for Disconnect {}

/// An extension of the first request of a connection.
#[derive(Clone, Copy)]
pub(crate) struct NewConnection;

pub(crate) type Reply = Result<Response<Body>, Disconnect>;

/// A running listener. Dropping it cancels the `shutdown` token, which closes all connections.
pub(crate) struct Listener {
    pub(crate) address: SocketAddr,
    _shutdown_guard: DropGuard,
}

impl Listener {
    pub(crate) fn start<F: Future<Output = Reply> + Send + 'static>(
        address: SocketAddr,
        shutdown: CancellationToken,
        handler: impl Fn(Request<Incoming>) -> F + Clone + Send + Sync + 'static,
    ) -> Result<Self> {
        if let Err(error) = reserve_file_descriptors() {
            tracing::warn!(%error, "cannot reserve file descriptors");
        }
        let listener =
            bind_socket(address).with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?;
        let connection_shutdown = shutdown.clone();
        spawn_until_shutdown(&shutdown, async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => spawn_until_shutdown(
                        &connection_shutdown,
                        serve_connection(stream, handler.clone()),
                    ),
                    Err(error) => {
                        tracing::warn!(%error, %address, "cannot accept a connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        });
        Ok(Self { address, _shutdown_guard: shutdown.drop_guard() })
    }
}

/// Raises the process's file descriptor limit to its maximum, and grows the descriptor table now.
///
/// Linux doubles the table on demand. In a process with several threads, each doubling blocks the
/// threads that open sockets for tens of milliseconds on a busy machine (`journal/emulator.md`).
pub fn reserve_file_descriptors() -> io::Result<()> {
    let count = rlimit::increase_nofile_limit(u64::MAX)?.min(MAX_RESERVED_DESCRIPTORS);
    let (reader, _writer) = io::pipe()?;
    rustix::io::fcntl_dupfd_cloexec(reader, count as i32 - 1)?;
    Ok(())
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn serve_connection<F: Future<Output = Reply>>(
    mut stream: TcpStream,
    handler: impl Fn(Request<Incoming>) -> F,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let is_new = AtomicBool::new(true);
    let service = service_fn(move |mut request: Request<Incoming>| {
        if is_new.swap(false, Ordering::Relaxed) {
            request.extensions_mut().insert(NewConnection);
        }
        handler(request)
    });
    let connection = http1::Builder::new().serve_connection(TokioIo::new(&mut stream), service);
    if let Err(error) = connection.await
        && error.source().and_then(|source| source.downcast_ref()) == Some(&Disconnect::Reset)
    {
        stream.set_zero_linger()?;
    }
    Ok(())
}

/// Runs `task` in the background until it ends or `shutdown` is cancelled, and discards its output.
pub(crate) fn spawn_until_shutdown(
    shutdown: &CancellationToken,
    task: impl Future + Send + 'static,
) {
    // A child token has its own lock, so polling the task does not contend with all other tasks.
    let shutdown = shutdown.child_token();
    tokio::spawn(async move {
        shutdown.run_until_cancelled(task).await;
    });
}

/// Like `sleep_until`, which rounds up to the next millisecond even for a `deadline` just passed.
pub(crate) async fn wait_for_deadline(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

pub(crate) fn build_json_response(status: StatusCode, body: &serde_json::Value) -> Response<Body> {
    let mut response = Response::new(Body::from(body.to_string()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// Builds a response in the error format of the zograph HTTP API.
pub(crate) fn build_error_response(
    status: StatusCode,
    code: &str,
    message: &str,
) -> Response<Body> {
    let body = serde_json::json!({"error": {"code": code, "message": message, "details": {}}});
    build_json_response(status, &body)
}
