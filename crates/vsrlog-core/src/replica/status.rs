//! A snapshot of a replica's state for operators, and the one definition of readiness: a replica is
//! ready if it has no [`WaitReason`]. `health` has the measurements.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_checkpoint::history_store::HistoryStatus;
use vsrlog_format::digest::Divergence;
use vsrlog_format::entry::LogHead;
use vsrlog_format::memory::MemoryStatus;
use vsrlog_format::message::{RecoveryState, Role, ViewChangeReason};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{BootId, OpNumber, ReplicaId, View};

use crate::replica::context::create_context;
use crate::replica::{ClockStatus, DiskStatus, Phase, Replica, TransferProgress};

/// The state of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct ReplicaStatus {
    /// The replica.
    pub id: ReplicaId,
    /// Its zone.
    pub zone: u8,
    /// The membership of its epoch. It is a placeholder while the replica waits for one.
    pub membership: Membership,
    /// The highest version of the state machine that its binary has.
    pub supported_version: u32,
    /// Its current boot.
    pub boot_id: BootId,
    /// Its view.
    pub view: View,
    /// The primary of that view, which has started if `role` is primary or backup.
    pub primary: ReplicaId,
    /// What it does in the view.
    pub role: Role,
    /// How far its state can be relied on.
    pub standing: RecoveryState,
    /// The last entry of its log.
    pub head: LogHead,
    /// The highest op that it has synced.
    pub synced_op: OpNumber,
    /// The highest op that it holds and knows to be committed.
    pub commit: OpNumber,
    /// The highest op that it has applied.
    pub applied_op: OpNumber,
    /// The size of the entries that it has passed to the executor since it started, or last restored a checkpoint.
    #[serde(default)]
    pub applied_bytes: u64,
    /// The number of its entries that are damaged and not yet repaired.
    pub damaged_op_count: u64,
    /// An op before the gap in its log that a read has found damaged. No peer repairs it.
    pub damaged_preserved_op: Option<OpNumber>,
    /// The last ops that it had before each gap in a required log, if it does not know whether they were committed.
    /// A subscriber finds them trimmed.
    pub unconfirmed_ops: Vec<std::ops::RangeInclusive<OpNumber>>,
    /// The number of chunks of its checkpoint that are known to be damaged and not yet repaired.
    pub damaged_chunk_count: usize,
    /// Its log holds the ops after this one. While the state machine requires them, a state transfer can leave a gap.
    pub trimmed_op: OpNumber,
    /// Its latest checkpoint, which is at op 0 if it has none.
    pub checkpoint: CheckpointDescriptor,
    /// The number of checkpoints that it has taken since it started.
    pub checkpoint_count: u64,
    /// Whether the next checkpoint is due, and waits for the previous one to be written.
    pub is_waiting_for_checkpoint: bool,
    /// The checkpoint that it is fetching from its peers.
    pub transfer: Option<TransferProgress>,
    /// The number of checkpoints that it has begun to fetch since it started.
    pub transfer_count: u64,
    /// Where the history is, if the state machine has written one.
    pub history: Option<HistoryStatus>,
    /// Set if its results differ from the certified ones, or from a peer's while no majority has decided between them.
    pub divergence: Option<Divergence>,
    /// Whether it refuses reads, or requests too, because its state may be wrong.
    pub is_state_refused: bool,
    /// The op of the checkpoint that an operator last kept, once it has adopted that state. Otherwise 0.
    pub kept_op: OpNumber,
    /// The replicas with which it exchanges heartbeats in both directions.
    pub linked_replicas: Vec<ReplicaId>,
    /// The round trips of those links.
    #[serde(default)]
    pub links: Vec<LinkStatus>,
    /// Whether its link or its process delays messages far more than those of its peers, or the machine's host withholds
    /// its cores. Clients then avoid it.
    #[serde(default)]
    pub is_degraded: bool,
    /// The number of `RequestRange` messages that it has sent since it started.
    pub repair_request_count: u64,
    /// The number of requested ranges of entries that it has received since it started.
    pub repair_response_count: u64,
    /// How its clocks relate to those of the cluster.
    pub clock: ClockStatus,
    /// Why it is not [ready](Self::is_ready), if it is not.
    pub wait_reason: Option<WaitReason>,
    /// Whether it is a primary that can commit and answer requests. It need not be ready for that.
    pub is_serving: bool,
    /// The last op that the last failover has kept of the old site's log, if that failover is recent.
    #[serde(default)]
    pub failover_op: Option<OpNumber>,
    /// At the primary of a cluster with a far region: the committed ops that a failover might lose now.
    #[serde(default)]
    pub far_lag_op_count: Option<u64>,
    /// Why its view replaced the one before.
    pub view_reason: ViewChangeReason,
    /// When its certificate expires. The server sets it, because the protocol knows no certificates.
    pub certificate: Option<CertificateExpiry>,
    /// The use of its disk. The server sets it.
    pub disk: Option<DiskStatus>,
    /// The memory of its state, if the state machine limits that.
    pub memory: Option<MemoryStatus>,
    /// At a primary that has loaded them, the number of sessions and `max_sessions`.
    #[serde(default)]
    pub sessions: Option<(usize, usize)>,
    /// The processor time that its process has used. The server sets it in its answer to a client.
    pub processor_time: Option<std::time::Duration>,
    /// The versions of its library. The server sets them in its answer to a client.
    pub library: Option<LibraryVersions>,
}

