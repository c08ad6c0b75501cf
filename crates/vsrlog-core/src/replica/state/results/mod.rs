//! Certifies the results of the state machine in the log, and compares this replica's results with the certified ones.
//!
//! 1. Every replica reports a running checksum of its replies, and the digest of each checkpoint that it has written.
//! 2. Once a quorum reports one value ([`tally`]), the primary appends it in a `Digest` entry (`proposal`).
//! 3. A replica with another value is *refuted*, in live operation, in a replay and after a restore alike (this file).
//! 4. An application's replies and answers wait for that entry, and so does the save of a checkpoint (`enforcement`).
//!
//! Equal replies do not prove equal states, so the entry also names the executables that may answer clients. A replay
//! with another executable ends only at a certified checkpoint. `journal/result-digests.md` has the liveness cases.

mod enforcement;
mod legacy_mark;
mod marks;
pub(in crate::replica) mod proposal;
pub mod tally;

use std::collections::VecDeque;

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkId};
use vsrlog_format::digest::{DigestKind, Divergence, ExecutableSet, ResultDigest, ResultRecord};
use vsrlog_format::entry::{Entry, EntryKind};
use vsrlog_format::legacy_results::StoredReplyMark;
use vsrlog_format::message::{Heartbeat, ReplyMark};
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{Instant, OpNumber, ReplicaId};

pub use self::enforcement::ReplayMismatch;
use self::legacy_mark::LegacyMarkCheck;
use self::marks::Marks;
use crate::config::ProtocolConfig;
use crate::replica::WaitReason;

impl ProtocolConfig {
    /// Returns whether clients get results only after their digest has committed.
    pub(in crate::replica) fn holds_results(&self) -> bool {
        self.checks_replay && !self.has_verified_logic
    }
}

/// A [`ResultDigest`] with the op of its result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct LoggedResult {
    op: OpNumber,
    value: u64,
    executables: ExecutableSet,
}

/// What is known of the executor's state. A restore replaces it.
#[derive(Clone, Debug, Default)]
struct Lineage {
    restored_op: OpNumber,
    /// The last `ViewStart` entry that has reset the checksum of the replies.
    reset_op: OpNumber,
    marks: Marks,
    /// The last checkpoint that was written or restored, and its digest.
    checkpoint: Option<(CheckpointDescriptor, u64)>,
    /// The logged reply checksums that the executor has not reached.
    expected_replies: VecDeque<LoggedResult>,
    /// The last `Digest` entries of each kind that were sent to the executor.
    logged_replies: LoggedResult,
    logged_checkpoint: LoggedResult,
    /// The last op with a result that equals a certified one, and the last such checkpoint.
    verified_op: OpNumber,
    certified_op: OpNumber,
    /// The last op whose state clients may see. A `Digest` entry for replies counts only if it names this executable.
    released_op: OpNumber,
    /// The first difference from a certified result.
    refutation: Option<Divergence>,
    /// The last request or timer in the replay.
    replayed_op: OpNumber,
    /// The last replayed result that another executable may have answered from, and all executables of such results.
    foreign_result: Option<LoggedResult>,
}

