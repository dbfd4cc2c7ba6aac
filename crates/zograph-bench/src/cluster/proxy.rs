//! A TCP proxy that delays or drops the traffic of one network link.

use std::sync::Arc;

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{SetOnce, watch};
use tokio::task::JoinHandle;

use crate::connector::LocalListeners;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkState {
    Open,
    /// Bytes in both directions are queued, and delivered when the link opens, even if their
    /// sender has timed out or died by then.
    Partitioned,
    /// Requests are delivered, and responses are queued until the link opens.
    DelayingResponses,
    /// Requests are delivered, and the connection is closed when a response arrives.
    DroppingResponses,
}

/// Dropping the proxy closes its listener and delivers the queued bytes.
pub(crate) struct Proxy {
    pub address: String,
    target_address: Arc<SetOnce<String>>,
    state: watch::Sender<LinkState>,
    accept_task: JoinHandle<()>,
}

impl Proxy {
    /// Listens on loopback and, under the same address, in `local_listeners`. Connections wait
    /// until `set_target` is called.
    pub(crate) async fn start(local_listeners: &LocalListeners) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let (state, receiver) = watch::channel(LinkState::Open);
        let target_address = Arc::new(SetOnce::<String>::new());
        let shared_address = target_address.clone();
        let mut local_streams = local_listeners.listen(&address);
        let accept_task = tokio::spawn(async move {
            let target_address = shared_address.wait().await;
            loop {
                let (target_address, state) = (target_address.clone(), receiver.clone());
                tokio::select! {
                    Some(stream) = local_streams.recv() => {
                        tokio::spawn(relay(stream, target_address, state));
                    }
                    result = listener.accept() => {
                        // A failure concerns one connection only.
                        if let Ok((stream, _)) = result && stream.set_nodelay(true).is_ok() {
                            tokio::spawn(relay(stream, target_address, state));
                        }
                    }
                }
            }
        });
        Ok(Self { address, target_address, state, accept_task })
    }

    pub(crate) fn set_target(&self, address: &str) {
        // A proxy has one target for its lifetime.
        let _ = self.target_address.set(address.to_owned());
    }

    pub(crate) fn set_state(&self, state: LinkState) {
        self.state.send_replace(state);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.accept_task.abort();
        self.set_state(LinkState::Open);
    }
}

async fn relay(
    client: impl AsyncRead + AsyncWrite,
    target_address: String,
    state: watch::Receiver<LinkState>,
) -> std::io::Result<()> {
    let target = TcpStream::connect(target_address).await?;
    target.set_nodelay(true)?;
    let (client_reader, mut client_writer) = tokio::io::split(client);
    let (target_reader, mut target_writer) = target.into_split();
    let forward_requests = async {
        let result = forward(client_reader, &mut target_writer, false, state.clone()).await;
        // Like a buffering proxy, let the target process a request whose client has left.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        result
    };
    tokio::select! {
        result = forward_requests => result,
        result = forward(target_reader, &mut client_writer, true, state.clone()) => result,
    }
}

async fn forward(
    mut reader: impl AsyncRead + Unpin,
    writer: &mut (impl AsyncWrite + Unpin),
    is_response: bool,
    mut state: watch::Receiver<LinkState>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 32 * 1024];
    loop {
        let byte_count = reader.read(&mut buffer).await?;
        let is_passing = |state: &LinkState| match state {
            LinkState::Open | LinkState::DroppingResponses => true,
            LinkState::DelayingResponses => !is_response,
            LinkState::Partitioned => false,
        };
        let current_state =
            state.wait_for(is_passing).await.map_or(LinkState::Open, |state| *state);
        if byte_count == 0 || (is_response && current_state == LinkState::DroppingResponses) {
            return Ok(());
        }
        writer.write_all(&buffer[..byte_count]).await?;
    }
}
