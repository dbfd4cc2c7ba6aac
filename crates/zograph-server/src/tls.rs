//! TLS for the listener and for connections to peers.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{
    ClientConfig, ConnectionCommon, DigitallySignedStruct, ServerConfig, SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// A TCP or TLS connection.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    fn get_socket_mut(&mut self) -> &mut TcpStream;
}

impl Stream for TcpStream {
    fn get_socket_mut(&mut self) -> &mut TcpStream {
        self
    }
}

impl Stream for TlsStream<TcpStream> {
    fn get_socket_mut(&mut self) -> &mut TcpStream {
        self.get_mut().0
    }
}

/// A value that only the two ends of one TLS session know (RFC 9266). All zeros without TLS.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChannelBinding(pub(crate) [u8; 32]);

fn export_binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<ChannelBinding> {
    let exported = session.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
    exported.map(ChannelBinding).map_err(io::Error::other)
}

/// The certificate chain and private key of a listener.
#[derive(Clone)]
pub struct TlsIdentity(TlsAcceptor);

impl TlsIdentity {
    /// Reads a certificate chain and its private key from PEM files.
    pub fn load_pem_files(certificate_path: &Path, key_path: &Path) -> io::Result<Self> {
        let describe_error = |path: &Path, error: &dyn std::fmt::Display| {
            io::Error::other(format!("cannot use {} for TLS: {error}", path.display()))
        };
        let chain = CertificateDer::pem_file_iter(certificate_path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .map_err(|error| describe_error(certificate_path, &error))?;
        let key = PrivateKeyDer::from_pem_file(key_path)
            .map_err(|error| describe_error(key_path, &error))?;
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| describe_error(certificate_path, &error))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Arc::new(config).into()))
    }

    pub(crate) async fn accept_connection(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Box<dyn Stream>, ChannelBinding)> {
        let stream = self.0.accept(socket).await?;
        let binding = export_binding(stream.get_ref().1)?;
        Ok((Box::new(TlsStream::from(stream)), binding))
    }
}

/// Starts TLS 1.3 to a peer. The caller must authenticate the peer with the returned binding.
pub(crate) async fn connect_to_peer(
    socket: TcpStream,
) -> io::Result<(Box<dyn Stream>, ChannelBinding)> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(SignatureOnlyVerifier(provider)))
        .with_no_client_auth();
    let server_name = ServerName::from(socket.peer_addr()?.ip());
    let stream = TlsConnector::from(Arc::new(config)).connect(server_name, socket).await?;
    let binding = export_binding(stream.get_ref().1)?;
    Ok((Box::new(TlsStream::from(stream)), binding))
}

/// Accepts any certificate. A server's certificate names the public endpoint, not the address
/// that peers dial, and the peer handshake authenticates the session before any call is sent.
#[derive(Debug)]
struct SignatureOnlyVerifier(Arc<CryptoProvider>);

impl ServerCertVerifier for SignatureOnlyVerifier {
    fn verify_server_cert(
        &self,
        _end_entity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &self.0.signature_verification_algorithms;
        crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}
