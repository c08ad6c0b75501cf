//! Packets in flight, ordered by due time. Consecutive packets of a flow that are due at almost
//! the same time are packed into one GSO batch, so that they cost one system call together.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::flow::{Direction, FlowId};
use super::link::ScheduledPacket;
use super::socket::MAX_BATCH_SIZE;

/// How long a packet may wait for later ones to share its batch. Shorter waits save nothing,
/// because waking a thread takes as long.
const COALESCING_WINDOW_NS: u64 = 20_000;
/// The same for the packets of a short burst, which the default jitter would otherwise split into
/// several batches. The burst ends no later for it. A long burst is passed on in parts, so that its
/// receiver can start early.
const SHORT_BURST_WINDOW_NS: u64 = 200_000;
const MAX_SHORT_BURST_BYTES: usize = 24 << 10;

/// Buffers have capacities that are powers of two, from this one to 64 KiB.
const MIN_BUFFER_CAPACITY: usize = 128;
const SIZE_CLASS_COUNT: usize = 17;

/// Buffers are recycled, because an allocator returns a burst's memory to the kernel and the next
/// burst then takes a page fault for every three packets.
const MAX_FREE_BYTES_PER_SIZE_CLASS: usize = 8 << 20;

/// One GSO batch. The derived order is by due time, then by order of arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Delivery {
    pub(super) due_ns: u64,
    sequence_number: u64,
    pub(super) flow: FlowId,
    pub(super) direction: Direction,
    pub(super) packet_count: u64,
    pub(super) segment_size: usize,
    pub(super) bytes: Vec<u8>,
}

pub(super) struct DeliveryQueue {
    deliveries: BinaryHeap<Reverse<Delivery>>,
    next_sequence_number: u64,
    queued_bytes: usize,
    max_queued_bytes: usize,
    max_segment_count: usize,
    free_buffers: [Vec<Vec<u8>>; SIZE_CLASS_COUNT],
}

impl DeliveryQueue {
    pub(super) fn new(max_queued_bytes: usize, max_segment_count: usize) -> Self {
        Self {
            deliveries: BinaryHeap::new(),
            next_sequence_number: 0,
            queued_bytes: 0,
            max_queued_bytes,
            max_segment_count,
            free_buffers: Default::default(),
        }
    }

    /// Copies `packets`, whose due times must not decrease, out of `source`. Returns the number of
    /// packets that exceeded the memory bound.
    pub(super) fn push_packets(
        &mut self,
        flow: FlowId,
        direction: Direction,
        source: &[u8],
        mut packets: &[ScheduledPacket],
    ) -> u64 {
        let mut dropped_count = 0;
        let is_short = source.len() <= MAX_SHORT_BURST_BYTES;
        let window_ns = if is_short { SHORT_BURST_WINDOW_NS } else { COALESCING_WINDOW_NS };
        while !packets.is_empty() {
            let (packet_count, size) = self.measure_batch(packets, window_ns);
            let batch;
            (batch, packets) = packets.split_at(packet_count);
            let Some(mut bytes) = self.allocate_buffer(size) else {
                dropped_count += packet_count as u64;
                continue;
            };
            for packet in batch {
                bytes.extend_from_slice(&source[packet.range.clone()]);
            }
            self.next_sequence_number += 1;
            self.deliveries.push(Reverse(Delivery {
                due_ns: batch[packet_count - 1].due_ns,
                sequence_number: self.next_sequence_number,
                flow,
                direction,
                packet_count: packet_count as u64,
                segment_size: batch[0].range.len(),
                bytes,
            }));
        }
        dropped_count
    }

    /// Returns the length and byte size of the longest prefix of `packets` that can be one batch:
    /// GSO requires equal sizes, except that the last packet may be shorter, but not empty.
    fn measure_batch(&self, packets: &[ScheduledPacket], window_ns: u64) -> (usize, usize) {
        let segment_size = packets[0].range.len();
        let (mut packet_count, mut size) = (1, segment_size);
        for packet in packets.iter().take(self.max_segment_count).skip(1) {
            if size != packet_count * segment_size
                || !(1..=segment_size).contains(&packet.range.len())
                || size + packet.range.len() > MAX_BATCH_SIZE
                || packet.due_ns - packets[0].due_ns > window_ns
            {
                break;
            }
            packet_count += 1;
            size += packet.range.len();
        }
        (packet_count, size)
    }

    fn allocate_buffer(&mut self, size: usize) -> Option<Vec<u8>> {
        let capacity = size.max(MIN_BUFFER_CAPACITY).next_power_of_two();
        if self.queued_bytes + capacity > self.max_queued_bytes {
            return None;
        }
        let buffer = self.free_buffers[capacity.ilog2() as usize].pop();
        let buffer = buffer.unwrap_or_else(|| Vec::with_capacity(capacity));
        self.queued_bytes += buffer.capacity();
        Some(buffer)
    }

    pub(super) fn get_next_due_ns(&self) -> Option<u64> {
        self.deliveries.peek().map(|delivery| delivery.0.due_ns)
    }

    /// Removes the earliest delivery and passes it to `send`, if it is due. Returns whether it was.
    pub(super) fn pop_due(&mut self, now_ns: u64, send: impl FnOnce(&Delivery)) -> bool {
        if self.get_next_due_ns().is_none_or(|due_ns| due_ns > now_ns) {
            return false;
        }
        let Reverse(delivery) = self.deliveries.pop().expect("the queue has a due time");
        send(&delivery);
        let mut buffer = delivery.bytes;
        self.queued_bytes -= buffer.capacity();
        let free_buffers = &mut self.free_buffers[buffer.capacity().ilog2() as usize];
        if free_buffers.len() * buffer.capacity() < MAX_FREE_BYTES_PER_SIZE_CLASS {
            buffer.clear();
            free_buffers.push(buffer);
        }
        true
    }
}
