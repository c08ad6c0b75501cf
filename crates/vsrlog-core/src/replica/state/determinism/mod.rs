//! Detects a state machine that gives different results on different replicas.
//!
//! Heartbeats carry a running checksum of all replies, and the digest of the latest checkpoint. Each replica
//! evaluates only its own state, and stores its [`Verdict`]:
//!
//! - It is *outvoted* if a majority has another result, and one of that majority has run through every
//!   checkpoint that it has run through. It stops. If its checkpoint precedes the difference, a later boot
//!   replays the log, and is cleared by reaching the majority's checksum.
//! - Its state is *disputed* if results differ and it can neither be outvoted nor outvote the others. It
//!   refuses requests and reads until a majority decides, the participants agree, or an operator keeps one state.
//!
//! One [rule] evaluates both kinds of result. Equal states have equal digests, because a snapshot
//! [states](vsrlog_checkpoint::checkpoint::StateComparison) what in its bytes may vary.
//!
//! An operator's choice is identified by the op of the kept checkpoint. A replica that hears of a later choice
//! than its own is *superseded*: it refuses clients until it has the checkpoint of a peer with that choice.
//!
//! A new release may encode replies differently, and replicas replay different parts of the log with it. So
//! the first view after a restart of all replicas resets the checksum, and earlier ops give no verdict.

mod enforcement;
mod reports;
mod rule;
mod unsaved_checkpoint;

use std::collections::VecDeque;

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkId};
use vsrlog_format::message::{Heartbeat, ReplyMark, StateOrigin};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};
use vsrlog_format::verdict::{Dispute, Divergence, Verdict, VerdictRecord};

use self::reports::{MAX_COMPARED_OPS, Report, ReportSet, Reports, Source};
use self::rule::Agreement;
use crate::config::ProtocolConfig;

/// The comparison of one replica's results with those of its peers.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Determinism {
    own_id: ReplicaId,
    /// Under load, replicas report the same periodic marks. When idle, the same latest one.
    own_marks: [ReplyMark; 2],
    marks: [Reports<u64>; 2],
    manifests: Reports<u64>,
    replies: Agreement,
    checkpoints: Agreement,
    /// The op after a differing checkpoint that another release may have written, or zero. A later one decides.
    uncaptured_op: OpNumber,
    origin: StateOrigin,
    /// See [`VerdictRecord::get_computed_since_op`].
    computed_since_op: OpNumber,
    /// Whether the state was never restored, or has been confirmed since.
    is_independent: bool,
    /// The latest checkpoints of the current state: the restored one, and those captured since.
    own_manifests: VecDeque<ChunkId>,
    /// The checkpoint that the disk had at the boot.
    boot_manifest: ChunkId,
    /// The op of the last checkpoint that was copied from a peer, or else the stored shared op.
    copied_op: OpNumber,
    /// See [`DurableState::shared_op`](vsrlog_format::storage::DurableState).
    saved_shared_op: OpNumber,
    /// See [`VerdictRecord::find_confirmed_op`]. Fixed logic cannot diverge, so it saves that write.
    confirmed_op: Option<OpNumber>,
    /// The op of the boot's checkpoint if a release up to 0.2.0 saved it, and so recorded no confirmation. One equal
    /// peer confirms it, and so do erased peers if no other voter can compare it. Verified logic needs none.
    unrecorded_op: Option<OpNumber>,
    /// See [`VerdictRecord::get_majority_op`].
    majority_op: OpNumber,
    /// See [`VerdictRecord::find_contested_executable`].
    contested_executable: Option<u32>,
    /// The peers that this replica has recently heard.
    heard: ReplicaSet,
    verdict: Option<Verdict>,
    /// Whether [`Verdict::Outvoted`] applies to the state of this boot, and not only to that of an earlier one.
    must_stop: bool,
    stop_at: Option<Instant>,
    peer_verdicts: [Option<Verdict>; MAX_REPLICA_COUNT],
    /// See [`VerdictRecord::kept_op`].
    kept_op: OpNumber,
    /// The highest `kept_op` of any replica.
    latest_kept_op: OpNumber,
    /// The checkpoint with `latest_kept_op` that a state transfer fetches.
    kept_manifest: Option<ChunkId>,
    /// The record and the shared op of the last write.
    written: (VerdictRecord, OpNumber),
}

