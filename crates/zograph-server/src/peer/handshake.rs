//! Mutual authentication of a peer connection by a secret that is kept in the store.
//!
//! Each side sends a nonce in the upgrade's headers and proves that it knows the secret with a
//! keyed hash of both nonces. Under TLS the hash also covers the session's exported key, so a
//! proof cannot be relayed into another session and peers need no certificate authority.
//!
//! A copy of a store has the same secret, and the store proofs of the original's processes. Each side
//! therefore looks for the other's `store_proof` in its own store. After its proof, the client sends
//! its store nonce, one of the server's that it has not found or 0, and its process ID. The server
//! answers with one byte, whether its store has the client's object, and if so with its own store
//! nonce and process ID. An entry of that ID in the member list proves the same, and needs no get.

use std::io;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, Request, Response, StatusCode, header};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use zograph_cluster::{Cluster, Lane, PEER_PROTOCOL, WeakCluster};
use zograph_store::{Priority, Store};

use super::store_proof::StoreProof;
use crate::access::{read_optional_object, update_object};
use crate::tls::{self, ChannelBinding, Stream};

/// The path of the upgrade request.
pub(crate) const PEER_PATH: &str = "/v1/peer";

static PROTOCOL: LazyLock<String> = LazyLock::new(|| format!("zograph-peer/{PEER_PROTOCOL}"));
const NONCE_HEADER: &str = "zograph-nonce";
const PROOF_HEADER: &str = "zograph-proof";
/// `false` if no commit waits for the calls of the connection, and `control` for heartbeats.
const URGENT_HEADER: &str = "zograph-urgent";
const SECRET_KEY: &str = "access/peer-secret";

/// After this time a process exits and leaves its store proof to the collector.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(1);

/// The secret that all processes with access to the store share. The first to need it creates it.
pub(crate) struct PeerSecret {
    store: Store,
    secret: OnceCell<[u8; 32]>,
    pub(super) store_proof: StoreProof,
    cluster: OnceLock<WeakCluster>,
}

/// What a peer can look for in its own store.
#[derive(Clone, Copy)]
pub(super) struct StoreClaim {
    pub nonce: u64,
    /// 0 for a process that is no member.
    process_id: u64,
}

impl PeerSecret {
    pub(crate) fn new(store: Store) -> Arc<Self> {
        Arc::new(Self {
            store_proof: StoreProof::new(store.clone()),
            store,
            secret: OnceCell::new(),
            cluster: OnceLock::new(),
        })
    }

    /// Makes the member list of `cluster` a proof of the store.
    pub(crate) fn set_cluster(&self, cluster: &Cluster) {
        self.cluster.get_or_init(|| cluster.downgrade());
    }

    /// Returns what this process presents with `nonce`.
    pub(super) fn create_claim(&self, nonce: u64) -> StoreClaim {
        let cluster = self.cluster.get().and_then(WeakCluster::upgrade);
        let process_id = cluster.and_then(|it| Some(it.get_local_member()?.process_id));
        StoreClaim { nonce, process_id: process_id.unwrap_or(0) }
    }

    pub(super) fn is_listed_member(&self, claim: StoreClaim) -> bool {
        let cluster = self.cluster.get().and_then(WeakCluster::upgrade);
        cluster.is_some_and(|it| it.has_process(claim.process_id))
    }

    /// Returns what a call to a peer needs: the secret, and the nonce of a store proof other than
    /// `rejected_nonce`.
    pub(crate) async fn prepare_credentials(
        &self,
        rejected_nonce: Option<u64>,
    ) -> zograph_commit::Result<(&[u8; 32], u64)> {
        let nonce = async { Ok(self.store_proof.prepare_nonce(rejected_nonce).await?) };
        tokio::try_join!(self.load_secret(), nonce)
    }

    /// Deletes this process's store proof, if the store answers soon.
    pub(crate) async fn delete_store_proof(&self) {
        let _ = timeout(CLEANUP_TIMEOUT, self.store_proof.delete_object()).await;
    }

    /// Returns the secret, which is read from the store once.
    pub(crate) async fn load_secret(&self) -> zograph_commit::Result<&[u8; 32]> {
        let load = || async {
            match read_optional_object(&self.store, SECRET_KEY).await? {
                Some((secret, _)) => Ok(secret),
                None => {
                    let create = |stored: Option<_>| Ok(stored.unwrap_or_else(rand::random));
                    update_object(&self.store, SECRET_KEY, create).await
                }
            }
        };
        self.secret.get_or_try_init(load).await
    }
}

/// The proofs of both sides of one connection. Comparing a `blake3::Hash` takes constant time.
pub(super) struct Proofs {
    client: blake3::Hash,
    server: blake3::Hash,
}

impl Proofs {
    fn compute(secret: &[u8; 32], nonces: [[u8; 32]; 2], binding: ChannelBinding) -> Self {
        let compute_proof = |role: &[u8]| {
            blake3::keyed_hash(secret, &[role, &nonces[0], &nonces[1], &binding.0].concat())
        };
        Self { client: compute_proof(b"client"), server: compute_proof(b"server") }
    }