/// The round trips of a replica's heartbeats to one peer, which include the waiting in both processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct LinkStatus {
    /// The other end of the link.
    pub peer: ReplicaId,
    /// The minimum of the last 16 to 32 s.
    pub min_round_trip: std::time::Duration,
    /// The 90th percentile of the last 64 heartbeats.
    pub p90_round_trip: std::time::Duration,
}

/// The release of vsrlog in a binary, and its formats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LibraryVersions {
    /// The version of the crates.
    pub release: String,
    /// The wire versions with which it can connect.
    pub wire_versions: std::ops::RangeInclusive<u16>,
    /// The disk format that it writes. It reads every earlier one.
    pub disk_format: u32,
}

impl std::fmt::Display for LibraryVersions {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { release, wire_versions, disk_format } = self;
        let wire = match (wire_versions.start(), wire_versions.end()) {
            (lowest, highest) if lowest == highest => format!("version {highest}"),
            (lowest, highest) => format!("versions {lowest} to {highest}"),
        };
        write!(formatter, "{release} (wire {wire}, disk format {disk_format})")
    }
}

impl ReplicaStatus {
    /// Returns whether the replica is a verified, current member of a cluster that commits, with a disk
    /// and a state machine that respond.
    pub fn is_ready(&self) -> bool {
        self.wait_reason.is_none()
    }

    /// Returns whether this is a primary, and `statuses` show a replication quorum of verified replicas in
    /// its view and epoch. As for a linearizable read, no later view or epoch had then committed anything
    /// before they were queried.
    pub fn is_confirmed_primary<'a>(&self, statuses: impl Iterator<Item = &'a Self>) -> bool {
        let membership = &self.membership;
        let confirming = statuses.filter(|status| {
            (status.view, status.membership.get_epoch(), status.standing)
                == (self.view, membership.get_epoch(), RecoveryState::Verified)
        });
        (self.role, self.standing) == (Role::Primary, RecoveryState::Verified)
            && membership.compute_weight(confirming.map(|status| status.id))
                >= membership.get_replication_quorum()
    }
}

/// The end of a certificate's validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateExpiry {
    /// After this time, the certificate cannot open connections.
    pub expiry_time: SystemTime,
    /// From this time on, it is due for renewal.
    pub warning_time: SystemTime,
}

