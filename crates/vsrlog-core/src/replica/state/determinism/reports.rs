//! The results that replicas have reported for recent ops, and the majorities among them.
//!
//! A restored state may be a copy of another replica's, and would repeat its error. It therefore
//! counts towards a majority only after its checkpoint has equalled those of an independent
//! majority, or of all replicas. Otherwise a wrong replica and its copies would stop the correct one.
//! A new member may have the only correct state, so its addition requires that confirmation again.
//! So may a member whose disk is rolled back: an agreement of all replicas proves nothing about the
//! ops before it, and does not count against a replica that has computed those ops again. Its own
//! checkpoint does not show that after a restart, so the superblock records how far the state was shared.
//!
//! Any state counts against a replica that had the checkpoint from which it was restored, because it
//! cannot have copied a difference between the two.

use std::collections::{BTreeMap, VecDeque};

use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{OpNumber, ReplicaId, ReplicaSet};

/// The number of recent ops for which reports are kept.
pub(super) const MAX_COMPARED_OPS: usize = 64;

/// A result, and what its heartbeat said about the state that produced it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Report<T> {
    pub(super) value: T,
    pub(super) source: Source,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Source {
    pub(super) replica: ReplicaId,
    pub(super) is_independent: bool,
    pub(super) is_checkpoint_captured: bool,
    pub(super) is_disputed: bool,
    pub(super) has_matched_majority: bool,
    /// Whether the op precedes the first view of the process, so that another release may have executed it.
    pub(super) is_replayed: bool,
    pub(super) unanimous_op: OpNumber,
    pub(super) restored_op: OpNumber,
    /// The `restored_op` of the process that computed the result. For a restored checkpoint, that is an earlier one.
    pub(super) computed_since_op: OpNumber,
    pub(super) restored_manifest: ChunkId,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Reports<T> {
    by_op: BTreeMap<OpNumber, [Option<Report<T>>; MAX_REPLICA_COUNT]>,
}

impl<T: Copy> Reports<T> {
    pub(super) fn insert_report(&mut self, op: OpNumber, report: Report<T>) {
        let reports = self.by_op.entry(op).or_insert([None; MAX_REPLICA_COUNT]);
        reports[report.source.replica.to_index()] = Some(report);
        if self.by_op.len() > MAX_COMPARED_OPS {
            self.by_op.pop_first();
        }
    }

    pub(super) fn remove_replica(&mut self, replica: ReplicaId) {
        self.by_op.values_mut().for_each(|reports| reports[replica.to_index()] = None);
    }

    /// Returns the members' reports for `op`, if they include one of `own_id`. A standby applies the same log,
    /// so its results count like a voter's.
    pub(super) fn find_report_set(
        &self,
        op: OpNumber,
        own_id: ReplicaId,
        membership: &Membership,
    ) -> Option<ReportSet<T>> {
        let own = self.by_op.get(&op)?[own_id.to_index()]?;
        Some(self.create_report_set(op, own, membership))
    }

    /// Returns the members' reports for `op`, which need not include `own`.
    pub(super) fn create_report_set(
        &self,
        op: OpNumber,
        own: Report<T>,
        membership: &Membership,
    ) -> ReportSet<T> {
        let by_replica = self.by_op.get(&op);
        let reports: Vec<_> =
            membership.iter_replicas().filter_map(|id| by_replica?[id.to_index()]).collect();
        let member_count = membership.get_members().len();
        // The voters may answer clients although most members, being standbys, are down.
        let voter_count =
            membership.count_voters(reports.iter().map(|report| report.source.replica));
        let has_quorum =
            2 * reports.len() > member_count || voter_count >= membership.get_view_change_quorum();
        ReportSet { op, own, has_quorum, reports, member_count }
    }
}

/// The reports for one op, from the perspective of one replica.
pub(super) struct ReportSet<T> {
    pub(super) op: OpNumber,
    pub(super) own: Report<T>,
    /// Whether a majority of the members or a quorum of the voters has reported.
    pub(super) has_quorum: bool,
    reports: Vec<Report<T>>,
    member_count: usize,
}

impl<T: Copy + Eq> ReportSet<T> {
    pub(super) fn iter_supporters(&self, value: T) -> impl Iterator<Item = &Source> + Clone {
        self.reports.iter().filter(move |report| report.value == value).map(|report| &report.source)
    }

    pub(super) fn iter_equal(&self) -> impl Iterator<Item = &Source> + Clone {
        self.iter_supporters(self.own.value)
    }

    pub(super) fn iter_differing(&self) -> impl Iterator<Item = &Source> + Clone {
        self.reports
            .iter()
            .filter(|report| report.value != self.own.value)
            .map(|report| &report.source)
    }

    pub(super) fn has_difference(&self) -> bool {
        self.iter_differing().next().is_some()
    }

    pub(super) fn is_majority<'a>(&self, sources: impl Iterator<Item = &'a Source>) -> bool {
        2 * sources.count() > self.member_count
    }

    /// Returns whether a majority has the own value, or else all `heard` voters, provided that they can commit and
    /// that the `heard` standbys that have yet to report are too few to outvote them.
    pub(super) fn is_confirmed_by_running(
        &self,
        heard: ReplicaSet,
        membership: &Membership,
    ) -> bool {
        let equal: ReplicaSet = self.iter_equal().map(|source| source.replica).collect();
        let pending: ReplicaSet = (membership.iter_replicas())
            .filter(|&id| heard.contains(id) && !equal.contains(id))
            .collect();
        self.is_majority(self.iter_equal())
            || !self.has_difference()
                && membership.count_voters(pending.iter()) == 0
                && 2 * pending.count_replicas() <= self.member_count
                && membership.compute_weight(equal.iter()) >= membership.get_replication_quorum()
    }

    /// Returns whether a state with `value` was computed through every checkpoint after `op`. Otherwise
    /// `value` may result from something that a restore omits.
    pub(super) fn has_run_since(&self, value: T, op: OpNumber) -> bool {
        self.iter_supporters(value).any(|source| source.restored_op <= op)
    }

    /// If an independent majority or every member has the own value, returns the op after which that
    /// confirms the state.
    pub(super) fn find_confirmation(&self) -> Option<OpNumber> {
        let independent = self.iter_equal().filter(|source| source.is_independent);
        if self.is_majority(independent.clone()) {
            return independent.map(|source| source.unanimous_op).max();
        }
        (self.iter_equal().count() == self.member_count).then_some(self.op)
    }

    /// Returns the other value of a majority that cannot have copied it. The own state was copied at, or has
    /// been agreed up to, `shared_op`, and descends from `own_manifests`.
    pub(super) fn find_opposing_value(
        &self,
        shared_op: OpNumber,
        own_manifests: &VecDeque<ChunkId>,
    ) -> Option<T> {
        let is_counted = |source: &&Source| {
            !source.is_replayed
                && (source.is_independent && source.unanimous_op <= shared_op
                    || own_manifests.contains(&source.restored_manifest))
        };
        (self.reports.iter().map(|report| report.value).filter(|&value| value != self.own.value))
            .find(|&value| self.is_majority(self.iter_supporters(value).filter(is_counted)))
    }
}