impl Determinism {
    pub(in crate::replica) fn new(
        own_id: ReplicaId,
        stored: &StoredState,
        config: &ProtocolConfig,
    ) -> Self {
        let (record, shared_op) = (stored.durable_state.verdict, stored.durable_state.shared_op);
        let is_unrecorded = record.find_verdict().is_none() && record.find_confirmed_op().is_none();
        let unrecorded_op = is_unrecorded.then_some(stored.checkpoint.head.op);
        let presumed_op = unrecorded_op.filter(|_| config.has_verified_logic);
        let confirmed_op = record.find_confirmed_op().or(presumed_op).unwrap_or_default();
        let confirmed_op = config.checks_replay.then_some(confirmed_op);
        let must_stop = record.find_outvoted_checkpoint(stored.checkpoint.head.op).is_some();
        let mut determinism = Self {
            own_id,
            is_independent: true,
            boot_manifest: stored.checkpoint.manifest,
            computed_since_op: record.get_computed_since_op(),
            copied_op: shared_op,
            saved_shared_op: shared_op,
            verdict: record.find_verdict(),
            must_stop,
            stop_at: must_stop.then_some(Instant(0)),
            kept_op: record.kept_op,
            confirmed_op,
            unrecorded_op,
            majority_op: stored.get_majority_op(),
            contested_executable: record.find_contested_executable(),
            latest_kept_op: record.kept_op,
            ..Self::default()
        };
        determinism.written =
            (record.with_confirmed_op(determinism.find_stored_confirmed_op()), shared_op);
        determinism
    }

    pub(super) fn set_own_marks(&mut self, latest: ReplyMark, periodic: ReplyMark) {
        self.own_marks = [latest, periodic];
    }

    /// Confirms or clears the verdict of an earlier boot if `latest` is the mark at its op.
    pub(super) fn check_applied_mark(&mut self, latest: ReplyMark) {
        self.check_replayed_result(latest.op, latest.checksum, true);
    }

    /// Does the same with the `digest` of the checkpoint that was written at `op`.
    pub(super) fn check_written_digest(&mut self, op: OpNumber, digest: u64) {
        self.check_replayed_result(op, digest, false);
    }

    fn check_replayed_result(&mut self, op: OpNumber, result: u64, is_in_replies: bool) {
        if let Some(Verdict::Outvoted { divergence, reply_checksum }) = self.verdict
            && (divergence.get_last_op(), divergence.is_in_replies()) == (op, is_in_replies)
            && !self.must_stop
        {
            if result as u32 == reply_checksum {
                self.verdict = None;
            } else {
                self.must_stop = true;
            }
        }
    }

    /// Returns the op after which nothing is applied, because the replica was outvoted at it.
    pub(super) fn find_check_op(&self) -> Option<OpNumber> {
        let Verdict::Outvoted { divergence, .. } = self.verdict? else { return None };
        Some(divergence.get_last_op())
    }

    pub(super) fn record_restore(&mut self, checkpoint: CheckpointDescriptor) {
        let (manifest, op) = (checkpoint.manifest, checkpoint.head.op);
        self.origin = StateOrigin {
            restored_manifest: manifest,
            restored_op: op,
            matched_op: OpNumber(0),
            ..self.origin
        };
        (self.own_marks, self.is_independent) = (Default::default(), false);
        self.remove_reports(self.own_id);
        self.own_manifests.clear();
        self.record_own_manifest(manifest);
        if manifest != self.boot_manifest {
            (self.copied_op, self.computed_since_op) = (op, op);
            self.confirmed_op = self.confirmed_op.and(Some(OpNumber(0)));
            // The outvoted state of an earlier boot is replaced.
            self.verdict
                .take_if(|verdict| matches!(verdict, Verdict::Outvoted { .. }) && !self.must_stop);
        }
        if self.kept_manifest == Some(manifest) {
            self.adopt_kept_state(self.latest_kept_op);
        }
    }

    /// Records that this process has captured `manifest`, and saves it.
    pub(super) fn record_capture(&mut self, manifest: ChunkId) {
        self.computed_since_op = self.origin.restored_op;
        self.record_own_manifest(manifest);
    }

    fn record_own_manifest(&mut self, manifest: ChunkId) {
        if manifest != ChunkId::default() {
            self.own_manifests.truncate(MAX_COMPARED_OPS);
            self.own_manifests.push_front(manifest);
        }
    }

    /// Records that a state transfer fetches `manifest` from a [usable source](Self::is_usable_source).
    pub(super) fn record_transfer(&mut self, manifest: ChunkId) {
        self.kept_manifest = self.is_superseded().then_some(manifest);
    }

