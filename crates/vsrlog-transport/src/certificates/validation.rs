//! Checks an authority, a certificate and a key as a peer would, so that a mistake is reported with the
//! name of its file instead of as a failed handshake elsewhere.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use vsrlog_core::CertificateExpiry;

use super::{ANY_REPLICA_NAME, Certificate, CertificateError, Identity, PemFile};
use crate::tls::build_provider;

#[derive(PartialEq, Eq)]
pub(super) struct CredentialFiles {
    pub(super) authority: PemFile,
    pub(super) certificate: PemFile,
    pub(super) private_key: PemFile,
}

#[derive(Debug)]
pub(super) struct ValidatedFiles {
    pub(super) identity: Identity,
    pub(super) key_fingerprint: super::KeyFingerprint,
    /// Of the certificate on the verified path that expires first. TLS does not check that of an authority.
    pub(super) expiry: CertificateExpiry,
    pub(super) certified_key: Arc<CertifiedKey>,
    pub(super) server_verifier: Arc<WebPkiServerVerifier>,
    pub(super) client_verifier: Arc<dyn ClientCertVerifier>,
}

impl CredentialFiles {
    pub(super) fn read(paths: [&Path; 3]) -> Result<Self, CertificateError> {
        let [authority, certificate, private_key] = paths.map(PemFile::read);
        Ok(Self { authority: authority?, certificate: certificate?, private_key: private_key? })
    }

    pub(super) fn read_again(&self) -> Result<Self, CertificateError> {
        Self::read([&self.authority, &self.certificate, &self.private_key].map(|file| &*file.path))
    }

    pub(super) fn validate(&self) -> Result<ValidatedFiles, CertificateError> {
        let Self { authority, certificate, private_key } = self;
        let path = || certificate.path.clone();
        let provider = Arc::new(build_provider());
        let mut roots = RootCertStore::empty();
        for root in authority.parse_certificates()? {
            roots
                .add(root.der)
                .map_err(|error| authority.report_malformed("certificate", error))?;
        }
        let roots = Arc::new(roots);
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
                .build()
                .expect("the root store is not empty");
        let server_verifier =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
                .build()
                .expect("the root store is not empty");

        let chain = certificate.parse_certificates()?;
        let identity =
            chain[0].identity.clone().ok_or_else(|| CertificateError::NoIdentity(path()))?;
        let key_fingerprint = chain[0].compute_key_fingerprint();
        let first_to_expire = find_first_to_expire(&chain, &roots, &provider);
        let (expiry_time, current_time) = (first_to_expire.expiry_time, SystemTime::now());
        let expiry = CertificateExpiry { expiry_time, warning_time: first_to_expire.warning_time };
        if current_time > expiry_time {
            return Err(CertificateError::Expired {
                certificate: path(),
                expiry_time,
                current_time,
            });
        }
        let chain: Vec<_> = chain.into_iter().map(|certificate| certificate.der).collect();
        let (leaf, intermediates, now) = (&chain[0], &chain[1..], UnixTime::now());
        client_verifier.verify_client_cert(leaf, intermediates, now).map_err(|error| {
            let (authority, reason) = (authority.path.clone(), error.to_string());
            CertificateError::WrongAuthority { certificate: path(), authority, reason }
        })?;
        if identity.find_peer_id().is_some() {
            let name = ServerName::try_from(ANY_REPLICA_NAME).expect("the name is a DNS name");
            server_verifier.verify_server_cert(leaf, intermediates, &name, &[], now).map_err(
                |error| CertificateError::NotServer {
                    certificate: path(),
                    reason: error.to_string(),
                },
            )?;
        }

        let key = private_key.parse_private_key()?;
        let certified_key = CertifiedKey::from_der(chain, key, &provider).map_err(|error| {
            let (private_key, reason) = (private_key.path.clone(), error.to_string());
            CertificateError::WrongKey { certificate: path(), private_key, reason }
        })?;
        let certified_key = Arc::new(certified_key);
        Ok(ValidatedFiles {
            identity,
            key_fingerprint,
            expiry,
            certified_key,
            server_verifier,
            client_verifier,
        })
    }
}

/// Returns the certificate that expires first on the path from the leaf, `chain[0]`, to one of `roots`. A file may
/// hold others, such as the predecessor of a reissued intermediate.
fn find_first_to_expire<'a>(
    chain: &'a [Certificate],
    roots: &RootCertStore,
    provider: &CryptoProvider,
) -> &'a Certificate {
    let Ok(leaf) = webpki::EndEntityCert::try_from(&chain[0].der) else { return &chain[0] };
    let intermediates =
        Vec::from_iter(chain[1..].iter().map(|certificate| certificate.der.clone()));
    let algorithms = provider.signature_verification_algorithms.all;
    let (now, usage) = (UnixTime::now(), webpki::KeyUsage::client_auth());
    let result =
        leaf.verify_for_usage(algorithms, &roots.roots, &intermediates, now, usage, None, None);
    let is_on_path = |certificate: &&Certificate| match &result {
        Ok(path) => path
            .intermediate_certificates()
            .any(|intermediate| intermediate.der() == certificate.der),
        Err(webpki::Error::CertExpired { not_after, .. }) => {
            certificate.expiry_time == UNIX_EPOCH + Duration::from_secs(not_after.as_secs())
        }
        Err(_) => false,
    };
    let first_intermediate =
        chain[1..].iter().filter(is_on_path).min_by_key(|certificate| certificate.expiry_time);
    first_intermediate
        .filter(|certificate| certificate.expiry_time < chain[0].expiry_time)
        .unwrap_or(&chain[0])
}
