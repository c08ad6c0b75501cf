//! Keeps the revoked keys that a replica has applied in its data directory, so that it refuses them during its next replay.
//!
//! The replicated state has the same keys, so a file that cannot be read or written stops no replica.

use std::io;
use std::path::PathBuf;

use vsrlog_format::access::{Revocation, RevokedKeys};
use vsrlog_format::types::{ClusterId, ReplicaId};

use super::key_file::{read_records, write_records};
use crate::config::Config;

const FILE_NAME: &str = "revocations";

pub(super) struct RevocationFile {
    keys: RevokedKeys,
    saved_key_count: usize,
    path: PathBuf,
    cluster_id: ClusterId,
}

impl RevocationFile {
    pub(super) fn load_keys(config: &Config, replica: ReplicaId) -> Self {
        let path = config.replicas[replica.to_index()].data_directory.join(FILE_NAME);
        let result =
            read_records(&path, config.cluster_id).and_then(|records| match &records[..] {
                [] => Ok(RevokedKeys::default()),
                bytes => RevokedKeys::decode_answer(bytes).ok_or(io::ErrorKind::InvalidData.into()),
            });
        let keys = result.unwrap_or_else(|error| {
            tracing::warn!(
                replica = replica.0,
                "cannot read {}, so revoked keys are accepted until the replay reaches them: {error}",
                path.display()
            );
            RevokedKeys::default()
        });
        Self { saved_key_count: keys.count_keys(), keys, path, cluster_id: config.cluster_id }
    }

    pub(super) fn list_revocations(&self) -> Vec<Revocation> {
        self.keys.iter_revocations().collect()
    }

    /// Replaces the file if it lacks one of `revocations`, or an earlier one.
    pub(super) fn add_keys(&mut self, revocations: &[Revocation]) {
        for revocation in revocations {
            self.keys.insert_key(revocation);
        }
        if self.keys.count_keys() > self.saved_key_count {
            match write_records(&self.path, self.cluster_id, &self.keys.encode_answer()) {
                Ok(()) => self.saved_key_count = self.keys.count_keys(),
                Err(error) => tracing::warn!("cannot write {}: {error}", self.path.display()),
            }
        }
    }
}
