//! The fields of messages between replicas.

use serde::{Deserialize, Serialize};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::{Request, ResultReport, define_wire_struct};
use crate::chunk::{CheckpointDescriptor, ChunkId};
use crate::entry::LogHead;
use crate::history_summary::PackedHistorySummary;
use crate::quorum::{MAX_REPLICA_COUNT, VoteConditions};
use crate::types::{
    BootId, ClientIdentity, Epoch, Instant, OpNumber, ReplicaId, ReplicaSet, RequestNumber,
    SessionId, Timestamp, View,
};

/// How far a replica's state can be relied on.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    TryFromBytes,
    IntoBytes,
    Immutable,
)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum RecoveryState {
    /// The replica holds everything that it has ever acknowledged or promised.
    Verified = 1,
    /// The replica restarted with a valid disk, which may be an old copy.
    Unverified = 2,
    /// The replica is unverified, and an operator vouched for its disk for this boot.
    Trusted = 3,
    /// The replica has lost synced data.
    #[default]
    Empty = 4,
    /// The replica is unverified, and has evidence that its disk is current, which no peer has refuted.
    Resumed = 5,
}

/// How well a replica keeps up with the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
pub enum Load {
    /// Its state machine is idle most of the time.
    Light = 1,
    /// It keeps up with its peers, but has no capacity for the additional work of a primary.
    Busy = 2,
    /// It is behind its peers by enough to prolong a view change.
    #[default]
    Behind = 3,
}

/// How far a replica's steady clock can be relied on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, TryFromBytes, IntoBytes, Immutable,
)]
#[repr(u32)]
pub enum SteadyState {
    /// It has no time.
    #[default]
    Unset = 1,
    /// It may be behind, because the clocks disagreed and some voters were not heard when it was set.
    Provisional = 2,
    /// It goes back to a time on which a majority of the wall clocks agreed, or that all voters gave.
    Confirmed = 3,
}

/// What a replica does in its view.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    TryFromBytes,
    IntoBytes,
    Immutable,
)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Role {
    /// It started the view.
    Primary = 1,
    /// It follows the log of the started view.
    Backup = 2,
    /// It votes for the view, and has not seen it start.
    Voter = 3,
    /// It may not vote for the view, and has not seen it start.
    #[default]
    Observer = 4,
}

/// Why a view was given up. `Display` gives an explanation for operators.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    thiserror::Error,
    TryFromBytes,
    IntoBytes,
    Immutable,
)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum ViewChangeReason {
    #[default]
    #[error("no reachable replica has reported the reason")]
    Unknown = 1,
    #[error("the replicas started without a primary")]
    Boot = 2,
    #[error("the primary crashed, or was not heard for the suspicion timeout")]
    PrimarySilent = 3,
    #[error("the primary restarted")]
    PrimaryRestarted = 4,
    #[error("the primary lost its replication quorum")]
    PrimaryLostQuorum = 5,
    #[error("the primary had a damaged entry that was not committed")]
    PrimaryDamaged = 6,
    #[error("the primary's disk or state machine fell behind, or its log was full")]
    PrimaryImpaired = 7,
    #[error("the primary was repeatedly paused or cut off")]
    PrimaryFlapping = 8,
    #[error("the primary was shutting down")]
    PrimaryShutdown = 9,
    #[error("another replica was nearer to a replication quorum")]
    NearerReplica = 10,
    #[error("an operator requested a handover")]
    OperatorRequest = 11,
    #[error("the membership changed")]
    MembershipChange = 12,
    #[error("the previous view change did not finish")]
    ViewChangeFailed = 13,
    #[error("requests waited, and the primary did not commit them")]
    ReplicationStalled = 14,
    #[error("the primary's link or process delayed messages far more than those of its peers")]
    PrimaryDegraded = 15,
}

define_wire_struct! {
    /// A replica's round trips to its nearest replication quorum. They are zero while it has none.
    #[derive(Default)]
    QuorumRoundTrips {
        /// The minimum, which excludes queueing and pauses.
        min_us: u32,
        /// The 90th percentile of the latest heartbeats.
        p90_us: u32,
    }
}

impl QuorumRoundTrips {
    /// Returns whether the replica has enough samples.
    pub fn is_known(&self) -> bool {
        self.p90_us > 0
    }
}

define_wire_struct! {
    /// A running checksum of the state machine's replies. As a message, it tells the primary the sender's latest one.
    #[derive(Default, Serialize, Deserialize)]
    ReplyMark {
        /// The last op that it covers, or zero.
        op: OpNumber,
        /// The checksum.
        checksum: u64,
    }
}

