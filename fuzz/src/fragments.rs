//! The reassembly of QUIC packets from datagrams, which no peer has authenticated.

use std::net::SocketAddr;

use vsrlog_transport::fragments::{
    MAX_FRAGMENTED_SIZE, MAX_PARTIAL_PACKET_COUNT, Reassembler, append_coded_datagrams,
    append_datagrams, compute_tables,
};

use crate::input::Input;
use crate::limit_allocation;

/// The recovery shards add less than half to a packet, and the decoder needs a few packets' worth.
const MAX_ALLOCATED_BYTES: usize =
    (MAX_PARTIAL_PACKET_COUNT + 4) * MAX_FRAGMENTED_SIZE as usize * 3 / 2;
/// The part of a datagram that patches change. It includes the header of a fragment.
const PATCHED_PREFIX_SIZE: usize = 20;

/// Reorders, duplicates, drops, truncates and patches the datagrams of some packets. Every packet
/// whose datagrams all arrive must be reassembled, unless one was patched. Returns whether all were.
pub fn check_fragments(input: &[u8]) -> bool {
    compute_tables();
    let input = &mut Input(input);
    let packets: Vec<Vec<u8>> =
        (0..=input.take_index(4)).map(|id| build_packet(input, id as u8)).collect();
    let mut datagrams: Vec<(usize, Vec<u8>)> = Vec::new();
    for (id, packet) in packets.iter().enumerate() {
        let (datagram_size, mut bytes) =
            ([1200, 1452, 1472, 8952][input.take_index(4)], Vec::new());
        let datagram_size = if id % 2 == 1 && packet.len() > datagram_size {
            append_coded_datagrams(packet, datagram_size, &mut bytes)
        } else {
            append_datagrams(packet, datagram_size, &mut bytes);
            datagram_size
        };
        datagrams.extend(bytes.chunks(datagram_size).map(|datagram| (id, datagram.to_vec())));
    }
    let (mut is_patched, mut is_lost) = (false, vec![false; packets.len()]);
    for _ in 0..input.take_index(16) {
        let (index, other_index) =
            (input.take_index(datagrams.len()), input.take_index(datagrams.len()));
        match input.take_index(6) {
            0 | 1 => datagrams.swap(index, other_index),
            2 => datagrams.insert(other_index, datagrams[index].clone()),
            3 if datagrams.len() > 1 => is_lost[datagrams.remove(index).0] = true,
            kind => {
                let datagram = &mut datagrams[index].1;
                let remainder = datagram.split_off(datagram.len().min(PATCHED_PREFIX_SIZE));
                input.patch_bytes(datagram);
                datagram.extend(&remainder[..if kind == 4 { remainder.len() } else { 0 }]);
                is_patched = true;
            }
        }
    }
    let (source_count, mut is_delivered) =
        (1 + input.take_index(3) / 2 * 40, vec![false; packets.len()]);
    limit_allocation(MAX_ALLOCATED_BYTES, || {
        let mut reassembler = Reassembler::default();
        for (id, datagram) in &datagrams {
            for port in 0..source_count {
                let source = SocketAddr::from(([127, 0, 0, 1], port as u16));
                let Some(packet) = reassembler.push_datagram(source, datagram) else { continue };
                let packet = packet.bytes;
                assert!(is_patched || packet == packets[*id], "packet {id} has changed");
                is_delivered[*id] |= packet == packets[*id];
            }
        }
    });
    let may_evict = source_count > 1;
    for (id, is_lost) in is_lost.into_iter().enumerate() {
        assert!(is_delivered[id] || is_lost || is_patched || may_evict, "packet {id} is missing");
    }
    is_delivered.iter().all(|&is_delivered| is_delivered)
}

fn build_packet(input: &mut Input<'_>, id: u8) -> Vec<u8> {
    let size = usize::from(u16::from_le_bytes([input.take_byte(), input.take_byte()]));
    let size = (size / 2).clamp(32, MAX_FRAGMENTED_SIZE.into());
    let mut packet: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
    packet[size - 1] = id;
    packet
}
