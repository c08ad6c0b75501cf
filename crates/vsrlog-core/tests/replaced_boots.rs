//! Two processes run as one replica, which the simulator cannot represent. The disks here sync at once unless
//! they are stalled, and nothing is executed.

use std::collections::VecDeque;

use vsrlog_core::{Action, Now, Replica, ReplicaOptions, ReplicaStatus};
use vsrlog_executor::ExecutorEvent;
use vsrlog_format::message::{CLIENT, Commit, Message, Payload, RecoveryState, Register, Role};
use vsrlog_format::quorum::{INITIAL_VERSION, Membership};
use vsrlog_format::storage::{StoredState, WriteOperation};
use vsrlog_format::types::{
    BootId, ClientAddress, ConnectionId, Epoch, Instant, ReplicaId, Timestamp,
};

/// Indexes of processes. `NEW` replaces `OLD`.
const PRIMARY: usize = 0;
const BACKUP: usize = 1;
const OLD: usize = 2;
const NEW: usize = 3;

struct Process {
    id: ReplicaId,
    replica: Replica,
    has_stopped: bool,
    stored: StoredState,
    is_disk_stalled: bool,
}

/// Why the vote of a restarted process counts in full.
#[derive(Clone, Copy, PartialEq)]
enum DiskProof {
    None,
    RestartRecord,
    TrustDisk,
}

#[derive(Default)]
struct Cluster {
    processes: Vec<Process>,
    /// The number of replicas beyond three.
    extra_replica_count: u8,
    boot_count: u64,
    time_ns: u64,
    is_dropped: Option<fn(&Message) -> bool>,
}

impl Cluster {
    fn start_with_replacement() -> Self {
        let mut cluster = Self::default();
        (0..3).for_each(|id| cluster.start_process(ReplicaId(id), false));
        cluster.run_group(&[PRIMARY, BACKUP, OLD], 500);
        cluster.start_process(ReplicaId(2), true);
        cluster.run_group(&[PRIMARY, BACKUP, NEW], 200);
        assert_eq!(cluster.get_status(PRIMARY).role, Role::Primary);
        assert_eq!(
            [OLD, NEW].map(|index| cluster.get_status(index).standing),
            [RecoveryState::Verified; 2]
        );
        cluster
    }

    fn get_now(&self) -> Now {
        Now { monotonic: Instant(self.time_ns), wall: Timestamp(self.time_ns) }
    }

    fn get_status(&self, index: usize) -> ReplicaStatus {
        self.processes[index].replica.get_status()
    }

    fn start_process(&mut self, id: ReplicaId, is_empty: bool) {
        let mut stored = StoredState::default();
        stored.durable_state.is_empty = is_empty;
        let replica = Replica::new(self.create_options(id), stored.clone(), self.get_now());
        let (has_stopped, is_disk_stalled) = (false, false);
        self.processes.push(Process { id, replica, has_stopped, stored, is_disk_stalled });
    }

    fn restart_process(&mut self, index: usize, proof: DiskProof) {
        let options = self.create_options(self.processes[index].id);
        let Process { replica, stored, .. } = &self.processes[index];
        let options = ReplicaOptions {
            trust_disk: proof == DiskProof::TrustDisk,
            restart_record: (proof == DiskProof::RestartRecord)
                .then(|| *replica.get_restart_record()),
            ..options
        };
        self.processes[index].replica = Replica::new(options, stored.clone(), self.get_now());
        self.processes[index].is_disk_stalled = false;
    }

    fn create_options(&mut self, id: ReplicaId) -> ReplicaOptions {
        self.boot_count += 1;
        let zones = (0..3 + self.extra_replica_count).map(|index| index % 3).collect();
        ReplicaOptions {
            id,
            membership: Membership::new(Epoch(0), zones).unwrap(),
            address: None,
            configured_replicas: Default::default(),
            state_machine_version: INITIAL_VERSION,
            request_validator: None,
            memory_estimator: Default::default(),
            frees_space: |_| true,
            config: Default::default(),
            boot_id: BootId(self.boot_count),
            trust_disk: false,
            restart_record: None,
        }
    }