/// Why a replica is not ready. `Display` gives an explanation for operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[non_exhaustive]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum WaitReason {
    #[error(
        "the replica waits for a member to contact it: start the other replicas, or add this one to \
         the cluster"
    )]
    Membership,
    #[error(
        "a new view needs {required_count} votes and {vote_count} are reachable: start or \
         reconnect more replicas that have their data and a working disk"
    )]
    Votes { vote_count: usize, required_count: usize },
    #[error(
        "a new view needs {required_count} votes because restarted replicas cannot prove that \
         their disks are current, as after a power loss, and {vote_count} are reachable: start or \
         reconnect another replica, or restart each unverified one with --trust-disk if its disk is \
         certainly current"
    )]
    VotesAfterRestart { vote_count: usize, required_count: usize },
    #[error(
        "a commit needs {required_count} verified replicas and {replica_count} are reachable: \
         start or reconnect more replicas that have a working disk"
    )]
    ReplicationQuorum { replica_count: usize, required_count: usize },
    #[error("op {op} is damaged here and no reachable replica has supplied an intact copy yet")]
    DamagedEntry { op: OpNumber },
    #[error("a chunk is damaged or not copied, and no reachable replica has supplied it yet")]
    DamagedChunk,
    #[error("the replica needs a checkpoint from its peers, because their logs start too late")]
    StateTransfer,
    #[error("view {view} is being started by replica {primary}")]
    ViewChange { view: View, primary: ReplicaId },
    #[error(
        "the new membership needs confirmations from {required_count} verified previous voters, and \
         has {confirmed_count}"
    )]
    EpochConfirmations { confirmed_count: usize, required_count: usize },
    #[error("the new primary is fetching the log up to op {op}, which may have committed")]
    SelectedLog { op: OpNumber },
    #[error(
        "recovery needs answers from {required_count} verified replicas including the primary, \
         and has {answer_count}"
    )]
    RecoveryAnswers { answer_count: usize, required_count: usize },
    #[error("the replica is verified once it has synced the log up to op {op}")]
    CatchUp { op: OpNumber },
    #[error("the log has reached its size limit, and waits for a checkpoint")]
    LogSpace,
    #[error("the disk is full: delete history or free other space on it")]
    DiskFull,
    #[error("the disks of too many voters are full: delete history or free other space on them")]
    QuorumDisksFull,
    #[error("the disk does not complete writes")]
    DiskStalled,
    #[error(
        "the state machine makes no progress after op {op}: it is stuck, is restoring a checkpoint, \
         or waits for one to be written"
    )]
    ApplyStalled { op: OpNumber },
    #[error("the new primary admits requests once it has applied the log up to op {op}")]
    ApplyBacklog { op: OpNumber },
    #[error("requests are waiting, and none has committed after op {op}")]
    CommitStalled { op: OpNumber },
    #[error("the replica has no link to the primary, replica {primary}")]
    PrimaryLink { primary: ReplicaId },
    #[error("the primary, replica {primary}, cannot commit requests")]
    PrimaryNotServing { primary: ReplicaId },
    #[error(
        "the replica is behind: it has synced op {synced_op} and applied op {applied_op} of {commit}"
    )]
    Behind { synced_op: OpNumber, applied_op: OpNumber, commit: OpNumber },
    #[error(
        "the replica answers once a certified checkpoint has confirmed its replay of the log; if no \
         replica is ready and the binary has changed, start the previous binary, shut the cluster down in \
         order, and then upgrade. If this binary gives the same results, run `keep-state`"
    )]
    ReplayCheck,
    #[error("the replica was demoted for being unreachable, and has not been promoted yet")]
    Demoted,
    #[error(
        "the replicas' replies or states differ and no majority can decide, so requests and reads are refused: \
         correct the state machine, and choose a replica with `keep-state`"
    )]
    Diverged,
    #[error(
        "the replica's results at op {op} differ from those that the log certifies, and no running \
         replica has them: start the previous binary, or accept the new results with `keep-state`"
    )]
    Outvoted { op: OpNumber },
    #[error("the replica waits for a peer with the state that `keep-state` chose at op {op}")]
    KeptState { op: OpNumber },
    #[error("the replica is shutting down or has stopped")]
    Stopped,
    #[error("the replica's protocol thread does not respond, so its status is outdated")]
    Unresponsive,
    #[error(
        "the data directory has at most two voters, and may be from before the cluster grew: start or \
         reconnect replica {replica} with its data (a new or erased directory does not count), set its \
         is_removed in the configuration file if it is no member, or restart this replica with \
         --trust-disk if its directory is certainly current"
    )]
    MembershipCheck { replica: ReplicaId },
    #[error(
        "the data directory has at most two voters, so the replica waits for protocol.membership_check_ms \
         in case the cluster has grown since"
    )]
    UnknownPeers,
    #[error(
        "replica {replica} was shut down while only a majority was running, and needs replica {peer} or one \
         more vote, even with --trust-disk: start or reconnect replica {peer} or another voter, or run \
         force-new-cluster if their disks are lost"
    )]
    RequiredPeer { replica: ReplicaId, peer: ReplicaId },
    #[error(
        "requests wait for a majority of the far region: start or reconnect its standbys, or run \
         `far-region detach` once it is certain that nobody fails over to it"
    )]
    FarRegion,
    #[error("after a failover, the primary waits 3 s for the old site to stop serving")]
    FailoverDelay,
}

