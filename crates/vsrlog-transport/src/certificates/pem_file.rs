//! Reads PEM files, and the fields of certificates that operators need.
//!
//! Any of these files may hold a private key, and the errors of both PEM parsers quote their input. So no error
//! here includes the text of theirs.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::pem::{Error as PemError, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use vsrlog_format::access::{KeyFingerprint, Revocation};
use x509_parser::extensions::GeneralName;
use x509_parser::time::ASN1Time;

use super::{CertificateError, Identity};

/// How long before the expiry of a long-lived certificate the warnings start.
pub(super) const WARNING_PERIOD: Duration = Duration::from_secs(90 * 86_400);
/// A subject alternative name with this start and then a prefix limits a certificate to groups with such names.
pub(super) const GROUP_PREFIX_URI: &str = "vsrlog:group-prefix:";
const CERTIFICATE_TAG: &str = "CERTIFICATE";
const BEGIN_MARKER: &str = "-----BEGIN";

/// PEM text, and the path by which errors refer to it.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct PemFile {
    pub(super) path: PathBuf,
    text: String,
}

impl PemFile {
    pub(super) fn read(path: &Path) -> Result<Self, CertificateError> {
        if path.to_string_lossy().contains(BEGIN_MARKER) {
            let source = io::Error::new(io::ErrorKind::InvalidInput, "expected the path of a file");
            return Err(CertificateError::Read { path: "(PEM text)".into(), source });
        }
        let bytes = fs::read(path).map_err(|source| {
            let is_missing = source.kind() == io::ErrorKind::NotFound;
            let path = if is_missing { super::redact_missing_path(path) } else { path.into() };
            CertificateError::Read { path, source }
        })?;
        // Text that was pasted from YAML or a terminal is indented or padded.
        let text = encoding_rs::UTF_8.decode(&bytes).0;
        // Concatenation joins two lines if the first file has no final newline, and leaves byte order marks.
        let text = text.replace("----------BEGIN", "-----\n-----BEGIN");
        let lines = text.split(['\n', '\r', '\u{feff}']).map(str::trim);
        let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
        Ok(Self { path: path.into(), text: lines.flat_map(|line| [line, "\n"]).collect() })
    }

    pub(super) fn from_generated_text(text: String) -> Self {
        Self { path: "(generated)".into(), text }
    }

    /// Returns at least one certificate.
    pub(super) fn parse_certificates(&self) -> Result<Vec<Certificate>, CertificateError> {
        let certificates: Vec<_> = CertificateDer::pem_slice_iter(self.text.as_bytes())
            .map(|der| Certificate::parse(der.map_err(|error| describe_pem_error(&error))?))
            .collect::<Result<_, _>>()
            .map_err(|reason| self.report_malformed("certificate", reason))?;
        if certificates.is_empty() {
            return Err(self.report_malformed("certificate", "no CERTIFICATE section"));
        }
        Ok(certificates)
    }

    pub(super) fn parse_private_key(&self) -> Result<PrivateKeyDer<'static>, CertificateError> {
        PrivateKeyDer::from_pem_slice(self.text.as_bytes()).map_err(|error| {
            let reason = if self.text.contains("ENCRYPTED") {
                "it is encrypted; remove the passphrase with `openssl pkey`"
            } else {
                describe_pem_error(&error)
            };
            self.report_malformed("private key", reason)
        })
    }

    pub(super) fn report_malformed(
        &self,
        expected: &'static str,
        reason: impl ToString,
    ) -> CertificateError {
        let (path, reason) = (self.path.clone(), reason.to_string());
        CertificateError::Malformed { path, expected, reason }
    }
}

fn describe_pem_error(error: &PemError) -> &'static str {
    match error {
        PemError::IllegalSectionStart { .. } | PemError::MissingSectionEnd { .. } => {
            "a section needs a BEGIN line and a matching END line; check that the file is complete and \
             has its line breaks"
        }
        PemError::Base64Decode(_) => "a section is not valid base64",
        PemError::NoItemsFound => "it has no such section",
        _ => "a section cannot be decoded",
    }
}

