//! Certificates, and the identities that they bind.
//!
//! A cluster has one certificate authority. Each certificate that it issues holds one
//! [`Identity`] as a DNS name, so a peer's role and replica id are authenticated by TLS and never
//! depend on its address. Certificates are valid at all times, because a wrong clock must not stop
//! a cluster.

mod authority;
mod credentials;
mod identity;

use std::path::{Path, PathBuf};
use std::{fs, io};

pub use authority::{CertificateAuthority, IssuedCertificate};
pub use credentials::Credentials;
pub(crate) use identity::ANY_REPLICA_NAME;
pub use identity::Identity;

/// Why certificates cannot be generated, saved or loaded.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum CertificateError {
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot create {path}: {source}")]
    Write { path: PathBuf, source: io::Error },
    #[error("{path} does not contain a valid PEM {expected}: {reason}")]
    Malformed { path: PathBuf, expected: &'static str, reason: String },
    #[error("certificate {certificate} is not valid under the authority {authority}: {reason}")]
    WrongAuthority { certificate: PathBuf, authority: PathBuf, reason: String },
    #[error("private key {private_key} does not match certificate {certificate}: {reason}")]
    WrongKey { certificate: PathBuf, private_key: PathBuf, reason: String },
    #[error("certificate {0} does not name a vsrlog replica, client or operator")]
    NoIdentity(PathBuf),
    #[error(
        "{0} is not a valid identity: a name has 1 to 63 lowercase letters, digits and inner \
         hyphens, and a replica id is below {limit}",
        limit = vsrlog_core::quorum::MAX_REPLICA_COUNT
    )]
    InvalidIdentity(Identity),
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
}

/// PEM text, and the path by which errors refer to it.
struct PemFile {
    path: PathBuf,
    text: String,
}

impl PemFile {
    fn read(path: &Path) -> Result<Self, CertificateError> {
        match fs::read_to_string(path) {
            Ok(text) => Ok(Self { path: path.into(), text }),
            Err(source) => Err(CertificateError::Read { path: path.into(), source }),
        }
    }

    fn from_generated_text(text: String) -> Self {
        Self { path: "(generated)".into(), text }
    }

    fn report_malformed(&self, expected: &'static str, reason: impl ToString) -> CertificateError {
        let (path, reason) = (self.path.clone(), reason.to_string());
        CertificateError::Malformed { path, expected, reason }
    }
}
