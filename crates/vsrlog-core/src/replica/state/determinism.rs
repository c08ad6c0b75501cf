//! Detects a state machine that gives different results on different replicas.
//!
//! Heartbeats carry a running checksum of all replies, and the root of the latest manifest. A replica
//! that differs from an agreeing majority stops, because its answers would be wrong. If there is no
//! such majority, nobody can tell which is right, and the divergence is only reported.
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

use serde::{Deserialize, Serialize};

use crate::checkpoint::{CheckpointDescriptor, ChunkId};
use crate::message::{Heartbeat, ReplyMark};
use crate::quorum::{MAX_REPLICA_COUNT, Membership};
use crate::replica::Replica;
use crate::replica::action::{Action, FatalError, TraceEvent};
use crate::storage::StoredState;
use crate::types::{OpNumber, ReplicaId};

/// The number of recent ops for which reports are kept.
const MAX_COMPARED_OPS: usize = 64;

/// A difference between replicas that applied the same log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[non_exhaustive]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum Divergence {
    #[error(
        "replies differ between replicas for a request in ops {first_op} to {last_op}: \
         StateMachine::apply may depend only on the state, its context and the request; look for \
         clocks, random numbers, HashMap iteration, state that restore does not rebuild, and \
         different builds"
    )]
    Replies { first_op: OpNumber, last_op: OpNumber },
    #[error(
        "the checkpoint at op {last_op} differs between replicas, through a change in ops \
         {first_op} to {last_op}: a snapshot must write the same bytes on every replica; look for a \
         serialized HashMap or HashSet, caches or local times in the snapshot, and different builds"
    )]
    Checkpoint { first_op: OpNumber, last_op: OpNumber },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    /// An independent majority, or every replica, has the same value. That confirms the ops after
    /// `unanimous_op`.
    Agreed {
        unanimous_op: OpNumber,
    },
    Outvoted,
    Split,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Report<T> {
    value: T,
    is_independent: bool,
    unanimous_op: OpNumber,
    restored_manifest: ChunkId,
}

/// The values that replicas reported for recent ops.
#[derive(Clone, Debug, Default)]
struct Comparison<T> {
    reports: BTreeMap<OpNumber, [Option<Report<T>>; MAX_REPLICA_COUNT]>,
}

impl<T: Copy + Eq> Comparison<T> {
    /// Records a report, and returns what the reports for `op` say about `own_id`, if that is new.
    /// Its own state was copied at, or has been agreed up to, `base_op`, and descends from `own_manifests`.
    fn record_report(
        &mut self,
        replica: ReplicaId,
        (op, report): (OpNumber, Report<T>),
        (own_id, base_op, own_manifests): (ReplicaId, OpNumber, &VecDeque<ChunkId>),
        membership: &Membership,
    ) -> Option<Verdict> {
        if op == OpNumber(0) {
            return None;
        }
        let reports = self.reports.entry(op).or_insert([None; MAX_REPLICA_COUNT]);
        let is_new = reports[replica.to_index()].replace(report) != Some(report);
        let reports = *reports;
        if self.reports.len() > MAX_COMPARED_OPS {
            self.reports.pop_first();
        }
        let own_value = reports[own_id.to_index()].filter(|_| is_new)?.value;
        // A standby applies the same log, so its results count like a voter's.
        let member_count = membership.get_members().len();
        let majority = member_count / 2 + 1;
        let iter_reports =
            || membership.iter_replicas().filter_map(|id| reports[id.to_index()].as_ref());
        let is_counted = |report: &&Report<T>| {
            if report.value == own_value {
                return report.is_independent;
            }
            report.is_independent && report.unanimous_op <= base_op
                || own_manifests.contains(&report.restored_manifest)
        };
        let iter_supporters =
            |value: T| iter_reports().filter(move |it| it.value == value).filter(is_counted);
        let has_majority = |report: &&Report<T>| iter_supporters(report.value).count() >= majority;
        let report_count = iter_reports().count();
        // The voters may answer clients although most members, being standbys, are down.
        let reporters = membership.iter_replicas().filter(|id| reports[id.to_index()].is_some());
        let has_quorum = membership.count_voters(reporters) >= membership.get_view_change_quorum();
        match iter_reports().find(has_majority) {
            Some(report) if report.value == own_value => {
                let unanimous_op = iter_supporters(own_value).map(|it| it.unanimous_op).max()?;
                Some(Verdict::Agreed { unanimous_op })
            }
            Some(_) => Some(Verdict::Outvoted),
            None if report_count < majority && !has_quorum => None,
            None if iter_reports().any(|report| report.value != own_value) => Some(Verdict::Split),
            None => (report_count == member_count).then_some(Verdict::Agreed { unanimous_op: op }),
        }
    }
}

