//! Decides when an ACK waits for a packet that can carry it.
//!
//! An ACK of its own costs both ends a system call and the peer a wake-up. Between replicas, a message in
//! the other direction usually follows within a sync. QUIC's own ACK delay does not serve, because it would
//! also delay the answer to a probe, and would give each heartbeat of an idle replica a timer and an ACK.

use std::ops::Range;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionStats;

/// The wait while a large message arrives on any connection.
pub(super) const MAX_BURST_DELAY: Duration = Duration::from_micros(500);
/// The wait between replicas, which is half of what the prober allows for an ACK.
const MAX_REPLICA_DELAY: Duration = Duration::from_millis(1);
/// quinn withholds the ACK of a single packet by itself. More packets may have filled the peer's window.
const DELAYED_FRAME_COUNTS: Range<u64> = 2..64;
/// The ACK of this many frames passes a full window. Its packet carries data, so with fewer, two peers would
/// keep each other sending.
const MAX_BLOCKED_FRAME_COUNT: u64 = 3;

/// Sums of quinn's counters.
#[derive(Clone, Copy, Default)]
struct Counts {
    /// Events that need a packet at once: a loss or a probe.
    urgent_event_count: u64,
    data_frame_count: u64,
}

impl Counts {
    fn new(ConnectionStats { path, frame_rx: frames, .. }: &ConnectionStats) -> Self {
        Self {
            urgent_event_count: path.lost_packets + frames.ping + frames.immediate_ack,
            data_frame_count: frames.stream + frames.datagram,
        }
    }
}

#[derive(Default)]
pub(super) struct AckDelay {
    deadline: Option<Instant>,
    /// As of the last packet that was sent.
    sent_counts: Counts,
}

impl AckDelay {
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub(super) fn handle_sent(&mut self, statistics: &ConnectionStats) {
        self.sent_counts = Counts::new(statistics);
    }

    /// Returns whether an ACK must not wait for the window or for pacing.
    pub(super) fn is_ack_due(&self, statistics: &ConnectionStats) -> bool {
        Counts::new(statistics).data_frame_count - self.sent_counts.data_frame_count
            >= MAX_BLOCKED_FRAME_COUNT
    }

    /// Returns how long a connection between replicas that has nothing else to send may wait.
    pub(super) fn find_replica_delay(&self, statistics: &ConnectionStats) -> Option<Duration> {
        let (counts, sent) = (Counts::new(statistics), self.sent_counts);
        (counts.urgent_event_count == sent.urgent_event_count
            && DELAYED_FRAME_COUNTS.contains(&(counts.data_frame_count - sent.data_frame_count)))
        .then_some(MAX_REPLICA_DELAY)
    }

    /// Returns whether the connection sends nothing now. `delay` is the longest wait from its start.
    pub(super) fn poll_waiting(&mut self, now: Instant, delay: Option<Duration>) -> bool {
        let deadline =
            delay.map(|delay| self.deadline.map_or(now + delay, |time| time.min(now + delay)));
        self.deadline = deadline.filter(|&deadline| now < deadline);
        self.deadline.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_ack_of_a_few_data_packets_waits() {
        let find_delay = |change: fn(&mut ConnectionStats)| {
            let (mut delay, mut statistics) = (AckDelay::default(), ConnectionStats::default());
            (statistics.frame_rx.stream, statistics.frame_rx.ping) = (100, 7);
            delay.handle_sent(&statistics);
            statistics.frame_rx.stream += 1;
            change(&mut statistics);
            delay.find_replica_delay(&statistics).is_some()
        };
        assert!(find_delay(|stats| stats.frame_rx.datagram += 1));
        assert!(!find_delay(|_| {}));
        assert!(!find_delay(|stats| stats.frame_rx.stream += 63));
        assert!(!find_delay(|stats| (stats.frame_rx.datagram, stats.frame_rx.ping) = (1, 8)));
        assert!(!find_delay(|stats| (stats.frame_rx.datagram, stats.path.lost_packets) = (1, 1)));
    }

    #[test]
    fn further_packets_do_not_extend_the_wait() {
        let (mut delay, start) = (AckDelay::default(), Instant::now());
        let is_waiting = [0, 999, 1000, 1001].map(|time_us| {
            delay.poll_waiting(start + Duration::from_micros(time_us), Some(MAX_REPLICA_DELAY))
        });
        assert_eq!(is_waiting, [true, true, false, true]);
        assert!(!delay.poll_waiting(start, None) && delay.get_deadline().is_none());
    }
}