define_wire_struct! {
    /// The replicas that the primary of the message's view recommends to clients as entry points.
    #[derive(Default)]
    EntryPoints {
        /// Empty if the sender does not know them.
        replicas: ReplicaSet,
        /// Increases with each change within the view.
        version: u32,
    }
}

define_wire_struct! {
    /// A primary's admission of a boot as a replica. A greater record replaces a lesser one.
    #[derive(Default, PartialOrd, Ord)]
    BootRecord {
        /// The primary's view.
        view: View,
        /// Zero for a voter of the view. It increases with each later admission in the view.
        number: u32,
        /// The boot, or zero if no admission is known.
        boot_id: BootId,
    }
}

impl BootRecord {
    /// Returns whether this record admits `boot_id` in `view`.
    pub fn admits_boot(self, boot_id: BootId, view: View) -> bool {
        self.boot_id == boot_id && self.view == view
    }
}

define_wire_struct! {
    /// Sent periodically by every replica to every other.
    #[derive(Default)]
    Heartbeat {
        /// The sender's boot.
        boot_id: BootId,
        /// The sender's monotonic time; increases strictly within a boot.
        sent_at: Instant,
        /// The `sent_at` of the receiver's last heartbeat, plus the time since it arrived.
        echo: Instant,
        /// The boot whose heartbeat `echo` refers to, or zero.
        echo_boot_id: BootId,
        /// The conditions of the sender's vote, if it is resumed.
        conditions: VoteConditions,
        /// The latest admission of each replica that the sender knows.
        boots: [BootRecord; MAX_REPLICA_COUNT],
        /// The sender's wall clock.
        wall_time: Timestamp,
        /// `wall_time` without its forward jumps since the sender's boot or the last reset of log time.
        start_time: Timestamp,
        /// The sender's estimate of the true time, which runs on its monotonic clock.
        steady_time: Timestamp,
        /// How far `steady_time` can be relied on.
        steady_state: SteadyState,
        /// The number of resets of log time that `steady_time` has had.
        time_reset_count: u32,
        /// The last op in the sender's log.
        head_op: OpNumber,
        /// The highest op that the sender holds and knows to be committed.
        commit: OpNumber,
        /// The highest op that the sender acknowledges in its view, or zero.
        acknowledged_op: OpNumber,
        /// The last op of the primary's new entries or fences that has reached the sender in its view, after
        /// whatever gaps. Zero while the sender has no room for entries after a gap.
        streamed_op: OpNumber,
        /// The highest op that the sender has both synced and applied.
        processed_op: OpNumber,
        /// The sender's log holds the ops after this one.
        trimmed_op: OpNumber,
        /// The last op that the sender's state machine requires from the log, or 0.
        last_required_op: OpNumber,
        /// The id of the sender's validator, or 0 if it has none.
        validator_id: u64,
        /// The sender's latest checkpoint.
        checkpoint: CheckpointDescriptor,
        /// The hash by which replicas compare that checkpoint, or zero until the sender has restored it.
        checkpoint_digest: u64,
        /// The manifest of the checkpoint that the sender is fetching, or zero.
        pinned_manifest: ChunkId,
        /// The head of that checkpoint, which is committed, or zero.
        pinned_head: LogHead,
        /// The sender's results.
        results: ResultReport,
        /// Which segments of the history the sender holds.
        history: PackedHistorySummary,
        /// The size of the entries between two checkpoints that the sender's disk has room for, or zero if it
        /// is full.
        max_checkpoint_interval_bytes: u64,
        /// The sender's [`LogSpace::max_in_flight_bytes`](crate::storage::LogSpace::max_in_flight_bytes).
        max_in_flight_bytes: u64,
        /// One more than the sender's [`max_unsaved_bytes`](crate::memory::MemoryBudget), or zero without a limit.
        unsaved_memory_limit: u64,
        /// The same for its `max_state_bytes`.
        state_memory_limit: u64,
        /// The view of the entry at `head_op`.
        head_view: View,
        /// The epoch of that entry.
        head_epoch: Epoch,
        /// The highest version of the state machine that the sender's binary has.
        supported_version: u32,
        /// The replicas that the sender has recently heard.
        heard: ReplicaSet,
        /// The replicas that the sender has recently heard and that hear it.
        linked: ReplicaSet,
        /// The entry points from which the sender wants the bodies of large requests.
        body_sources: ReplicaSet,
        /// The entry points for whose bodies the sender sends a [`BodyReceipt`].
        late_sources: ReplicaSet,
        /// The sender, if the primary does not confirm its forwarded submissions, and each peer that reports
        /// this although one of its bodies has reached the sender.
        stalled_entry_points: ReplicaSet,
        /// The replica to which the sender, a primary, offers to hand over. Otherwise empty.
        successor: ReplicaSet,
        /// The backups to which the sender, a primary, sends no new entries, so that bodies would be of no use to them.
        skipped_backups: ReplicaSet,
        /// The replicas that clients should use.
        entry_points: EntryPoints,
        /// Twice the sender's round trip to a replication quorum, plus that to its farthest peer.
        distance_us: u32,
        /// By which the sender and its peers decide `is_degraded`.
        round_trips: QuorumRoundTrips,
        /// The sender's recovery state.
        recovery_state: RecoveryState,
        /// The sender's role.
        role: Role,
        /// Whether the sender wants the view replaced. From a primary, an offer to resign.
        is_complaining: bool,
        /// Whether the sender is linked to the voters that it would need to start a view.
        can_lead: bool,
        /// Whether the sender's log has room for more requests.
        has_space: bool,
        /// Whether the sender's disk or state machine stays behind those of its peers.
        is_lagging: bool,
        /// How much more work they could take.
        load: Load,
        /// Whether the sender was recently paused, down or cut off.
        is_unstable: bool,
        /// Whether the sender asks for a heartbeat at every tick.
        is_urgent: bool,
        /// Why the sender complains, or offers to hand over.
        complaint_reason: ViewChangeReason,
        /// Why the sender's view replaced the one before.
        view_reason: ViewChangeReason,
        /// Whether the sender's disk has completed no pending write for `lag_timeout_ms`.
        is_disk_slow: bool,
        /// Whether that has lasted for the health timeout, and delays the sender's votes too.
        is_disk_stalled: bool,
        /// Whether the sender has synced what the primary had committed `lag_timeout_ms` ago.
        is_log_synced: bool,
        /// Whether the sender is a primary that can commit and answer requests.
        is_serving: bool,
        /// The `rollback_tolerance` of the sender's configuration.
        configured_rollback_tolerance: u8,
        /// Whether the sender may lack a segment of the history that it has not left to the archive.
        lacks_history: bool,
        /// Whether the sender's clients submit faster than the primary takes their requests from it.
        is_backlogged: bool,
        /// Whether the sender could start a view without the vote of a replica that has `is_disk_slow`.
        has_fast_vote_quorum: bool,
        /// Whether the sender keeps required ops from before a state transfer.
        has_preserved_log: bool,
        /// The number of recent handovers for a lack of progress.
        stall_handover_count: u8,
        /// Whether the latest admitted boot of the sender ran on the sender's current disk.
        is_disk_admitted: bool,
        /// Whether the sender is a primary that sends a heartbeat at every tick, and will for many more.
        is_active: bool,
        /// Whether the sender is a primary that needs a checkpoint before the end of the interval, and has not finished it.
        is_checkpoint_requested: bool,
        /// Whether the sender's link or process delays messages far more than those of its peers.
        is_degraded: bool,
        /// Zero.
        reserved: [u8; 3],
    }
}

