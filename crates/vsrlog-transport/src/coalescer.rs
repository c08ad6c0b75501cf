//! Packs small packets of different connections into one system call.
//!
//! Segmentation offload needs one address pair and one packet size, and does not care which
//! connection a packet belongs to. The clients of a socket share their address pairs, and requests
//! of one kind yield packets of very few sizes. Packets are reordered between groups, so the
//! caller adds at most one per connection between two flushes.

use quinn_proto::Transmit;

/// Bounds the linear search for a group.
const MAX_GROUP_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Coalescer {
    groups: Vec<(Transmit, Vec<u8>)>,
    free_buffers: Vec<Vec<u8>>,
}

impl Coalescer {
    /// Adds the single `packet` of `transmit`. Returns whether the caller must now drain the groups.
    pub(crate) fn push_packet(
        &mut self,
        transmit: &Transmit,
        packet: &[u8],
        max_segment_count: usize,
    ) -> bool {
        let Transmit { destination, src_ip, .. } = *transmit;
        let segment_size = Some(packet.len());
        let index = self.groups.iter().position(|(group, _)| {
            (group.segment_size, group.destination, group.src_ip)
                == (segment_size, destination, src_ip)
        });
        let index = index.unwrap_or_else(|| {
            let group = Transmit { destination, ecn: None, size: 0, segment_size, src_ip };
            self.groups.push((group, self.free_buffers.pop().unwrap_or_default()));
            self.groups.len() - 1
        });
        let (group, buffer) = &mut self.groups[index];
        buffer.extend_from_slice(packet);
        group.size = buffer.len();
        group.size >= max_segment_count * packet.len() || self.groups.len() == MAX_GROUP_COUNT
    }

    pub(crate) fn drain_groups(&mut self, mut send_batch: impl FnMut(&Transmit, &[u8])) {
        for (group, mut buffer) in self.groups.drain(..) {
            send_batch(&group, &buffer);
            buffer.clear();
            self.free_buffers.push(buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_are_grouped_by_destination_and_size() {
        let mut coalescer = Coalescer::default();
        let packets = [(1, "aa"), (2, "bb"), (1, "c"), (1, "dd"), (1, "ee")];
        let is_full = packets.map(|(port, packet)| {
            let (destination, size) = (([127, 0, 0, 1], port).into(), packet.len());
            let transmit =
                Transmit { destination, ecn: None, size, segment_size: None, src_ip: None };
            coalescer.push_packet(&transmit, packet.as_bytes(), 3)
        });
        assert_eq!(is_full, [false, false, false, false, true]);
        let mut batches = Vec::new();
        coalescer.drain_groups(|group, bytes| {
            let text = String::from_utf8_lossy(&bytes[..group.size]);
            batches.push(format!("{} {:?} {text}", group.destination.port(), group.segment_size));
        });
        assert_eq!(batches, ["1 Some(2) aaddee", "2 Some(2) bb", "1 Some(1) c"]);
    }
}
