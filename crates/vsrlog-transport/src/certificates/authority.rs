//! The generation of a certificate authority and of the certificates that it signs.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use vsrlog_core::types::Checksum;

use super::{ANY_REPLICA_NAME, CertificateError, Credentials, Identity, PemFile};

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
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Generates an authority with a new key.
    pub fn generate() -> Result<Self, CertificateError> {
        let key = generate_key()?;
        let parameters = build_authority_parameters(&key);
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    /// Loads an authority that [`Self::save`] wrote.
    pub fn load(
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<Self, CertificateError> {
        let certificate = PemFile::read(certificate_path.as_ref())?;
        let private_key = PemFile::read(private_key_path.as_ref())?;
        let key = KeyPair::from_pem(&private_key.text)
            .map_err(|error| private_key.report_malformed("private key", error))?;
        let issuer = Issuer::new(build_authority_parameters(&key), key);
        let authority = Self { certificate_pem: certificate.text.clone(), issuer };
        // The key matches if what it signs is valid under the certificate.
        match authority.issue_credentials_under(&certificate, &Identity::Client("check".into())) {
            Ok(_) => Ok(authority),
            Err(CertificateError::WrongAuthority { reason, .. }) => {
                let (certificate, private_key) = (certificate.path, private_key.path);
                Err(CertificateError::WrongKey { certificate, private_key, reason })
            }
            Err(error) => Err(error),
        }
    }

    /// Creates and syncs both files, the key with mode 0600. Fails if either file exists.
    pub fn save(
        &self,
        certificate_path: impl AsRef<Path>,
        private_key_path: impl AsRef<Path>,
    ) -> Result<(), CertificateError> {
        let certificate_pem = self.certificate_pem.clone();
        let private_key_pem = self.issuer.key().serialize_pem();
        IssuedCertificate { certificate_pem, private_key_pem }
            .save(certificate_path, private_key_path)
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
        if !identity.is_valid() {
            return Err(CertificateError::InvalidIdentity(identity.clone()));
        }
        let mut names = vec![identity.to_dns_name()];
        let mut purposes = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Identity::Replica(_) = identity {
            names.push(ANY_REPLICA_NAME.into());
            purposes.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, identity.to_string());
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = purposes;
        let key = generate_key()?;
        let certificate_pem = parameters.signed_by(&key, &self.issuer)?.pem();
        Ok(IssuedCertificate { certificate_pem, private_key_pem: key.serialize_pem() })
    }

    /// Generates credentials for `identity` without writing files.
    pub fn issue_credentials(&self, identity: &Identity) -> Result<Credentials, CertificateError> {
        let authority = PemFile::from_generated_text(self.certificate_pem.clone());
        self.issue_credentials_under(&authority, identity)
    }

    fn issue_credentials_under(
        &self,
        authority: &PemFile,
        identity: &Identity,
    ) -> Result<Credentials, CertificateError> {
        let issued = self.issue_certificate(identity)?;
        let certificate = PemFile::from_generated_text(issued.certificate_pem);
        let private_key = PemFile::from_generated_text(issued.private_key_pem);
        Credentials::parse(authority, &certificate, &private_key)
    }
}

/// rcgen's default of P-384 makes a handshake several times as expensive.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

/// The name derives from the key: it differs between clusters, and loading needs no X.509 parser.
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
        .map_err(|source| CertificateError::Write { path: path.into(), source })
}
