//! Three replicas and a client, whose messages are patched on their way and get valid checksums.
//!
//! A peer that lies can break every guarantee, so nothing is checked but the form of the outcome: a
//! replica ignores the message, follows it, or stops with a typed error. It never panics.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use vsrlog_client_core::{
    Client, ClientAction, ClientConfig, PollKind, PollRequest, RandomSource, ReadTarget,
};
use vsrlog_core::Now;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, TrafficClass};
use vsrlog_format::operator::{MembershipChange, OperatorCommand, encode_command};
use vsrlog_format::quorum::MemberRole;
use vsrlog_format::types::{ClientAddress, ClientIdentity, ConnectionId, Instant};
use vsrlog_format::types::{OpNumber, ReplicaId, Timestamp};
use vsrlog_storage::memory_disk::MemoryDisk;

use crate::host::{CLUSTER, Host, Packet, REPLICA_COUNT, create_membership, format_disk};
use crate::input::Input;
use crate::message::{encode_unpacked, get_command, patch_message};

const ROUND_COUNT: usize = 64;
const ROUND_DURATION: Duration = Duration::from_millis(20);
/// Later packets of a round are lost, because patches may make peers answer one another without end.
const MAX_ROUND_PACKET_COUNT: usize = 2000;
const MAX_PATCH_COUNT: usize = 4;
/// The commands that a run sends, the most varied ones several times. See `docs/wire-format.md`.
const COMMANDS: &[u8] = &[
    1, 1, 1, 1, 2, 2, 2, 2, 3, 4, 4, 5, 6, 7, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 41, 42,
    43, 50, 50, 51, 52, 53, 54, 55, 64, 65, 67, 69, 70, 71, 72, 128, 129, 130, 131, 132, 134, 135,
    140,
];

/// Changes the next `remaining_count` messages with `command`, from `first_round` on.
struct Patch<'a> {
    command: u8,
    first_round: usize,
    remaining_count: usize,
    change: &'a [u8],
}

struct Cluster<'a> {
    now: Now,
    round: usize,
    disks: [Arc<MemoryDisk>; REPLICA_COUNT],
    hosts: [Option<Host>; REPLICA_COUNT],
    client: Client,
    packets: VecDeque<Packet>,
    patches: Vec<Patch<'a>>,
    /// The replica that neither sends nor receives.
    isolated: Option<ReplicaId>,
    has_stopped_replica: bool,
}

/// Runs a cluster through restarts and partitions. Returns whether no replica has stopped itself.
pub fn check_replicas(input: &[u8]) -> bool {
    let mut input = Input(input);
    let patches = (0..input.take_index(MAX_PATCH_COUNT) + 1).map(|_| Patch {
        command: COMMANDS[input.take_mixed_index(COMMANDS.len())],
        first_round: input.take_mixed_index(ROUND_COUNT),
        remaining_count: 1 << input.take_index(6),
        change: input.take_bytes(6),
    });
    let random = RandomSource::from_seed(0);
    let mut cluster = Cluster {
        now: Now { monotonic: Instant(0), wall: Timestamp(1 << 60) },
        round: 0,
        disks: std::array::from_fn(|index| format_disk(ReplicaId(index as u8), false)),
        hosts: Default::default(),
        client: Client::new(
            Instant(0),
            create_membership(),
            ClientConfig::default(),
            random,
            Default::default(),
        ),
        packets: VecDeque::new(),
        patches: patches.collect(),
        isolated: None,
        has_stopped_replica: false,
    };
    (0..REPLICA_COUNT).for_each(|index| cluster.boot_replica(index));
    while cluster.round < ROUND_COUNT {
        cluster.start_event(input.take_mixed_index(40), input.take_index(REPLICA_COUNT));
        cluster.run_round();
    }
    // What the patches have put on the disks must not make a boot panic either.
    (0..REPLICA_COUNT).for_each(|index| cluster.boot_replica(index));
    cluster.run_round();
    !cluster.has_stopped_replica
}

