//! Lets certificates be replaced while a process runs.
//!
//! The TLS configurations never change. They refer to one [`ReloadedState`], which answers each
//! handshake from the latest valid files. A thread polls the files, so that no network thread waits for
//! a file system. An established connection verifies its peer again after a change of the authorities.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::time::{Duration, Instant, SystemTime};

use rustls::client::ResolvesClientCert;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use super::validation::{CredentialFiles, ValidatedFiles};
use super::{CertificateError, format_time};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_secs(3600);
/// A certificate and its key are not replaced at once, so a mismatch is reported only if it lasts.
const TOLERATED_FAILURE_COUNT: u32 = 10;

#[derive(Debug)]
pub(super) struct ReloadedState {
    current: RwLock<Arc<ValidatedFiles>>,
    pub(super) authority_generation: AtomicU64,
    /// Never sent on. Dropping it ends the thread.
    _stop_sender: Option<Sender<()>>,
}

impl ReloadedState {
    pub(super) fn create_constant(validated: ValidatedFiles) -> Arc<Self> {
        Arc::new(Self {
            current: Arc::new(validated).into(),
            authority_generation: 0.into(),
            _stop_sender: None,
        })
    }

    /// Starts the thread that follows `files`, from which `validated` was made.
    pub(super) fn follow_files(
        files: CredentialFiles,
        validated: ValidatedFiles,
    ) -> Result<Arc<Self>, CertificateError> {
        warn_before_expiry(&files, &validated);
        let (sender, stop_receiver) = channel();
        let state = Arc::new(Self {
            current: Arc::new(validated).into(),
            authority_generation: 0.into(),
            _stop_sender: Some(sender),
        });
        let weak_state = Arc::downgrade(&state);
        (std::thread::Builder::new().name("vsr-certificate".to_owned()))
            .spawn(move || poll_files(&weak_state, files, &stop_receiver))
            .map_err(CertificateError::Thread)?;
        Ok(state)
    }

    pub(super) fn get_current(&self) -> Arc<ValidatedFiles> {
        Arc::clone(&self.current.read().unwrap_or_else(PoisonError::into_inner))
    }

    fn reload_files(&self, files: &mut CredentialFiles) -> Result<(), CertificateError> {
        let new_files = files.read_again()?;
        if new_files == *files {
            return Ok(());
        }
        let (validated, expected) = (new_files.validate()?, self.get_current().identity.clone());
        if validated.identity != expected {
            let (certificate, actual) = (new_files.certificate.path, validated.identity);
            return Err(CertificateError::ChangedIdentity { certificate, expected, actual });
        }
        let expiry_time = format_time(validated.expiry.expiry_time);
        *self.current.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(validated);
        if new_files.authority != files.authority {
            self.authority_generation.fetch_add(1, Ordering::Release);
        }
        *files = new_files;
        tracing::info!(%expiry_time, "reloaded the certificates of {expected}");
        Ok(())
    }
}

fn poll_files(state: &Weak<ReloadedState>, mut files: CredentialFiles, stop: &Receiver<()>) {
    let (mut failure_count, mut warning_time) = (0u32, Instant::now());
    while stop.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
        && let Some(state) = state.upgrade()
    {
        match state.reload_files(&mut files) {
            Ok(()) => failure_count = 0,
            Err(error) => {
                failure_count = failure_count.saturating_add(1);
                if failure_count == TOLERATED_FAILURE_COUNT {
                    tracing::warn!("the previous certificates stay in use: {error}");
                }
            }
        }
        if warning_time.elapsed() >= EXPIRY_WARNING_INTERVAL {
            warning_time = Instant::now();
            warn_before_expiry(&files, &state.get_current());
        }
    }
}

fn warn_before_expiry(files: &CredentialFiles, validated: &ValidatedFiles) {
    if SystemTime::now() >= validated.expiry.warning_time {
        tracing::warn!(
            "certificate {} expires at {}, and cannot open connections after that; renew it",
            files.certificate.path.display(),
            format_time(validated.expiry.expiry_time)
        );
    }
}

impl ResolvesServerCert for ReloadedState {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.get_current().certified_key))
    }
}

impl ResolvesClientCert for ReloadedState {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.get_current().certified_key))
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// Implements the methods that both verifier traits have by calling the current `$verifier`.
macro_rules! delegate_signature_methods {
    ($verifier:ident) => {
        delegate_signature_methods!($verifier, verify_tls12_signature);
        delegate_signature_methods!($verifier, verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.get_current().$verifier.supported_verify_schemes()
        }
    };
    ($verifier:ident, $method:ident) => {
        fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.get_current().$verifier.$method(message, certificate, signature)
        }
    };
}

impl ServerCertVerifier for ReloadedState {
    delegate_signature_methods!(server_verifier);

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verifier = &self.get_current().server_verifier;
        verifier.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }
}

impl ClientCertVerifier for ReloadedState {
    delegate_signature_methods!(client_verifier);

    /// A dialer has only one certificate, and needs no hint.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.get_current().client_verifier.verify_client_cert(certificate, intermediates, now)
    }
}
