//! The connections of S3 requests that their callers have dropped.

use std::io::{ErrorKind, Read};
use std::net::TcpListener;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use zograph_store::{Backend, ETag, S3Backend, StoreOptions};

use crate::s3::create_variables;

/// Drops a request that the server has received, and returns whether the client disconnects within
/// `close_timeout`. The paused clock does not advance while the server's blocking task runs.
async fn is_closed_after_drop(
    options: StoreOptions,
    close_timeout: Duration,
    send_request: impl FnOnce(&S3Backend) -> BoxFuture<'_, ()>,
) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let variables = create_variables(&format!("http://{}", listener.local_addr().unwrap()));
    let backend = S3Backend::new("s3://bucket", variables, &options).unwrap();
    let (arrival_sender, arrival_receiver) = oneshot::channel();
    let server = tokio::task::spawn_blocking(move || {
        let mut socket = listener.accept().unwrap().0;
        socket.read_exact(&mut [0]).unwrap();
        arrival_sender.send(()).unwrap();
        socket.set_read_timeout(Some(close_timeout)).unwrap();
        !socket.read_to_end(&mut Vec::new()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    });
    tokio::select! {
        biased;
        _ = arrival_receiver => {}
        () = send_request(&backend) => panic!("the request has ended without a response"),
    }
    server.await.unwrap()
}

fn send_swap(backend: &S3Backend) -> BoxFuture<'_, ()> {
    async { drop(backend.put_if("key", "a".into(), Some(&ETag("old".into()))).await) }.boxed()
}

#[tokio::test(start_paused = true)]
async fn a_dropped_get_keeps_its_connection() {
    let is_closed = is_closed_after_drop(StoreOptions::default(), Duration::from_secs(1), |it| {
        it.get("key").map(drop).boxed()
    });
    assert!(!is_closed.await);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_swap_keeps_its_connection_only_on_a_store_with_non_atomic_puts() {
    let options = StoreOptions { allow_non_atomic_puts: true, ..Default::default() };
    assert!(!is_closed_after_drop(options, Duration::from_secs(1), send_swap).await);
    assert!(
        is_closed_after_drop(StoreOptions::default(), Duration::from_secs(60), send_swap).await
    );
}