    /// Records that this process is in a view whose `ViewStart` entry at `op` is committed.
    pub(super) fn record_joined_view(&mut self, op: OpNumber) {
        if self.origin.joined_op == OpNumber(0) {
            self.origin.joined_op = op;
        }
    }

    /// Discards the confirmation and the reports, in which the new member had no part.
    pub(in crate::replica) fn record_member_addition(&mut self) {
        (self.marks, self.manifests) = Default::default();
        self.is_independent = self.origin.restored_manifest == ChunkId::default();
    }

    /// Declares the current state correct, because it descends from the kept checkpoint at `op`.
    fn adopt_kept_state(&mut self, op: OpNumber) {
        assert!(op >= self.latest_kept_op);
        if !self.must_stop {
            (self.kept_op, self.latest_kept_op) = (op, op);
            (self.verdict, self.kept_manifest, self.peer_verdicts) = Default::default();
            (self.marks, self.manifests) = Default::default();
            (self.replies.split_op, self.checkpoints.split_op) = (None, None);
        }
    }

    fn remove_reports(&mut self, replica: ReplicaId) {
        self.marks.iter_mut().for_each(|marks| marks.remove_replica(replica));
        self.manifests.remove_replica(replica);
    }

    pub(in crate::replica) fn is_independent(&self) -> bool {
        self.is_independent
    }

    pub(in crate::replica) fn get_origin(&self) -> StateOrigin {
        self.origin
    }

    pub(super) fn get_uncaptured_op(&self) -> OpNumber {
        self.uncaptured_op
    }

    pub(in crate::replica) fn get_own_marks(&self) -> [ReplyMark; 2] {
        self.own_marks
    }

    pub(in crate::replica) fn get_record(&self) -> VerdictRecord {
        VerdictRecord::new(self.kept_op, self.verdict)
            .with_computed_since_op(self.computed_since_op)
    }

    /// Returns the record for the superblock, from which a backup learns whether the checkpoint is confirmed.
    pub(in crate::replica) fn get_stored_record(&self) -> VerdictRecord {
        (self.get_record().with_confirmed_op(self.find_stored_confirmed_op()))
            .with_majority_op(self.majority_op)
            .with_contested_executable(self.contested_executable)
    }

    /// Returns `unrecorded_op` while that checkpoint is the latest one, and is not confirmed.
    fn find_pending_unrecorded_op(&self) -> Option<OpNumber> {
        let is_latest = self.own_manifests.iter().all(|&manifest| manifest == self.boot_manifest);
        self.unrecorded_op.filter(|&op| is_latest && self.get_confirmed_op() < op)
    }

    /// A pending checkpoint of an earlier release remains without a record, so that the next boot recognizes it too.
    fn find_stored_confirmed_op(&self) -> Option<OpNumber> {
        self.confirmed_op.filter(|_| self.find_pending_unrecorded_op().is_none())
    }

    /// Returns the record for a heartbeat.
    pub(super) fn describe_verdict(&self, config: &ProtocolConfig) -> VerdictRecord {
        let record = self.get_record().with_confirmed_op(self.confirmed_op);
        if !config.may_need_consent() {
            return record;
        }
        let low_bits =
            self.contested_executable.filter(|&bits| bits == config.executable_id as u32);
        record.with_executable(config.executable_id).with_contested_executable(low_bits)
    }

    /// Returns the op of this replica's last checkpoint that its peers have confirmed.
    pub(super) fn get_confirmed_op(&self) -> OpNumber {
        self.confirmed_op.unwrap_or_default()
    }

    pub(in crate::replica) fn get_saved_shared_op(&self) -> OpNumber {
        self.saved_shared_op
    }

    fn get_shared_op(&self) -> OpNumber {
        self.copied_op.max(self.checkpoints.agreed_op)
    }

    /// Returns whether the record or the shared op has changed since the last call, and must be saved.
    fn poll_unsaved_change(&mut self) -> bool {
        let current = (self.get_stored_record(), self.saved_shared_op);
        std::mem::replace(&mut self.written, current) != current
    }

    /// Returns whether a view that this replica starts resets the checksum of the replies. That would hide
    /// the difference on which a dispute rests.
    pub(in crate::replica) fn can_reset_reply_checksum(&self) -> bool {
        self.origin.joined_op == OpNumber(0) && !self.iter_disputed().any(Divergence::is_in_replies)
    }

    pub(in crate::replica) fn is_outvoted(&self) -> bool {
        matches!(self.verdict, Some(Verdict::Outvoted { .. }))
    }