    /// Reads the client's proof and its store proof, the first bytes after the upgrade.
    pub(super) async fn verify_client(
        &self,
        secret: &PeerSecret,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let mut proof = [0; 32];
        stream.read_exact(&mut proof).await?;
        verify_proof(self.client, proof)?;
        let (nonce, rejected_nonce) = (stream.read_u64().await?, stream.read_u64().await?);
        let claim = StoreClaim { nonce, process_id: stream.read_u64().await? };
        let store_proof = &secret.store_proof;
        if !secret.is_listed_member(claim)
            && !store_proof.verify_client_nonce(nonce).await.map_err(io::Error::other)?
        {
            stream.write_u8(0).await?;
            stream.flush().await?;
            return Err(create_other_store_error());
        }
        let own_nonce = store_proof.prepare_nonce(Some(rejected_nonce)).await;
        let own_claim = secret.create_claim(own_nonce.map_err(io::Error::other)?);
        let fields = [own_claim.nonce, own_claim.process_id].map(u64::to_be_bytes);
        stream.write_all(&[&[1][..], fields.as_flattened()].concat()).await?;
        stream.flush().await
    }
}

pub(super) fn create_other_store_error() -> io::Error {
    io::Error::other("the peer uses another store, such as the original of a copied database")
}

fn verify_proof(expected: blake3::Hash, actual: [u8; 32]) -> io::Result<()> {
    if expected == actual {
        return Ok(());
    }
    Err(io::Error::other("the peer does not know this database's peer secret"))
}

fn parse_header(headers: &HeaderMap, name: &str) -> io::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    let text = headers.get(name).map(|value| value.as_bytes()).unwrap_or_default();
    hex::decode_to_slice(text, &mut bytes)
        .map_err(|_| io::Error::other(format!("header {name} must be 64 hexadecimal digits")))?;
    Ok(bytes)
}

/// Returns the priority that selects the threads of the connection which `headers` open.
pub(super) fn parse_priority(headers: &HeaderMap) -> Priority {
    match headers.get(URGENT_HEADER).map(|value| value.as_bytes()) {
        Some(b"control") => Priority::Control,
        Some(b"false") => Priority::Read,
        _ => Priority::Commit,
    }
}

/// Returns the server's response to an upgrade request with `headers`.
pub(super) fn answer_upgrade(
    secret: &[u8; 32],
    headers: &HeaderMap,
    binding: ChannelBinding,
) -> io::Result<(Response<Body>, Proofs)> {
    if headers.get(header::UPGRADE).is_none_or(|protocol| protocol != &*PROTOCOL) {
        return Err(io::Error::other(format!("{PEER_PATH} only upgrades to {}", *PROTOCOL)));
    }
    let nonce = rand::random();
    let proofs = Proofs::compute(secret, [parse_header(headers, NONCE_HEADER)?, nonce], binding);
    let response = Response::builder()
        .status(StatusCode::SWITCHING_PROTOCOLS)
        .header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, &*PROTOCOL)
        .header(NONCE_HEADER, hex::encode(nonce))
        .header(PROOF_HEADER, proofs.server.to_hex().as_str())
        .body(Body::empty());
    Ok((response.map_err(io::Error::other)?, proofs))
}

/// Opens an authenticated connection to `address`: `HOST:PORT`, or `https://HOST:PORT` for TLS.
/// Returns it with the peer's claim, whose nonce is not `rejected_peer_nonce`, or `None` if the peer's
/// store does not confirm `claim`.
pub(super) async fn connect_to_peer(
    secret: &[u8; 32],
    claim: StoreClaim,
    rejected_peer_nonce: Option<u64>,
    address: &str,
    lane: Lane,
) -> io::Result<Option<(TokioIo<Upgraded>, StoreClaim)>> {
    let tls_authority = address.strip_prefix("https://");
    let authority = tls_authority.unwrap_or(address);
    let socket = TcpStream::connect(authority).await?;
    socket.set_nodelay(true)?;
    let (stream, binding): (Box<dyn Stream>, _) = match tls_authority {
        Some(_) => tls::connect_to_peer(socket).await?,
        None => (Box::new(socket), ChannelBinding::default()),
    };

    let nonce = rand::random();
    let urgency = match lane {
        Lane::Heartbeats => "control",
        Lane::ReadServices | Lane::BackgroundServices => "false",
        _ => "true",
    };
    let request = Request::get(PEER_PATH)
        .header(header::HOST, authority)
        .header(URGENT_HEADER, urgency)
        .header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, &*PROTOCOL)
        .header(NONCE_HEADER, hex::encode(nonce))
        .body(Body::empty())
        .map_err(io::Error::other)?;
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(stream));
    let (mut sender, connection) = handshake.await.map_err(io::Error::other)?;
    let upgrade = async {
        let response = sender.send_request(request).await.map_err(io::Error::other)?;
        // The only 400 for a well-formed upgrade request.
        if response.status() == StatusCode::BAD_REQUEST {
            let message = format!("the peer does not accept {}", *PROTOCOL);
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Err(io::Error::other(format!("the upgrade got status {}", response.status())));
        }
        let nonces = [nonce, parse_header(response.headers(), NONCE_HEADER)?];
        let proofs = Proofs::compute(secret, nonces, binding);
        verify_proof(proofs.server, parse_header(response.headers(), PROOF_HEADER)?)?;
        let upgraded = hyper::upgrade::on(response).await.map_err(io::Error::other)?;
        let mut stream = TokioIo::new(upgraded);
        let fields =
            [claim.nonce, rejected_peer_nonce.unwrap_or(0), claim.process_id].map(u64::to_be_bytes);
        stream.write_all(&[&proofs.client.as_bytes()[..], fields.as_flattened()].concat()).await?;
        stream.flush().await?;
        if stream.read_u8().await? != 1 {
            return Ok(None);
        }
        let (nonce, process_id) = (stream.read_u64().await?, stream.read_u64().await?);
        Ok(Some((stream, StoreClaim { nonce, process_id })))
    };
    let drive_connection = async { connection.with_upgrades().await.map_err(io::Error::other) };
    Ok(tokio::try_join!(upgrade, drive_connection)?.0)
}
