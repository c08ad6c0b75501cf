//! Certificates, and the identities that they bind.
//!
//! A cluster has one certificate authority. Each certificate that it issues holds one
//! [`Identity`] as a DNS name, so a peer's role and replica id are authenticated by TLS and never
//! depend on its address. A certificate that is issued here is valid from the distant
//! past, so that only a clock beyond its expiry can cut a machine off.

mod authority;
mod credentials;
mod identity;
mod pem_file;
mod reload;
mod secret_paths;
mod validation;

use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

pub use authority::{CertificateAuthority, IssuedCertificate};
pub use credentials::Credentials;
pub use identity::Identity;
pub(crate) use identity::{ANY_REPLICA_NAME, to_peer_id};
pub use pem_file::Certificate;
use pem_file::PemFile;
pub use secret_paths::redact_missing_path;
pub(crate) use vsrlog_format::access::KeyFingerprint;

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
    #[error(
        "certificate {certificate} expired at {}, and this machine's clock shows {}",
        format_time(*expiry_time), format_time(*current_time)
    )]
    Expired { certificate: PathBuf, expiry_time: SystemTime, current_time: SystemTime },
    #[error(
        "replica certificate {certificate} needs the DNS name {ANY_REPLICA_NAME} and the extended \
         key usage serverAuth: {reason}"
    )]
    NotServer { certificate: PathBuf, reason: String },
    #[error("certificate {certificate} now belongs to {actual}, expected {expected}")]
    ChangedIdentity { certificate: PathBuf, expected: Identity, actual: Identity },
    #[error("cannot start the thread that reloads certificates: {0}")]
    Thread(io::Error),
    #[error(
        "certificate {0} has no DNS name of the form ID.replica.vsrlog.internal, \
         NAME.reader.vsrlog.internal, NAME.client.vsrlog.internal or NAME.operator.vsrlog.internal"
    )]
    NoIdentity(PathBuf),
    #[error(
        "{0} is not a valid identity: a name has 1 to 63 lowercase letters, digits and inner \
         hyphens, and a replica id is below {limit}",
        limit = vsrlog_format::quorum::MAX_REPLICA_COUNT
    )]
    InvalidIdentity(Identity),
    #[error("a prefix of group names must itself be a valid name: {0}")]
    InvalidGroupPrefix(#[from] vsrlog_format::route::InvalidGroupName),
    #[error("{0} cannot be limited to prefixes of group names")]
    LimitedServer(Identity),
    #[error(
        "the authority \"{subject}\" would not accept the certificate that vsrlog signs for it ({reason}), \
         as when its subject repeats an attribute type; sign with the authority's own tools"
    )]
    UnsupportedAuthority { subject: String, reason: String },
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
}

fn format_time(time: SystemTime) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH))
}
