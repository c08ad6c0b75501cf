//! Decides when a connection sends its packets in [fragments](crate::fragments).
//!
//! The loss of any fragment loses the whole packet, so only a path without recent loss gets them. Loss
//! that follows their use lengthens the next pause, because each trial on a lossy path delays a message.

use std::mem;
use std::time::{Duration, Instant};

const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(512);
const PAUSE_FACTOR: u32 = 4;

pub(super) struct FragmentPolicy {
    resume_at: Instant,
    pause: Duration,
    lost_packet_count: u64,
    /// Whether fragments were allowed at some time since the last loss.
    was_allowed: bool,
}

impl FragmentPolicy {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            resume_at: now + MIN_PAUSE,
            pause: MIN_PAUSE,
            lost_packet_count: 0,
            was_allowed: false,
        }
    }

    /// Returns whether fragments are allowed. `lost_packet_count` is the total of the connection, and
    /// `is_impaired` says that its path is congested or silent.
    pub(super) fn poll_allowed(
        &mut self,
        now: Instant,
        lost_packet_count: u64,
        is_impaired: bool,
    ) -> bool {
        if mem::replace(&mut self.lost_packet_count, lost_packet_count) != lost_packet_count {
            if now >= self.resume_at + MAX_PAUSE / PAUSE_FACTOR {
                self.pause = MIN_PAUSE;
            } else if self.was_allowed {
                self.pause = (self.pause * PAUSE_FACTOR).min(MAX_PAUSE);
            }
            (self.resume_at, self.was_allowed) = (now + self.pause, false);
        } else if is_impaired {
            self.resume_at = self.resume_at.max(now + MIN_PAUSE);
        }
        self.was_allowed |= now >= self.resume_at;
        now >= self.resume_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_grows_with_each_failed_trial_and_resets_after_a_long_time_without_loss() {
        let mut now = Instant::now();
        let (mut policy, mut lost_packet_count) = (FragmentPolicy::new(now), 0);
        let mut measure_pause_s = |delay_s, new_loss_count, is_impaired| {
            now += Duration::from_secs(delay_s);
            lost_packet_count += new_loss_count;
            assert!(!policy.poll_allowed(now, lost_packet_count, is_impaired));
            (1..).find(|_| {
                now += Duration::from_secs(1);
                policy.poll_allowed(now, lost_packet_count, false)
            })
        };
        assert_eq!(measure_pause_s(0, 0, false), Some(2));
        assert_eq!(
            [1; 5].map(|delay_s| measure_pause_s(delay_s, 1, false)),
            [8, 32, 128, 512, 512].map(Some)
        );
        assert_eq!(measure_pause_s(1, 0, true), Some(2));
        assert_eq!(measure_pause_s(128, 1, false), Some(2));
    }
}
