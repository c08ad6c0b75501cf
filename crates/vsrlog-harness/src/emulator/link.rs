//! The fate of each packet on a link: whether it arrives, how often, how damaged and when.
//!
//! Nothing here waits. A bandwidth limit is a virtual clock that says when the bottleneck will
//! have sent its backlog, so a packet's due time is known as soon as the packet arrives.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use rand::RngExt;
use rand::rngs::SmallRng;

use super::rules::PACKET_OVERHEAD_BYTES;
use super::socket::ReceivedBatch;
use super::{BandwidthLimit, LinkRule, PacketCounters};

/// The state of one [`BandwidthLimit`].
#[derive(Default)]
pub(super) struct Bottleneck {
    idle_at_ns: u64,
}

impl Bottleneck {
    /// Returns when the packet has passed the bottleneck, or `None` if the queue is full.
    fn admit_packet(&mut self, limit: BandwidthLimit, size: usize, now_ns: u64) -> Option<u64> {
        let compute_duration_ns = |byte_count: u64| {
            (u128::from(byte_count) * 1_000_000_000).div_ceil(limit.bytes_per_second.into()) as u64
        };
        let departure_ns = self.idle_at_ns.max(now_ns)
            + compute_duration_ns((size + PACKET_OVERHEAD_BYTES) as u64);
        let is_empty = self.idle_at_ns <= now_ns;
        (is_empty || departure_ns - now_ns <= compute_duration_ns(limit.queue_bytes)).then(|| {
            self.idle_at_ns = departure_ns;
            departure_ns
        })
    }
}

/// What a link remembers between packets. Only rules with bursts or a bandwidth limit lock it.
#[derive(Default)]
pub(super) struct LinkState {
    is_in_loss_burst: bool,
    bottleneck: Bottleneck,
}

fn lock_state<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    state.lock().expect("no thread panics with this lock")
}

/// Returns when the packet has passed a node's limit, if it has one, or `None` if it is dropped.
fn pass_shared_limit(
    limit: Option<(BandwidthLimit, &Mutex<Bottleneck>)>,
    size: usize,
    arrival_ns: u64,
) -> Option<u64> {
    let Some((limit, bottleneck)) = limit else { return Some(arrival_ns) };
    lock_state(bottleneck).admit_packet(limit, size, arrival_ns)
}

/// A packet that will be delivered.
pub(super) struct ScheduledPacket {
    pub(super) due_ns: u64,
    /// The packet's bytes within its [`ReceivedBatch`].
    pub(super) range: Range<usize>,
}

/// The surviving packets of one [`ReceivedBatch`].
#[derive(Default)]
pub(super) struct Schedule {
    /// Due times never decrease along this list.
    pub(super) ordered: Vec<ScheduledPacket>,
    pub(super) reordered: Vec<ScheduledPacket>,
}

