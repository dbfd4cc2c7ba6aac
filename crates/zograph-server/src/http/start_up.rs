//! The answers of a listener whose database is not open yet.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use axum::response::IntoResponse;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use zograph_commit::{Error, ErrorCode};

use super::body::DrainingBody;
use super::connection::{ACCEPT_RETRY_DELAY, accept_stream};
use super::error::ApiError;
use crate::tls::TlsIdentity;

/// A normal start takes less, and its first clients wait in the listener's backlog.
const SILENT_PERIOD: Duration = Duration::from_secs(2);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Answers every request with 503 and the latest value of `cause`, until it is dropped.
pub(crate) async fn refuse_requests(
    listener: &TcpListener,
    tls: Option<&TlsIdentity>,
    cause: watch::Receiver<String>,
) -> Infallible {
    sleep(SILENT_PERIOD).await;
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let message = format!("the server has not opened its database: {}", *cause.borrow());
        let error = Error::new(ErrorCode::Unavailable, message);
        tokio::spawn(timeout(CONNECTION_TIMEOUT, refuse_connection(socket, tls.cloned(), error)));
    }
}

/// Closes the connection after one request, so that a later one reaches the open database.
async fn refuse_connection(
    socket: TcpStream,
    tls: Option<TlsIdentity>,
    error: Error,
) -> io::Result<()> {
    let (stream, _) = accept_stream(socket, tls.as_ref()).await?;
    let has_request = Notify::new();
    let service = service_fn(|request: Request<Incoming>| {
        drop(DrainingBody::new(request.into_body()));
        has_request.notify_one();
        std::future::ready(Ok::<_, Infallible>(ApiError(error.clone()).into_response()))
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().keep_alive(false);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        result = &mut connection => return result.map_err(io::Error::other),
        () = has_request.notified() => connection.as_mut().graceful_shutdown(),
    }
    connection.await.map_err(io::Error::other)
}
