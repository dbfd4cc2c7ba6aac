//! Opens HTTP connections: in memory to a proxy of this process, and otherwise over TCP.
//!
//! A request through a proxy holds three file descriptors over TCP, and one this way. The history
//! checker has about 6,000 requests open during a long outage of the store.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use hyper::Uri;
use hyper::rt::ReadBufCursor;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_util::either::Either;

/// The bytes that an in-memory connection queues in each direction, as a socket's buffers do.
const BUFFER_BYTES: usize = 4 << 20;

/// The listeners of this process by address. As a `Service`, it is an HTTP client's connector.
#[derive(Clone, Default)]
pub(crate) struct LocalListeners(Arc<Mutex<HashMap<String, mpsc::UnboundedSender<DuplexStream>>>>);

impl LocalListeners {
    /// Returns the connections to `address`, until the receiver is dropped.
    pub(crate) fn listen(&self, address: &str) -> mpsc::UnboundedReceiver<DuplexStream> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut senders = self.0.lock();
        senders.retain(|_, sender| !sender.is_closed());
        senders.insert(address.to_owned(), sender);
        receiver
    }

    fn connect_in_memory(&self, address: &str) -> Option<DuplexStream> {
        let sender = self.0.lock().get(address)?.clone();
        let (client, server) = tokio::io::duplex(BUFFER_BYTES);
        sender.send(server).ok().map(|()| client)
    }

    async fn open_connection(self, uri: Uri) -> io::Result<Stream> {
        let host = uri.host().ok_or_else(|| io::Error::other(format!("{uri} has no host")))?;
        let address = format!("{host}:{}", uri.port_u16().unwrap_or(80));
        if let Some(stream) = self.connect_in_memory(&address) {
            return Ok(Stream(TokioIo::new(Either::Left(stream))));
        }
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Stream(TokioIo::new(Either::Right(stream))))
    }
}

impl tower_service::Service<Uri> for LocalListeners {
    type Response = Stream;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Stream>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        Box::pin(self.clone().open_connection(uri))
    }
}

/// One open connection.
pub(crate) struct Stream(TokioIo<Either<DuplexStream, TcpStream>>);

impl Connection for Stream {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl hyper::rt::Read for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl hyper::rt::Write for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }
}
