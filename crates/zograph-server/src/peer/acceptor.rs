//! The answering side of peer connections.

use std::io;
use std::sync::Arc;

use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use tokio::io::AsyncRead;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use zograph_commit::{Error, ErrorCode, Result};

use super::frames::{
    Frame, FrameReader, QueuedFrame, READ_TIMEOUT, get_permit_count, write_frames,
};
use super::handshake::{PeerSecret, Proofs, answer_upgrade};
use crate::tls::ChannelBinding;

/// Connections are not read while the running calls of all peers occupy this many bytes.
const MAX_RUNNING_BYTES: usize = 512 << 20;

/// Accepts peer connections and runs their calls concurrently.
pub(crate) struct PeerAcceptor {
    secret: Arc<PeerSecret>,
    handler: Box<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>,
    /// Runs the connections and their calls.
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
        let location = self.secret.hash_store_location();
        let (response, proofs) = answer_upgrade(secret, location, request.headers(), binding)
            .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
        let upgrade = hyper::upgrade::on(&mut request);
        let acceptor = self.clone();
        let serve = async move {
            if let Err(error) = acceptor.serve_connection(upgrade, proofs).await {
                tracing::debug!(%error, "incoming peer connection ended");
            }
        };
        self.connections.spawn_on(serve, &self.runtime);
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
            let mut stream = TokioIo::new(upgrade.await.map_err(io::Error::other)?);
            proofs.verify_client(&mut stream).await.map(|()| stream)
        };
        let (reader, writer) = tokio::io::split(timeout(READ_TIMEOUT, authenticate).await??);
        let mut reader = FrameReader::new(reader);
        // Holds at most one reply per call, and closes after the last call's reply.
        let (replies, mut queue) = mpsc::unbounded_channel();
        let read = async {
            let dispatch = self.dispatch_calls(&mut reader, replies);
            self.shutdown.run_until_cancelled(dispatch).await.unwrap_or(Ok(()))
        };
        tokio::try_join!(read, write_frames(writer, &mut queue)).map(drop)
    }

    async fn dispatch_calls(
        &self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        replies: mpsc::UnboundedSender<QueuedFrame>,
    ) -> io::Result<()> {
        loop {
            let Frame { call_id, payload } = reader.read_frame().await?;
            let permit = self.capacity.clone().acquire_many_owned(get_permit_count(&payload)).await;
            let reply = (self.handler)(payload);
            let replies = replies.clone();
            // A call outlives its connection, so the handler is never cancelled midway.
            tokio::spawn(async move {
                let _ = replies.send((Frame { call_id, payload: reply.await }, None));
                drop(permit);
            });
        }
    }
}