    pub(super) fn must_stop(&self) -> bool {
        self.must_stop
    }

    pub(in crate::replica) fn is_superseded(&self) -> bool {
        self.kept_op < self.latest_kept_op
    }

    /// Returns whether the sender of `heartbeat` is neither outvoted nor superseded.
    pub(super) fn is_usable_source(&self, heartbeat: &Heartbeat) -> bool {
        heartbeat.verdict.kept_op >= self.latest_kept_op
            && !matches!(heartbeat.verdict.find_verdict(), Some(Verdict::Outvoted { .. }))
    }

    /// Returns whether `heartbeat` shows that its sender refuses requests or reads.
    pub(in crate::replica) fn is_sender_refusing(&self, heartbeat: &Heartbeat) -> bool {
        !self.is_usable_source(heartbeat) || heartbeat.verdict.find_verdict().is_some()
    }

    pub(in crate::replica) fn can_serve_requests(&self) -> bool {
        !self.is_outvoted() && !self.is_superseded() && self.iter_disputed().next().is_none()
    }

    /// Returns the difference from a peer that is not resolved.
    pub(in crate::replica) fn find_divergence(&self) -> Option<Divergence> {
        let describe_replies =
            |last_op| Divergence::Replies { first_op: self.replies.agreed_op + 1, last_op };
        let describe_checkpoint =
            |last_op| Divergence::Checkpoint { first_op: self.checkpoints.agreed_op + 1, last_op };
        match self.verdict {
            Some(Verdict::Disputed(Dispute { divergence, .. }))
            | Some(Verdict::Outvoted { divergence, .. }) => Some(divergence),
            None => (self.iter_disputed().next())
                .or(self.replies.split_op.map(describe_replies))
                .or(self.checkpoints.split_op.map(describe_checkpoint)),
        }
    }

    fn find_dispute(&self) -> Option<Dispute> {
        let Verdict::Disputed(dispute) = self.verdict? else { return None };
        Some(dispute)
    }

    /// Iterates over the results that this replica disputes, or a peer. This replica may lag, or may have copied the
    /// state of a party, so it ignores a peer's dispute only if a majority has none.
    fn iter_disputed(&self) -> impl Iterator<Item = Divergence> {
        let of_peers = self.peer_verdicts.iter().filter_map(|verdict| match verdict {
            Some(Verdict::Disputed(dispute)) if !self.is_undisputed(dispute.divergence) => {
                Some(dispute.divergence)
            }
            _ => None,
        });
        self.find_dispute().map(|dispute| dispute.divergence).into_iter().chain(of_peers)
    }

    /// Records the `heard` peers, and forgets the disputes of the others.
    fn expire_peer_disputes(&mut self, heard: ReplicaSet) {
        self.heard = heard;
        for (id, verdict) in (0..).map(ReplicaId).zip(&mut self.peer_verdicts) {
            verdict
                .take_if(|verdict| matches!(verdict, Verdict::Disputed(_)) && !heard.contains(id));
        }
    }

    /// Compares the results in `heartbeat`, which may be this replica's own, with those of others.
    /// `saved` has the manifest and the digest of this replica's checkpoint.
    fn record_heartbeat(
        &mut self,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
        saved: (ChunkId, u64),
        membership: &Membership,
    ) {
        if !self.record_sender_verdict(sender, heartbeat) {
            return;
        }
        let origin = heartbeat.origin;
        // The stored value matters only in comparison with such an op, so it is rarely written.
        if (self.saved_shared_op + 1..=self.get_shared_op()).contains(&origin.unanimous_op) {
            self.saved_shared_op = self.get_shared_op();
        }
        let describe_source = |op| Source {
            replica: sender,
            is_independent: heartbeat.is_state_independent,
            is_checkpoint_captured: heartbeat.is_checkpoint_captured,
            is_disputed: heartbeat.verdict.find_verdict().is_some(),
            has_matched_majority: origin.matched_op > OpNumber(0),
            is_replayed: !(OpNumber(1)..=op).contains(&origin.joined_op),
            unanimous_op: origin.unanimous_op,
            restored_op: origin.restored_op,
            computed_since_op: origin.restored_op,
            restored_manifest: origin.restored_manifest,
        };
        for (index, ReplyMark { op, checksum }) in heartbeat.reply_marks.into_iter().enumerate() {
            let source = describe_source(op);
            if !source.is_replayed && !self.is_outvoted() {
                self.marks[index].insert_report(op, Report { value: checksum, source });
                if let Some(report_set) =
                    self.marks[index].find_report_set(op, self.own_id, membership)
                {
                    self.evaluate_replies(&report_set, membership);
                }
            }
        }
        let value @ 1.. = heartbeat.checkpoint_digest else { return };
        let op = heartbeat.checkpoint.head.op;
        let mut source = describe_source(op);
        // A transferred checkpoint equals that of its source even if snapshots are not deterministic.
        if !heartbeat.is_checkpoint_captured {
            (source.is_independent, source.restored_manifest) = Default::default();
            source.computed_since_op = heartbeat.verdict.get_computed_since_op().min(op);
        }
        self.manifests.insert_report(op, Report { value, source });
        if let Some(report_set) = self.manifests.find_report_set(op, self.own_id, membership)
            && !self.is_outvoted()
        {
            self.evaluate_checkpoints(&report_set, saved, membership);
        }
    }

