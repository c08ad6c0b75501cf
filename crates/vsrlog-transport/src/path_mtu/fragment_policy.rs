//! Decides when a connection sends its packets in [fragments](crate::fragments), and of which kind.
//!
//! The loss of any plain fragment loses the whole packet, so only a path without recent loss gets them. After a loss
//! it gets coded ones, which hide further loss. If they fail too, the loss is heavy or comes in bursts, and fragments
//! pause. Each failure lengthens the next pause, because a trial on such a path delays a message.

use std::mem;
use std::time::{Duration, Instant};

use quinn_proto::PathStats;

const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(512);
const PAUSE_FACTOR: u32 = 4;
/// Fragments are coded for this long after a loss. The next loss after it costs one retransmission.
const CODING_DURATION: Duration = Duration::from_secs(32);
/// For this many round trips after the first loss, further ones are those of plain fragments.
const TRANSITION_RTT_COUNT: u32 = 3;
/// Coding has failed if more than one packet in this many is lost, beyond a burst of [`MAX_BURST_LOSS_COUNT`].
const PACKETS_PER_LOSS: u64 = 100;
const MAX_BURST_LOSS_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fragmentation {
    Paused,
    Plain,
    Coded,
}

/// What a connection knows of its path, beside the counts of packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathCondition {
    Usable,
    /// It loses more small packets than coded fragments could hide.
    HeavyLoss,
    /// Probes are unanswered.
    Silent,
    /// It is congested, or carries no batches.
    Unusable,
}

pub(super) struct FragmentPolicy {
    resume_at: Instant,
    pause: Duration,
    /// The last values of quinn's counters.
    sent_packet_count: u64,
    lost_packet_count: u64,
    /// Whether fragments were allowed at some time since the last pause began.
    was_allowed: bool,
    coded_until: Instant,
    transition_ends_at: Instant,
    /// A leaky bucket: each loss adds [`PACKETS_PER_LOSS`], and each sent packet removes one.
    loss_score: u64,
}

impl FragmentPolicy {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            resume_at: now + MIN_PAUSE,
            pause: MIN_PAUSE,
            sent_packet_count: 0,
            lost_packet_count: 0,
            was_allowed: false,
            coded_until: now,
            transition_ends_at: now,
            loss_score: 0,
        }
    }

    /// Records a loss in either direction. One that a coded fragment has hidden counts too.
    pub(super) fn record_loss(&mut self, now: Instant, rtt: Duration) {
        if now >= mem::replace(&mut self.coded_until, now + CODING_DURATION) {
            self.transition_ends_at = now + rtt * TRANSITION_RTT_COUNT;
        }
    }

    pub(super) fn poll_fragmentation(
        &mut self,
        now: Instant,
        path: &PathStats,
        condition: PathCondition,
    ) -> Fragmentation {
        let sent_count =
            path.sent_packets - mem::replace(&mut self.sent_packet_count, path.sent_packets);
        let lost_count =
            path.lost_packets - mem::replace(&mut self.lost_packet_count, path.lost_packets);
        self.loss_score = self.loss_score.saturating_sub(sent_count);
        if lost_count > 0 {
            self.record_loss(now, path.rtt);
        }
        if self.was_allowed && now >= self.transition_ends_at {
            self.loss_score += lost_count * PACKETS_PER_LOSS;
        }
        let is_coded = now < self.coded_until;
        let extends_pause = match condition {
            PathCondition::Usable => false,
            PathCondition::HeavyLoss => !self.was_allowed,
            PathCondition::Silent => !is_coded,
            PathCondition::Unusable => true,
        };
        if self.loss_score > MAX_BURST_LOSS_COUNT * PACKETS_PER_LOSS {
            let is_repeated = now < self.resume_at + MAX_PAUSE / PAUSE_FACTOR;
            self.pause =
                if is_repeated { (self.pause * PAUSE_FACTOR).min(MAX_PAUSE) } else { MIN_PAUSE };
            (self.resume_at, self.was_allowed, self.loss_score) = (now + self.pause, false, 0);
        } else if extends_pause {
            self.resume_at = self.resume_at.max(now + MIN_PAUSE);
        }
        self.was_allowed = now >= self.resume_at;
        match self.was_allowed && condition != PathCondition::Silent {
            false => Fragmentation::Paused,
            true if is_coded => Fragmentation::Coded,
            true => Fragmentation::Plain,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Fragmentation::{Coded, Paused, Plain};
    use super::*;

    struct TestPath {
        policy: FragmentPolicy,
        statistics: PathStats,
        now: Instant,
        condition: PathCondition,
    }

    impl TestPath {
        fn new() -> Self {
            let (now, mut statistics) = (Instant::now(), PathStats::default());
            statistics.rtt = Duration::from_millis(2);
            let policy = FragmentPolicy::new(now);
            Self { policy, statistics, now, condition: PathCondition::Usable }
        }

        fn send_packets(
            &mut self,
            delay_ms: u64,
            sent_count: u64,
            lost_count: u64,
        ) -> Fragmentation {
            self.now += Duration::from_millis(delay_ms);
            self.statistics.sent_packets += sent_count;
            self.statistics.lost_packets += lost_count;
            self.policy.poll_fragmentation(self.now, &self.statistics, self.condition)
        }

        fn measure_pause_s(&mut self) -> Option<u32> {
            (1..1000).find(|_| self.send_packets(1000, 0, 0) != Paused)
        }
    }

    #[test]
    fn light_loss_selects_coded_fragments_until_it_has_ended() {
        let mut path = TestPath::new();
        assert_eq!(path.measure_pause_s(), Some(2));
        assert_eq!(path.send_packets(1, 12, 0), Plain);
        assert_eq!(path.send_packets(1, 12, 3), Coded);
        assert_eq!(path.send_packets(1, 12, 9), Coded, "these losses are of plain fragments");
        assert!((0..100).all(|_| path.send_packets(1000, 200, 1) == Coded));
        path.condition = PathCondition::Silent;
        assert_eq!(path.send_packets(0, 1, 0), Paused);
        path.condition = PathCondition::Usable;
        assert_eq!(path.send_packets(31_000, 200, 0), Coded);
        assert_eq!(path.send_packets(1000, 200, 0), Plain);
        path.policy.record_loss(path.now, path.statistics.rtt);
        assert_eq!(path.send_packets(1, 1, 0), Coded);
    }

    #[test]
    fn pause_grows_with_each_failed_trial_and_resets_after_a_long_time_without_loss() {
        let mut path = TestPath::new();
        assert_eq!(path.measure_pause_s(), Some(2));
        let mut fail_trial = |delay_s: u64| {
            assert_eq!(path.send_packets(delay_s * 1000, 12, 1), Coded);
            assert_eq!(path.send_packets(10, 12, 4), Paused);
            path.measure_pause_s()
        };
        assert_eq!([1; 5].map(&mut fail_trial), [8, 32, 128, 512, 512].map(Some));
        assert_eq!(fail_trial(128), Some(2));
    }

    #[test]
    fn congestion_starts_a_pause_and_heavy_loss_extends_it() {
        let mut path = TestPath::new();
        assert_eq!(path.measure_pause_s(), Some(2));
        path.condition = PathCondition::Unusable;
        assert_eq!(path.send_packets(1, 12, 0), Paused);
        path.condition = PathCondition::HeavyLoss;
        assert_eq!(path.measure_pause_s(), None);
        path.condition = PathCondition::Usable;
        assert_eq!(path.measure_pause_s(), Some(2));
    }
}
