//! The answering side of peer connections.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Join};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use zograph_commit::{Error, ErrorCode, Result};

use super::frames::{
    Frame, FrameReader, QueuedFrame, READ_TIMEOUT, get_permit_count, write_frames,
};
use super::handshake::{PeerSecret, Proofs, answer_upgrade, is_urgent_connection};
use crate::tls::{ChannelBinding, Stream};

/// Connections are not read while the running calls of all peers occupy this many bytes.
const MAX_RUNNING_BYTES: usize = 512 << 20;

/// Accepts peer connections and runs their calls concurrently.
pub(crate) struct PeerAcceptor {
    secret: Arc<PeerSecret>,
    handler: Box<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>,
    /// Runs the urgent connections and their calls. The others stay on the runtime that accepts them.
    runtime: Handle,
    capacity: Arc<Semaphore>,
    connections: TaskTracker,
    shutdown: CancellationToken,
}

impl PeerAcceptor {
    pub(crate) fn new<F: Future<Output = Bytes> + Send + 'static>(
        secret: Arc<PeerSecret>,
        runtime: Handle,
        handler: impl Fn(Bytes) -> F + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            secret,
            runtime,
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
            if let Err(error) = acceptor.serve_connection(upgrade, proofs).await {
                tracing::debug!(%error, "incoming peer connection ended");
            }
        };
        match is_urgent_connection(request.headers()) {
            true => self.connections.spawn_on(serve, &self.runtime),
            false => self.connections.spawn(serve),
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
        let read = async {
            let read = self.read_calls(FrameReader::new(reader), calls);
            self.shutdown.run_until_cancelled(read).await.unwrap_or(Ok(()))
        };
        let transfer = async { tokio::try_join!(read, write_frames(writer, &mut queue)) };
        // With a task per call, thousands of them would queue ahead of every step of a swap.
        // A call outlives its connection, so the handler is never cancelled midway.
        let answer = call_queue.for_each_concurrent(None, move |(frame, permit): QueuedFrame| {
            let (call_id, replies) = (frame.call_id, replies.clone());
            (self.handler)(frame.payload).map(move |payload| {
                let _ = replies.send((Frame { call_id, payload }, None));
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
        calls: futures::channel::mpsc::UnboundedSender<QueuedFrame>,
    ) -> io::Result<()> {
        loop {
            let frame = reader.read_frame().await?;
            let permit = self.capacity.clone().acquire_many_owned(get_permit_count(&frame.payload));
            let _ = calls.unbounded_send((frame, permit.await.ok()));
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
