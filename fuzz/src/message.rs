//! Messages. The offsets are those of `vsrlog_format::message::Header`.

use bytes::Bytes;
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::message::{CLIENT, HEADER_SIZE, Message, PROTOCOL_VERSION, Payload, Prepare};
use vsrlog_format::types::Checksum;
use zerocopy::IntoBytes;

use crate::host::CLUSTER;
use crate::input::{CHECKSUM_SIZE, Input, seal_bytes, seal_entries, write_bytes};
use crate::limit_allocation;

const CLUSTER_OFFSET: usize = 32;
const BODY_SIZE_OFFSET: usize = 48;
const EPOCH_OFFSET: usize = 52;
const VERSION_OFFSET: usize = 60;
const COMMAND_OFFSET: usize = 62;
const PREPARE_COMMAND: u8 = 2;
const ENTRIES_COMMAND: u8 = 134;
const PACKED_PREPARE_COMMAND: u8 = 26;

/// A packed entry takes as few as 6 bytes, and a decoded one 128, in a vector that grows and is copied.
fn compute_allocation_limit(message: &[u8]) -> usize {
    4096 + message.len() * if message[COMMAND_OFFSET] == PACKED_PREPARE_COMMAND { 100 } else { 8 }
}

/// Decodes a message of any command. One that is accepted must be its own only encoding, except
/// that small entries are packed when they are encoded again.
pub fn check_message(input: &[u8]) -> bool {
    let bytes = Bytes::from(build_message(&mut Input(input)));
    limit_allocation(compute_allocation_limit(&bytes), || {
        let Ok(message) = Message::decode(bytes.clone(), CLUSTER) else { return false };
        let encoded = message.encode(CLUSTER);
        if encoded[COMMAND_OFFSET] == PACKED_PREPARE_COMMAND {
            assert_eq!(Message::decode(encoded, CLUSTER).as_ref(), Ok(&message));
        } else {
            assert_eq!(encoded, bytes, "{message:?}");
        }
        assert!(message.estimate_size() <= bytes.len());
        true
    })
}

/// Decodes a `Prepare` whose packed entries are patched. They are unpacked before any checksum is
/// compared, so no sealing is needed. If it is accepted, it must have the original entries.
pub fn check_packed_entries(input: &[u8]) -> bool {
    let mut input = Input(input);
    let (entry_count, patch_count) = (1 + input.take_index(4), input.take_index(8));
    let mut patches = Input(input.take_bytes(12 * patch_count));
    let entries = EntryRange::new(build_entries(&mut input, entry_count)).unwrap();
    let (epoch, view, commit) = Default::default();
    let payload = Payload::Prepare(Prepare::new(commit, 0), entries);
    let original = Message { epoch, view, sender: CLIENT, receiver: CLIENT, payload };
    let mut bytes = [&original.encode(CLUSTER), input.0].concat();
    assert_eq!(bytes[COMMAND_OFFSET], PACKED_PREPARE_COMMAND);
    (0..patch_count).for_each(|_| patches.patch_bytes(&mut bytes[HEADER_SIZE..]));
    write_body_size(&mut bytes);
    seal_bytes(&mut bytes[..HEADER_SIZE]);
    limit_allocation(compute_allocation_limit(&bytes), || {
        Message::decode(bytes.into(), CLUSTER)
            .inspect(|message| assert_eq!(*message, original))
            .is_ok()
    })
}

fn build_entries(input: &mut Input<'_>, count: usize) -> Vec<Entry> {
    let mut head = LogHead::default();
    let build_entry = |_| {
        let content = EntryContent::new(EntryKind::Request, Body::new(input.take_slice().to_vec()));
        let entry = Entry::new(&head, head.epoch, head.view, head.timestamp, content);
        head = entry.get_header().to_head();
        entry
    };
    (0..count).map(build_entry).collect()
}

fn write_body_size(message: &mut [u8]) {
    let body_size = (message.len() - HEADER_SIZE) as u32;
    write_bytes(message, BODY_SIZE_OFFSET, &body_size.to_le_bytes());
}

fn build_message(input: &mut Input<'_>) -> Vec<u8> {
    let mut bytes = vec![0; HEADER_SIZE];
    bytes[COMMAND_OFFSET] = input.take_byte();
    let (entry_count, patch_count) = (input.take_index(4), input.take_index(8));
    let mut patches = Input(input.take_bytes(12 * patch_count));
    for entry in build_entries(input, entry_count) {
        bytes.extend([entry.get_header().as_bytes(), entry.get_body()].concat());
    }
    if entry_count == 0 {
        bytes.extend(input.0);
    }
    write_bytes(&mut bytes, CLUSTER_OFFSET, &CLUSTER.0);
    write_body_size(&mut bytes);
    write_bytes(&mut bytes, VERSION_OFFSET, &PROTOCOL_VERSION.to_le_bytes());
    (0..patch_count).for_each(|_| patches.patch_bytes(&mut bytes));
    seal_message(&mut bytes, entry_count > 0);
    bytes
}

fn seal_message(bytes: &mut [u8], has_entries: bool) {
    let (header, body) = bytes.split_at_mut(HEADER_SIZE);
    let chain_checksum = if has_entries { seal_entries(body) } else { None };
    write_bytes(header, CHECKSUM_SIZE, &chain_checksum.unwrap_or(Checksum::compute(body).0));
    seal_bytes(header);
}

pub(crate) fn get_command(message: &[u8]) -> u8 {
    message[COMMAND_OFFSET]
}

/// Encodes `message` with whole entry headers, so that a patch can reach each of their fields.
pub(crate) fn encode_unpacked(message: &Message) -> Vec<u8> {
    let mut bytes = message.encode(CLUSTER).to_vec();
    if let Payload::Prepare(_, entries) = &message.payload {
        bytes.splice(HEADER_SIZE.., entries.encode());
        bytes[COMMAND_OFFSET] = PREPARE_COMMAND;
        write_body_size(&mut bytes);
        seal_bytes(&mut bytes[..HEADER_SIZE]);
    }
    bytes
}

/// Changes one integer of `message` after the cluster id, and recomputes the checksums. Zeros at its end
/// are mostly padding, and are left out.
pub(crate) fn patch_message(message: &mut [u8], input: &mut Input<'_>) {
    let used_size = message.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 16;
    let word_count = (used_size.min(message.len()) - EPOCH_OFFSET) / 4;
    let word = &mut message[EPOCH_OFFSET + 4 * input.take_mixed_index(word_count)..];
    let (mode, amount) = (input.take_byte(), input.take_byte());
    let size = word.len().min(if mode & 1 == 0 { 4 } else { 8 });
    let mut bytes = [0; 8];
    bytes[..size].copy_from_slice(&word[..size]);
    let (value, amount) = (u64::from_le_bytes(bytes), u64::from(amount));
    let value = match input.take_byte() % 6 {
        0 => value.wrapping_add(amount + 1),
        1 => value.wrapping_sub(amount + 1),
        2 => amount,
        3 => u64::MAX - amount,
        4 => value ^ (1 << (amount % 64)),
        _ => value.wrapping_add((amount + 1) << (8 * (mode / 2 % 8))),
    };
    word[..size].copy_from_slice(&value.to_le_bytes()[..size]);
    seal_message(message, matches!(get_command(message), PREPARE_COMMAND | ENTRIES_COMMAND));
}
