//! A round-robin HTTP proxy that behaves like a load balancer in front of zograph servers.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::future::Either;
use http_body_util::{BodyExt, BodyStream, Limited, StreamBody};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{self, HeaderValue};
use hyper::{HeaderMap, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use s3s::{Body, StdError};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::faults::{validate_duration, validate_probability};
use crate::listener::{Disconnect, Listener, Reply, build_error_response, spawn_until_shutdown};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A delayed request is buffered, because it must outlive its client. Other requests are streamed.
const MAX_DELAYED_BODY_BYTES: usize = 256 << 20;
const MAX_IDLE_CONNECTIONS_PER_UPSTREAM: usize = 1_024;

/// Start-up options of a [`Proxy`].
#[derive(Clone, Debug)]
pub struct ProxyOptions {
    /// Default: a free loopback port.
    pub listen: SocketAddr,
    pub upstreams: Vec<SocketAddr>,
    /// Limit from the request's arrival to the last byte of its response. Default: 30 s.
    pub request_timeout: Duration,
}

impl Default for ProxyOptions {
    fn default() -> Self {
        let listen = (Ipv4Addr::LOCALHOST, 0).into();
        Self { listen, upstreams: Vec::new(), request_timeout: Duration::from_secs(30) }
    }
}

/// Fault settings of a [`Proxy`]. Each `f64` is a probability per request.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProxyFaults {
    /// Restarts the random sequence that selects faults.
    pub seed: u64,
    /// The upstream responds, and the client's connection is closed without the response.
    pub drop_reply: f64,
    /// The request is held for up to `max_delay_ms`. It is then delivered even if its client has
    /// disconnected or has received 504.
    pub delay_request: f64,
    pub max_delay_ms: u64,
}

/// Counters of a [`Proxy`] since its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyStatistics {
    pub request_count: u64,
    pub dropped_reply_count: u64,
    pub delayed_request_count: u64,
    /// Requests without response headers at `request_timeout`.
    pub timeout_count: u64,
    /// Connection attempts that failed, so that the next upstream was tried.
    pub skipped_upstream_count: u64,
    /// Requests whose upstream connection failed after the request may have been delivered.
    pub upstream_failure_count: u64,
}

struct Upstream {
    address: SocketAddr,
    idle_connections: Mutex<Vec<SendRequest<Body>>>,
}

struct Settings {
    upstreams: Arc<[Arc<Upstream>]>,
    next_index: usize,
    faults: ProxyFaults,
    random: StdRng,
}

struct State {
    settings: Mutex<Settings>,
    statistics: Mutex<ProxyStatistics>,
    request_timeout: Duration,
    shutdown: CancellationToken,
}

/// A proxy on the current Tokio runtime. Dropping it stops it.
///
/// It never resends a request that may have been delivered: the client gets 504 `outcome_unknown`.
/// If no upstream accepts a connection, the client gets 503 `unavailable`.
pub struct Proxy {
    state: Arc<State>,
    listener: Listener,
}

impl Proxy {
    /// Starts listening.
    pub async fn start(options: ProxyOptions) -> Result<Self> {
        let state = Arc::new(State {
            settings: Mutex::new(Settings {
                upstreams: Arc::default(),
                next_index: 0,
                faults: ProxyFaults::default(),
                random: StdRng::seed_from_u64(0),
            }),
            statistics: Mutex::default(),
            request_timeout: options.request_timeout,
            shutdown: CancellationToken::new(),
        });
        state.set_upstreams(options.upstreams);
        let handler_state = state.clone();
        let listener = Listener::start(options.listen, state.shutdown.clone(), move |request| {
            handler_state.clone().start_request(request)
        })?;
        Ok(Self { state, listener })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.listener.address
    }

    /// Returns `http://ADDRESS`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.listener.address)
    }

    /// Replaces the upstreams. Requests already forwarded continue.
    pub fn set_upstreams(&self, addresses: Vec<SocketAddr>) {
        self.state.set_upstreams(addresses);
    }

    /// Replaces all fault settings for requests that arrive from now on.
    pub fn set_faults(&self, faults: ProxyFaults) -> Result<()> {
        validate_probability("drop_reply", faults.drop_reply)?;
        validate_probability("delay_request", faults.delay_request)?;
        validate_duration("max_delay_ms", faults.max_delay_ms)?;
        let mut settings = self.state.settings.lock();
        (settings.random, settings.faults) = (StdRng::seed_from_u64(faults.seed), faults);
        Ok(())
    }

    /// Returns the counters since the start.
    pub fn get_statistics(&self) -> ProxyStatistics {
        self.state.statistics.lock().clone()
    }
}

impl State {
    fn set_upstreams(&self, addresses: Vec<SocketAddr>) {
        let mut settings = self.settings.lock();
        let get_upstream = |address| {
            let existing = settings.upstreams.iter().find(|upstream| upstream.address == address);
            let create_upstream =
                || Arc::new(Upstream { address, idle_connections: Mutex::default() });
            existing.cloned().unwrap_or_else(create_upstream)
        };
        settings.upstreams = addresses.into_iter().map(get_upstream).collect();
    }

    /// Returns whether to drop the reply, and the delay of the request.
    fn draw_faults(&self) -> (bool, Option<Duration>) {
        let Settings { faults, random, .. } = &mut *self.settings.lock();
        let delay = Duration::from_millis(random.random_range(0..=faults.max_delay_ms));
        let delay = random.random_bool(faults.delay_request).then_some(delay);
        (random.random_bool(faults.drop_reply), delay)
    }

