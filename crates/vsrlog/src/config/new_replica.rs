//! Prepares the configuration and the certificate of a replica that is added to a running cluster.

use std::path::Path;

use vsrlog_core::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_core::types::ReplicaId;
use vsrlog_transport::{CertificateAuthority, Identity};

use super::{Config, ConfigError, ReplicaConfig};
use crate::{CreateError, ReplicaLocation};

impl Config {
    /// Adds an entry for a replica at `location`, issues its certificate unless one exists, and returns
    /// its id. New paths are below `directory`. The caller saves the configuration and calls
    /// [`Client::add_standby`](crate::Client::add_standby).
    ///
    /// An entry with that address is reused, so the call can be repeated. Otherwise the id is a new
    /// one, or, after 15 replicas, the lowest one that `membership` has freed.
    pub fn add_replica(
        &mut self,
        location: ReplicaLocation,
        membership: &Membership,
        directory: &Path,
    ) -> Result<ReplicaId, CreateError> {
        let ReplicaLocation { address, zone, listen_address } = location;
        let mut config = self.clone();
        config.copy_members(membership)?;
        let is_free = |&index: &usize| !membership.contains(ReplicaId(index as u8));
        let index = (config.replicas.iter().position(|replica| replica.address == address))
            .or_else(|| {
                (config.replicas.len()..MAX_REPLICA_COUNT).chain(0..MAX_REPLICA_COUNT).find(is_free)
            })
            .ok_or_else(|| {
                let message =
                    format!("the cluster has {MAX_REPLICA_COUNT} members; remove one first");
                ConfigError::InvalidValue(message)
            })?;
        if is_free(&index) {
            config.replicas.resize(config.replicas.len().max(index + 1), ReplicaConfig::default());
            let replica = &mut config.replicas[index];
            (replica.address, replica.zone, replica.listen_address) =
                (address, zone, listen_address);
        }
        config.complete_paths(&std::path::absolute(directory).unwrap_or(directory.to_owned()));
        config.validate()?;
        let (id, ReplicaConfig { certificate, key, .. }) =
            (ReplicaId(index as u8), &config.replicas[index]);
        if !certificate.exists() {
            CertificateAuthority::load(&config.authority_certificate, &config.authority_key)?
                .issue_certificate(&Identity::Replica(id))?
                .save(certificate, key)?;
        }
        *self = config;
        Ok(id)
    }

    /// Brings the entries up to date with members that were added through another copy of the file.
    fn copy_members(&mut self, membership: &Membership) -> Result<(), ConfigError> {
        for member in membership.get_members() {
            if member.id.to_index() == self.replicas.len() && member.address.is_some() {
                self.replicas.push(ReplicaConfig::default());
            }
            let Some(replica) = self.replicas.get_mut(member.id.to_index()) else {
                let message = format!("the member {} has no entry; use the latest file", member.id);
                return Err(ConfigError::InvalidValue(message));
            };
            if let Some(address) = &member.address {
                (replica.address, replica.zone) = (address.clone(), member.zone);
            }
        }
        Ok(())
    }
}