impl Heartbeat {
    /// Returns whether the sender's disk has no space for the log.
    pub fn is_disk_full(&self) -> bool {
        self.max_checkpoint_interval_bytes == 0
    }
}

define_wire_struct! {
    /// Carries a range of entries: new ones from the primary, or requested ones from any replica.
    Prepare {
        /// Those of the carried entries up to this op are committed, as is the op itself.
        commit: OpNumber,
        /// The [`RequestRange::transfer_id`] that this answers, or zero for new entries.
        transfer_id: u64,
        /// The replicas that count the acknowledgements of the entries.
        entry_points: ReplicaSet,
        /// Those of them that have forwarded the entries, if the range is large.
        origins: ReplicaSet,
        /// The replicas that may write the entries slightly later, because the quorum does not need them.
        deferring_replicas: ReplicaSet,
        /// Whether this answers an [urgent](RequestRange::is_urgent) request, and so is no bulk traffic.
        is_urgent: bool,
        /// Zero.
        reserved: [u8; 3],
    }
}

impl Prepare {
    /// Returns the fields of a message for which no entry point waits.
    pub fn new(commit: OpNumber, transfer_id: u64) -> Self {
        let (entry_points, origins, deferring_replicas, is_urgent, reserved) = Default::default();
        Self { commit, transfer_id, entry_points, origins, deferring_replicas, is_urgent, reserved }
    }
}

