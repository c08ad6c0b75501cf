//! One real [`Replica`] with a disk that syncs at once and a clock that stands still.
//!
//! Without time there are no complaints, retransmissions or repair transfers. The network replaces
//! them: it never consumes a message, offers evidence of every view, and offers every synced log to
//! every replica as a `Prepare`. A message for a quorum arrives right after its sender's boot records.

use vsrlog_core::{Action, Now, ProtocolConfig, Replica, ReplicaOptions, TraceEvent};
use vsrlog_executor::ExecutorEvent;
use vsrlog_format::entry::{Body, Entry, EntryRange};
use vsrlog_format::message::{
    BootRecord, CLIENT, Message, NoFields, Payload, Prepare, PrepareOk, RecoveryState, Register,
};
use vsrlog_format::quorum::{INITIAL_VERSION, MAX_REPLICA_COUNT, Membership};
use vsrlog_format::storage::{StoredState, WriteOperation};
use vsrlog_format::types::{
    BootId, ClientAddress, ConnectionId, Instant, OpNumber, ReplicaId, Timestamp, View,
};

const NOW: Now = Now { monotonic: Instant(0), wall: Timestamp(0) };

/// What happens to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::model) enum Input {
    /// The message with this index arrives.
    Deliver(u32),
    /// A client registers a session, which is the simplest request.
    Submit,
    Restart,
    Erase,
    /// The replica restarts with the disk with which the cluster was created.
    RollBack,
}

#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub(super) message: Message,
    /// The records of the sender, if `message` counts in a quorum.
    boot_records: Option<[BootRecord; MAX_REPLICA_COUNT]>,
}

impl Packet {
    /// Returns whether a boot that has reached `view` and `records` ignores the packet from now on.
    pub(super) fn is_obsolete(
        &self,
        view: View,
        records: &[BootRecord; MAX_REPLICA_COUNT],
    ) -> bool {
        let Some(own_records) = &self.boot_records else { return false };
        let has_other_checksum =
            own_records != records && !matches!(self.message.payload, Payload::DoViewChange(..));
        own_records.iter().zip(records).all(|(own, other)| own <= other)
            && (self.message.view < view || self.message.view == view && has_other_checksum)
    }
}

impl From<Message> for Packet {
    fn from(message: Message) -> Self {
        Self { message, boot_records: None }
    }
}

/// What a node does that others can observe.
#[derive(Debug, Default)]
pub(super) struct Output {
    pub(super) packets: Vec<Packet>,
    pub(super) started_view: Option<View>,
}

#[derive(Clone, Debug)]
pub(super) struct Node {
    pub(super) replica: Replica,
    pub(super) entries: Vec<Entry>,
    stored: StoredState,
    options: ReplicaOptions,
}

/// Returns a message to `receiver` from some other replica.
pub(super) fn create_message(
    membership: &Membership,
    receiver: ReplicaId,
    view: View,
    payload: Payload,
) -> Message {
    let sender = ReplicaId(u8::from(receiver == ReplicaId(0)));
    Message { epoch: membership.get_epoch(), view, sender, receiver, payload }
}

/// Returns a heartbeat that only spreads `boots`. The receiver of `message` adopts them, and then ignores it as
/// the heartbeat of a replaced boot.
fn create_boots_heartbeat(
    membership: &Membership,
    message: &Message,
    boots: [BootRecord; MAX_REPLICA_COUNT],
) -> Message {
    let Payload::Heartbeat(mut heartbeat) =
        create_heartbeat(membership, ReplicaId(0), ReplicaId(1)).payload
    else {
        unreachable!("the first message of a replica is a heartbeat")
    };
    (heartbeat.boots, heartbeat.boot_id) = (boots, BootId(u64::MAX));
    heartbeat.recovery_state = RecoveryState::Verified;
    let view = boots.iter().map(|record| record.view).max().unwrap_or_default();
    create_message(membership, message.receiver, view, Payload::Heartbeat(heartbeat))
}

fn create_options(membership: &Membership, id: ReplicaId) -> ReplicaOptions {
    // No time passes in the model.
    let config = ProtocolConfig { membership_check_ms: 0, ..ProtocolConfig::default() };
    ReplicaOptions {
        id,
        membership: membership.clone(),
        address: None,
        configured_replicas: Default::default(),
        state_machine_version: INITIAL_VERSION,
        request_validator: None,
        memory_estimator: Default::default(),
        frees_space: |_| true,
        config,
        boot_id: BootId(1),
        trust_disk: false,
        restart_record: None,
    }
}

/// Returns the first heartbeat of a new `sender`. It reports no links, so it starts no election and
/// no transfer, but it gives `receiver` the clocks that a primary needs to admit requests.
fn create_heartbeat(membership: &Membership, sender: ReplicaId, receiver: ReplicaId) -> Message {
    let mut replica = Replica::new(create_options(membership, sender), StoredState::default(), NOW);
    replica.handle_time(NOW);
    let heartbeat = std::iter::from_fn(|| replica.poll_action()).find_map(|action| match action {
        Action::SendToReplica(_, message) if message.receiver == receiver => Some(message),
        _ => None,
    });
    heartbeat.expect("a replica sends heartbeats at its first tick")
}