impl Cluster<'_> {
    fn boot_replica(&mut self, index: usize) {
        self.hosts[index] = None;
        self.hosts[index] = Host::boot(ReplicaId(index as u8), &self.disks[index], self.now).ok();
        self.has_stopped_replica |= self.hosts[index].is_none();
        self.client.handle_connected(self.now.monotonic, ReplicaId(index as u8));
    }

    fn start_event(&mut self, kind: usize, index: usize) {
        let (now, replica) = (self.now.monotonic, ReplicaId(index as u8));
        let (deadline, body) = (now + 8 * ROUND_DURATION, Body::new(vec![1; 100]));
        let op = OpNumber(self.round as u64 / 2);
        match kind {
            1 => self.boot_replica(index),
            2 | 3 => self.isolated = Some(replica),
            4 | 5 => self.isolated = None,
            6 => {
                self.disks[index] = format_disk(replica, true);
                self.boot_replica(index);
            }
            7..=9 => drop(self.client.read(now, ReadTarget::Replica(replica), body, deadline)),
            10 | 11 => {
                let request = PollRequest {
                    kind: if kind == 10 { PollKind::StaleRead } else { PollKind::Entries },
                    op,
                    target: ReadTarget::Any,
                    is_subscription: kind == 11,
                    preferred_replica: Some(replica),
                    is_broadcast: false,
                    timeout: deadline - now,
                };
                drop(self.client.start_poll(now, request, body));
            }
            12 | 13 => self.send_operator_command(kind == 12, replica),
            _ => drop(self.client.submit(now, body, deadline)),
        }
    }

    /// Makes `replica` the primary if `is_handover`, and else turns it into a standby or back.
    fn send_operator_command(&mut self, is_handover: bool, replica: ReplicaId) {
        let (now, primary) = (self.now.monotonic, self.client.get_primary());
        let Some(Some(host)) = self.hosts.get(primary.to_index()) else { return };
        let status = host.replica.get_status();
        let mut members = status.membership.get_members().to_vec();
        for member in members.iter_mut().filter(|member| member.id == replica) {
            let is_voter = member.role == MemberRole::Voter;
            member.role = if is_voter { MemberRole::Standby } else { MemberRole::Voter };
        }
        let epoch = status.membership.get_epoch();
        let change = MembershipChange {
            epoch,
            members,
            allows_single_point_of_failure: true,
            allows_fewer_copies: false,
            allows_history_loss: false,
        };
        let command = match is_handover {
            true => OperatorCommand::Handover { view: status.view, successor: Some(replica) },
            false => OperatorCommand::ChangeMembership(change),
        };
        let body = Body::new(encode_command(&command));
        let _ = self.client.send_operator_command(now, primary, body, now + ROUND_DURATION);
    }

    fn run_round(&mut self) {
        self.round += 1;
        self.now.monotonic = self.now.monotonic + ROUND_DURATION;
        self.now.wall.0 += ROUND_DURATION.as_nanos() as u64;
        let now = self.now;
        self.client.handle_time(now.monotonic);
        self.collect_client_packets();
        (0..REPLICA_COUNT)
            .for_each(|index| self.run_host(index, |host| host.replica.handle_time(now)));
        for _ in 0..MAX_ROUND_PACKET_COUNT {
            let Some((next_hop, message)) = self.packets.pop_front() else { break };
            let traffic_class = message.payload.get_traffic_class();
            if self.isolated.is_none_or(|replica| replica != next_hop && replica != message.sender)
                && let Some(message) = self.transmit_message(message)
                // The transport refuses a command that belongs to another kind of connection.
                && [TrafficClass::FromClient, TrafficClass::Responses, TrafficClass::ToClient].iter().all(|&class| (traffic_class == class) == (message.payload.get_traffic_class() == class))
            {
                self.deliver_message(next_hop, message);
            }
        }
        self.packets.clear();
    }

    /// Returns what the receiver decodes.
    fn transmit_message(&mut self, message: Message) -> Option<Message> {
        let mut bytes = encode_unpacked(&message);
        let command = get_command(&bytes);
        for patch in &mut self.patches {
            if patch.command == command
                && patch.first_round <= self.round
                && patch.remaining_count > 0
            {
                patch.remaining_count -= 1;
                patch_message(&mut bytes, &mut Input(patch.change));
            }
        }
        Message::decode(bytes.into(), CLUSTER).ok()
    }

    fn deliver_message(&mut self, next_hop: ReplicaId, message: Message) {
        if next_hop == CLIENT {
            self.client.handle_message(self.now.monotonic, message);
            return self.collect_client_packets();
        }
        let identity = ClientIdentity::new(0, true);
        let client = ClientAddress { connection: ConnectionId(1), identity };
        self.run_host(next_hop.to_index(), |host| match message.payload.get_traffic_class() {
            TrafficClass::FromClient => host.replica.handle_client_message(client, message),
            _ => host.replica.handle_replica_message(message),
        });
    }

    fn run_host(&mut self, index: usize, handle_event: impl FnOnce(&mut Host)) {
        let Some(Some(host)) = self.hosts.get_mut(index) else { return };
        handle_event(host);
        if host.perform_actions(&mut self.packets).is_err() {
            (self.hosts[index], self.has_stopped_replica) = (None, true);
        }
    }

    fn collect_client_packets(&mut self) {
        while let Some(action) = self.client.poll_action() {
            if let ClientAction::Send(next_hop, message) = action {
                self.packets.push_back((next_hop, message));
            }
        }
    }
}
