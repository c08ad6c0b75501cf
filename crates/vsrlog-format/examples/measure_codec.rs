//! Measures how fast one core decodes and verifies full batches, and then checks that none is accepted
//! among 100 GB of damaged ones.
//!
//! `cargo run --release -p vsrlog-core --example measure_codec`

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::message::{CLIENT, Message, Payload, Prepare, Request};
use vsrlog_format::types::ClusterId;

const CLUSTER: ClusterId = ClusterId([7; 16]);
/// 8,000 transfers of 64 bytes.
const BATCH_BYTES: usize = 512_000;
/// Together these batches exceed any processor cache.
const UNCACHED_BATCH_COUNT: usize = 2000;
const CACHE_LINE_BYTES: usize = 64;
const PACKET_BYTES: usize = 1400;
const RUN_TIME: Duration = Duration::from_millis(500);
const DAMAGED_BYTES: usize = 100_000_000_000;

fn main() {
    let mut random = Rng::with_seed(1);
    let kinds =
        [("Request", 0), ("Prepare of one batch", 1), ("Prepare of 3,200 small requests", 3200)];
    for (name, entry_count) in kinds {
        let messages: Vec<_> =
            (0..UNCACHED_BATCH_COUNT).map(|_| create_message(&mut random, entry_count)).collect();
        println!("{name}, in GB/s:");
        let (decode_rate, total_rate) = measure_receive_rates(&messages[0]);
        println!("  as received: {decode_rate:.1}, or {total_rate:.1} with the copy from packets");
        println!("  from memory: {:.1}", measure_rate(&messages, decode_message));
        println!("  reading that memory alone: {:.1}", measure_rate(&messages, read_message));
    }
    let messages =
        [0, 0, 1, 1, 4, 50, 200].map(|entry_count| create_message(&mut random, entry_count));
    check_damage(&mut random, &messages);
}

/// Returns a `Prepare` with `entry_count` entries, or a `Request` if that is zero. Small entries are
/// packed.
fn create_message(random: &mut Rng, entry_count: usize) -> Bytes {
    let mut create_body = |size| {
        let mut bytes = vec![0; size];
        random.fill(&mut bytes);
        Body::new(bytes)
    };
    let payload = if entry_count == 0 {
        let (session, number, acknowledged) = Default::default();
        Payload::Request(Request::new(session, number, acknowledged), create_body(BATCH_BYTES))
    } else {
        let body_size = BATCH_BYTES.div_ceil(entry_count) - vsrlog_format::entry::ENTRY_HEADER_SIZE;
        let mut head = LogHead::default();
        let entries = (0..entry_count).map(|_| {
            let content = EntryContent::new(EntryKind::Request, create_body(body_size));
            let entry = Entry::new(&head, head.epoch, head.view, head.timestamp, content);
            head = entry.get_header().to_head();
            entry
        });
        let entries = EntryRange::new(entries.collect()).expect("the entries form a chain");
        Payload::Prepare(Prepare::new(Default::default(), 0), entries)
    };
    let (epoch, view) = Default::default();
    Message { epoch, view, sender: CLIENT, receiver: CLIENT, payload }.encode(CLUSTER)
}

fn decode_message(bytes: &Bytes) {
    black_box(Message::decode(bytes.clone(), CLUSTER).expect("the message is intact"));
}

/// Loads one byte of each cache line, which is the least that any checksum has to do.
fn read_message(bytes: &Bytes) {
    black_box(bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
}

/// Returns the GB/s at which `process` passes over `messages`.
fn measure_rate(messages: &[Bytes], process: fn(&Bytes)) -> f64 {
    let (start, mut total_bytes) = (Instant::now(), 0);
    for bytes in messages.iter().cycle().take_while(|_| start.elapsed() < RUN_TIME) {
        process(bytes);
        total_bytes += bytes.len();
    }
    total_bytes as f64 / start.elapsed().as_nanos() as f64
}

/// Does what the transport does: copies each decrypted packet into a body that is mapped but in no
/// cache, and then decodes that. Returns the GB/s of the decoding alone, and with the copy.
fn measure_receive_rates(message: &[u8]) -> (f64, f64) {
    let buffers = vec![message.to_vec(); UNCACHED_BATCH_COUNT];
    let mut retained = Vec::with_capacity(buffers.len());
    let (start, mut decode_time) = (Instant::now(), Duration::ZERO);
    for mut buffer in buffers {
        buffer.clear();
        message.chunks(PACKET_BYTES).for_each(|packet| buffer.extend_from_slice(packet));
        let (bytes, copied_at) = (Bytes::from(buffer), Instant::now());
        decode_message(&bytes);
        decode_time += copied_at.elapsed();
        retained.push(bytes);
    }
    let compute_rate =
        |time: Duration| (retained.len() * message.len()) as f64 / time.as_nanos() as f64;
    (compute_rate(decode_time), compute_rate(start.elapsed()))
}

fn check_damage(random: &mut Rng, messages: &[Bytes]) {
    let (mut total_bytes, mut message_count) = (0, 0);
    while total_bytes < DAMAGED_BYTES {
        let [original, other] = [(); 2].map(|()| &messages[random.usize(..messages.len())]);
        let damaged = Bytes::from(damage_message(random, original, other));
        if !messages.contains(&damaged) {
            total_bytes += damaged.len();
            message_count += 1;
            let result = Message::decode(damaged, CLUSTER);
            assert!(result.is_err(), "damaged message {message_count} was accepted");
        }
    }
    println!("rejected all {message_count} damaged messages, {} GB", total_bytes / 1_000_000_000);
}

fn damage_message(random: &mut Rng, original: &[u8], other: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    // The headers are a tiny part of the bytes, and get a quarter of the damage.
    let offset_limit = if random.u8(..4) == 0 { 256 } else { original.len().min(other.len()) };
    let start = random.usize(..offset_limit);
    let end = bytes.len().min(start + (1 << random.usize(..14)));
    match random.u8(..6) {
        0 => bytes[start] ^= 1 << random.u8(..8),
        1 => random.fill(&mut bytes[start..end]),
        2 => bytes[start..end].fill(0),
        3 => bytes[start..end].rotate_left((end - start) / 2),
        4 => bytes.truncate(start),
        _ => bytes = [&original[..start], &other[start..]].concat(),
    }
    bytes
}
