//! The bounds of a check of resumption, and the rule that it removes.

use clap::{Args, ValueEnum};

pub(super) const MAX_REPLICA_COUNT: usize = 6;

/// A safety rule of resumption. Each description says what happens without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ResumptionRule {
    /// A promise may leave before the record has it.
    RecordBeforeSend,
    /// A disk that is behind the record matches it.
    DiskHoldsRecord,
    /// A disk matches a record although it has run under another one since.
    RecordId,
    /// A matching record suffices, without witnesses.
    Witnesses,
    /// One witness fewer suffices.
    WitnessQuorum,
    /// The answer to a probe revokes no token.
    RevokeOnProbe,
    /// The confirmation of a vote revokes no token.
    RevokeOnConfirmation,
    /// One round of confirmations suffices for several voters that are not resumed.
    SecondRound,
    /// A replica that is verified without a proof keeps issuing the tokens of its record.
    RevokeWithoutProof,
    /// An unverified replica records the tokens that it receives.
    HoldOnlyIfProven,
}

/// What one check of resumption explores.
#[derive(Args, Clone, Debug, PartialEq, Eq)]
pub struct ResumptionOptions {
    /// The number of replicas.
    #[arg(long = "replicas", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u8).range(2..=MAX_REPLICA_COUNT as i64))]
    pub replica_count: u8,
    /// The number of replicas that restart. The others only help.
    #[arg(long = "restarting", default_value_t = 2)]
    pub restarting_count: u8,
    /// The number of restarts of all replicas together.
    #[arg(long = "restarts", default_value_t = 3)]
    pub max_restart_count: u8,
    /// The number of view changes that may begin.
    #[arg(long = "views", default_value_t = 1)]
    pub max_view_count: u8,
    /// Remove this rule from the model.
    #[arg(long = "without")]
    pub removed_rule: Option<ResumptionRule>,
}