/// The result of [`Replica::get_log_progress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogProgress {
    /// The replica's view.
    pub view: View,
    /// The last op of its log.
    pub head_op: OpNumber,
    /// The last committed op.
    pub commit_op: OpNumber,
}

impl Replica {
    /// Returns the progress of the log if this replica is the primary. It is cheap enough for every step.
    pub fn find_primary_progress(&self) -> Option<LogProgress> {
        self.consensus.is_primary().then(|| self.get_log_progress())
    }

    /// Returns the progress of the log in any role.
    pub fn get_log_progress(&self) -> LogProgress {
        LogProgress {
            view: self.consensus.get_view(),
            head_op: self.consensus.get_head().op,
            commit_op: self.consensus.get_commit(),
        }
    }

    /// Returns a snapshot of the replica's state.
    pub fn get_status(&self) -> ReplicaStatus {
        let refusals =
            self.consensus.find_primary().map(|primary| primary.admission.memory_refusals);
        ReplicaStatus {
            id: self.id,
            zone: self.consensus.get_membership().find_zone(self.id).unwrap_or_default(),
            membership: self.consensus.get_membership().clone(),
            supported_version: self.epochs.supported_version,
            boot_id: self.boot_id,
            view: self.consensus.get_view(),
            primary: self.consensus.get_primary(),
            role: self.consensus.get_role(),
            standing: self.consensus.get_recovery_state(),
            head: self.consensus.get_head(),
            synced_op: self.consensus.get_log().get_synced_op(),
            commit: self.consensus.get_commit(),
            applied_op: self.state.get_apply_feed().get_applied_op(),
            applied_bytes: self.state.get_apply_feed().get_sent_bytes(),
            damaged_op_count: self.consensus.get_log().count_damaged_ops(),
            damaged_preserved_op: self.state.get_required_log().find_damaged_op(),
            unconfirmed_ops: self.state.list_unconfirmed_ops(&create_context!(self), &self.repair),
            damaged_chunk_count: self.state.count_damaged_chunks(&create_context!(self)),
            trimmed_op: self.state.get_required_log().get_lowest_trimmed_op(&create_context!(self)),
            checkpoint: *self.consensus.get_log().get_checkpoint(),
            checkpoint_count: self.state.get_checkpoints().completed_count,
            is_waiting_for_checkpoint: self.state.is_waiting_for_checkpoint(&create_context!(self)),
            transfer: self.state.get_state_transfer().find_progress(self.get_now()),
            transfer_count: self.state.get_state_transfer().begun_count,
            history: self.state.get_history_status(&create_context!(self)),
            divergence: self.state.get_results().find_divergence(),
            is_state_refused: !self.state.get_results().can_serve_requests(),
            kept_op: self.state.get_results().get_record().kept_op,
            linked_replicas: self.peers.get_linked().iter().collect(),
            links: self.peers.list_link_statuses(),
            is_degraded: self.liveness.is_degraded(),
            repair_request_count: self.repair.get_request_count(),
            repair_response_count: self.repair.get_response_count(),
            wait_reason: self.find_wait_reason(),
            is_serving: self.is_serving(),
            failover_op: self.find_failover_op(),
            far_lag_op_count: self.find_far_lag(),
            view_reason: self.liveness.get_view_reason().get_reason(),
            clock: self.log_time.get_clock_status(&create_context!(self)),
            certificate: None,
            disk: None,
            memory: self.state.get_memory_limits().get_status(refusals.unwrap_or_default()),
            sessions: (self.consensus.find_primary()).and_then(|primary| {
                Some((primary.admission.count_sessions()?, self.config.max_sessions))
            }),
            processor_time: None,
            library: None,
        }
    }

