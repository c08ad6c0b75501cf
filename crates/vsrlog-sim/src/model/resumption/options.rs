//! The bounds of a check of resumption, and the rule that it removes.

use clap::{Args, ValueEnum};

use crate::model::VoterSet;

pub(super) const MAX_REPLICA_COUNT: usize = 6;

/// A safety rule of resumption. Each description says what happens without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ResumptionRule {
    /// A disk that is behind the record matches it.
    DiskHoldsRecord,
    /// A disk matches the record although it lacks the admission of a peer.
    RecordCoversAdmissions,
    /// Evidence counts although a voter knows a later admission.
    LatestAdmission,
    /// A replica without evidence writes a shutdown marker.
    MarkerNeedsEvidence,
    /// A marker names no peer, although the total weight is odd.
    RequiredPeer,
    /// A required peer whose log is excluded does not confirm, so it exchanges no admissions with the voters.
    ExcludedPeerConfirms,
    /// The voters do not admit the boot of such a peer.
    ExcludedBootIsAdmitted,
    /// The record that a shutdown leaves does not name the marker's peer.
    MarkerReplacesRecord,
    /// The record of a boot from a marker does not name the marker's peer.
    RecordKeepsRequiredPeer,
    /// Evidence of the previous epoch needs no quorum of that epoch.
    PreviousQuorum,
    /// Such evidence survives an admission before its replica has heard that quorum.
    HeardBeforeAdmission,
    /// Older evidence counts like that of the previous epoch.
    EvidenceExpires,
    /// A boot with `--trust-disk` ignores the conditions of its shutdown marker.
    TrustKeepsConditions,
    /// Not a rule but an assumption: another machine keeps its record through a boot with `--trust-disk`.
    TrustWithoutOtherRecord,
    /// Not a rule but an assumption: two disks may be rolled back at the same time.
    RollbackLimit,
}

/// What one check of resumption explores. View changes are unlimited.
#[derive(Args, Clone, Debug, PartialEq, Eq)]
pub struct ResumptionOptions {
    /// The voters of each epoch, such as `ABC,ABD`, from A to F. A lower-case letter is a demoted voter, and the
    /// other replicas are standbys.
    #[arg(long = "voters", required = true, value_delimiter = ',', value_parser = parse_voter_set)]
    pub voter_sets: Vec<VoterSet>,
    /// The number of zones, over which the replicas are spread in turn.
    #[arg(long = "zones", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub zone_count: u8,
    /// The number of replicas that restart, from A on. The others only help.
    #[arg(long = "restarting", default_value_t = 1)]
    pub restarting_count: u8,
    /// The number of restarts of all replicas together.
    #[arg(long = "restarts", default_value_t = 2)]
    pub max_restart_count: u8,
    /// Take this many random walks, on one thread, instead of visiting every state.
    #[arg(long = "walks")]
    pub walk_count: Option<u64>,
    /// Remove this rule from the model.
    #[arg(long = "without")]
    pub removed_rule: Option<ResumptionRule>,
}

fn parse_voter_set(names: &str) -> Result<VoterSet, String> {
    let set: VoterSet = names.parse()?;
    if set.count_replicas() > MAX_REPLICA_COUNT {
        return Err(format!("the voters are {names:?}, expected letters from A to F"));
    }
    Ok(set)
}
