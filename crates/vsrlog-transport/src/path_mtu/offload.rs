//! Decides whether one path carries the batches of segmentation offload. It does no I/O.
//!
//! Some drivers and tunnels drop such batches without an error. So after a loss, the path is probed in pairs:
//! a batch and a single packet. As in [`super::discovery`], loss that has another cause is as likely to spare
//! either. Offload ends after many echoes of single packets alone, and resumes at the echo of a batch.

use std::time::{Duration, Instant};

use super::discovery::{FALLBACK_ECHO_COUNT, PAIR_COUNT};
use crate::random::generate_bytes;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The packets in the batch of a pair.
const BATCH_SEGMENT_COUNT: usize = 2;

pub(super) struct OffloadCheck {
    is_enabled: bool,
    /// A probe's token is this plus its number of segments.
    nonce: u64,
    next_check_at: Instant,
    /// Whether a batch may have been sent since the last one that is known to have arrived.
    has_unconfirmed_batch: bool,
    /// The echoes of single packets since that batch.
    single_echo_count: u32,
    /// The numbers of segments of the probes that are due, the first one last.
    due_segment_counts: Vec<usize>,
}

impl OffloadCheck {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            is_enabled: true,
            nonce: u64::from_le_bytes(generate_bytes()),
            next_check_at: now,
            has_unconfirmed_batch: false,
            single_echo_count: 0,
            due_segment_counts: Vec::new(),
        }
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Returns the number of segments and the token of a probe to send.
    pub(super) fn poll_probe(&mut self) -> Option<(usize, u64)> {
        self.due_segment_counts.pop().map(|count| (count, self.nonce.wrapping_add(count as u64)))
    }

    /// Takes note of packets that form a batch, or would if offload were enabled.
    pub(super) fn handle_batch(&mut self, now: Instant) {
        self.has_unconfirmed_batch = true;
        if !self.is_enabled && self.try_start_check(now) {
            self.due_segment_counts.push(BATCH_SEGMENT_COUNT);
        }
    }

    /// Takes note of a packet that is lost, or whose ACK is overdue.
    pub(super) fn handle_loss(&mut self, now: Instant) {
        if self.is_enabled && self.has_unconfirmed_batch && self.try_start_check(now) {
            self.queue_pairs(1);
        }
    }

    pub(super) fn handle_echo(&mut self, token: u64) {
        let segment_count = token.wrapping_sub(self.nonce);
        if segment_count == BATCH_SEGMENT_COUNT as u64 {
            // The new nonce invalidates the echoes that are still on their way.
            *self = Self::new(self.next_check_at);
        } else if segment_count == 1 && self.is_enabled {
            self.single_echo_count += 1;
            self.is_enabled = self.single_echo_count < FALLBACK_ECHO_COUNT;
            self.queue_pairs(if self.is_enabled { PAIR_COUNT } else { 0 });
        }
    }

    fn try_start_check(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_check_at;
        if is_due {
            self.next_check_at = now + CHECK_INTERVAL;
        }
        is_due
    }

    /// The batch is sent first, so that its echo ends the check on an intact path.
    fn queue_pairs(&mut self, pair_count: usize) {
        self.due_segment_counts.extend([1, BATCH_SEGMENT_COUNT].repeat(pair_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports a lost batch, and echoes the probes for which `is_delivered` holds. Returns the number of probes.
    fn run_check(
        check: &mut OffloadCheck,
        now: Instant,
        mut is_delivered: impl FnMut(usize) -> bool,
    ) -> usize {
        check.handle_batch(now);
        check.handle_loss(now);
        let mut probe_count = 0;
        while let Some((segment_count, token)) = check.poll_probe() {
            probe_count += 1;
            if is_delivered(segment_count) {
                check.handle_echo(token);
            }
        }
        probe_count
    }

    #[test]
    fn offload_ends_while_batches_are_dropped_and_then_resumes() {
        let start = Instant::now();
        let mut check = OffloadCheck::new(start);
        run_check(&mut check, start, |segment_count| segment_count == 1);
        assert!(!check.is_enabled());
        assert_eq!(run_check(&mut check, start, |_| true), 0);
        assert_eq!(run_check(&mut check, start + CHECK_INTERVAL, |count| count == 1), 1);
        assert!(!check.is_enabled());
        run_check(&mut check, start + 2 * CHECK_INTERVAL, |_| true);
        assert!(check.is_enabled());
    }

    #[test]
    fn random_loss_and_outages_keep_offload() {
        let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        for loss_probability in [0.3, 0.6, 1.0] {
            let mut check = OffloadCheck::new(start);
            for index in 0..100_000 {
                let now = start + CHECK_INTERVAL * index;
                assert!(run_check(&mut check, now, |_| random.f64() >= loss_probability) > 0);
                assert!(check.is_enabled());
            }
        }
    }
}