/// What is known of either replies or checkpoints.
#[derive(Clone, Copy, Debug, Default)]
struct Agreement {
    agreed_op: OpNumber,
    /// The first op after `agreed_op` without an agreeing majority.
    split_op: Option<OpNumber>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Determinism {
    /// Under load, replicas report the same periodic marks. When idle, the same latest one.
    own_marks: [ReplyMark; 2],
    marks: [Comparison<u64>; 2],
    manifests: Comparison<ChunkId>,
    replies: Agreement,
    checkpoints: Agreement,
    /// The checkpoint that was last restored.
    restored_manifest: Option<ChunkId>,
    /// The latest checkpoints of the current state: the restored one, and those captured since.
    own_manifests: VecDeque<ChunkId>,
    /// The checkpoint that the disk had at the boot.
    boot_manifest: ChunkId,
    /// The op of the last checkpoint that was copied from a peer, or else the stored shared op.
    copied_op: OpNumber,
    /// See [`DurableState::shared_op`](crate::storage::DurableState).
    pub(in crate::replica) saved_shared_op: OpNumber,
    /// `restored_manifest`, until the state is confirmed.
    unconfirmed_manifest: Option<ChunkId>,
    /// The op of the agreement of all members on which the confirmation rests, or zero.
    unanimous_op: OpNumber,
    /// Whether this process has been in a view whose `ViewStart` entry was committed.
    pub(in crate::replica) has_joined_view: bool,
}

impl Determinism {
    pub(in crate::replica) fn new(stored: &StoredState) -> Self {
        let (boot_manifest, op) = (stored.checkpoint.manifest, stored.durable_state.shared_op);
        Self { boot_manifest, copied_op: op, saved_shared_op: op, ..Self::default() }
    }

    pub(super) fn set_own_marks(&mut self, latest: ReplyMark, periodic: ReplyMark) {
        self.own_marks = [latest, periodic];
    }

    pub(super) fn record_restore(&mut self, checkpoint: CheckpointDescriptor) {
        let manifest = checkpoint.manifest;
        (self.own_marks, self.unconfirmed_manifest) = (Default::default(), Some(manifest));
        self.restored_manifest = Some(manifest);
        self.own_manifests.clear();
        self.record_own_manifest(manifest);
        if manifest != self.boot_manifest {
            self.copied_op = checkpoint.head.op;
        }
    }

    pub(super) fn record_own_manifest(&mut self, manifest: ChunkId) {
        if manifest != ChunkId::default() {
            self.own_manifests.truncate(MAX_COMPARED_OPS);
            self.own_manifests.push_front(manifest);
        }
    }

    /// Discards the confirmation and the reports, in which the new member had no part.
    pub(in crate::replica) fn record_member_addition(&mut self) {
        (self.marks, self.manifests) = Default::default();
        self.unconfirmed_manifest = self.restored_manifest;
    }

    pub(in crate::replica) fn is_independent(&self) -> bool {
        self.unconfirmed_manifest.is_none()
    }

    pub(in crate::replica) fn get_restored_manifest(&self) -> ChunkId {
        self.restored_manifest.unwrap_or_default()
    }

    pub(in crate::replica) fn get_unanimous_op(&self) -> OpNumber {
        self.unanimous_op
    }

    pub(in crate::replica) fn get_own_marks(&self) -> [ReplyMark; 2] {
        self.own_marks
    }