/// Everything that decides about the packets of one flow in one direction.
pub(super) struct Link<'a> {
    pub(super) rule: &'a LinkRule,
    pub(super) max_payload_size: usize,
    pub(super) state: &'a Mutex<LinkState>,
    /// The receiver's ingress limit, which all links to it share.
    pub(super) ingress: Option<(BandwidthLimit, &'a Mutex<Bottleneck>)>,
    /// The sender's egress limit, which all links from it share.
    pub(super) egress: Option<(BandwidthLimit, &'a Mutex<Bottleneck>)>,
    /// The due time of the flow's latest ordered packet in this direction.
    pub(super) last_due_ns: &'a mut u64,
    pub(super) random: &'a mut SmallRng,
    pub(super) counters: &'a mut PacketCounters,
}

impl Link<'_> {
    /// Decides about each packet of `batch`, corrupting it in place, and overwrites `schedule`.
    pub(super) fn schedule_batch(&mut self, batch: &mut ReceivedBatch, schedule: &mut Schedule) {
        schedule.ordered.clear();
        schedule.reordered.clear();
        for index in 0..batch.count_packets() {
            let start = index * batch.segment_size;
            let packet_size = batch.segment_size.min(batch.bytes.len() - start);
            let packet = &mut batch.bytes[start..start + packet_size];
            let Some(departure_ns) = self.admit_packet(packet_size, batch.arrival_ns) else {
                continue;
            };
            let range = start..start + self.corrupt_packet(packet);
            let is_duplicated = self.sample_event(self.rule.duplicate_probability);
            self.counters.duplicated += u64::from(is_duplicated);
            for _ in 0..=u8::from(is_duplicated) {
                self.schedule_packet(range.clone(), departure_ns, schedule);
            }
        }
    }

    /// Returns when the packet has passed the bandwidth limits, or `None` if it is dropped.
    fn admit_packet(&mut self, size: usize, arrival_ns: u64) -> Option<u64> {
        // A packet occupies its sender's interface also if the network then loses it.
        let Some(sent_ns) = pass_shared_limit(self.egress, size, arrival_ns) else {
            self.count_overflow(size);
            return None;
        };
        if self.rule.is_cut {
            self.counters.dropped_by_cut += 1;
            return None;
        }
        if size > self.max_payload_size {
            self.counters.dropped_by_mtu += 1;
            return None;
        }
        if self.advance_loss_burst() || self.sample_event(self.rule.loss_probability) {
            self.counters.dropped_by_loss += 1;
            return None;
        }
        let departure_ns = self.pass_bottlenecks(size, arrival_ns);
        if departure_ns.is_none() {
            self.count_overflow(size);
        }
        Some(departure_ns?.max(sent_ns))
    }

    fn count_overflow(&mut self, size: usize) {
        self.counters.dropped_by_bandwidth += 1;
        self.counters.dropped_by_bandwidth_bytes += size as u64;
    }

    /// All limits are charged at arrival, and the slowest one decides. Charging the ingress limit
    /// at the later departure from the link would block it for other links in the meantime.
    fn pass_bottlenecks(&mut self, size: usize, arrival_ns: u64) -> Option<u64> {
        let mut departure_ns = arrival_ns;
        if let Some(limit) = self.rule.bandwidth {
            departure_ns =
                lock_state(self.state).bottleneck.admit_packet(limit, size, arrival_ns)?;
        }
        Some(departure_ns.max(pass_shared_limit(self.ingress, size, arrival_ns)?))
    }

    /// Returns whether the current packet falls into a loss burst.
    fn advance_loss_burst(&mut self) -> bool {
        let Some(burst) = self.rule.burst_loss else { return false };
        let mut state = lock_state(self.state);
        let probability = if state.is_in_loss_burst {
            1.0 - 1.0 / burst.mean_packet_count
        } else {
            burst.start_probability
        };
        state.is_in_loss_burst = self.sample_event(probability);
        state.is_in_loss_burst
    }

    /// Returns the size of `packet` after a possible truncation.
    fn corrupt_packet(&mut self, packet: &mut [u8]) -> usize {
        if packet.is_empty() || !self.sample_event(self.rule.corrupt_probability) {
            return packet.len();
        }
        self.counters.corrupted += 1;
        let index = self.random.random_range(0..packet.len());
        if self.random.random() {
            return index;
        }
        packet[index] ^= 1 << self.random.random_range(0..u8::BITS);
        packet.len()
    }

    fn schedule_packet(&mut self, range: Range<usize>, departure_ns: u64, schedule: &mut Schedule) {
        let jitter_ns = self.random.random_range(0..=self.rule.jitter.as_nanos() as u64);
        let due_ns = departure_ns + self.rule.delay.as_nanos() as u64 + jitter_ns;
        let due_ns = due_ns.max(*self.last_due_ns);
        if self.sample_event(self.rule.reorder_probability) {
            self.counters.reordered += 1;
            let due_ns = due_ns + self.rule.reorder_delay.as_nanos() as u64;
            schedule.reordered.push(ScheduledPacket { due_ns, range });
        } else {
            *self.last_due_ns = due_ns;
            schedule.ordered.push(ScheduledPacket { due_ns, range });
        }
    }

    fn sample_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;

    use super::*;

    /// Returns the due time of each survivor among packets of 972 bytes (1,000 with headers).
    fn compute_due_times(rule: LinkRule, arrival_times_ns: &[u64]) -> Vec<u64> {
        let mut link = Link {
            rule: &rule,
            max_payload_size: 1472,
            state: &Mutex::default(),
            ingress: None,
            egress: None,
            last_due_ns: &mut 0,
            random: &mut SmallRng::seed_from_u64(1),
            counters: &mut PacketCounters::default(),
        };
        let (sender, mut schedule) = (([127, 0, 0, 1], 1).into(), Schedule::default());
        let mut due_times_ns = Vec::new();
        for &arrival_ns in arrival_times_ns {
            let mut batch =
                ReceivedBatch { sender, arrival_ns, segment_size: 972, bytes: &mut [0; 972] };
            link.schedule_batch(&mut batch, &mut schedule);
            due_times_ns.extend(schedule.ordered.iter().map(|packet| packet.due_ns));
        }
        due_times_ns
    }

    #[test]
    fn bandwidth_limit_spaces_packets_and_drops_beyond_its_queue() {
        let rule = LinkRule {
            delay: Duration::from_nanos(50),
            bandwidth: Some(BandwidthLimit { bytes_per_second: 1_000_000_000, queue_bytes: 3000 }),
            ..LinkRule::default()
        };
        let due_times_ns = compute_due_times(rule, &[0, 0, 0, 0, 999, 1000, 9000]);
        assert_eq!(due_times_ns, [1050, 2050, 3050, 4050, 10_050]);
    }

    #[test]
    fn jitter_is_uniform_above_the_delay() {
        let (delay, jitter) = (Duration::from_nanos(1000), Duration::from_nanos(200));
        let arrival_times_ns: Vec<u64> = (0..10_000).map(|index| index * 10_000).collect();
        let rule = LinkRule { delay, jitter, ..LinkRule::default() };
        let due_times_ns = compute_due_times(rule, &arrival_times_ns);
        let mut delays_ns: Vec<u64> = due_times_ns.iter().map(|due_ns| due_ns % 10_000).collect();
        delays_ns.sort_unstable();
        assert_eq!((delays_ns[0], delays_ns[9999]), (1000, 1200));
        assert!((1095..=1105).contains(&delays_ns[5000]), "median {}", delays_ns[5000]);
    }
}
