//! A validated certificate, key and authority, and the TLS configurations made from them.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::hmac;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::{CertificateError, Identity, PemFile};

const APPLICATION_PROTOCOL: &[u8] = b"vsrlog";

/// What one party needs to authenticate itself and its peers. Cloning is cheap.
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    pub(crate) dialer_tls: Arc<QuicClientConfig>,
    pub(crate) acceptor_tls: Arc<QuicServerConfig>,
    /// Signs stateless resets. It derives from the private key, so a restarted replica can prove
    /// to its peers that their connections are gone.
    pub(crate) reset_key: Arc<hmac::Key>,
}

impl Credentials {
    /// Loads PEM files, and checks that the key matches the certificate and that an authority in
    /// `authority_path` issued it. That file may hold several authorities during a rotation.
    pub fn load(
        authority_path: impl AsRef<Path>,
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<Self, CertificateError> {
        Self::parse(
            &PemFile::read(authority_path.as_ref())?,
            &PemFile::read(certificate_path.as_ref())?,
            &PemFile::read(private_key_path.as_ref())?,
        )
    }

    /// Returns the owner of the certificate.
    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub(super) fn parse(
        authority: &PemFile,
        certificate: &PemFile,
        private_key: &PemFile,
    ) -> Result<Self, CertificateError> {
        let provider = Arc::new(build_provider());
        let mut roots = RootCertStore::empty();
        for root in parse_certificates(authority)? {
            roots.add(root).map_err(|error| authority.report_malformed("certificate", error))?;
        }
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .expect("the root store is not empty");

        let chain = parse_certificates(certificate)?;
        let identity = Identity::from_certificate(&chain[0])
            .ok_or_else(|| CertificateError::NoIdentity(certificate.path.clone()))?;
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map_err(|error| {
            CertificateError::WrongAuthority {
                certificate: certificate.path.clone(),
                authority: authority.path.clone(),
                reason: error.to_string(),
            }
        })?;

        let key = PrivateKeyDer::from_pem_slice(private_key.text.as_bytes())
            .map_err(|error| private_key.report_malformed("private key", error))?;
        let reset_secret =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.secret_der()), b"vsrlog reset");
        let certified_key = CertifiedKey::from_der(chain, key, &provider).map_err(|error| {
            CertificateError::WrongKey {
                certificate: certificate.path.clone(),
                private_key: private_key.path.clone(),
                reason: error.to_string(),
            }
        })?;
        let resolver = Arc::new(SingleCertAndKey::from(certified_key));

        let mut dialer = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_root_certificates(roots)
            .with_client_cert_resolver(resolver.clone());
        dialer.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
        dialer.resumption = Resumption::disabled();
        let mut acceptor = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver);
        acceptor.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
        acceptor.send_tls13_tickets = 0;

        Ok(Self {
            identity,
            dialer_tls: Arc::new(dialer.try_into().expect("the provider has AES-128-GCM")),
            acceptor_tls: Arc::new(acceptor.try_into().expect("the provider has AES-128-GCM")),
            reset_key: Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_secret.as_ref())),
        })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credentials({})", self.identity)
    }
}

/// With X25519 alone, each flight of the handshake fits one packet, which matters under loss.
fn build_provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![kx_group::X25519],
        ..default_provider()
    }
}

/// Returns at least one certificate.
fn parse_certificates(file: &PemFile) -> Result<Vec<CertificateDer<'static>>, CertificateError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(file.text.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|error| file.report_malformed("certificate", error))?;
    if certificates.is_empty() {
        return Err(file.report_malformed("certificate", "no CERTIFICATE section"));
    }
    Ok(certificates)
}
