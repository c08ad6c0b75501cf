//! The bounds of one check, and the rule that it removes to show that the check can fail.

use std::fmt;

use clap::{Args, ValueEnum};
use vsrlog_core::config::MAX_ROLLBACK_TOLERANCE;
use vsrlog_format::quorum::{MAX_VOTER_COUNT, Membership};
use vsrlog_format::types::Epoch;

use super::state::MAX_VIEW;

/// The largest number of requests. Op numbers are single bytes in a state.
const MAX_REQUEST_COUNT: u8 = 16;

/// A safety rule of the protocol. Each description says what happens without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// A vote counts without a confirmation.
    Confirmation,
    /// A confirmation still counts after the set of votes has changed.
    NewNonce,
    /// A voter confirms to any boot of the primary.
    OneBoot,
    /// V votes suffice even if a voter is unverified.
    LargerQuorum,
    /// V - 1 votes suffice.
    ViewChangeQuorum,
    /// R - 1 acknowledgements commit.
    ReplicationQuorum,
    /// Recovery needs one answer less.
    RecoveryQuorum,
    /// Recovery ends at `ViewStart`, without the primary's answer.
    PrimaryAnswer,
    /// Empty replicas vote like unverified ones.
    EmptyNeverVotes,
    /// Any replica that syncs a view's `ViewStart` is verified.
    ListedInStartView,
    /// A restarted replica votes in its stored view.
    VoteAboveStoredView,
    /// An entry of an earlier view commits by counting acknowledgements.
    CommitInOwnView,
    /// The longest log is selected.
    HighestViewstamp,
    /// Unverified and empty replicas confirm a view for reads.
    VerifiedReadQuorum,
    /// Not a rule but an assumption: one more disk than `rollback_tolerance` may be rolled back.
    RollbackLimit,
}

/// How closely the model follows the replica. Each level covers every schedule of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Detail {
    /// Real replicas, with each message as a step.
    Real,
    /// Each vote, nonce, confirmation, selection and fetch of a view change is a step.
    Stepwise,
    /// A view change is one step.
    Merged,
    /// Merged, and without the history that can only restrict a replica.
    Coarse,
}

/// What one check explores.
#[derive(Args, Clone, Debug, PartialEq, Eq)]
pub struct ModelOptions {
    /// The number of replicas.
    #[arg(long = "replicas", default_value_t = 6)]
    pub replica_count: usize,
    /// The number of zones, over which the replicas are spread evenly. It affects only R.
    #[arg(long = "zones", default_value_t = 1)]
    pub zone_count: usize,
    /// The highest view that may start. The log selection of one more view is checked too.
    #[arg(long = "views", default_value_t = 2)]
    pub max_view: u8,
    /// The number of requests in all views together, in addition to the `ViewStart` entries.
    #[arg(long = "requests", default_value_t = 1)]
    pub max_request_count: u8,
    /// The number of restarts, power losses, erasures and rollbacks together. Unlimited if absent.
    #[arg(long = "faults")]
    pub max_fault_count: Option<u8>,
    /// The configured tolerance, and the number of disks that may be rolled back at the same time.
    #[arg(long, default_value_t = 1)]
    pub rollback_tolerance: usize,
    /// How closely the model follows the replica.
    #[arg(long, value_enum, default_value_t = Detail::Merged)]
    pub detail: Detail,
    /// Also restart replicas whose disk is current with `--trust-disk`.
    #[arg(long = "trust-disk")]
    pub allows_trusted_restarts: bool,
    /// Remove this rule from the model.
    #[arg(long = "without")]
    pub removed_rule: Option<Rule>,
}

/// [`ModelOptions`] that cannot be checked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum InvalidModelOptions {
    #[error("{name} is {value}, expected {min} to {max}")]
    OutOfRange { name: &'static str, value: usize, min: usize, max: usize },
    #[error("the check of real replicas does not support {0}")]
    UnsupportedByRealReplicas(&'static str),
}

impl ModelOptions {
    /// Returns these bounds with unlimited faults, every rule in force.
    pub fn new(detail: Detail, replica_count: usize, max_view: u8, max_request_count: u8) -> Self {
        Self {
            replica_count,
            zone_count: 1,
            max_view,
            max_request_count,
            max_fault_count: None,
            rollback_tolerance: 1,
            detail,
            allows_trusted_restarts: false,
            removed_rule: None,
        }
    }

    /// Validates the options and returns the cluster that they describe.
    pub(super) fn create_membership(&self) -> Result<Membership, InvalidModelOptions> {
        self.validate_ranges()?;
        let limits = [
            (self.replica_count == 1, "a single replica"),
            (self.max_fault_count.is_none(), "unlimited faults"),
            (self.rollback_tolerance != 1, "a rollback_tolerance other than 1"),
            (self.allows_trusted_restarts, "trusted restarts"),
            (self.removed_rule.is_some(), "the removal of a rule"),
        ];
        if self.detail == Detail::Real
            && let Some((_, feature)) = limits.into_iter().find(|&(is_used, _)| is_used)
        {
            return Err(InvalidModelOptions::UnsupportedByRealReplicas(feature));
        }
        let zones = (0..self.replica_count).map(|index| (index % self.zone_count) as u8);
        Ok(Membership::new(Epoch(0), zones.collect()).expect("replica_count is in its range"))
    }

    fn validate_ranges(&self) -> Result<(), InvalidModelOptions> {
        let ranges = [
            ("replica_count", self.replica_count, 1, MAX_VOTER_COUNT),
            ("zone_count", self.zone_count, 1, self.replica_count),
            ("max_view", self.max_view.into(), 1, MAX_VIEW.into()),
            ("max_request_count", self.max_request_count.into(), 0, MAX_REQUEST_COUNT.into()),
            ("rollback_tolerance", self.rollback_tolerance, 0, MAX_ROLLBACK_TOLERANCE),
        ];
        ranges.into_iter().try_for_each(|(name, value, min, max)| {
            let is_valid = (min..=max).contains(&value);
            is_valid.then_some(()).ok_or(InvalidModelOptions::OutOfRange { name, value, min, max })
        })
    }
}

impl fmt::Display for ModelOptions {
    /// Writes the command-line arguments that select these options.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replica_count, max_view, max_request_count, .. } = self;
        write!(
            formatter,
            "--replicas {replica_count} --views {max_view} --requests {max_request_count}"
        )?;
        let rule = self.removed_rule.and_then(|rule| rule.to_possible_value());
        let arguments = [
            self.detail.to_possible_value().map(|detail| format!("detail {}", detail.get_name())),
            (self.zone_count != 1).then(|| format!("zones {}", self.zone_count)),
            self.max_fault_count.map(|count| format!("faults {count}")),
            (self.rollback_tolerance != 1)
                .then(|| format!("rollback-tolerance {}", self.rollback_tolerance)),
            self.allows_trusted_restarts.then(|| "trust-disk".to_owned()),
            rule.map(|rule| format!("without {}", rule.get_name())),
        ];
        arguments.into_iter().flatten().try_for_each(|argument| write!(formatter, " --{argument}"))
    }
}
