//! The answering side of peer connections.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Join};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::Priority;

use super::frames::{
    CANCELLATION_BIT, Frame, FrameReader, READ_TIMEOUT, get_permit_count, write_frames,
};
use super::handshake::{PeerSecret, Proofs, answer_upgrade, parse_priority};
use crate::repoll::repoll_when_woken;
use crate::tls::{ChannelBinding, Stream};

/// Connections are not read while the running calls of all peers occupy this many bytes.
const MAX_RUNNING_BYTES: usize = 512 << 20;

/// The running calls of a connection, by ID. Dropping a sender cancels its call.
type RunningCalls = Mutex<HashMap<u64, oneshot::Sender<()>>>;

struct Call {
    frame: Frame,
    permit: Option<OwnedSemaphorePermit>,
    cancellation: oneshot::Receiver<()>,
}

/// Accepts peer connections and runs their calls concurrently.
pub(crate) struct PeerAcceptor {
    secret: Arc<PeerSecret>,
    handler: Box<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>,
    /// These run the connections of their priority. The others stay on the runtime that accepts them.
    control_runtime: Handle,
    commit_runtime: Handle,
    capacity: Arc<Semaphore>,
    connections: TaskTracker,
    shutdown: CancellationToken,
}

impl PeerAcceptor {
    pub(crate) fn new<F: Future<Output = Bytes> + Send + 'static>(
        secret: Arc<PeerSecret>,
        control_runtime: Handle,
        commit_runtime: Handle,
        handler: impl Fn(Bytes) -> F + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            secret,
            control_runtime,
            commit_runtime,
            handler: Box::new(move |request| handler(request).boxed()),
            capacity: Arc::new(Semaphore::new(MAX_RUNNING_BYTES)),
            connections: TaskTracker::new(),
            shutdown: CancellationToken::new(),
        })
    }

    /// Answers an upgrade request and serves the connection in the background.
    pub(crate) async fn accept_upgrade(
        self: Arc<Self>,
        mut request: Request,
        binding: ChannelBinding,
    ) -> Result<Response> {
        let secret = self.secret.load_secret().await?;
        let (response, proofs) = answer_upgrade(secret, request.headers(), binding)
            .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
        let upgrade = hyper::upgrade::on(&mut request);
        let acceptor = self.clone();
        let serve = async move {
            if let Err(error) = repoll_when_woken(acceptor.serve_connection(upgrade, proofs)).await
            {
                tracing::debug!(%error, "incoming peer connection ended");
            }
        };
        match parse_priority(request.headers()) {
            Priority::Control => self.connections.spawn_on(serve, &self.control_runtime),
            Priority::Commit => self.connections.spawn_on(serve, &self.commit_runtime),
            Priority::Read | Priority::Background => self.connections.spawn(serve),
        };
        Ok(response)
    }

    /// Stops reading calls, and returns when the running ones have been answered.
    pub(crate) async fn shut_down(&self) {
        self.shutdown.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    async fn serve_connection(&self, upgrade: OnUpgrade, proofs: Proofs) -> io::Result<()> {
        let authenticate = async {
            let mut stream = adopt_stream(upgrade.await.map_err(io::Error::other)?)?;
            proofs.verify_client(&self.secret, &mut stream).await.map(|()| stream)
        };
        let (reader, writer) = timeout(READ_TIMEOUT, authenticate).await??.into_inner();
        // Holds at most one reply per call, and closes after the last call's reply.
        let (replies, mut queue) = mpsc::unbounded_channel();
        let (calls, call_queue) = futures::channel::mpsc::unbounded();
        let running_calls = &RunningCalls::default();
        let read = async {
            let read = self.read_calls(FrameReader::new(reader), calls, running_calls);
            self.shutdown.run_until_cancelled(read).await.unwrap_or(Ok(()))
        };
        let transfer = async {
            let result = tokio::try_join!(read, write_frames(writer, &mut queue));
            running_calls.lock().clear();
            result
        };
        // With a task per call, thousands of them would queue ahead of every step of a swap.
        let answer = call_queue.for_each_concurrent(None, move |call| {
            let Call { frame: Frame { call_id, payload }, permit, cancellation } = call;
            let replies = replies.clone();
            select((self.handler)(payload), cancellation).map(move |outcome| {
                if let Either::Left((payload, cancellation)) = outcome {
                    drop(cancellation);
                    running_calls.lock().remove(&call_id);
                    let _ = replies.send((Frame { call_id, payload }, None));
                }
                drop(permit);
            })
        });
        #[expect(clippy::redundant_async_block, reason = "without it, rustc cannot prove `Send`")]
        let answer = async move { answer.await };
        // `join!` drops `answer` when it completes, which closes the queue of replies.
        tokio::join!(answer, transfer).1.map(drop)
    }

    async fn read_calls(
        &self,
        mut reader: FrameReader<impl AsyncRead + Unpin>,
        calls: futures::channel::mpsc::UnboundedSender<Call>,
        running_calls: &RunningCalls,
    ) -> io::Result<()> {
        loop {
            let frame = reader.read_frame().await?;
            if frame.call_id & CANCELLATION_BIT != 0 {
                running_calls.lock().remove(&(frame.call_id ^ CANCELLATION_BIT));
                continue;
            }
            let (canceller, cancellation) = oneshot::channel();
            running_calls.lock().insert(frame.call_id, canceller);
            let permit = self.capacity.clone().acquire_many_owned(get_permit_count(&frame.payload));
            let _ = calls.unbounded_send(Call { frame, permit: permit.await.ok(), cancellation });
        }
    }
}

/// Registers the connection's socket with the calling task's runtime. Otherwise each call would
/// first wake a thread of the runtime that accepted it, and wait if that one is busy.
fn adopt_stream(upgraded: Upgraded) -> io::Result<Join<impl AsyncRead, impl AsyncWrite>> {
    let parts = auto::upgrade::downcast::<TokioIo<Box<dyn Stream>>>(upgraded)
        .map_err(|_| io::Error::other("the upgraded connection is not a TCP or TLS stream"))?;
    let mut stream = parts.io.into_inner();
    let socket = stream.get_socket_mut();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    let (reader, writer) = tokio::io::split(stream);
    Ok(tokio::io::join(io::Cursor::new(parts.read_buf).chain(reader), writer))
}