    /// Records the verdict and the operator's choice in `heartbeat`, and returns whether its results are
    /// comparable with this replica's.
    fn record_sender_verdict(&mut self, sender: ReplicaId, heartbeat: &Heartbeat) -> bool {
        let (kept_op, verdict) = (heartbeat.verdict.kept_op, heartbeat.verdict.find_verdict());
        if kept_op > self.latest_kept_op {
            (self.latest_kept_op, self.kept_manifest) = (kept_op, None);
        }
        let is_usable = self.is_usable_source(heartbeat);
        if is_usable
            && self.is_superseded()
            && self.own_manifests.contains(&heartbeat.checkpoint.manifest)
        {
            self.adopt_kept_state(kept_op);
        }
        if sender != self.own_id {
            let verdict = verdict.filter(|_| kept_op == self.kept_op);
            let previous = std::mem::replace(&mut self.peer_verdicts[sender.to_index()], verdict);
            if !is_usable && previous != verdict {
                // The next heartbeats show any difference that remains without the sender.
                self.remove_reports(sender);
                (self.replies.split_op, self.checkpoints.split_op) = (None, None);
            }
        }
        is_usable && !self.is_superseded()
    }

    fn evaluate_replies(&mut self, report_set: &ReportSet<u64>, membership: &Membership) {
        if report_set.is_majority(report_set.iter_equal()) && self.origin.matched_op == OpNumber(0)
        {
            self.origin.matched_op = report_set.op;
        }
        self.replies.record_matches(report_set);
        // If no request follows the last reset, any two states have the checksum zero.
        if report_set.own.value != 0 {
            let first_op = self.replies.get_first_unmatched_op(report_set);
            let divergence = Divergence::Replies { first_op, last_op: report_set.op };
            self.outvote_if_opposed(report_set, divergence);
            self.update_dispute(report_set, divergence, membership);
        }
    }

    fn describe_checkpoint_divergence(&self, op: OpNumber) -> Divergence {
        Divergence::Checkpoint { first_op: op.min(self.checkpoints.agreed_op + 1), last_op: op }
    }

    fn evaluate_checkpoints(
        &mut self,
        report_set: &ReportSet<u64>,
        (saved_manifest, saved_digest): (ChunkId, u64),
        membership: &Membership,
    ) {
        let divergence = self.describe_checkpoint_divergence(report_set.op);
        // A late report may concern a checkpoint that a correct one has replaced.
        let is_saved = report_set.own.value == saved_digest;
        if is_saved {
            self.outvote_if_opposed(report_set, divergence);
        }
        self.checkpoints.record_matches(report_set);
        self.update_dispute(report_set, divergence, membership);
        let mut sources = report_set.iter_differing().chain([&report_set.own.source]);
        if report_set.has_difference()
            && sources.any(|source| !source.is_checkpoint_captured || source.is_replayed)
        {
            self.uncaptured_op = self.uncaptured_op.max(report_set.op + 1);
        }
        let has_equal_peer = report_set.iter_equal().count() > 1 && !report_set.has_difference();
        if report_set.is_confirmed_by_running(self.heard, membership)
            || self.unrecorded_op == Some(report_set.op) && has_equal_peer
        {
            self.confirmed_op = self.confirmed_op.map(|op| op.max(report_set.op));
        }
        if let Some(unanimous_op) = report_set.find_confirmation()
            && !self.is_independent
            && is_saved
            && self.own_manifests.front() == Some(&saved_manifest)
        {
            (self.is_independent, self.origin.unanimous_op) = (true, unanimous_op);
        }
    }
}
