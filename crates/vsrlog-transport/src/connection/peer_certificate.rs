//! Ends a connection when the certificate that its peer presented is no longer valid.
//!
//! The dialer then connects again, and that handshake checks the current certificates.

use std::any::Any;
use std::time::{Duration, Instant, SystemTime};

use rustls::pki_types::{CertificateDer, UnixTime};
use vsrlog_format::types::ClusterId;

use crate::certificates::{Certificate, Credentials, Identity, KeyFingerprint};
use crate::error::ConnectionError;
use crate::revocation::ReplicaKeys;

pub(crate) struct PeerCertificate {
    pub(crate) identity: Identity,
    group_prefixes: Vec<String>,
    /// It is monotonic, so a step of the wall clock ends no connection.
    pub(super) expiry_deadline: Option<Instant>,
    chain: Vec<CertificateDer<'static>>,
    handshake_time: UnixTime,
    /// The generation of the authorities that accepted `chain`.
    authority_generation: u64,
    pub(super) key_fingerprint: KeyFingerprint,
    /// The generation of the [`ReplicaKeys`] that last admitted the key.
    key_generation: Option<u64>,
    /// The generation of the revocations that last admitted the key, and the group for which they did.
    last_admission: (u64, ClusterId),
}

impl PeerCertificate {
    /// Parses the `peer_identity` of a handshake that began in `authority_generation`.
    pub(crate) fn parse(
        peer_identity: Option<Box<dyn Any>>,
        authority_generation: u64,
    ) -> Option<Self> {
        let chain = *peer_identity?.downcast::<Vec<CertificateDer<'static>>>().ok()?;
        let certificate = Certificate::parse(chain.first()?.clone()).ok()?;
        // X.509 includes the whole last second in the validity.
        let end_time = certificate.expiry_time + Duration::from_secs(1);
        let validity = end_time.duration_since(SystemTime::now()).unwrap_or_default();
        Some(Self {
            key_fingerprint: certificate.compute_key_fingerprint(),
            key_generation: None,
            last_admission: (0, ClusterId::UNASSIGNED),
            identity: certificate.identity?,
            group_prefixes: certificate.group_prefixes,
            expiry_deadline: Instant::now().checked_add(validity),
            chain,
            handshake_time: UnixTime::now(),
            authority_generation,
        })
    }

    /// Returns the role of the peer in the group `group_name`, which is `None` outside a deployment.
    pub(super) fn authorize_group(
        &self,
        group_name: Option<&str>,
    ) -> Result<Identity, ConnectionError> {
        let mut prefixes = self.group_prefixes.iter();
        match group_name {
            // The catalog has the routes of the permitted groups.
            Some("")
                if !self.group_prefixes.is_empty()
                    || matches!(self.identity, Identity::Reader(_)) =>
            {
                Ok(Identity::from_group_prefixes(&self.group_prefixes))
            }
            _ if self.group_prefixes.is_empty() => Ok(self.identity.clone()),
            Some(name) if prefixes.any(|prefix| name.starts_with(prefix)) => {
                Ok(self.identity.clone())
            }
            _ => Err(ConnectionError::GroupNotPermitted),
        }
    }

    /// Fails if the peer is a removed replica, or an operator has revoked its key for `group_id`.
    pub(super) fn check_revocation(
        &mut self,
        keys: &ReplicaKeys,
        group_id: ClusterId,
    ) -> Result<(), ConnectionError> {
        let admission = (keys.revocations.get_generation(), group_id);
        if admission.0 > 0 && admission != self.last_admission {
            if keys.revocations.is_revoked(group_id, self.key_fingerprint) {
                return Err(ConnectionError::PeerKeyListed);
            }
            self.last_admission = admission;
        }
        if let Identity::Replica(replica) = self.identity
            && let generation = Some(keys.get_generation())
            && generation != self.key_generation
        {
            keys.check_key(replica, self.key_fingerprint)?;
            self.key_generation = generation;
        }
        Ok(())
    }

    /// Returns whether it has not expired, and an authority of `credentials` still accepts it.
    pub(super) fn poll_validity(&mut self, now: Instant, credentials: &Credentials) -> bool {
        let generation = credentials.get_authority_generation();
        if generation != self.authority_generation
            && credentials.is_trusted(&self.chain, self.handshake_time)
        {
            self.authority_generation = generation;
        }
        generation == self.authority_generation
            && self.expiry_deadline.is_none_or(|deadline| now < deadline)
    }
}
