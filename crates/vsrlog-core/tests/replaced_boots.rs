//! Two processes run as one replica, which the simulator cannot represent. The disks here sync at once, and
//! nothing is executed.

use std::collections::VecDeque;

use vsrlog_core::message::{CLIENT, Commit, Message, Payload, Register, Role, Standing};
use vsrlog_core::quorum::{INITIAL_VERSION, Membership};
use vsrlog_core::storage::StoredState;
use vsrlog_core::types::{
    BootId, ClientAddress, ConnectionId, Epoch, Instant, ReplicaId, Timestamp,
};
use vsrlog_core::{Action, ExecutorEvent, Now, Replica, ReplicaOptions, ReplicaStatus};

/// Indexes of processes. `NEW` replaces `OLD`.
const PRIMARY: usize = 0;
const BACKUP: usize = 1;
const OLD: usize = 2;
const NEW: usize = 3;

struct Process {
    id: ReplicaId,
    replica: Replica,
    has_stopped: bool,
}

#[derive(Default)]
struct Cluster {
    processes: Vec<Process>,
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
        assert_eq!([OLD, NEW].map(|it| cluster.get_status(it).standing), [Standing::Verified; 2]);
        cluster
    }

    fn get_now(&self) -> Now {
        Now { monotonic: Instant(self.time_ns), wall: Timestamp(self.time_ns) }
    }

    fn get_status(&self, index: usize) -> ReplicaStatus {
        self.processes[index].replica.get_status()
    }

    fn start_process(&mut self, id: ReplicaId, is_empty: bool) {
        let options = ReplicaOptions {
            id,
            membership: Membership::new(Epoch(0), vec![0, 1, 2]).unwrap(),
            address: None,
            configured_replicas: Default::default(),
            state_machine_version: INITIAL_VERSION,
            request_validator: None,
            frees_space: |_| true,
            config: Default::default(),
            boot_id: BootId(self.processes.len() as u64 + 1),
            trust_disk: false,
            restart_record: None,
        };
        let mut stored = StoredState::default();
        stored.durable_state.is_empty = is_empty;
        let replica = Replica::new(options, stored, self.get_now());
        self.processes.push(Process { id, replica, has_stopped: false });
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
                if let Some(&index) = group.iter().find(|&&it| self.processes[it].id == id)
                    && !self.is_dropped.is_some_and(|is_dropped| is_dropped(&message))
                {
                    self.processes[index].replica.handle_replica_message(message);
                    self.drain_actions(index, &mut packets);
                }
            }
        }
    }

    fn drain_actions(&mut self, index: usize, packets: &mut VecDeque<(ReplicaId, Message)>) {
        let Process { replica, has_stopped, .. } = &mut self.processes[index];
        while !*has_stopped && let Some(action) = replica.poll_action() {
            match action {
                Action::SendToReplica(id, message) => packets.push_back((id, message)),
                Action::Write(command) => replica.handle_write_completed(command.id),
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
        replica.handle_executor_event(ExecutorEvent::SessionsLoaded { view, version, sessions });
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
    let ReplicaStatus { head, standing, .. } = cluster.get_status(new_backup);
    assert_eq!(standing, Standing::Verified);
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
    cluster.is_dropped = Some(|message| match &message.payload {
        _ if message.receiver != ReplicaId(1) => false,
        Payload::Heartbeat(heartbeat) => matches!(heartbeat.role, Role::Primary | Role::Backup),
        payload => matches!(payload, Payload::StartView(..)),
    });
    cluster.run_group(&[PRIMARY, BACKUP, NEW], 30);
    cluster.try_commit(&[PRIMARY, NEW]);

    cluster.is_dropped = None;
    cluster.run_group(&[BACKUP, OLD], 1000);
    assert_eq!([BACKUP, OLD].map(|index| cluster.get_status(index).head), [head; 2]);
}