    fn start_request(self: Arc<Self>, request: Request<Incoming>) -> impl Future<Output = Reply> {
        let deadline = Instant::now() + self.request_timeout;
        let (drops_reply, delay) = self.draw_faults();
        self.statistics.lock().request_count += 1;
        let response = match delay {
            None => Either::Left(self.clone().forward_request(request.map(Body::from))),
            Some(delay) => Either::Right(self.clone().delay_request(request, delay)),
        };
        async move {
            let Ok(response) = timeout_at(deadline, response).await else {
                self.statistics.lock().timeout_count += 1;
                let message = format!("no response within {:?}", self.request_timeout);
                return Ok(build_unknown_response(&message));
            };
            if drops_reply {
                self.statistics.lock().dropped_reply_count += 1;
                return Err(Disconnect::Close);
            }
            Ok(response.map(|body| limit_body_time(body, deadline)))
        }
    }

    /// Forwards `request` after `delay` in its own task, which outlives the returned future.
    fn delay_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        delay: Duration,
    ) -> impl Future<Output = Response<Body>> {
        self.statistics.lock().delayed_request_count += 1;
        let (sender, receiver) = oneshot::channel();
        let (shutdown, time_limit) = (self.shutdown.clone(), delay + self.request_timeout);
        let task = async move {
            let (head, body) = request.into_parts();
            let body = Limited::new(body, MAX_DELAYED_BODY_BYTES).collect().await.ok()?;
            sleep(delay).await;
            let request = Request::from_parts(head, Body::from(body.to_bytes()));
            sender.send(self.forward_request(request).await).ok()
        };
        spawn_until_shutdown(&shutdown, timeout(time_limit, task));
        async {
            receiver.await.unwrap_or_else(|_| build_unknown_response("the delayed request failed"))
        }
    }

    async fn forward_request(self: Arc<Self>, mut request: Request<Body>) -> Response<Body> {
        remove_connection_headers(request.headers_mut());
        let (upstreams, first_index) = {
            let mut settings = self.settings.lock();
            settings.next_index = (settings.next_index + 1) % settings.upstreams.len().max(1);
            (settings.upstreams.clone(), settings.next_index)
        };
        for upstream in upstreams[first_index..].iter().chain(&upstreams[..first_index]) {
            let mut is_reused = true;
            while is_reused {
                let idle_connection = upstream.idle_connections.lock().pop();
                is_reused = idle_connection.is_some();
                let connection = match idle_connection {
                    Some(connection) => Some(connection),
                    None => self.open_connection(upstream.address).await,
                };
                let Some(mut connection) = connection else { break };
                match connection.try_send_request(request).await {
                    Ok(mut response) => {
                        spawn_until_shutdown(
                            &self.shutdown,
                            upstream.clone().recycle_connection(connection),
                        );
                        remove_connection_headers(response.headers_mut());
                        return response.map(Body::from);
                    }
                    // `hyper` returns the request only if it wrote none of it.
                    Err(mut error) => match error.take_message() {
                        Some(unsent_request) => request = unsent_request,
                        None => {
                            self.statistics.lock().upstream_failure_count += 1;
                            let (address, error) = (upstream.address, error.into_error());
                            return build_unknown_response(&format!("upstream {address}: {error}"));
                        }
                    },
                }
            }
            self.statistics.lock().skipped_upstream_count += 1;
        }
        let message = format!("none of {} upstreams accepts connections", upstreams.len());
        let mut response =
            build_error_response(StatusCode::SERVICE_UNAVAILABLE, "unavailable", &message);
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        response
    }

    async fn open_connection(&self, address: SocketAddr) -> Option<SendRequest<Body>> {
        let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok()?;
        stream.set_nodelay(true).ok()?;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await.ok()?;
        spawn_until_shutdown(&self.shutdown, connection);
        Some(sender)
    }
}

impl Upstream {
    /// Keeps `connection` for another request once its current response has ended.
    async fn recycle_connection(self: Arc<Self>, mut connection: SendRequest<Body>) {
        if connection.ready().await.is_ok() {
            let mut connections = self.idle_connections.lock();
            if connections.len() < MAX_IDLE_CONNECTIONS_PER_UPSTREAM {
                connections.push(connection);
            }
        }
    }
}

fn build_unknown_response(message: &str) -> Response<Body> {
    build_error_response(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", message)
}

/// Removes the headers that apply to one connection only.
fn remove_connection_headers(headers: &mut HeaderMap) {
    for name in ["connection", "keep-alive", "expect", "upgrade"] {
        headers.remove(name);
    }
}

/// Fails the body at `deadline`, so that the client cannot mistake a partial body for a whole one.
fn limit_body_time(body: Body, deadline: Instant) -> Body {
    if body.bytes().is_some() {
        return body;
    }
    let mut frames = Box::pin(BodyStream::new(body).take_until(sleep_until(deadline)));
    let frames = futures::stream::poll_fn(move |context| {
        let frame = std::task::ready!(frames.poll_next_unpin(context));
        let is_truncated = frame.is_none() && Instant::now() >= deadline;
        std::task::Poll::Ready(if is_truncated {
            Some(Err(StdError::from(Disconnect::Close)))
        } else {
            frame
        })
    });
    Body::http_body_unsync(StreamBody::new(frames))
}
