//! Prepares the configuration and the certificate of a replica that is added to a running cluster.

use std::io::Write;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Member, Membership};
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{
    Certificate, CertificateAuthority, CertificateError, Credentials, Identity, probe_revocation,
};

use super::address::resolve_addresses;
use super::{Config, ConfigError, ReplicaConfig};

/// Where a replica of a new cluster runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaLocation {
    /// See [`ReplicaConfig::address`].
    pub address: String,
    /// See [`ReplicaConfig::zone`].
    pub zone: u8,
    /// See [`ReplicaConfig::listen_address`].
    pub listen_address: Option<String>,
}

impl ReplicaLocation {
    /// Creates the location of a replica that binds `address` itself.
    pub fn new(address: impl ToString, zone: u8) -> Self {
        Self { address: address.to_string(), zone, listen_address: None }
    }
}

impl Config {
    /// Starts the line of a certificate file that says for which member it was issued. A renewal keeps that line.
    #[doc(hidden)]
    pub const ORIGIN_COMMENT_PREFIX: &str = "# Issued for ";

    /// Adds an entry for a replica at `location`, issues its certificate unless one exists, and returns
    /// its id. New paths are below `directory`. The caller saves the configuration and calls
    /// [`Client::add_standby`](crate::Client::add_standby).
    ///
    /// An entry with that address is reused, so the call can be repeated. Otherwise the id is a new
    /// one, or, after 15 replicas, the lowest one that `membership` has freed. Existing files of an id that is no member
    /// may be those of a removed replica, whose key is revoked. If the authority's key is on this machine, they are
    /// therefore replaced, unless this method has issued them for the same address, epoch and authority. Files from
    /// another source, such as `certificate issue`, are kept unless a member has revoked their key or their entry is
    /// removed. That query blocks for about 2 s if a member is down.
    pub fn add_replica(
        &mut self,
        location: ReplicaLocation,
        membership: &Membership,
        directory: &Path,
    ) -> Result<ReplicaId, ConfigError> {
        let ReplicaLocation { address, zone, listen_address } = location;
        let mut config = self.clone();
        config.merge_members(membership, directory);
        let is_free = |&index: &usize| !membership.contains(ReplicaId(index as u8));
        let index = (config.iter_replicas().find(|(_, replica)| replica.address == address))
            .map(|(id, _)| id.to_index())
            .or_else(|| {
                (config.replicas.len()..MAX_REPLICA_COUNT).chain(0..MAX_REPLICA_COUNT).find(is_free)
            })
            .ok_or_else(|| {
                let message =
                    format!("the cluster has {MAX_REPLICA_COUNT} members; remove one first");
                ConfigError::InvalidValue(message)
            })?;
        if is_free(&index) {
            let replica = config.get_or_insert_entry(index);
            (replica.address, replica.zone, replica.listen_address) =
                (address, zone, listen_address);
        } else {
            let replica = &mut config.replicas[index];
            replica.listen_address = replica.listen_address.take().or(listen_address);
        }
        config.complete_paths(&std::path::absolute(directory).unwrap_or(directory.to_owned()));
        config.validate()?;
        let (id, ReplicaConfig { certificate, key, .. }) =
            (ReplicaId(index as u8), &config.replicas[index]);
        let owns_key = is_free(&index)
            && config.iter_replicas().all(|(other_id, other)| other_id == id || other.key != *key);
        // An interrupted call leaves a key with a missing or empty certificate.
        let is_issued = fs::metadata(certificate).is_ok_and(|metadata| metadata.len() > 0);
        // No replica has had the key as a member while the epoch is the one of its issue.
        let origin_comment = format!(
            "{}{} in epoch {} of cluster {}\n",
            Self::ORIGIN_COMMENT_PREFIX,
            config.replicas[index].address,
            membership.get_epoch(),
            config.cluster_id
        );
        let entry = self.replicas.get(index).filter(|entry| !entry.address.is_empty());
        let text = fs::read_to_string(certificate).ok();
        let can_replace_key = owns_key && config.authority_key.exists();
        // Without an answer, an entry is the only evidence that the id has had a member.
        let is_issued_in_advance = can_replace_key
            && text.as_ref().is_some_and(|text| !text.contains(Self::ORIGIN_COMMENT_PREFIX))
            && entry.is_none_or(|entry| {
                !entry.is_removed && entry.address == config.replicas[index].address
            })
            && !config.query_revocation(id, membership).unwrap_or(entry.is_some());
        let is_unused =
            is_issued_in_advance || text.is_some_and(|text| text.ends_with(&origin_comment));
        if !is_issued || can_replace_key && (!is_unused || config.has_old_authority(certificate)?) {
            let mut issued =
                CertificateAuthority::load(&config.authority_certificate, &config.authority_key)?
                    .issue_certificate(&Identity::Replica(id))?;
            issued.certificate_pem += &origin_comment;
            if owns_key {
                retire_file(certificate)?;
                retire_file(key)?;
            }
            issued.save(certificate, key)?;
        } else if is_issued_in_advance {
            // The file is valid without the comment, so a read-only one does not prevent the addition.
            let result = (fs::File::options().append(true).open(certificate))
                .and_then(|mut file| file.write_all(format!("\n{origin_comment}").as_bytes()));
            if let Err(error) = result {
                tracing::warn!(
                    "cannot append the origin of its key to {}: {error}",
                    certificate.display()
                );
            }
        }
        *self = config;
        Ok(id)
    }