    /// Causes come before their effects.
    pub(super) fn find_wait_reason(&self) -> Option<WaitReason> {
        // Only this reason shows that the membership is a placeholder.
        if self.epochs.is_joining {
            return Some(WaitReason::Membership);
        }
        if let Some(replica) = self.iter_unchecked_replicas().next() {
            return Some(WaitReason::MembershipCheck { replica });
        }
        if self.is_awaiting_unknown_peers() {
            return Some(WaitReason::UnknownPeers);
        }
        if self.state.get_disk_space().is_full() {
            return Some(self.find_quorum_wait().unwrap_or(WaitReason::DiskFull));
        }
        self.liveness
            .get_health()
            .is_disk_stalled(&create_context!(self))
            .then_some(WaitReason::DiskStalled)
            .or_else(|| self.find_quorum_wait())
            .or_else(|| self.find_local_wait())
            .or_else(|| self.state.get_results().find_divergence_wait())
            .or_else(|| {
                // The executor then waits for the comparison of a written checkpoint.
                let is_comparing = self.state.get_results().is_replaying()
                    && self.state.get_checkpoints().find_uncompared().is_some();
                let reason = self.find_executor_wait()?;
                Some(if is_comparing { WaitReason::ReplayCheck } else { reason })
            })
            .or_else(|| self.find_service_wait())
            .or_else(|| self.find_member_wait())
    }

    /// Returns whether this replica is a primary that can commit and answer requests. That does not need
    /// its own disk, and the confirmation of an epoch only delays them.
    pub(super) fn is_serving(&self) -> bool {
        self.consensus.is_primary()
            && self.state.get_disk_space().find_space_refusal().is_none()
            && self.state.get_results().can_serve_requests()
            && !self.is_confirmation_overdue()
            && !self.state.get_checkpoints().is_executor_blocked()
            && self.find_quorum_wait().is_none()
            && self.find_executor_wait().is_none()
            && self.find_service_wait().is_none()
    }

    fn find_executor_wait(&self) -> Option<WaitReason> {
        let op = self.state.get_apply_feed().get_applied_op();
        self.liveness
            .get_health()
            .is_executor_stalled(&create_context!(self))
            .then_some(WaitReason::ApplyStalled { op })
    }

    /// Returns why the primary of this started view does not commit.
    fn find_service_wait(&self) -> Option<WaitReason> {
        let Some(primary) = self.consensus.find_primary() else {
            let is_blocked = create_context!(self)
                .find_primary_heartbeat()
                .is_some_and(|heartbeat| !heartbeat.is_serving);
            return is_blocked
                .then(|| WaitReason::PrimaryNotServing { primary: self.consensus.get_primary() });
        };
        if self.state.get_disk_space().is_quorum_full() {
            Some(WaitReason::QuorumDisksFull)
        } else if let Some(replica_count) =
            self.liveness.get_health().find_acknowledger_shortage(&create_context!(self))
        {
            let required_count = self.consensus.get_membership().get_replication_quorum();
            Some(WaitReason::ReplicationQuorum { replica_count, required_count })
        } else if let Some(reason) = self.find_far_region_wait() {
            Some(reason)
        } else if self.liveness.get_health().are_commits_stalled(&create_context!(self)) {
            Some(WaitReason::CommitStalled { op: self.consensus.get_commit() })
        } else {
            let op = primary.start.view_start_op;
            (self.state.get_apply_feed().get_applied_op() < op)
                .then_some(WaitReason::ApplyBacklog { op })
        }
    }