    /// Returns the divergence that no majority resolves.
    pub(in crate::replica) fn find_divergence(&self) -> Option<Divergence> {
        let describe_replies =
            |last_op| Divergence::Replies { first_op: self.replies.agreed_op + 1, last_op };
        let describe_checkpoint =
            |last_op| Divergence::Checkpoint { first_op: self.checkpoints.agreed_op + 1, last_op };
        self.replies
            .split_op
            .map(describe_replies)
            .or(self.checkpoints.split_op.map(describe_checkpoint))
    }
}

impl Replica {
    /// Compares the results in `heartbeat`, which may be this replica's own, with those of others.
    pub(in crate::replica) fn compare_results(&mut self, sender: ReplicaId, heartbeat: &Heartbeat) {
        let base_op = self.determinism.copied_op.max(self.determinism.checkpoints.agreed_op);
        // The stored value matters only in comparison with such an op, so it is rarely written.
        if (self.determinism.saved_shared_op + 1..=base_op).contains(&heartbeat.unanimous_op) {
            self.determinism.saved_shared_op = base_op;
            self.save_state();
        }
        let (membership, unanimous_op) = (&self.membership, heartbeat.unanimous_op);
        let Determinism {
            marks,
            manifests,
            replies,
            checkpoints,
            unconfirmed_manifest,
            own_manifests,
            ..
        } = &mut self.determinism;
        let own = (self.id, base_op, &*own_manifests);
        let mut divergence = None;
        for (comparison, ReplyMark { op, checksum }) in marks.iter_mut().zip(heartbeat.reply_marks)
        {
            let is_independent = heartbeat.is_state_independent;
            let restored_manifest = heartbeat.restored_manifest;
            let report =
                Report { value: checksum, is_independent, unanimous_op, restored_manifest };
            let verdict = comparison.record_report(sender, (op, report), own, membership);
            let first_op = replies.record_verdict(op, verdict);
            divergence = divergence
                .or(first_op.map(|first_op| Divergence::Replies { first_op, last_op: op }));
        }
        let op = heartbeat.checkpoint.head.op;
        // A transferred checkpoint equals that of its source even if snapshots are not deterministic.
        let is_independent = heartbeat.is_state_independent && heartbeat.is_checkpoint_captured;
        let restored_manifest = if heartbeat.is_checkpoint_captured {
            heartbeat.restored_manifest
        } else {
            ChunkId::default()
        };
        let value = heartbeat.checkpoint.manifest;
        let report = Report { value, is_independent, unanimous_op, restored_manifest };
        let verdict = manifests.record_report(sender, (op, report), own, membership);
        let saved = self.log.get_checkpoint();
        let is_own_state = *unconfirmed_manifest == Some(saved.manifest)
            || self.checkpoints.captured == Some(*saved);
        let first_op = checkpoints.record_verdict(op, verdict);
        if let Some(Verdict::Agreed { unanimous_op }) = verdict
            && heartbeat.checkpoint == *saved
            && is_own_state
            && unconfirmed_manifest.take().is_some()
        {
            self.determinism.unanimous_op = unanimous_op;
        }
        if let Some(divergence) =
            divergence.or(first_op.map(|first_op| Divergence::Checkpoint { first_op, last_op: op }))
        {
            self.trace_event(TraceEvent::Diverged);
            self.actions.push_back(Action::Stop(FatalError::Diverged(divergence)));
        }
    }
}

impl Agreement {
    /// Returns the first op that may differ if this replica is outvoted at `op`.
    fn record_verdict(&mut self, op: OpNumber, verdict: Option<Verdict>) -> Option<OpNumber> {
        match verdict? {
            Verdict::Outvoted => return Some(op.min(self.agreed_op + 1)),
            Verdict::Agreed { .. } => self.agreed_op = self.agreed_op.max(op),
            Verdict::Split => self.split_op = self.split_op.or(Some(op)),
        }
        self.split_op = self.split_op.filter(|&split_op| split_op > self.agreed_op);
        None
    }
}
