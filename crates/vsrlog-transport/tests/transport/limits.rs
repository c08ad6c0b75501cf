//! Queues are bounded, and one full queue does not block another.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quinn_proto::{Dir, Side, StreamId};
use vsrlog_format::message::{HEADER_SIZE, Message, Payload, StatusQuery, TrafficClass};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_transport::{ClientEvent, MessageBatch, ReplicaEvent};

use crate::raw_client::*;
use crate::relay::{Conditions, Relay};
use crate::support::*;

const MIB: usize = 1 << 20;

fn receive_batch(replica: &Replica) -> MessageBatch {
    replica.wait_for_event(|event| match event {
        ReplicaEvent::ReplicaMessages(_, batch) | ReplicaEvent::ClientMessages(_, batch) => {
            Some(batch)
        }
        _ => None,
    })
}

fn start_with_one_client_thread(cluster: &Cluster) -> Replica {
    let mut config = cluster.configure_replica(0, &[]);
    config.client_thread_count = 1;
    Replica::start(config)
}

#[test]
fn full_traffic_classes_drop_the_excess_and_do_not_block_control() {
    let cluster = Cluster::new();
    let receiver = cluster.start_replica(1, &[]);
    let sender = cluster.start_replica(0, &[receiver.get_address()]);
    sender.wait_for_connections(2);
    let send = |message| sender.transport.send_to_replica(ReplicaId(1), message);
    let get_dropped_count = || sender.transport.get_statistics().dropped_message_count;

    // Nothing is taken from `receiver.events`, so it stops reading.
    // The counts are totals, because one traffic class may still be dropping when the next one starts.
    for (traffic_class, min_count, max_count) in
        [(TrafficClass::Replication, 100, 200), (TrafficClass::Bulk, 300, 450)]
    {
        let message = create_prepare(traffic_class, 0, MIB);
        (0..300).for_each(|number| send(Message { view: View(number), ..message.clone() }));
        // The receiver's limit, the stream's window and the sender's limit total below 200 MiB.
        wait_until(|| get_dropped_count() >= min_count);
        assert!(get_dropped_count() <= max_count);
    }
    send(create_prepare_ok(7));
    let (mut batches, mut views, mut bulk_views) = (Vec::new(), Vec::new(), Vec::new());
    let mut has_control = false;
    let mut record_messages = |batch: &mut MessageBatch| {
        let messages: Vec<_> = batch.collect();
        for (traffic_class, views) in
            [(TrafficClass::Replication, &mut views), (TrafficClass::Bulk, &mut bulk_views)]
        {
            let class_messages = messages
                .iter()
                .filter(|message| message.payload.get_traffic_class() == traffic_class);
            views.extend(class_messages.map(|message| message.view.0));
        }
        let has_control =
            messages.iter().any(|message| matches!(message.payload, Payload::PrepareOk(_)));
        (has_control, views.len(), bulk_views.len())
    };
    while !has_control {
        let mut batch = receive_batch(&receiver);
        let replicated_count;
        (has_control, replicated_count, _) = record_messages(&mut batch);
        assert!(replicated_count <= 65, "{replicated_count} MiB are delivered and not dropped");
        batches.push(batch);
    }

    // Each traffic class has kept the start of its burst.
    drop(batches);
    while !matches!(record_messages(&mut receive_batch(&receiver)), (_, 100.., 50..)) {}
    assert!(views[..100].iter().copied().eq(0..100));
    assert!(bulk_views[..50].iter().copied().eq(0..50));
}

#[test]
fn messages_to_absent_peers_are_dropped() {
    let replica = Cluster::new().start_replica(1, &[]);
    for id in [0, 1, 2, 255] {
        replica.transport.send_to_replica(ReplicaId(id), create_prepare_ok(1));
        replica.transport.send_to_replica(ReplicaId(id), create_prepare(TrafficClass::Bulk, 1, 1));
    }
    replica.transport.send_to_client(Default::default(), create_reply(1, 1));
    wait_until(|| replica.transport.get_statistics().dropped_message_count == 9);
}