    /// Returns why a cluster that commits cannot rely on this replica.
    fn find_member_wait(&self) -> Option<WaitReason> {
        if self.liveness.get_handover().is_shutting_down() || self.state.is_shutdown_requested() {
            Some(WaitReason::Stopped)
        } else if !self
            .liveness
            .get_health()
            .is_current(&create_context!(self), self.state.get_apply_feed().get_applied_op())
        {
            let is_cut_off = self.consensus.get_role() != Role::Primary
                && create_context!(self).find_primary_heartbeat().is_none();
            Some(if is_cut_off {
                WaitReason::PrimaryLink { primary: self.consensus.get_primary() }
            } else {
                let (synced_op, applied_op) = (
                    self.consensus.get_log().get_synced_op(),
                    self.state.get_apply_feed().get_applied_op(),
                );
                WaitReason::Behind {
                    synced_op,
                    applied_op,
                    commit: self.consensus.get_known_commit(),
                }
            })
        } else if self.state.get_results().is_replaying() {
            Some(WaitReason::ReplayCheck)
        } else {
            self.consensus.get_membership().is_demoted(self.id).then_some(WaitReason::Demoted)
        }
    }

    pub(super) fn find_quorum_wait(&self) -> Option<WaitReason> {
        let has_working_primary = self.consensus.find_view_start().is_some()
            && !self.liveness.get_election().is_complaining();
        if has_working_primary {
            return None;
        }
        let (vote_count, required_count) = self.liveness.count_reachable_votes(
            &create_context!(self),
            &self.state,
            self.summarize_own_vote(),
        );
        if vote_count < required_count {
            return Some(
                if vote_count >= self.consensus.get_membership().get_view_change_quorum() {
                    self.find_required_peer_wait()
                        .unwrap_or(WaitReason::VotesAfterRestart { vote_count, required_count })
                } else {
                    WaitReason::Votes { vote_count, required_count }
                },
            );
        }
        let replica_count = match self.consensus.get_phase() {
            Phase::Primary(primary) => create_context!(self).count_supporters(&primary.start),
            _ => create_context!(self).count_voters_with_self(self.peers.get_linked().iter()),
        };
        let required_count = self.consensus.get_membership().get_replication_quorum();
        (replica_count < required_count)
            .then_some(WaitReason::ReplicationQuorum { replica_count, required_count })
    }

    fn find_local_wait(&self) -> Option<WaitReason> {
        if self.state.get_state_transfer().is_active() || !self.consensus.get_log().is_complete() {
            return Some(WaitReason::StateTransfer);
        }
        if self.state.get_checkpoints().is_executor_blocked() {
            return Some(WaitReason::DamagedChunk);
        }
        if let Some(op) = self
            .consensus
            .get_log()
            .find_damage_after(self.consensus.get_log().get_checkpoint().head.op)
        {
            return Some(WaitReason::DamagedEntry { op });
        }
        if let Some(voter) = self.consensus.find_voter()
            && let Some(op) =
                voter.candidate.as_ref().and_then(|candidate| candidate.find_selected_op())
        {
            return Some(WaitReason::SelectedLog { op });
        }
        if self.consensus.find_view_start().is_none() {
            return Some(WaitReason::ViewChange {
                view: self.consensus.get_view(),
                primary: self.consensus.get_primary(),
            });
        }
        if self.consensus.is_epoch_pending() {
            let (confirmed_count, required_count) = self.count_epoch_confirmations();
            return Some(WaitReason::EpochConfirmations { confirmed_count, required_count });
        }
        if self.consensus.get_recovery_state() == RecoveryState::Verified {
            return (!self.state.get_disk_space().has_space()).then_some(WaitReason::LogSpace);
        }
        Some(match self.find_verification_op() {
            Some((op, _)) => WaitReason::CatchUp { op },
            None => WaitReason::RecoveryAnswers {
                answer_count: self.count_recovery_responses(),
                required_count: self.consensus.get_membership().get_recovery_quorum(),
            },
        })
    }
}
