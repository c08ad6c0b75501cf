//! A state of the model of resumption.

use std::fmt;

use vsrlog_core::message::Standing;

use super::options::MAX_REPLICA_COUNT;
use crate::model::state::ReplicaMask;

/// A disk, or the part of a record that it is compared with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Position {
    /// Zero if there is no record.
    pub(super) record_id: u8,
    /// Whether it has the promise of this check.
    pub(super) has_promise: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Record {
    pub(super) position: Position,
    pub(super) issued_tokens: [u8; MAX_REPLICA_COUNT],
    pub(super) held_tokens: [u8; MAX_REPLICA_COUNT],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Proof {
    /// The disk does not match a record.
    #[default]
    Missing,
    /// It does, and these replicas have confirmed their tokens.
    Claimed(ReplicaMask),
    Resumed,
    Verified,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ReplicaState {
    pub(super) disk: Position,
    /// The records of the machine that runs it and of the other one.
    pub(super) record: Record,
    pub(super) other_record: Record,
    pub(super) proof: Proof,
    /// The replicas that have answered this boot's probe.
    pub(super) responders: ReplicaMask,
    /// Whether this boot has voted in the current view change.
    pub(super) is_voter: bool,
    /// Only the properties and the fault model read the remaining fields.
    pub(super) has_promised: bool,
    pub(super) is_rolled_back: bool,
}

impl ReplicaState {
    pub(super) fn is_proven(&self) -> bool {
        matches!(self.proof, Proof::Resumed | Proof::Verified)
    }

    pub(super) fn get_standing(&self) -> Standing {
        match self.proof {
            Proof::Missing | Proof::Claimed(_) => Standing::Unverified,
            Proof::Resumed => Standing::Resumed,
            Proof::Verified => Standing::Verified,
        }
    }
}

/// The last view change. Its votes are a quorum, and all of them must be confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ViewChange {
    pub(super) voters: ReplicaMask,
    pub(super) unproven: ReplicaMask,
    pub(super) confirmed: ReplicaMask,
    /// The view has started once this is zero.
    pub(super) remaining_round_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct State {
    pub(super) replicas: Vec<ReplicaState>,
    pub(super) view_change: ViewChange,
    pub(super) restart_count: u8,
    pub(super) view_count: u8,
}

impl fmt::Display for State {
    /// Writes each replica's standing, and whether its disk and its record have the promise.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.replicas.iter().zip('A'..).try_for_each(|(replica, name)| {
            let [disk, record] =
                [replica.disk, replica.record.position].map(|it| u8::from(it.has_promise));
            write!(formatter, "{name}:{:?},disk {disk},record {record} ", replica.get_standing())
        })
    }
}

/// Returns the lowest value that is not zero and not in use. Only the equality of tokens and ids matters.
pub(super) fn find_unused_value(used: &[u8]) -> u8 {
    (1..).find(|value| !used.contains(value)).expect("few values are in use")
}