#[test]
fn client_that_does_not_read_is_disconnected_and_others_are_served() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (_slow_client, slow_address) = cluster.connect_client(&replica, replica.get_address());
    let (client, address) = cluster.connect_client(&replica, replica.get_address());
    let reply = create_reply(1, MIB);
    for _ in 0..100 {
        replica.transport.send_to_client(slow_address.connection, reply.clone());
        replica.transport.send_to_client(address.connection, reply.clone());
        assert_eq!(client.receive_messages(1), std::slice::from_ref(&reply));
    }
    let disconnected = replica.wait_for_event(|event| match event {
        ReplicaEvent::ClientDisconnected(connection) => Some(connection),
        _ => None,
    });
    assert_eq!(disconnected, slow_address.connection);
    assert_eq!(replica.transport.get_statistics().slow_client_count, 1);
}

#[test]
fn client_that_reads_keeps_its_connection_and_queue_when_replies_overflow() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, address) = cluster.connect_client(&replica, replica.get_address());
    let reply = create_reply(1, MIB);
    (0..100).for_each(|_| replica.transport.send_to_client(address.connection, reply.clone()));
    wait_until(|| replica.transport.get_statistics().dropped_message_count > 0);
    for _ in 0..64 {
        assert!(client.receive_messages(1) == [reply.clone()]);
    }
    assert_eq!(replica.transport.get_statistics().slow_client_count, 0);
}

/// Overflows the queue of replies behind a link of `bytes_per_second`, with `response_count` answers of 1 MiB
/// queued too, and receives replies for at least 12 s, which is over two periods of the overflow timer.
fn check_overflow_on_slow_link(bytes_per_second: usize, response_count: u32) {
    const REPLY_BYTES: usize = 40_000;
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let bottleneck = Some((bytes_per_second as f64, Duration::from_millis(500)));
    let relay =
        Relay::start(replica.get_address(), Conditions { bottleneck, ..Default::default() });
    let (client, address) = cluster.connect_client(&replica, relay.address);
    let send = |message| replica.transport.send_to_client(address.connection, message);
    let reply = create_reply(1, REPLY_BYTES);
    (0..2000).for_each(|_| send(reply.clone()));
    (0..response_count).for_each(|number| send(create_response(number, MIB)));
    wait_until(|| replica.transport.get_statistics().dropped_message_count > 0);

    let mut reply_count = 0;
    while reply_count < 12 * bytes_per_second / REPLY_BYTES {
        reply_count += client.wait_for_event(|event| match event {
            ClientEvent::Messages(_, batch) => {
                Some(batch.filter(|message| *message == reply).count())
            }
            ClientEvent::Disconnected(_, error) => panic!("the client was disconnected: {error}"),
            _ => None,
        });
        assert_eq!(replica.transport.get_statistics().slow_client_count, 0);
    }
}

#[test]
fn client_on_a_slow_link_keeps_its_connection_when_replies_overflow() {
    check_overflow_on_slow_link(60_000, 0);
}

#[test]
fn client_whose_answers_wait_for_replies_keeps_its_connection_when_replies_overflow() {
    check_overflow_on_slow_link(2_000_000, 8);
}

#[test]
fn unread_answers_keep_their_guards_and_delay_no_reply_on_their_connection() {
    const RESPONSE_COUNT: u32 = 40;
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, address) = cluster.connect_client(&replica, replica.get_address());
    let guard = std::sync::Arc::new(());
    let count_guards = || std::sync::Arc::strong_count(&guard) - 1;
    let responses: Vec<_> =
        (0..RESPONSE_COUNT).map(|number| create_response(number, MIB)).collect();
    for response in responses.iter().cloned() {
        let pending = &mut Default::default();
        replica.transport.queue_response(address.connection, response, guard.clone(), pending);
    }
    wait_until(|| count_guards() < RESPONSE_COUNT as usize);
    replica.transport.send_to_client(address.connection, create_reply(1, 10));

    // The batches of answers are kept, so the client stops reading their stream.
    let mut batches = Vec::new();
    loop {
        let mut batch = client.wait_for_event(|event| match event {
            ClientEvent::Messages(_, batch) => Some(batch),
            _ => None,
        });
        let messages: Vec<_> = batch.by_ref().collect();
        if messages == [create_reply(1, 10)] {
            break;
        }
        batches.push((batch, messages));
    }
    assert!(count_guards() >= 30, "only {} answers are still queued", count_guards());
    let mut received: Vec<_> = batches.into_iter().flat_map(|(_, messages)| messages).collect();
    received.extend(client.receive_messages(responses.len() - received.len()));
    assert!(received == responses);
    wait_until(|| count_guards() == 0);
}

