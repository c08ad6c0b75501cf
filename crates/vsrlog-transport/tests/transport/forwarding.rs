//! A large request that the primary forwards while it arrives.

use vsrlog_core::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_core::message::{Message, Payload, Prepare};
use vsrlog_core::types::{OpNumber, ReplicaId};

use crate::support::*;

const REQUEST_SIZE: usize = 512 << 10;

struct Replicas {
    primary: Replica,
    backup: Replica,
    client: Client,
    _cluster: Cluster,
}

impl Replicas {
    fn start() -> Self {
        let cluster = Cluster::new();
        let backup = cluster.start_replica(1, &[]);
        let mut config = cluster.configure_replica(0, &[backup.get_address()]);
        config.network.forwards_requests = true;
        let primary = Replica::start(config);
        primary.wait_for_connections(2);
        let (client, _) = cluster.connect_client(&primary, primary.get_address());
        Self { primary, backup, client, _cluster: cluster }
    }

    /// Sends a request to the primary, and returns the parts and the body that it delivers.
    fn receive_request(&self, number: u32) -> (Vec<Message>, Body) {
        self.client.transport.send_to_replica(ReplicaId(0), create_request(number, REQUEST_SIZE));
        let mut parts = Vec::new();
        loop {
            for message in self.primary.receive_messages(1) {
                match message.payload {
                    Payload::Request(_, body) => return (parts, body),
                    _ => parts.push(message),
                }
            }
        }
    }

    fn send_to_backup(&self, messages: impl IntoIterator<Item = Message>) {
        for message in messages {
            self.primary.transport.send_to_replica(ReplicaId(1), message);
        }
    }

    /// Sends `bodies` in one `Prepare`, checks that the backup gets them, and returns in how many.
    fn replicate_bodies(&self, bodies: &[Body]) -> usize {
        let prepare = create_chain(bodies);
        self.send_to_backup([prepare.clone()]);
        let mut received = Vec::new();
        while received.iter().flat_map(get_entries).count() < bodies.len() {
            received.extend(self.backup.receive_messages(1));
        }
        assert!(received.iter().flat_map(get_entries).eq(get_entries(&prepare)));
        received.len()
    }
}

fn create_chain(bodies: &[Body]) -> Message {
    let (mut head, (epoch, view, timestamp)) = (LogHead::default(), Default::default());
    let create_entry = |body: &Body| {
        let content = EntryContent::new(EntryKind::Request, body.clone());
        let entry = Entry::new(&head, epoch, view, timestamp, content);
        head = entry.get_header().to_head();
        entry
    };
    let entries = EntryRange::new(bodies.iter().map(create_entry).collect()).unwrap();
    let payload = Payload::Prepare(Prepare { commit: OpNumber(0), transfer_id: 0 }, entries);
    Message { payload, ..create_prepare_ok(1) }
}

fn get_entries(message: &Message) -> &[Entry] {
    let Payload::Prepare(_, entries) = &message.payload else { panic!("{message:?}") };
    entries
}

#[test]
fn interleaved_parts_are_joined_to_their_entries() {
    let replicas = Replicas::start();
    let [(mut first_parts, first), (second_parts, second)] =
        [1, 2].map(|number| replicas.receive_request(number));
    assert!(first_parts.len() >= 2);
    let last_part = first_parts.pop();
    replicas.send_to_backup(first_parts.into_iter().chain(second_parts).chain(last_part));
    let small = Body::new(vec![1, 2, 3]);
    // Each forwarded entry travels alone, which shows that its body was not sent again.
    assert_eq!(replicas.replicate_bodies(&[small.clone(), second, first, small]), 4);
}

#[test]
fn entry_is_sent_whole_if_a_part_is_missing_or_evicted() {
    let replicas = Replicas::start();
    let (parts, body) = replicas.receive_request(0);
    let bodies = [Body::new(vec![1]), body];
    for missing_index in [0, 1, parts.len() - 1] {
        let mut parts = parts.clone();
        parts.remove(missing_index);
        replicas.send_to_backup(parts);
        assert_eq!(replicas.replicate_bodies(&bodies), 1);
    }
    let (parts, body) = replicas.receive_request(1);
    replicas.send_to_backup(parts);
    (2..20).for_each(|number| replicas.send_to_backup(replicas.receive_request(number).0));
    assert_eq!(replicas.replicate_bodies(&[Body::new(vec![1]), body]), 1);
}

#[test]
fn entry_with_a_wrong_part_is_rejected() {
    let replicas = Replicas::start();
    let (mut parts, body) = replicas.receive_request(1);
    let Payload::RequestPart(_, bytes) = &mut parts[0].payload else { panic!("{parts:?}") };
    *bytes = Body::new(vec![0; bytes.get_bytes().len()]);
    replicas.send_to_backup(parts.into_iter().chain([create_chain(&[body])]));
    wait_until(|| replicas.backup.transport.get_statistics().rejected_message_count == 1);
    assert!(
        !(replicas.backup.events.try_iter())
            .any(|event| matches!(event, vsrlog_transport::ReplicaEvent::ReplicaMessages(..)))
    );
}
