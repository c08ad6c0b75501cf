//! The generation of a certificate authority and of the certificates that it signs.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType, SubjectPublicKeyInfo,
};
use rustls::pki_types::{CertificateDer, UnixTime};
use vsrlog_format::route::check_group_name;
use vsrlog_format::types::Checksum;

use super::pem_file::{GROUP_PREFIX_URI, WARNING_PERIOD};
use super::validation::CredentialFiles;
use super::{ANY_REPLICA_NAME, Certificate, CertificateError, Credentials, Identity, PemFile};
use crate::random::generate_bytes;
use crate::tls::build_provider;

/// A certificate and its private key.
#[derive(Clone)]
pub struct IssuedCertificate {
    /// The certificate, as PEM.
    pub certificate_pem: String,
    /// The private key, as PKCS #8 PEM.
    pub private_key_pem: String,
}

impl IssuedCertificate {
    /// Creates and syncs both files, the key with mode 0600. Fails if either file exists.
    pub fn save(
        &self,
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<(), CertificateError> {
        create_file(private_key_path.as_ref(), &self.private_key_pem, 0o600)?;
        create_file(certificate_path.as_ref(), &self.certificate_pem, 0o644).inspect_err(|_| {
            // The key is useless alone, and would make a retry fail.
            let _ = fs::remove_file(private_key_path);
        })
    }
}

/// The signer of a cluster's certificates. Replicas and clients need only its certificate.
pub struct CertificateAuthority {
    certificate: Certificate,
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
    validity: Duration,
}

impl CertificateAuthority {
    /// The number of days for which an issued certificate is valid by default.
    pub const DEFAULT_VALIDITY_DAYS: u16 = 3650;

    /// Generates an authority with a new key. It never expires.
    pub fn generate() -> Result<Self, CertificateError> {
        let key = generate_key()?;
        let pem = build_authority_parameters(&key).self_signed(&key)?.pem();
        Self::new(PemFile::from_generated_text(pem).parse_certificates()?.remove(0), key)
    }