#[test]
fn flooding_client_is_limited_to_its_share() {
    let cluster = Cluster::new();
    let replica = start_with_one_client_thread(&cluster);
    let (flooder, _) = cluster.connect_client(&replica, replica.get_address());
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    let request = create_request(1, MIB);
    (0..100).for_each(|_| flooder.transport.send_to_replica(ReplicaId(0), request.clone()));
    let mut batches = Vec::new();
    while batches.iter().map(MessageBatch::len).sum::<usize>() < 4 {
        batches.push(receive_batch(&replica));
    }
    for number in 2..50 {
        client.transport.send_to_replica(ReplicaId(0), create_request(number, 10));
        assert_eq!(replica.receive_messages(1), [create_request(number, 10)]);
    }
    drop(batches);
    assert_eq!(replica.receive_messages(96).len(), 96);
}

#[test]
fn flood_of_small_messages_is_limited_by_their_count() {
    let request = create_request(1, 1);
    let payload = Payload::RequestStatus(StatusQuery { query_id: 1 });
    check_flood_limit(&Message { payload, ..request.clone() }, 512);
    check_flood_limit(&request, 8192);
}

fn check_flood_limit(message: &Message, max_count: usize) {
    let cluster = Cluster::new();
    let replica = start_with_one_client_thread(&cluster);
    let (flooder, _) = cluster.connect_client(&replica, replica.get_address());
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    (0..10_000).for_each(|_| flooder.transport.send_to_replica(ReplicaId(0), message.clone()));
    let mut batches = Vec::new();
    while batches.iter().map(MessageBatch::len).sum::<usize>() < max_count {
        batches.push(receive_batch(&replica));
    }
    for number in 2..50 {
        client.transport.send_to_replica(ReplicaId(0), create_request(number, 10));
        assert_eq!(replica.receive_messages(1), [create_request(number, 10)]);
    }
    let remaining_count = 10_000 - batches.into_iter().flatten().count();
    assert_eq!(replica.receive_messages(remaining_count).len(), remaining_count);
}

#[test]
fn stalled_bodies_are_bounded_and_block_other_clients_only_until_they_are_rejected() {
    let cluster = Cluster::new();
    let replica = start_with_one_client_thread(&cluster);
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    let marker = create_request(0, 1).encode(cluster.id);
    let header = &create_request(1, 8 * MIB).encode(cluster.id)[..HEADER_SIZE];
    let run_stalled_client = || {
        let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
        let stream = client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &marker, header]);
        client.wait_until_stopped(stream);
    };
    let get_rejected_count = || replica.transport.get_statistics().rejected_message_count;
    std::thread::scope(|scope| {
        // Their headers claim the whole budget of 128 MiB. A marker shares a packet with each.
        (0..16).for_each(|_| drop(scope.spawn(run_stalled_client)));
        replica.receive_messages(16);
        for request in [create_request(2, 1000), create_request(3, MIB)] {
            client.transport.send_to_replica(ReplicaId(0), request.clone());
            assert_eq!(replica.receive_messages(1), [request]);
        }
        assert!(get_rejected_count() > 0, "a large body was allocated beyond the budget");
    });
    assert_eq!(get_rejected_count(), 16);
}

#[test]
fn waiting_bodies_of_silent_clients_are_not_allocated() {
    const CLIENT_COUNT: usize = 64;
    let cluster = Cluster::new();
    let replica = start_with_one_client_thread(&cluster);
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    let marker = create_request(0, 1).encode(cluster.id);
    let header = &create_request(1, 8 * MIB).encode(cluster.id)[..HEADER_SIZE];
    let is_killed = AtomicBool::new(false);
    let run_killed_client = || {
        let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
        client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], &marker, header]);
        client.run_until(|_| is_killed.load(Ordering::Relaxed));
    };
    std::thread::scope(|scope| {
        (0..CLIENT_COUNT).for_each(|_| drop(scope.spawn(run_killed_client)));
        replica.receive_messages(CLIENT_COUNT);
        is_killed.store(true, Ordering::Relaxed);
    });
    let get_rejected_count = || replica.transport.get_statistics().rejected_message_count;
    let (initial_count, request) = (get_rejected_count(), create_request(2, MIB));
    client.transport.send_to_replica(ReplicaId(0), request.clone());
    assert!(replica.receive_messages(1) == [request]);
    // The budget holds 16 bodies, and can change its holders once before the silence is evident.
    let stalled_count = get_rejected_count() - initial_count;
    assert!(stalled_count <= 32, "{stalled_count} bodies of silent clients were allocated");
}

