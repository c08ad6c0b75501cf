//! Messages. The offsets are those of `docs/wire-format.md`.

use bytes::Bytes;
use vsrlog_core::entry::{Body, Entry, EntryContent, EntryKind, LogHead};
use vsrlog_core::message::{HEADER_SIZE, Message, PROTOCOL_VERSION};
use vsrlog_core::types::{Checksum, ClusterId};
use zerocopy::IntoBytes;

use crate::input::{CHECKSUM_SIZE, Input, seal_bytes, seal_entries, write_bytes};
use crate::limit_allocation;

const CLUSTER: ClusterId = ClusterId([7; 16]);
const CLUSTER_OFFSET: usize = 32;
const BODY_SIZE_OFFSET: usize = 48;
const VERSION_OFFSET: usize = 60;
const COMMAND_OFFSET: usize = 62;

/// Decodes a message of any command. One that is accepted must be its own only encoding.
pub fn check_message(input: &[u8]) -> bool {
    let bytes = Bytes::from(build_message(&mut Input(input)));
    limit_allocation(4096 + 8 * bytes.len(), || {
        let Ok(message) = Message::decode(bytes.clone(), CLUSTER) else { return false };
        assert_eq!(message.encode(CLUSTER), bytes, "{message:?}");
        assert!(message.estimate_size() <= bytes.len());
        true
    })
}

fn build_message(input: &mut Input<'_>) -> Vec<u8> {
    let mut bytes = vec![0; HEADER_SIZE];
    bytes[COMMAND_OFFSET] = input.take_byte();
    let (entry_count, patch_count) = (input.take_index(4), input.take_index(8));
    let mut patches = Input(input.take_bytes(12 * patch_count));
    let mut head = LogHead::default();
    for _ in 0..entry_count {
        let content = EntryContent::new(EntryKind::Request, Body::new(input.take_slice().to_vec()));
        let entry = Entry::new(&head, head.epoch, head.view, head.timestamp, content);
        bytes.extend([entry.get_header().as_bytes(), entry.get_body()].concat());
        head = entry.get_header().to_head();
    }
    if entry_count == 0 {
        bytes.extend(input.0);
    }
    let body_size = (bytes.len() - HEADER_SIZE) as u32;
    write_bytes(&mut bytes, CLUSTER_OFFSET, &CLUSTER.0);
    write_bytes(&mut bytes, BODY_SIZE_OFFSET, &body_size.to_le_bytes());
    write_bytes(&mut bytes, VERSION_OFFSET, &PROTOCOL_VERSION.to_le_bytes());
    (0..patch_count).for_each(|_| patches.patch_bytes(&mut bytes));

    let (header, body) = bytes.split_at_mut(HEADER_SIZE);
    let chain_checksum = if entry_count > 0 { seal_entries(body) } else { None };
    write_bytes(header, CHECKSUM_SIZE, &chain_checksum.unwrap_or(Checksum::compute(body).0));
    seal_bytes(header);
    bytes
}