    /// Runs and connects the processes of `group`. The others are paused.
    fn run_group(&mut self, group: &[usize], duration_ms: u64) {
        for _ in 0..duration_ms {
            self.time_ns += 1_000_000;
            let (now, mut packets) = (self.get_now(), VecDeque::new());
            for &index in group {
                self.processes[index].replica.handle_time(now);
                self.drain_actions(index, &mut packets);
            }
            while let Some((id, message)) = packets.pop_front() {
                if let Some(&index) = group.iter().find(|&&index| self.processes[index].id == id)
                    && !self.is_dropped.is_some_and(|is_dropped| is_dropped(&message))
                {
                    self.processes[index].replica.handle_replica_message(message);
                    self.drain_actions(index, &mut packets);
                }
            }
        }
    }

    fn run_until(&mut self, group: &[usize], index: usize, recovery_state: RecoveryState) {
        let is_reached = (0..5000).any(|_| {
            self.run_group(group, 1);
            self.get_status(index).standing == recovery_state
        });
        assert!(is_reached, "process {index} is not {recovery_state:?}");
    }

    fn drain_actions(&mut self, index: usize, packets: &mut VecDeque<(ReplicaId, Message)>) {
        let Process { replica, has_stopped, stored, is_disk_stalled, .. } =
            &mut self.processes[index];
        while !*has_stopped && let Some(action) = replica.poll_action() {
            match action {
                Action::SendToReplica(id, message) => packets.push_back((id, message)),
                Action::Write(command) if !*is_disk_stalled => {
                    match command.operation {
                        WriteOperation::SaveState(state)
                        | WriteOperation::SaveMembership(_, state) => stored.durable_state = state,
                        WriteOperation::Append { entries, commit } => {
                            stored.history.record_append(&entries);
                            (stored.head, stored.commit) = (entries.get_head(), commit);
                        }
                        operation => panic!("unexpected write {operation:?}"),
                    }
                    replica.handle_write_completed(command.id);
                }
                Action::Stop(_) => *has_stopped = true,
                _ => {}
            }
        }
    }

    /// Appends an entry at `PRIMARY`, and returns whether a process of `group` commits it.
    fn try_commit(&mut self, group: &[usize]) -> bool {
        let ReplicaStatus { id, view, head, .. } = self.get_status(PRIMARY);
        let replica = &mut self.processes[PRIMARY].replica;
        let (version, sessions) = (INITIAL_VERSION, Vec::new());
        replica.handle_executor_event(ExecutorEvent::SessionsLoaded {
            view,
            op: head.op,
            version,
            sessions,
        });
        let payload =
            Payload::Register(Register { nonce: 1.into(), previous_session: Default::default() });
        let client = ClientAddress { connection: ConnectionId(1), identity: Default::default() };
        let message = Message { epoch: Epoch(0), view, sender: CLIENT, receiver: id, payload };
        replica.handle_client_message(client, message);
        self.run_group(group, 300);
        assert!(self.get_status(PRIMARY).head.op > head.op);
        group.iter().any(|&index| self.get_status(index).commit > head.op)
    }
}

fn is_from_started_view(message: &Message) -> bool {
    match &message.payload {
        Payload::Heartbeat(heartbeat) => matches!(heartbeat.role, Role::Primary | Role::Backup),
        payload => matches!(payload, Payload::StartView(..)),
    }
}

#[test]
fn replacement_boot_commits() {
    assert!(Cluster::start_with_replacement().try_commit(&[PRIMARY, NEW]));
}

#[test]
fn replaced_boot_commits_nothing_and_stops() {
    let mut cluster = Cluster::start_with_replacement();
    assert!(!cluster.try_commit(&[PRIMARY, OLD]));
    cluster.run_group(&[PRIMARY, BACKUP, NEW], 200);
    let stopped = (0..4).filter(|&index| cluster.processes[index].has_stopped);
    assert_eq!(stopped.collect::<Vec<_>>(), [OLD]);
}

#[test]
fn replaced_boot_commits_nothing_without_heartbeats() {
    let mut cluster = Cluster::start_with_replacement();
    cluster.is_dropped = Some(|message| matches!(message.payload, Payload::Heartbeat(_)));
    assert!(!cluster.try_commit(&[PRIMARY, OLD]));
}

#[test]
fn replaced_boot_starts_no_view_without_a_commit_of_its_replacement() {
    let mut cluster = Cluster::start_with_replacement();
    assert!(cluster.try_commit(&[PRIMARY, NEW]));
    let head = cluster.get_status(BACKUP).head;
    cluster.run_group(&[BACKUP, OLD], 500);
    assert_eq!([BACKUP, OLD].map(|index| cluster.get_status(index).head), [head; 2]);
}

