//! The rule by which the reports of the replicas certify one value of one result.
//!
//! It is a pure function, so the model check of `vsrlog-sim` runs the same code.

use vsrlog_format::digest::ExecutableSet;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{OpNumber, ReplicaId};

/// How the result of a replica compares with the proposed value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// It has computed the value.
    Equal,
    /// It has computed another value.
    Different,
    /// It has not reported the result yet.
    Pending,
    /// It cannot compute the result, or stays behind its peers.
    Unable,
}

/// The report of one member whose state is not refuted.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the other fields are those of a `ResultReport`")]
pub struct Ballot {
    pub replica: ReplicaId,
    pub comparison: Comparison,
    pub is_replaying: bool,
    pub restored_op: OpNumber,
    pub executable: ExecutableSet,
    pub required_executables: ExecutableSet,
}

/// What protects a state against a restore that omits a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seniority {
    /// Nothing, because the logic is verified.
    Ignored,
    /// A replica cannot be outvoted by states that were all restored later than its own.
    Protected,
    /// In addition, such states wait for its report.
    Awaited,
}

/// Why a value is certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Support {
    /// A replication quorum or most members have computed it.
    Quorum,
    /// All reachable replicas that are able to have computed it, and the others complete a replication quorum.
    AllAble,
}

/// Returns whether the `ballots` certify the value with which they were compared.
pub fn find_support(
    ballots: &[Ballot],
    membership: &Membership,
    seniority: Seniority,
) -> Option<Support> {
    let select = |comparison| ballots.iter().filter(move |ballot| ballot.comparison == comparison);
    let supporters = select(Comparison::Equal);
    let executables = (supporters.clone())
        .fold(ExecutableSet::default(), |set, ballot| set.merge_with(ballot.executable));
    // Otherwise clients may have seen the state of an executable that has not confirmed this value.
    if !supporters.clone().any(|ballot| executables.contains_all(ballot.required_executables)) {
        return None;
    }
    // A serving replica has executed what a replaying one only recomputes.
    let is_senior = |other: &Ballot| {
        !other.is_replaying
            && supporters.clone().all(|ballot| {
                ballot.is_replaying
                    || seniority != Seniority::Ignored && other.restored_op < ballot.restored_op
            })
    };
    let awaits_senior =
        seniority == Seniority::Awaited || supporters.clone().all(|ballot| ballot.is_replaying);
    if select(Comparison::Different).any(is_senior)
        || awaits_senior && select(Comparison::Pending).any(is_senior)
    {
        return None;
    }
    if 2 * supporters.clone().count() > membership.get_members().len() {
        return Some(Support::Quorum);
    }
    let is_quorum = |comparisons: &[Comparison]| {
        let votes = ballots.iter().map(|b| (b.replica, comparisons.contains(&b.comparison)));
        membership.find_replicated_value(votes)
    };
    if select(Comparison::Different).next().is_some() {
        None
    } else if is_quorum(&[Comparison::Equal]) {
        Some(Support::Quorum)
    } else {
        (select(Comparison::Pending).next().is_none()
            && is_quorum(&[Comparison::Equal, Comparison::Unable]))
        .then_some(Support::AllAble)
    }
}