#[test]
fn client_among_many_has_a_small_window_that_a_large_body_extends() {
    let cluster = Cluster::new();
    let replica = start_with_one_client_thread(&cluster);
    let config = cluster.configure_client(&[replica.get_address()]);
    let _idle_clients: Vec<_> = (0..511).map(|_| cluster.start_client(config.clone())).collect();
    replica.wait_for_connections(511);
    // The replica reads no more of the hello's stream, so what fits into it is the window.
    let fill_window = |first_bytes: &[u8], min_size| {
        let mut client = RawClient::connect(&cluster, replica.get_address(), CLIENT_ROUTE);
        client.send_stream(Dir::Uni, &[&[FROM_CLIENT_STREAM], first_bytes]);
        let (stream, mut size) = (StreamId::new(Side::Client, Dir::Bi, 0), 0);
        wait_until(|| {
            client.run_until(|_| true);
            size += client.connection.send_stream(stream).write(&vec![0; 2 * MIB]).unwrap_or(0);
            size >= min_size
        });
        size
    };
    assert!(fill_window(&[], MIB / 4) <= MIB / 2);
    let header = &create_request(1, MIB).encode(cluster.id)[..HEADER_SIZE];
    assert!(fill_window(header, MIB - 1024) <= MIB);
}

#[test]
fn small_body_owns_an_allocation_of_its_own_size() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (client, _) = cluster.connect_client(&replica, replica.get_address());
    (0..1000).for_each(|index| {
        client.transport.send_to_replica(ReplicaId(0), create_request(index, 64))
    });
    for message in replica.receive_messages(1000) {
        let Payload::Request(_, body) = message.payload else { panic!("expected a request") };
        let bytes = body.get_bytes().clone();
        drop(body);
        assert_eq!(bytes.try_into_mut().expect("nothing shares the body").capacity(), 64);
    }
}

#[test]
fn client_that_reads_no_answer_is_disconnected_and_its_guards_are_dropped() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica(0, &[]);
    let (_client, address) = cluster.connect_client(&replica, replica.get_address());
    let guard = std::sync::Arc::new(());
    for number in 0..20 {
        let (response, pending) = (create_response(number, MIB), &mut Default::default());
        replica.transport.queue_response(address.connection, response, guard.clone(), pending);
    }
    wait_until(|| std::sync::Arc::strong_count(&guard) == 1);
    assert_eq!(replica.transport.get_statistics().slow_client_count, 1);
}

#[test]
fn answer_keeps_its_guard_until_it_is_acknowledged() {
    let cluster = Cluster::new();
    let replica = start_with_one_client_thread(&cluster);
    let healthy = Conditions { delay: Default::default(), loss_probability: 0.0, bottleneck: None };
    let relay = Relay::start(replica.get_address(), healthy);
    let (client, address) = cluster.connect_client(&replica, relay.address);
    let (other_client, other_address) = cluster.connect_client(&replica, replica.get_address());
    let (guard, response) = (std::sync::Arc::new(()), create_response(1, 40_000));

    relay.set_conditions(Conditions { loss_probability: 1.0, ..healthy });
    let transport = &replica.transport;
    transport.queue_response(
        address.connection,
        response.clone(),
        guard.clone(),
        &mut Default::default(),
    );
    // Connections take turns, so the first answer is in its stream when this one arrives.
    transport.send_to_client(other_address.connection, create_response(2, MIB));
    other_client.receive_messages(1);
    assert_eq!(std::sync::Arc::strong_count(&guard), 2);

    relay.set_conditions(healthy);
    assert!(client.receive_messages(1) == [response]);
    wait_until(|| std::sync::Arc::strong_count(&guard) == 1);
}