impl Node {
    pub(super) fn new(membership: &Membership, id: ReplicaId) -> Self {
        Self::boot_node(create_options(membership, id), StoredState::default(), Vec::new())
    }

    fn boot_node(options: ReplicaOptions, stored: StoredState, entries: Vec<Entry>) -> Self {
        let ReplicaOptions { id, ref membership, .. } = options;
        let mut replica = Replica::new(options.clone(), stored.clone(), NOW);
        let payload = Payload::Membership(NoFields {}, Body::new(membership.encode()));
        replica.handle_replica_message(create_message(membership, id, View(0), payload));
        for sender in membership.iter_replicas().filter(|&sender| sender != id) {
            replica.handle_replica_message(create_heartbeat(membership, sender, id));
        }
        let mut node = Self { replica, entries, stored, options };
        node.drain_actions();
        node
    }

    /// Applies `input`. `get_packet` resolves the index of a delivered message.
    pub(super) fn apply_input(
        &mut self,
        input: Input,
        get_packet: impl FnOnce(u32) -> Packet,
    ) -> Output {
        match input {
            Input::Deliver(index) => {
                let Packet { message, boot_records } = get_packet(index);
                if let Some(records) = boot_records {
                    let heartbeat =
                        create_boots_heartbeat(&self.options.membership, &message, records);
                    self.replica.handle_replica_message(heartbeat);
                }
                self.replica.handle_replica_message(message);
            }
            Input::Submit => self.submit_registration(),
            Input::Restart | Input::Erase | Input::RollBack => {
                if input != Input::Restart {
                    (self.stored, self.entries) = Default::default();
                    self.stored.durable_state.is_empty = input == Input::Erase;
                }
                self.options.boot_id.0 += 1;
                let Self { options, stored, entries, .. } = self.clone();
                *self = Self::boot_node(options, stored, entries);
            }
        }
        self.drain_actions()
    }

    fn submit_registration(&mut self) {
        let status = self.replica.get_status();
        let (view, version, sessions) = (status.view, INITIAL_VERSION, Vec::new());
        self.replica.handle_executor_event(ExecutorEvent::SessionsLoaded {
            view,
            op: status.head.op,
            version,
            sessions,
        });
        let payload = Payload::Register(Register {
            nonce: u128::from(status.head.op.0).into(),
            previous_session: Default::default(),
        });
        let message = create_message(&self.options.membership, status.id, view, payload);
        let client = ClientAddress { connection: ConnectionId(1), identity: Default::default() };
        self.replica.handle_client_message(client, Message { sender: CLIENT, ..message });
    }

    fn create_packet(&self, mut message: Message) -> Option<Packet> {
        let is_for_primary = message.receiver == self.options.membership.get_primary(message.view);
        match &message.payload {
            // It repeats an acknowledgement, which an admission may have invalidated.
            Payload::Heartbeat(heartbeat)
                if is_for_primary && heartbeat.acknowledged_op > OpNumber(0) =>
            {
                let (op, boots_checksum) =
                    (heartbeat.acknowledged_op, self.replica.get_boots_checksum());
                message.payload = Payload::PrepareOk(PrepareOk { op, boots_checksum });
            }
            Payload::Heartbeat(_) | Payload::Prepare(..) => return None,
            // Requests enter only at a primary. Each delivery of this would queue another copy.
            Payload::Submissions(..) => return None,
            _ => {}
        }
        let counts_in_quorum = message.payload.find_boots_checksum_mut().is_some()
            || matches!(message.payload, Payload::DoViewChange(..));
        let boot_records = counts_in_quorum.then(|| self.replica.get_boot_records());
        Some(Packet { message, boot_records })
    }

    /// Performs the writes and collects the messages. Nothing is read, applied or replied.
    fn drain_actions(&mut self) -> Output {
        let mut output = Output::default();
        while let Some(action) = self.replica.poll_action() {
            match action {
                Action::SendToReplica(_, message) => {
                    output.packets.extend(self.create_packet(message))
                }
                Action::Write(command) => {
                    if let WriteOperation::SaveState(state)
                    | WriteOperation::SaveMembership(_, state) = command.operation
                    {
                        self.stored.durable_state = state;
                    } else if let WriteOperation::Append { entries, commit } = command.operation {
                        self.append_entries(&entries, commit, &mut output);
                    }
                    self.replica.handle_write_completed(command.id);
                }
                Action::Trace(TraceEvent::StartedView) => {
                    output.started_view = Some(self.replica.get_status().view);
                }
                _ => {}
            }
        }
        output
    }

    fn append_entries(&mut self, entries: &EntryRange, commit: OpNumber, output: &mut Output) {
        self.entries.truncate(entries.get_first_op().0 as usize - 1);
        self.entries.extend_from_slice(entries);
        self.stored.history.record_append(entries);
        (self.stored.head, self.stored.commit) = (entries.get_head(), commit);

        let membership = &self.options.membership;
        let log = EntryRange::new(self.entries.clone()).expect("a log is a hash chain");
        let payload = Payload::Prepare(Prepare::new(OpNumber(0), 0), log);
        output.packets.extend(membership.iter_replicas().map(|receiver| {
            Packet::from(create_message(
                membership,
                receiver,
                self.stored.head.view,
                payload.clone(),
            ))
        }));
    }
}