#[test]
fn replaced_boot_starts_no_view_with_a_peer_that_has_never_heard_it() {
    let mut cluster = Cluster::start_with_replacement();
    let new_backup = cluster.processes.len();
    cluster.start_process(ReplicaId(1), true);
    cluster.run_group(&[PRIMARY, new_backup, NEW], 200);
    let ReplicaStatus { head, standing: recovery_state, .. } = cluster.get_status(new_backup);
    assert_eq!(recovery_state, RecoveryState::Verified);
    assert!(cluster.try_commit(&[PRIMARY, NEW]));
    cluster.run_group(&[new_backup, OLD], 500);
    assert_eq!([new_backup, OLD].map(|index| cluster.get_status(index).head), [head; 2]);
}

/// `BACKUP` confirms the view that admits `NEW`, and never learns that it has started.
#[test]
fn boot_that_a_view_change_replaced_starts_no_view() {
    let mut cluster = Cluster::default();
    (0..3).for_each(|id| cluster.start_process(ReplicaId(id), false));
    cluster.run_group(&[PRIMARY, BACKUP, OLD], 500);
    cluster.start_process(ReplicaId(2), false);
    // The quorum includes `NEW` only if it confirms first.
    cluster.is_dropped = Some(|message| {
        message.sender == ReplicaId(1) && matches!(message.payload, Payload::ConfirmVoteOk(_))
    });
    // Any message of its next view makes the primary enter that view.
    let ReplicaStatus { id: receiver, view, head, .. } = cluster.get_status(PRIMARY);
    let payload = Payload::Commit(Commit { op: head.op });
    let message =
        Message { epoch: Epoch(0), view: view + 3, sender: ReplicaId(1), receiver, payload };
    cluster.processes[PRIMARY].replica.handle_replica_message(message);
    cluster.run_group(&[PRIMARY, BACKUP, NEW], 50);
    cluster.is_dropped =
        Some(|message| message.receiver == ReplicaId(1) && is_from_started_view(message));
    cluster.run_group(&[PRIMARY, BACKUP, NEW], 30);
    cluster.try_commit(&[PRIMARY, NEW]);

    cluster.is_dropped = None;
    cluster.run_group(&[BACKUP, OLD], 1000);
    assert_eq!([BACKUP, OLD].map(|index| cluster.get_status(index).head), [head; 2]);
}

#[test]
fn replaced_boot_stops_after_all_peers_have_restarted() {
    for proof in [DiskProof::None, DiskProof::RestartRecord] {
        let mut cluster = Cluster::start_with_replacement();
        assert!(cluster.try_commit(&[PRIMARY, NEW]));
        let head = cluster.get_status(BACKUP).head;
        cluster.restart_process(BACKUP, proof);
        cluster.run_group(&[BACKUP, OLD], 500);
        assert_eq!(cluster.get_status(BACKUP).head, head);
        assert!(cluster.processes[OLD].has_stopped);
    }
}

#[test]
fn replaced_boot_stops_in_a_view_that_restarted_peers_started_without_its_replacement() {
    let mut cluster = Cluster { extra_replica_count: 3, ..Cluster::default() };
    let (peers, old, new) = ([0, 1, 2, 3, 4], 5, 6);
    let create_group = |index| [&peers[..], &[index]].concat();
    (0..6).for_each(|id| cluster.start_process(ReplicaId(id), false));
    cluster.run_group(&create_group(old), 500);
    cluster.start_process(ReplicaId(5), true);
    cluster.run_group(&create_group(new), 200);
    let ReplicaStatus { standing: recovery_state, commit, .. } = cluster.get_status(new);
    assert_eq!(recovery_state, RecoveryState::Verified);

    peers.into_iter().for_each(|index| cluster.restart_process(index, DiskProof::None));
    cluster.run_group(&peers, 1000);
    assert!(cluster.get_status(0).commit > commit);
    cluster.run_group(&create_group(old), 500);
    assert!(cluster.processes[old].has_stopped);
}

#[test]
fn replacement_is_not_verified_before_its_admission_is_synced() {
    for stalled in [PRIMARY, BACKUP] {
        let mut cluster = Cluster::default();
        (0..3).for_each(|id| cluster.start_process(ReplicaId(id), false));
        cluster.run_group(&[PRIMARY, BACKUP, OLD], 500);
        cluster.processes[stalled].is_disk_stalled = true;
        cluster.start_process(ReplicaId(2), true);
        cluster.run_group(&[PRIMARY, BACKUP, NEW], 200);
        assert_eq!(cluster.get_status(NEW).standing, RecoveryState::Empty);
    }
}