impl Lineage {
    fn record_replayed_result(&mut self, result: LoggedResult, own_executable: ExecutableSet) {
        if !own_executable.contains_all(result.executables) {
            let foreign = self.foreign_result.get_or_insert(result);
            foreign.op = foreign.op.max(result.op);
            foreign.executables = foreign.executables.merge_with(result.executables);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Results {
    executable: ExecutableSet,
    lineage: Lineage,
    /// Whether this process has yet to show that its state is the one from which clients were answered.
    is_replaying: bool,
    /// The last op of the replay, and since when that is known. Later entries did not exist before this boot.
    joined: Option<(OpNumber, Instant)>,
    record: ResultRecord,
    /// The record in the last write of the superblock.
    stored_record: ResultRecord,
    legacy_mark: StoredReplyMark,
    legacy_check: Option<LegacyMarkCheck>,
    /// A difference from a peer that no quorum has decided.
    dispute: Option<Divergence>,
    /// The highest `kept_op` of any replica.
    latest_kept_op: OpNumber,
    /// The checkpoint of another replica's kept state that a transfer fetches.
    kept_manifest: Option<ChunkId>,
    /// While an operator's choice of this state is incomplete, the lowest op of the checkpoint that completes it.
    choice_op: Option<OpNumber>,
    /// The last checkpoint that was saved for that choice.
    chosen_checkpoint: Option<CheckpointDescriptor>,
    /// The argument of the last `HoldOutput` command.
    first_held_op: Option<OpNumber>,
    /// The op of the last mark that this backup has sent, and of the last commit that this primary has announced.
    reported_op: OpNumber,
    announced_op: OpNumber,
    stop_at: Option<Instant>,
}

impl Results {
    pub(in crate::replica) fn new(stored: &StoredState, config: &ProtocolConfig) -> Self {
        let mut record = stored.durable_state.results;
        if !config.checks_replay {
            return Self { record, stored_record: record, ..Self::default() };
        }
        let mut stored_record = record;
        if record.certified_manifests == [0; 2] {
            record.certified_manifests = [u64::MAX, stored.checkpoint.manifest.get_hash_prefix()];
        }
        // A replica without a log saves its view before it can write a checkpoint.
        if stored.head.op == OpNumber(0) {
            stored_record = record;
        }
        Self {
            executable: ExecutableSet::from_id(config.executable_id),
            is_replaying: true,
            record,
            stored_record,
            legacy_mark: stored.durable_state.reply_mark,
            legacy_check: LegacyMarkCheck::new(stored),
            latest_kept_op: record.kept_op,
            ..Self::default()
        }
    }

    pub(in crate::replica) fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    pub(in crate::replica) fn get_record(&self) -> ResultRecord {
        self.record
    }

    pub(in crate::replica) fn get_legacy_mark(&self) -> StoredReplyMark {
        self.legacy_mark
    }

    /// Returns whether the record has changed since the last call, so that the superblock must be saved.
    pub(in crate::replica) fn poll_record_change(&mut self) -> bool {
        std::mem::replace(&mut self.stored_record, self.record) != self.record
    }

    pub(in crate::replica) fn is_refuted(&self) -> bool {
        self.lineage.refutation.is_some()
    }

    /// Returns whether an operator has kept a state from which this one does not descend.
    pub(in crate::replica) fn is_superseded(&self) -> bool {
        self.record.kept_op < self.latest_kept_op
    }

    pub(in crate::replica) fn find_divergence(&self) -> Option<Divergence> {
        self.lineage.refutation.or(self.dispute)
    }

    pub(in crate::replica) fn can_serve_requests(&self) -> bool {
        self.find_divergence().is_none() && !self.is_superseded()
    }

    /// Returns whether the state of the sender of `heartbeat` is neither refuted nor superseded.
    fn is_valid_peer(&self, heartbeat: &Heartbeat) -> bool {
        heartbeat.results.kept_op >= self.latest_kept_op
            && heartbeat.results.refuted_op == OpNumber(0)
    }

    /// Returns whether the saved checkpoint in `heartbeat` precedes any refuted result, and is not superseded.
    pub(super) fn is_usable_source(&self, heartbeat: &Heartbeat) -> bool {
        let (report, op) = (&heartbeat.results, heartbeat.checkpoint.head.op);
        report.kept_op.min(op) >= self.latest_kept_op
            && !(OpNumber(1)..=op).contains(&report.refuted_op)
    }

    /// Returns whether the sender of `heartbeat` refuses requests and reads.
    pub(in crate::replica) fn is_sender_refusing(&self, heartbeat: &Heartbeat) -> bool {
        !self.is_valid_peer(heartbeat) || heartbeat.results.is_disputed
    }

    /// Returns why this replica refuses requests and reads because of its state.
    pub(in crate::replica) fn find_divergence_wait(&self) -> Option<WaitReason> {
        if self.stop_at.is_some() {
            Some(WaitReason::Stopped)
        } else if self.is_superseded() {
            Some(WaitReason::KeptState { op: self.latest_kept_op })
        } else if let Some(refutation) = self.lineage.refutation {
            Some(WaitReason::Outvoted { op: refutation.get_last_op() })
        } else {
            self.dispute.map(|_| WaitReason::Diverged)
        }
    }

    /// Returns whether the replay includes results of another executable that no certified checkpoint covers.
    pub(super) fn has_foreign_results(&self) -> bool {
        self.lineage.foreign_result.is_some()
    }

    /// Returns whether the log has the digest of the checkpoint at `op`, as far as it was sent to the executor.
    pub(super) fn is_checkpoint_logged(&self, op: OpNumber) -> bool {
        self.lineage.logged_checkpoint.op >= op
    }

    /// Records that the executor gets the committed `entry`.
    pub(super) fn record_entry(&mut self, entry: &Entry, config: &ProtocolConfig) {
        let (header, lineage) = (entry.get_header(), &mut self.lineage);
        let is_replayed = self.is_replaying && self.joined.is_none_or(|(op, _)| header.op <= op);
        if is_replayed && header.kind.calls_state_machine() {
            lineage.replayed_op = header.op;
        }
        if header.kind != EntryKind::Digest {
            return;
        }
        // The executor refuses an invalid body.
        let Some(digest @ ResultDigest { kind, value, executables, .. }) = entry.find_digest()
        else {
            return;
        };
        let result = LoggedResult { op: digest.get_result_op(header.op), value, executables };
        match kind {
            DigestKind::Replies => lineage.logged_replies = result,
            DigestKind::Checkpoint => lineage.logged_checkpoint = result,
            DigestKind::Renumbered => {}
        }
        if result.op <= lineage.certified_op.max(self.record.kept_op) {
            return;
        }
        if kind == DigestKind::Replies && result.op > lineage.restored_op {
            lineage.expected_replies.push_back(result);
        }
        if is_replayed && config.holds_results() {
            lineage.record_replayed_result(result, self.executable);
        }
    }

    pub(super) fn record_applied(&mut self, op: OpNumber, marks: &[ReplyMark], now: Instant) {
        self.lineage.marks.extend_own(marks, now);
        self.legacy_check.iter_mut().for_each(|check| check.record_marks(marks));
        if let Some(check) = self.legacy_check.take_if(|check| check.get_op() <= op)
            && !check.is_equal()
        {
            self.refute_result(DigestKind::Replies, check.get_op());
        }
    }

    /// Only the replies of an earlier release precede a reset, and no `Digest` entry will cover them.
    pub(super) fn record_checksum_reset(&mut self, discarded: ReplyMark) {
        self.legacy_check.iter_mut().for_each(|check| check.record_reset(discarded));
        (self.lineage.marks, self.lineage.reset_op) = (Marks::default(), discarded.op);
        self.lineage.released_op = self.lineage.released_op.max(discarded.op);
    }

    pub(in crate::replica) fn record_peer_mark(&mut self, sender: ReplicaId, mark: ReplyMark) {
        self.lineage.marks.record_peer_mark(sender, mark);
    }

    pub(in crate::replica) fn record_heartbeat(
        &mut self,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
    ) {
        let (report, marks) = (&heartbeat.results, &mut self.lineage.marks);
        marks.set_peer_origin(sender, (heartbeat.boot_id, report.restored_op));
        marks.record_peer_mark(sender, report.reply_mark);
        if report.kept_op > self.latest_kept_op {
            (self.latest_kept_op, self.kept_manifest) = (report.kept_op, None);
            (self.choice_op, self.chosen_checkpoint) = (None, None);
        }
    }

    /// Records that a state transfer fetches `manifest` from a [usable source](Self::is_usable_source).
    pub(super) fn record_transfer(&mut self, manifest: ChunkId) {
        self.kept_manifest = self.is_superseded().then_some(manifest);
    }

    pub(super) fn record_restore(&mut self, checkpoint: &CheckpointDescriptor) {
        let op = checkpoint.head.op;
        self.lineage = Lineage { restored_op: op, ..Lineage::default() };
        (self.dispute, self.choice_op, self.chosen_checkpoint, self.stop_at) = Default::default();
        self.legacy_check.take_if(|_| !self.legacy_mark.continues_checkpoint(checkpoint));
        if self.kept_manifest.take() == Some(checkpoint.manifest) {
            self.record.kept_op = self.latest_kept_op;
        }
        if self.record.certifies_checkpoint(checkpoint) {
            self.record_certified_op(op);
        }
    }

    /// Records the `digest` of the `checkpoint` that the executor's state has been written to or restored from.
    pub(super) fn record_checkpoint(&mut self, checkpoint: CheckpointDescriptor, digest: u64) {
        self.lineage.checkpoint = Some((checkpoint, digest));
    }

    /// Returns the last checkpoint of this state and its digest, unless it is certified.
    fn find_uncertified_checkpoint(&self) -> Option<(CheckpointDescriptor, u64)> {
        (self.lineage.checkpoint)
            .filter(|(checkpoint, _)| checkpoint.head.op > self.lineage.certified_op)
    }

    fn certify_checkpoint(&mut self, checkpoint: &CheckpointDescriptor) {
        let [_, last] = self.record.certified_manifests;
        if !self.record.certifies_checkpoint(checkpoint) {
            self.record.certified_manifests = [last, checkpoint.manifest.get_hash_prefix()];
        }
        self.record_certified_op(checkpoint.head.op);
    }

    fn record_certified_op(&mut self, op: OpNumber) {
        let lineage = &mut self.lineage;
        lineage.certified_op = op;
        lineage.verified_op = lineage.verified_op.max(op);
        lineage.released_op = lineage.released_op.max(op);
        lineage.foreign_result.take_if(|foreign| foreign.op <= op);
        lineage.marks.release_before(op);
    }

    /// Declares the state correct up to its `checkpoint`, which an operator has kept or which equals such a one.
    fn adopt_kept_state(&mut self, checkpoint: &CheckpointDescriptor, kept_op: OpNumber) {
        let op = checkpoint.head.op;
        (self.record.kept_op, self.latest_kept_op) = (kept_op, kept_op);
        self.record.opponent = None;
        self.lineage.refutation.take_if(|refutation| refutation.get_last_op() <= op);
        self.lineage.expected_replies.retain(|expected| expected.op > op);
        self.legacy_check.take_if(|check| check.get_op() <= op);
        self.certify_checkpoint(checkpoint);
    }

    fn describe_divergence(&self, kind: DigestKind, last_op: OpNumber) -> Divergence {
        let get_first_op = |equal_op: OpNumber| last_op.min(equal_op + 1);
        match kind {
            DigestKind::Checkpoint => Divergence::Checkpoint {
                first_op: get_first_op(self.lineage.certified_op),
                last_op,
            },
            _ => Divergence::Replies { first_op: get_first_op(self.lineage.verified_op), last_op },
        }
    }

    fn refute_result(&mut self, kind: DigestKind, op: OpNumber) {
        let divergence = self.describe_divergence(kind, op);
        self.lineage.refutation.get_or_insert(divergence);
    }

    /// Compares the results up to `applied_op` with the logged ones, and with the certified checkpoints of `peers`.
    fn verify_results<'a>(
        &mut self,
        applied_op: OpNumber,
        peers: impl Iterator<Item = &'a Heartbeat>,
    ) {
        while let Some(LoggedResult { op, value, executables }) =
            self.lineage.expected_replies.pop_front_if(|expected| expected.op <= applied_op)
        {
            let lineage = &mut self.lineage;
            match lineage.marks.find_own(op) {
                Some((mark, _)) if mark.checksum == value && lineage.refutation.is_none() => {
                    lineage.verified_op = lineage.verified_op.max(op);
                    if executables.contains_all(self.executable) {
                        lineage.released_op = lineage.released_op.max(op);
                    }
                }
                // A certified checkpoint has covered it meanwhile.
                None if op <= lineage.certified_op => {}
                _ => self.refute_result(DigestKind::Replies, op),
            }
            self.lineage.marks.release_before(op);
        }
        let superseded = self.lineage.checkpoint.filter(|_| self.is_superseded());
        let Some((checkpoint, digest)) = superseded.or(self.find_uncertified_checkpoint()) else {
            return;
        };
        let (op, logged) = (checkpoint.head.op, self.lineage.logged_checkpoint);
        // A checkpoint that was kept or restored from a backup has no entry, and a full log may lack it.
        let mut sources = peers.filter(|heartbeat| {
            heartbeat.checkpoint.head.op == op
                && heartbeat.checkpoint_digest != 0
                && !heartbeat.results.is_checkpoint_uncertified
                && self.is_usable_source(heartbeat)
        });
        let certified = (logged.op == op && op > self.latest_kept_op && !self.is_superseded())
            .then_some(logged.value)
            .or(sources.next().map(|heartbeat| heartbeat.checkpoint_digest));
        drop(sources);
        match certified {
            Some(value) if value == digest && self.is_superseded() => {
                self.adopt_kept_state(&checkpoint, self.latest_kept_op)
            }
            Some(value) if value == digest => {
                // The digest covers the reply checksum, so this state is the certified one.
                self.lineage.refutation.take_if(|refutation| refutation.get_last_op() <= op);
                self.certify_checkpoint(&checkpoint)
            }
            Some(_) => self.refute_result(DigestKind::Checkpoint, op),
            None => {}
        }
    }
}
