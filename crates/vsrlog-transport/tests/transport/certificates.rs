//! Certificate files.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{CertificateAuthority, CertificateError, Credentials, Identity};

/// Holds two authorities, `ca` and `other-ca`, and two certificates from `ca`, `a` and `b`.
struct Files(TempDir);

impl Files {
    fn create() -> Self {
        let files = Self(TempDir::new().unwrap());
        let get_path = |name: &str, extension| files.0.path().join(name).with_extension(extension);
        for name in ["ca", "other-ca"] {
            let authority = CertificateAuthority::generate().unwrap();
            authority.save(get_path(name, "pem"), get_path(name, "key")).unwrap();
        }
        let authority = files.load_authority("ca.pem", "ca.key").unwrap();
        for name in ["a", "b"] {
            let issued = authority.issue_certificate(&Identity::Operator("ops-1".into())).unwrap();
            issued.save(get_path(name, "pem"), get_path(name, "key")).unwrap();
        }
        files
    }

    fn load_authority(
        &self,
        certificate: &str,
        key: &str,
    ) -> Result<CertificateAuthority, CertificateError> {
        CertificateAuthority::load(self.0.path().join(certificate), self.0.path().join(key))
    }

    fn load_credentials(&self, names: [&str; 3]) -> Result<Credentials, CertificateError> {
        let [authority, certificate, key] = names.map(|name| self.0.path().join(name));
        Credentials::load(authority, certificate, key)
    }
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let files = Files::create();
    let directory = files.0.path();
    for name in ["ca.key", "a.key"] {
        assert_eq!(fs::metadata(directory.join(name)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let authority = CertificateAuthority::generate().unwrap();
    for (certificate, key) in [("new.pem", "ca.key"), ("ca.pem", "new.key")] {
        let result = authority.save(directory.join(certificate), directory.join(key));
        assert!(matches!(result, Err(CertificateError::Write { .. })));
    }
    assert!(!directory.join("new.pem").exists() && !directory.join("new.key").exists());
    assert!(files.load_authority("ca.pem", "ca.key").is_ok());
}

#[test]
fn client_identity_depends_only_on_role_and_name() {
    let files = Files::create();
    let load_identity =
        |names| files.load_credentials(names).unwrap().get_identity().to_client_identity();
    let identity = load_identity(["ca.pem", "a.pem", "a.key"]);
    assert_eq!(identity, load_identity(["ca.pem", "b.pem", "b.key"]));
    assert_ne!(identity, Identity::Operator("ops-2".into()).to_client_identity());
    assert_ne!(identity, Identity::Client("ops-1".into()).to_client_identity());
}

#[test]
fn each_wrong_file_has_its_own_error() {
    use CertificateError::*;
    let files = Files::create();
    let get_error = |names| files.load_credentials(names).unwrap_err();
    let error = get_error(["ca.pem", "missing.pem", "a.key"]);
    assert!(matches!(error, Read { .. }) && error.to_string().contains("missing.pem"));
    assert!(matches!(get_error(["ca.key", "a.pem", "a.key"]), Malformed { .. }));
    assert!(matches!(get_error(["ca.pem", "a.pem", "a.pem"]), Malformed { .. }));
    assert!(matches!(get_error(["other-ca.pem", "a.pem", "a.key"]), WrongAuthority { .. }));
    assert!(matches!(get_error(["ca.pem", "a.pem", "b.key"]), WrongKey { .. }));
    assert!(matches!(get_error(["ca.pem", "ca.pem", "ca.key"]), NoIdentity(_)));
    assert!(matches!(files.load_authority("ca.pem", "other-ca.key"), Err(WrongKey { .. })));
}

#[test]
fn invalid_identities_are_refused() {
    let authority = CertificateAuthority::generate().unwrap();
    let names = ["", "Upper", "0.replica", "-a", "*", &"a".repeat(64)];
    let identities = names.map(|name| Identity::Client(name.into()));
    for identity in identities.into_iter().chain([Identity::Replica(ReplicaId(15))]) {
        let result = authority.issue_certificate(&identity);
        assert!(matches!(result, Err(CertificateError::InvalidIdentity(_))), "{identity}");
    }
}