/// Restarts `OLD`, which reaches `recovery_state` in `uptime_ms`, and replaces it before it is verified.
fn assert_replaced_boot_loses_full_vote(
    proof: DiskProof,
    uptime_ms: u64,
    recovery_state: RecoveryState,
) {
    let mut cluster = Cluster::default();
    (0..3).for_each(|id| cluster.start_process(ReplicaId(id), false));
    cluster.run_group(&[PRIMARY, BACKUP, OLD], 500);
    cluster.restart_process(OLD, proof);
    cluster.is_dropped = Some(|message| matches!(message.payload, Payload::Recovery(_)));
    cluster.run_group(&[PRIMARY, BACKUP, OLD], uptime_ms);
    assert_eq!(cluster.get_status(OLD).standing, recovery_state);
    cluster.is_dropped = None;
    cluster.start_process(ReplicaId(2), true);
    cluster.run_group(&[PRIMARY, BACKUP, NEW], 200);
    assert!(cluster.try_commit(&[PRIMARY, NEW]));

    let head = cluster.get_status(BACKUP).head;
    // A further restart must not regain the vote.
    for _ in 0..2 {
        cluster.run_group(&[BACKUP, OLD], 1000);
        assert_eq!([BACKUP, OLD].map(|index| cluster.get_status(index).head), [head; 2]);
        assert_eq!(cluster.get_status(OLD).standing, RecoveryState::Unverified);
        cluster.restart_process(OLD, DiskProof::RestartRecord);
    }
}

#[test]
fn replaced_resumed_boot_loses_its_full_vote() {
    assert_replaced_boot_loses_full_vote(DiskProof::RestartRecord, 100, RecoveryState::Resumed);
    assert_replaced_boot_loses_full_vote(DiskProof::RestartRecord, 0, RecoveryState::Resumed);
}

#[test]
fn replaced_trusted_boot_loses_its_full_vote() {
    for uptime_ms in [100, 0] {
        assert_replaced_boot_loses_full_vote(
            DiskProof::TrustDisk,
            uptime_ms,
            RecoveryState::Trusted,
        );
    }
}

#[test]
fn unsynced_admission_of_a_predecessor_prevents_no_resumption() {
    let mut cluster = Cluster::default();
    (0..3).for_each(|id| cluster.start_process(ReplicaId(id), false));
    cluster.run_group(&[PRIMARY, BACKUP, OLD], 500);
    cluster.restart_process(OLD, DiskProof::RestartRecord);
    cluster.processes[OLD].is_disk_stalled = true;
    cluster.run_group(&[PRIMARY, BACKUP, OLD], 100);
    (0..3).for_each(|_| cluster.restart_process(OLD, DiskProof::RestartRecord));
    cluster.run_group(&[PRIMARY, OLD], 1000);
    assert_eq!(cluster.get_status(OLD).standing, RecoveryState::Verified);
}

/// Only `old` learns that the first view has started, and only three replicas that the view of `new` has.
#[test]
fn replaced_boot_whose_admission_no_peer_knew_starts_no_view() {
    let mut cluster = Cluster { extra_replica_count: 3, ..Cluster::default() };
    let (old, new) = (0, 6);
    (0..6).for_each(|id| cluster.start_process(ReplicaId(id), false));
    cluster.is_dropped = Some(is_from_started_view);
    cluster.run_until(&[old, 1, 2, 3, 4, 5], old, RecoveryState::Verified);
    cluster.is_dropped = None;
    cluster.run_group(&[1, 2, 3, 4, 5], 2000);

    cluster.start_process(ReplicaId(0), false);
    let ReplicaStatus { id: receiver, view, head, role, .. } = cluster.get_status(1);
    assert_eq!(role, Role::Primary);
    let payload = Payload::Commit(Commit { op: head.op });
    let message =
        Message { epoch: Epoch(0), view: view + 6, sender: ReplicaId(2), receiver, payload };
    cluster.processes[1].replica.handle_replica_message(message);
    cluster.is_dropped =
        Some(|message| message.receiver >= ReplicaId(3) && is_from_started_view(message));
    // The quorum includes `new` only if it votes before replica 4.
    cluster.run_group(&[new, 1, 2, 3], 10);
    cluster.run_group(&[new, 1, 2, 3, 4], 50);
    assert!(cluster.get_status(1).commit > head.op);

    cluster.is_dropped = None;
    cluster.run_group(&[old, 3, 4, 5], 2000);
    assert_eq!(cluster.get_status(3).head, head);
}
