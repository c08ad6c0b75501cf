//! A validated certificate, key and authority, and the TLS configurations made from them.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use aws_lc_rs::hmac;
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};
use vsrlog_core::CertificateExpiry;

use super::reload::ReloadedState;
use super::validation::CredentialFiles;
use super::{CertificateError, Identity, KeyFingerprint};
use crate::tls::{ResetKey, TlsConfig, build_provider};

const APPLICATION_PROTOCOL: &[u8] = b"vsrlog";

/// What one party needs to authenticate itself and its peers. Cloning is cheap.
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    state: Arc<ReloadedState>,
    pub(crate) dialer_tls: Arc<TlsConfig<ClientConfig>>,
    pub(crate) acceptor_tls: Arc<TlsConfig<ServerConfig>>,
    /// Signs stateless resets. It derives from the private key, so a restarted replica can prove
    /// to its peers that their connections are gone.
    pub(crate) reset_key: Arc<ResetKey>,
}

impl Credentials {
    /// Loads PEM files, and checks that the key matches the certificate and that an authority in
    /// `authority_path` issued it. That file may hold several authorities during a rotation.
    ///
    /// Changes of the files apply to new connections within about a second, if they are valid and keep
    /// the identity. A certificate that is due for renewal is logged as a warning every hour.
    pub fn load(
        authority_path: impl AsRef<Path>,
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<Self, CertificateError> {
        let paths = [authority_path.as_ref(), certificate_path.as_ref(), private_key_path.as_ref()];
        let files = CredentialFiles::read(paths)?;
        let (validated, reset_key) = (files.validate()?, derive_reset_key(&files)?);
        Ok(Self::new(ReloadedState::follow_files(files, validated)?, reset_key))
    }

    /// Returns the owner of the certificate.
    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns when the current certificate expires.
    pub fn get_expiry(&self) -> CertificateExpiry {
        self.state.get_current().expiry
    }

    pub(crate) fn get_key_fingerprint(&self) -> KeyFingerprint {
        self.state.get_current().key_fingerprint
    }

    /// Returns a number that increases after each change of the authorities.
    pub(crate) fn get_authority_generation(&self) -> u64 {
        self.state.authority_generation.load(Ordering::Acquire)
    }

    /// Returns whether the current authorities accept `chain` as of `time`.
    pub(crate) fn is_trusted(&self, chain: &[CertificateDer<'_>], time: UnixTime) -> bool {
        // A replica also dials, so its certificate is valid for a TLS client too.
        let verifier = &self.state.get_current().client_verifier;
        (chain.split_first()).is_some_and(|(leaf, intermediates)| {
            verifier.verify_client_cert(leaf, intermediates, time).is_ok()
        })
    }

    pub(super) fn parse(files: &CredentialFiles) -> Result<Self, CertificateError> {
        Ok(Self::new(ReloadedState::create_constant(files.validate()?), derive_reset_key(files)?))
    }

    fn new(state: Arc<ReloadedState>, reset_key: ResetKey) -> Self {
        let provider = Arc::new(build_provider());
        let mut dialer = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            // The verifier delegates to the standard one of the current authorities.
            .dangerous()
            .with_custom_certificate_verifier(state.clone())
            .with_client_cert_resolver(state.clone());
        dialer.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
        dialer.resumption = Resumption::disabled();
        let mut acceptor = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(state.clone())
            .with_cert_resolver(state.clone());
        acceptor.alpn_protocols = vec![APPLICATION_PROTOCOL.into()];
        acceptor.send_tls13_tickets = 0;

        Self {
            identity: state.get_current().identity.clone(),
            state,
            dialer_tls: Arc::new(TlsConfig(dialer.into())),
            acceptor_tls: Arc::new(TlsConfig(acceptor.into())),
            reset_key: Arc::new(reset_key),
        }
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credentials({})", self.identity)
    }
}

fn derive_reset_key(files: &CredentialFiles) -> Result<ResetKey, CertificateError> {
    let key =
        hmac::Key::new(hmac::HMAC_SHA256, files.private_key.parse_private_key()?.secret_der());
    Ok(ResetKey::new(hmac::sign(&key, b"vsrlog reset").as_ref()))
}