define_wire_struct! {
    /// Tells an entry point that waits for entries that they have committed.
    Commit {
        /// The primary's commit number.
        op: OpNumber,
    }
}

define_wire_struct! {
    /// A large request, from its entry point to every other replica. The primary admits it, and a backup
    /// keeps its body for the [`PrepareHeader`]. A primary that gets the body from the client is sent these
    /// fields as a `ForwardedChecksum`, whose own body is the checksum of the request's. A `ForwardedAnnouncement`
    /// is the same with the token zero, and is sent before the request has arrived.
    ForwardedRequest {
        /// Its position among the entry point's submissions.
        token: u64,
        /// The identity that the entry point has authenticated.
        identity: ClientIdentity,
        /// See [`Request::session`].
        session: SessionId,
        /// See [`Request::number`].
        number: RequestNumber,
        /// `number` minus [`Request::acknowledged`], or 0, which no primary admits, if that does not fit.
        unacknowledged_count: u32,
        /// The key with which the entry point has authenticated `identity`.
        key_tag: crate::access::KeyTag,
        /// The entry point, and the replicas that get the body from it or from the client.
        recipients: ReplicaSet,
        /// See [`Request::copy_recipients`].
        copy_recipients: ReplicaSet,
    }
}

impl ForwardedRequest {
    /// Returns the fields for the `request` of the client with `identity`.
    pub fn new(
        token: u64,
        (identity, key_tag): (ClientIdentity, crate::access::KeyTag),
        request: Request,
        recipients: ReplicaSet,
    ) -> Self {
        let Request { session, number, acknowledged, copy_recipients, .. } = request;
        let unacknowledged_count = number.count_since(acknowledged).try_into().unwrap_or(0);
        Self {
            token,
            identity,
            session,
            number,
            unacknowledged_count,
            key_tag,
            recipients,
            copy_recipients,
        }
    }

    /// Returns the client's fields.
    pub fn to_request(&self) -> Request {
        let Self { session, number, unacknowledged_count, .. } = *self;
        let acknowledged = RequestNumber(number.0.saturating_sub(unacknowledged_count.into()));
        Request::new(session, number, acknowledged)
    }
}

define_wire_struct! {
    /// A [`Prepare`] of one new entry whose body the receiver gets in a [`ForwardedRequest`]. Its own body
    /// is the entry's header.
    PrepareHeader {
        /// The fields of that `Prepare`.
        prepare: Prepare,
        /// The sender of that `ForwardedRequest`.
        entry_point: ReplicaId,
        /// Zero.
        reserved: [u8; 7],
    }
}

define_wire_struct! {
    /// Tells the primary that the sender has a body whose entry point it reports as late.
    BodyReceipt {
        /// See [`ForwardedRequest::token`].
        token: u64,
        /// The sender of the body.
        entry_point: ReplicaId,
        /// Zero.
        reserved: [u8; 7],
    }
}

define_wire_struct! {
    /// Asks an entry point (`RequestBodyFence`) to return these fields behind the bodies that it has queued
    /// (`BodyFence`). `RequestChunkFence` and `ChunkFence` do the same for chunks.
    BodyFence {
        /// The backup's boot.
        boot_id: BootId,
        /// The backup's running time.
        requested_at: Instant,
    }
}

define_wire_struct! {
    /// A cumulative acknowledgement, for the primary and for entry points.
    PrepareOk {
        /// The sender has synced the log of its view up to this op.
        op: OpNumber,
        /// The checksum of the sender's [`BootRecord`]s.
        boots_checksum: u64,
    }
}

define_wire_struct! {
    /// A vote for a view, with the viewstamps of the voter's log and none of its entries.
    DoViewChange {
        /// The voter's boot.
        boot_id: BootId,
        /// The head of the voter's log.
        head: LogHead,
        /// The voter's commit number.
        commit: OpNumber,
        /// The voter's recovery state.
        recovery_state: RecoveryState,
        /// Whether the voter discarded a torn write at boot and has not recovered since.
        has_discarded_tail: bool,
        /// Zero.
        reserved: [u8; 6],
        /// The conditions of the vote, if the voter is resumed.
        conditions: VoteConditions,
    }
}