fn encode_section(section: &pem::Pem) -> String {
    pem::encode_config(section, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF))
}

/// A parsed X.509 certificate, whose signature has not been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// The subject's distinguished name.
    pub subject: String,
    /// The issuer's distinguished name.
    pub issuer: String,
    /// The replica, client or operator that it names; `None` for an authority.
    pub identity: Option<Identity>,
    /// Unless this is empty, it is valid only for the groups whose names start with one of these.
    pub group_prefixes: Vec<String>,
    /// The end of its validity.
    pub expiry_time: SystemTime,
    /// When it is due for renewal: 90 days before its expiry, or a quarter of a shorter lifetime.
    pub warning_time: SystemTime,
    pub(super) der: CertificateDer<'static>,
    /// The DER encoding of the `SubjectPublicKeyInfo`.
    pub(super) public_key: Vec<u8>,
}

impl Certificate {
    /// Reads the certificates of a PEM file, of which there is at least one.
    pub fn load_all(path: impl AsRef<Path>) -> Result<Vec<Self>, CertificateError> {
        PemFile::read(path.as_ref())?.parse_certificates()
    }

    /// Returns, as PEM, the sections of a file that are not certificates, such as a private key.
    pub fn load_other_sections(path: impl AsRef<Path>) -> Result<String, CertificateError> {
        let file = PemFile::read(path.as_ref())?;
        let sections = pem::parse_many(&file.text).map_err(|_| {
            file.report_malformed("section", "its BEGIN line, END line or base64 text is invalid")
        })?;
        Ok(sections.iter().filter(|pem| pem.tag() != CERTIFICATE_TAG).map(encode_section).collect())
    }

    /// Encodes the certificate as PEM.
    pub fn to_pem(&self) -> String {
        encode_section(&pem::Pem::new(CERTIFICATE_TAG, self.der.to_vec()))
    }

    /// Returns the argument that revokes its key, or `None` for an authority.
    pub fn to_revocation(&self) -> Option<Revocation> {
        self.identity.as_ref().map(|identity| Revocation {
            fingerprint: self.compute_key_fingerprint(),
            owner: identity.to_client_identity(),
            owner_name: identity.to_caller_name(),
        })
    }

    /// Returns the hash of its public key, which a renewal keeps.
    pub fn compute_key_fingerprint(&self) -> KeyFingerprint {
        digest(&SHA256, &self.public_key).as_ref().try_into().expect("SHA-256 yields 32 bytes")
    }

    pub(crate) fn parse(der: CertificateDer<'static>) -> Result<Self, String> {
        let (_, fields) =
            x509_parser::parse_x509_certificate(&der).map_err(|error| error.to_string())?;
        let to_system_time = |time: ASN1Time| SystemTime::from(time.to_datetime());
        let expiry_time = to_system_time(fields.validity.not_after);
        let lifetime = expiry_time.duration_since(to_system_time(fields.validity.not_before));
        let names = fields.subject_alternative_name().map_err(|error| error.to_string())?;
        let names = names.iter().flat_map(|extension| &extension.value.general_names);
        let group_prefixes = names.filter_map(|name| match name {
            GeneralName::URI(uri) => uri.strip_prefix(GROUP_PREFIX_URI).map(str::to_owned),
            _ => None,
        });
        Ok(Self {
            group_prefixes: group_prefixes.collect(),
            subject: fields.subject.to_string(),
            issuer: fields.issuer.to_string(),
            identity: Identity::from_certificate(&der),
            expiry_time,
            warning_time: expiry_time - WARNING_PERIOD.min(lifetime.unwrap_or_default() / 4),
            public_key: fields.public_key().raw.to_vec(),
            der: der.clone(),
        })
    }
}
