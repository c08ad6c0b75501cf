//! The locations and roles that a new cluster takes from the old one.

use vsrlog_checkpoint::checkpoint::CheckpointError;
use vsrlog_executor::executor::load_membership;
use vsrlog_format::entry::Entry;
use vsrlog_format::quorum::{MAX_VOTER_COUNT, Member, MemberRole, Membership};

use super::{BackupError, Repository};
use crate::{Config, ReplicaConfig, ReplicaLocation};

/// The members of a cluster, in the order of their ids.
#[derive(Clone)]
pub(super) struct Layout {
    pub(super) locations: Vec<ReplicaLocation>,
    roles: Vec<MemberRole>,
}

impl Layout {
    /// Combines `membership` with `config`, which has no roles, may lack members, and may list others.
    pub(super) fn new(config: &Config, membership: Option<&Membership>) -> Self {
        let (locations, roles) = match membership {
            Some(membership) => (membership.get_members().iter())
                .filter_map(|member| Some((find_location(config, member)?, member.role)))
                .unzip(),
            None => config
                .iter_replicas()
                .map(|(_, config)| (to_location(config), MemberRole::Voter))
                .unzip(),
        };
        Self { locations, roles }
    }

    /// Returns the roles of new replicas at `locations`: the old ones at the old locations, or else all voters.
    /// A demoted voter is a voter again, because its new directory is current.
    pub(super) fn select_roles(&self, locations: &[ReplicaLocation]) -> Vec<MemberRole> {
        if locations != self.locations {
            return vec![MemberRole::Voter; locations.len()];
        }
        let mut roles = self.roles.clone();
        let voter_count = roles.iter().filter(|role| **role == MemberRole::Voter).count();
        let demoted = roles.iter_mut().filter(|role| **role == MemberRole::Demoted);
        for role in demoted.take(MAX_VOTER_COUNT.saturating_sub(voter_count)) {
            *role = MemberRole::Voter;
        }
        roles
    }
}

impl Repository {
    pub(super) fn load_layout(&self) -> Result<Layout, BackupError> {
        let membership = match self.find_membership() {
            Some(membership) => Some(membership.clone()),
            None => self.find_logged_membership()?,
        };
        Ok(Layout::new(&self.load_config()?, membership.as_ref()))
    }

    /// Searches the checkpoints and the log for the membership of the last entry's epoch, which catalogs of
    /// formats 1 and 2 lack. The first membership of a cluster is in neither, and its file lists its voters.
    fn find_logged_membership(&self) -> Result<Option<Membership>, BackupError> {
        let epoch = self.catalog.find_head().unwrap_or_default().epoch;
        let checkpoints = self.catalog.checkpoints.iter().rev();
        let from_checkpoints = checkpoints
            .filter(|checkpoint| checkpoint.head.epoch == epoch)
            .map(|checkpoint| Ok(load_membership(self.contents.to_reader(), checkpoint)?));
        // The reconfiguration directly precedes the first entry of its epoch.
        let log_ranges = &self.catalog.log_ranges;
        let end_index = log_ranges.partition_point(|log_range| log_range.head.epoch < epoch) + 1;
        let from_log = std::iter::once_with(|| {
            for log_range in log_ranges.iter().take(end_index).rev().take(2) {
                let entries =
                    self.read_entries(log_range, log_range.first_op..=log_range.head.op)?;
                let entries = entries.iter().flat_map(|entries| entries.iter());
                let mut memberships = entries.filter_map(Entry::find_membership);
                if let Some(membership) =
                    memberships.find(|membership| membership.get_epoch() == epoch)
                {
                    return Ok(Some(membership));
                }
            }
            Ok(None)
        });
        for result in from_checkpoints.chain(from_log) {
            if !matches!(result, Err(BackupError::Checkpoint(CheckpointError::Unavailable(_)))) {
                return Ok(result?.filter(|membership| membership.get_epoch() == epoch));
            }
        }
        // A restore to an earlier op may not need the damaged files.
        tracing::warn!("the membership in the backup is damaged, so every replica becomes a voter");
        Ok(None)
    }
}

/// Returns the location of `member`, unless neither it nor `config` has its address.
pub(super) fn find_location(config: &Config, member: &Member) -> Option<ReplicaLocation> {
    // The placeholder for an id that the file lacks has an empty address.
    let entry =
        config.replicas.get(member.id.to_index()).filter(|config| !config.address.is_empty());
    let address = member.address.as_ref().or(entry.map(|entry| &entry.address))?;
    Some(match entry.filter(|entry| entry.address == *address) {
        Some(entry) => to_location(entry),
        None => ReplicaLocation::new(address, member.zone),
    })
}

fn to_location(replica: &ReplicaConfig) -> ReplicaLocation {
    ReplicaLocation {
        listen_address: replica.listen_address.clone(),
        ..ReplicaLocation::new(&replica.address, replica.zone)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placeholder_entry_is_no_location() {
        let directory = tempfile::tempdir().unwrap();
        let locations =
            [0, 1].map(|zone| ReplicaLocation::new(format!("127.0.0.1:700{zone}"), zone));
        let mut config = crate::create_cluster(directory.path(), &locations).unwrap();
        let membership = Membership::new(Default::default(), vec![0, 1]).unwrap();
        config.replicas[0].address.clear();
        assert_eq!(Layout::new(&config, Some(&membership)).locations, locations[1..]);
    }
}
