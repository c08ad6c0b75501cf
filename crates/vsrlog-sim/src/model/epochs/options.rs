//! The bounds of a check of epochs, and the rule that it removes.

use std::str::FromStr;

use clap::{Args, ValueEnum};
use vsrlog_format::quorum::MemberRole;
use vsrlog_format::types::ReplicaId;

use crate::model::state::{MAX_VIEW, ReplicaMask};

/// The most times that a check lets a view continue into the next epoch.
pub(super) const MAX_CONTINUATION_COUNT: u8 = 2;

/// A safety rule of a membership change. Each description says what happens without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum EpochRule {
    /// The first view of an epoch needs only the new voters.
    PreviousQuorum,
    /// The first view of an epoch needs only the previous voters.
    NewQuorum,
    /// The quorum of the previous voters does not grow with its unverified voters.
    LargerPreviousQuorum,
    /// The previous voters are not needed once any view of the epoch has started, whoever holds it.
    HeadInEpoch,
    /// A replica that enters an epoch may vote in the view number that it already has.
    HigherView,
    /// An epoch can be entered before its `Reconfigure` entry has committed.
    CommittedReconfigure,
    /// Acknowledgements of standbys count.
    VotersAcknowledge,
    /// Answers of standbys count for recovery.
    VotersAnswerProbes,
    /// A view continues into the next epoch with one confirmation fewer.
    ConfirmationQuorum,
    /// Unverified replicas confirm an epoch.
    VerifiedConfirmation,
    /// A confirmation counts although the primary was still answering probes of the previous epoch.
    PrimaryLeavesFirst,
    /// The primary answers probes of an epoch that is not confirmed.
    ProbesWaitForEpoch,
    /// One tie-breaker has the weight of all of them.
    JointWeight,
    /// Votes need a quorum only of the voters, although tie-breakers acknowledge and vote.
    TotalWeight,
    /// Not a rule but an assumption: two disks may be rolled back at the same time.
    RollbackLimit,
}

/// The voters of one epoch, and its demoted voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoterSet {
    pub(super) voters: ReplicaMask,
    pub(super) demoted: ReplicaMask,
}

impl VoterSet {
    /// Returns the number of replicas up to the last one in this set.
    pub(in crate::model) fn count_replicas(self) -> usize {
        (self.voters | self.demoted).ilog2() as usize + 1
    }

    pub(in crate::model) fn get_role(self, id: ReplicaId) -> MemberRole {
        match (self.voters >> id.0 & 1, self.demoted >> id.0 & 1) {
            (1, _) => MemberRole::Voter,
            (_, 1) => MemberRole::Demoted,
            _ => MemberRole::Standby,
        }
    }
}

impl FromStr for VoterSet {
    type Err = String;

    fn from_str(names: &str) -> Result<Self, String> {
        let select_names = |first: u8| {
            let indexes =
                names.bytes().map(|name| name.wrapping_sub(first)).filter(|&index| index < 9);
            indexes.fold(0, |mask: ReplicaMask, index| mask | 1 << index)
        };
        let (voters, demoted) = (select_names(b'A'), select_names(b'a'));
        if voters == 0 || (voters | demoted).count_ones() as usize != names.len() {
            return Err(format!(
                "the voters are {names:?}, expected distinct letters from A to I, not all in lower case"
            ));
        }
        Ok(Self { voters, demoted })
    }
}

/// What one check of epochs explores. Faults are unlimited.
#[derive(Args, Clone, Debug, PartialEq, Eq)]
pub struct EpochOptions {
    /// The voters of each epoch, such as `ABC,ABD`. A lower-case letter is a demoted voter, and the other
    /// replicas are standbys.
    #[arg(long = "voters", required = true, value_delimiter = ',')]
    pub voter_sets: Vec<VoterSet>,
    /// The number of zones, over which the replicas are spread in turn.
    #[arg(long = "zones", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub zone_count: u8,
    /// The number of views that may start, in all epochs together. One more is checked.
    #[arg(long = "views", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_VIEW)))]
    pub max_view: u8,
    /// The number of requests in all views together, in addition to the `ViewStart` entries.
    #[arg(long = "requests", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=16))]
    pub max_request_count: u8,
    /// The number of times that a view may continue into the next epoch, in all views together.
    #[arg(long = "continuations", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_CONTINUATION_COUNT)))]
    pub max_continuation_count: u8,
    /// Remove this rule from the model.
    #[arg(long = "without")]
    pub removed_rule: Option<EpochRule>,
}