    /// Adds the entries of the members of `membership` that were added through another copy of the file.
    /// New paths are below `directory`.
    pub fn merge_members(&mut self, membership: &Membership, directory: &Path) {
        for Member { id, zone, address, .. } in membership.get_members() {
            let Some(address) = address else { continue };
            // The member may have the address or the id of a removed replica.
            for (other_id, other) in (0..).map(ReplicaId).zip(&mut self.replicas) {
                other.is_removed |= other.address == *address && !membership.contains(other_id);
            }
            let replica = self.get_or_insert_entry(id.to_index());
            if replica.address != *address {
                replica.listen_address = None;
            }
            (replica.address, replica.zone) = (address.clone(), *zone);
        }
        self.complete_paths(&std::path::absolute(directory).unwrap_or(directory.to_owned()));
    }

    /// Returns whether a member of `membership` has revoked the key in the files of `id`, or `None` if that is unknown.
    fn query_revocation(&self, id: ReplicaId, membership: &Membership) -> Option<bool> {
        let ReplicaConfig { certificate, key, .. } = &self.replicas[id.to_index()];
        let credentials = Credentials::load(&self.authority_certificate, certificate, key).ok()?;
        let members = self.iter_replicas().filter(|&(id, _)| membership.contains(id));
        let members = members.filter_map(|(id, replica)| {
            Some((id, resolve_addresses("address", &replica.address).ok()?))
        });
        probe_revocation(&credentials, members.collect())
    }

    /// Returns whether the chain at `path` is not from the newest authority, like that of a replica that was
    /// removed before a rotation.
    fn has_old_authority(&self, path: &Path) -> Result<bool, CertificateError> {
        let newest = Certificate::load_all(&self.authority_certificate)?
            .pop()
            .map(|certificate| certificate.subject);
        Ok(Certificate::load_all(path)?
            .into_iter()
            .all(|certificate| Some(certificate.issuer) != newest))
    }

    fn get_or_insert_entry(&mut self, index: usize) -> &mut ReplicaConfig {
        let unused = ReplicaConfig { is_removed: true, ..ReplicaConfig::default() };
        self.replicas.resize(self.replicas.len().max(index + 1), unused);
        self.replicas[index].is_removed = false;
        &mut self.replicas[index]
    }
}

/// Renames the file at `path` to `PATH.retired-TIME`, if it exists.
fn retire_file(path: &Path) -> Result<(), CertificateError> {
    let suffix = format!("retired-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
    let retired_path = path.with_added_extension(suffix);
    match fs::rename(path, &retired_path) {
        Err(source) if source.kind() != io::ErrorKind::NotFound => {
            Err(CertificateError::Write { path: retired_path, source })
        }
        _ => Ok(()),
    }
}

impl From<ReplicaLocation> for ReplicaConfig {
    fn from(ReplicaLocation { address, zone, listen_address }: ReplicaLocation) -> Self {
        Self { address, zone, listen_address, ..Self::default() }
    }
}