define_wire_struct! {
    /// Asks a voter whether its vote still holds (`ConfirmVote`), or says so (`ConfirmVoteOk`).
    VoteConfirmation {
        /// The boot of the new primary.
        primary_boot_id: BootId,
        /// The boot that cast the vote.
        voter_boot_id: BootId,
        /// Identifies the set of votes within the primary's boot.
        nonce: u64,
        /// The checksum of the sender's [`BootRecord`]s.
        boots_checksum: u64,
    }
}

define_wire_struct! {
    /// Announces a started view, with the viewstamps of its log. Any replica may pass it on.
    StartView {
        /// The op number of the view's `ViewStart` entry.
        view_start_op: OpNumber,
        /// The boot of each replica in the confirmed quorum; zero for the others.
        voter_boot_ids: [BootId; MAX_REPLICA_COUNT],
    }
}

define_wire_struct! {
    /// The probe of a restarted replica.
    Recovery {
        /// The boot that probes.
        boot_id: BootId,
        /// The latest admission of its replica that it knows.
        record: BootRecord,
    }
}

define_wire_struct! {
    /// A verified replica's answer to [`Recovery`].
    RecoveryResponse {
        /// The boot that probed.
        boot_id: BootId,
        /// The latest admission of the receiver that the sender knows.
        record: BootRecord,
        /// The checksum of the sender's [`BootRecord`]s.
        boots_checksum: u64,
        /// From the primary of a started view, the highest op that it has assigned; otherwise zero.
        head_op: OpNumber,
    }
}

define_wire_struct! {
    /// Starts a transfer of entries, or reports progress and thereby moves its window.
    RequestRange {
        /// Identifies the transfer. Nonzero.
        transfer_id: u64,
        /// The first op that the sender lacks.
        first_op: OpNumber,
        /// The last op that the sender requests.
        last_op: OpNumber,
        /// Whether bulk traffic is too slow for the sender to catch up.
        is_urgent: bool,
        /// Zero.
        reserved: [u8; 7],
    }
}

impl RequestRange {
    /// Returns a request that is not urgent.
    pub fn new(transfer_id: u64, first_op: OpNumber, last_op: OpNumber) -> Self {
        Self { transfer_id, first_op, last_op, is_urgent: false, reserved: [0; 7] }
    }
}

define_wire_struct! {
    /// Ends a transfer because the sender does not hold an entry or cannot read it.
    RangeUnavailable {
        /// The transfer.
        transfer_id: u64,
        /// The entry.
        op: OpNumber,
    }
}

define_wire_struct! {
    /// Follows entries on their traffic class, as `ReplicationFence` or `BulkFence`. Those that the receiver still
    /// lacks when it arrives were lost or never sent, and are not merely queued.
    Fence {
        /// The [`Prepare::transfer_id`] of the entries.
        transfer_id: u64,
        /// For new entries, the primary's head. For a transfer, the op that its receiver awaits.
        op: OpNumber,
    }
}

define_wire_struct! {
    /// Asks a backup whether it is still in the view (`ConfirmView`), or says so (`ConfirmViewOk`).
    #[derive(Default)]
    ViewConfirmation {
        /// Increases within a view.
        round: u64,
        /// In the answer, the last op of the view's log that the sender holds. Otherwise zero.
        held_op: OpNumber,
        /// The checksum of the sender's [`BootRecord`]s.
        boots_checksum: u64,
    }
}

define_wire_struct! {
    /// Says that the sender has synced the epoch of the message.
    EpochConfirmation {
        /// The checksum of the sender's [`BootRecord`]s.
        boots_checksum: u64,
    }
}

define_wire_struct! {
    /// Asks the primary up to which op a backup must apply before it answers its waiting reads.
    RequestReadIndex {
        /// The backup's boot.
        boot_id: BootId,
        /// Increases within the boot.
        round: u64,
    }
}

define_wire_struct! {
    /// The answer to [`RequestReadIndex`].
    ReadIndex {
        /// The question.
        request: RequestReadIndex,
        /// The op to apply.
        op: OpNumber,
    }
}

define_wire_struct! {
    /// Asks for (`RequestChunk`), carries (`Chunk`) or refuses (`ChunkUnavailable`) a chunk.
    ChunkRequest {
        /// The chunk.
        id: ChunkId,
    }
}

define_wire_struct! {
    /// Asks a replica for its membership (`RequestMembership`), or carries the sender's as the body,
    /// to a replica (`Membership`) or to a client (`MembershipNotification`). Also asks a previous voter to
    /// confirm that it has synced the epoch (`ConfirmEpoch`), or confirms that (`ConfirmEpochOk`).
    NoFields {}
}