    /// Loads the authority, among those in `certificate_path`, that has the given private key.
    pub fn load(
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<Self, CertificateError> {
        let certificates = Certificate::load_all(&certificate_path)?;
        let private_key = PemFile::read(private_key_path.as_ref())?;
        let key = KeyPair::try_from(&private_key.parse_private_key()?)
            .map_err(|error| private_key.report_malformed("private key", error))?;
        let public_key = key.subject_public_key_info();
        let Some(certificate) =
            certificates.into_iter().find(|certificate| certificate.public_key == public_key)
        else {
            return Err(CertificateError::WrongKey {
                certificate: certificate_path.as_ref().into(),
                private_key: private_key.path,
                reason: "no certificate in the file has its public key".to_owned(),
            });
        };
        let (expiry_time, current_time) = (certificate.expiry_time, SystemTime::now());
        if current_time > expiry_time {
            let certificate = certificate_path.as_ref().into();
            return Err(CertificateError::Expired { certificate, expiry_time, current_time });
        }
        Self::new(certificate, key)
    }

    fn new(certificate: Certificate, key: KeyPair) -> Result<Self, CertificateError> {
        let issuer = Issuer::from_ca_cert_der(&certificate.der, key)?;
        let (certificate_pem, validity) = (certificate.to_pem(), Duration::ZERO);
        let authority = Self { certificate, certificate_pem, issuer, validity };
        Ok(authority.with_validity_days(Self::DEFAULT_VALIDITY_DAYS))
    }

    /// Sets the time for which further certificates are valid. None outlives the authority.
    pub fn with_validity_days(self, day_count: u16) -> Self {
        Self { validity: Duration::from_secs(u64::from(day_count) * 86_400), ..self }
    }

    /// Returns the authority's certificate and private key.
    pub fn to_pem(&self) -> IssuedCertificate {
        let private_key_pem = self.issuer.key().serialize_pem();
        IssuedCertificate { certificate_pem: self.certificate_pem.clone(), private_key_pem }
    }

    /// Creates and syncs both files, the key with mode 0600. Fails if either file exists.
    pub fn save(
        &self,
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<(), CertificateError> {
        self.to_pem().save(certificate_path, private_key_path)
    }

    /// Returns the authority's certificate.
    pub fn get_certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Returns the authority's certificate, as PEM.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Generates a key and a certificate for `identity`.
    pub fn issue_certificate(
        &self,
        identity: &Identity,
    ) -> Result<IssuedCertificate, CertificateError> {
        self.issue_limited_certificate(identity, &[])
    }

    /// Like [`Self::issue_certificate`]. Unless `group_prefixes` is empty, the certificate is valid only for the groups
    /// of a deployment whose names start with one of them, and for reading its catalog.
    pub fn issue_limited_certificate(
        &self,
        identity: &Identity,
        group_prefixes: &[String],
    ) -> Result<IssuedCertificate, CertificateError> {
        group_prefixes.iter().try_for_each(|prefix| check_group_name(prefix))?;
        let key = generate_key()?;
        let certificate_pem = self.sign_public_key(identity, group_prefixes, &key)?;
        Ok(IssuedCertificate { certificate_pem, private_key_pem: key.serialize_pem() })
    }

    /// Returns, as PEM, a new certificate for the identity and the key of the one in `path`. Its owner
    /// keeps its private key, so only one public file has to be replaced.
    pub fn renew_certificate(&self, path: impl AsRef<Path>) -> Result<String, CertificateError> {
        let Certificate { identity, group_prefixes, public_key, .. } =
            Certificate::load_all(&path)?.remove(0);
        let identity =
            identity.ok_or_else(|| CertificateError::NoIdentity(path.as_ref().into()))?;
        self.sign_public_key(
            &identity,
            &group_prefixes,
            &SubjectPublicKeyInfo::from_der(&public_key)?,
        )
    }

    /// Generates credentials for `identity` without writing files.
    pub fn issue_credentials(&self, identity: &Identity) -> Result<Credentials, CertificateError> {
        let issued = self.issue_certificate(identity)?;
        let [authority, certificate, private_key] =
            [self.certificate_pem.clone(), issued.certificate_pem, issued.private_key_pem]
                .map(PemFile::from_generated_text);
        Credentials::parse(&CredentialFiles { authority, certificate, private_key })
    }

    fn sign_public_key(
        &self,
        identity: &Identity,
        group_prefixes: &[String],
        public_key: &impl PublicKeyData,
    ) -> Result<String, CertificateError> {
        if !identity.is_valid() {
            return Err(CertificateError::InvalidIdentity(identity.clone()));
        }
        let mut names = vec![identity.to_dns_name()];
        let mut purposes = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if identity.find_peer_id().is_some() {
            if !group_prefixes.is_empty() {
                return Err(CertificateError::LimitedServer(identity.clone()));
            }
            names.push(ANY_REPLICA_NAME.into());
            purposes.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut parameters = CertificateParams::new(names)?;
        for prefix in group_prefixes {
            let uri = format!("{GROUP_PREFIX_URI}{prefix}").try_into()?;
            parameters.subject_alt_names.push(SanType::URI(uri));
        }
        parameters.distinguished_name.push(DnType::CommonName, identity.to_string());
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = purposes;
        // rcgen would derive it from the public key, which a renewal keeps.
        parameters.serial_number = Some(u64::from_le_bytes(generate_bytes()).max(1).into());
        let now = SystemTime::now();
        parameters.not_after = self.certificate.expiry_time.min(now + self.validity).into();
        // Valid from rcgen's default of 1975, a short-lived certificate would be due from its start.
        if self.validity < 4 * WARNING_PERIOD {
            parameters.not_before = (now - self.validity).into();
        }
        let certificate = parameters.signed_by(public_key, &self.issuer)?;
        // rcgen keeps one value per attribute type of the issuer's name, and ignores name constraints.
        self.verify_certificate(certificate.der(), now).map_err(|error| {
            let (subject, reason) = (self.certificate.subject.clone(), error.to_string());
            CertificateError::UnsupportedAuthority { subject, reason }
        })?;
        Ok(certificate.pem())
    }

    fn verify_certificate(
        &self,
        certificate: &CertificateDer<'_>,
        time: SystemTime,
    ) -> Result<(), webpki::Error> {
        let anchors = [webpki::anchor_from_trusted_cert(&self.certificate.der)?];
        let algorithms = build_provider().signature_verification_algorithms.all;
        let time = UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap_or_default());
        let usage = webpki::KeyUsage::client_auth();
        webpki::EndEntityCert::try_from(certificate)?
            .verify_for_usage(algorithms, &anchors, &[], time, usage, None, None)
            .map(drop)
    }
}

/// rcgen's default of P-384 makes a handshake several times as expensive.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

/// The name derives from the key, so it differs between clusters and between rotations.
fn build_authority_parameters(key: &KeyPair) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    let name = format!("vsrlog authority {}", Checksum::compute(key.public_key_raw()));
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

fn create_file(path: &Path, text: &str, mode: u32) -> Result<(), CertificateError> {
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(mode)
        .open(path)
        .and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| fs::File::open(path.with_file_name("."))?.sync_all())
        .map_err(|source| CertificateError::Write { path: path.into(), source })
}
