//! Decides the packet size of one path from the echoes of its probes. It does no I/O.
//!
//! *Upward.* A round probes the present size plus each power of two up to a limit, all at once, and
//! any echo raises the size. The limit grows after a gain and shrinks otherwise, down to one probe per
//! second. A lost probe therefore only delays a gain.
//!
//! *Downward.* Silence never lowers the size. When a large packet stays unacknowledged, the path is
//! probed in pairs, one probe of that size and one of the minimum. Loss that does not depend on the
//! size is as likely to spare either, whatever its rate and its bursts, so `n` small echoes without a
//! large one have a probability of at most 2^-n unless large packets vanish.

use std::time::{Duration, Instant};

use super::{MAX_PACKET_SIZE, MIN_PACKET_SIZE};
use crate::random::generate_bytes;

/// Usual MTUs, and the headers of IP and UDP, are multiples of this.
const MIN_STEP: u16 = 4;
const MAX_STEP: u16 = 8192;
/// The factor by which the limit of the steps grows and shrinks.
const STEP_FACTOR: u16 = 4;
/// The smallest step is then tried in three more rounds.
const MIN_STEP_LIMIT_AFTER_GAIN: u16 = 128;
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// Added to two RTTs for the time after which an ACK or an echo is overdue.
const RESPONSE_ALLOWANCE: Duration = Duration::from_millis(6);
/// The pairs that are sent after a timeout, and after each small echo.
pub(super) const PAIR_COUNT: usize = 2;
/// Four round trips of doubling.
pub(super) const FALLBACK_ECHO_COUNT: u32 = 30;
/// Bounds the backoff of the pairs to a silent peer.
const MAX_PAIR_INTERVAL: Duration = Duration::from_millis(100);

/// The largest packet that was sent since one of at least its size was delivered.
struct UnconfirmedPacket {
    size: u16,
    /// When the first large packet since then was sent.
    sent_at: Instant,
    last_pair_at: Option<Instant>,
    small_echo_count: u32,
}

pub(super) struct Discovery {
    packet_size: u16,
    /// A probe's token is this plus its size, so that a blind or damaged echo has no effect.
    nonce: u64,
    step_limit: u16,
    next_round_at: Instant,
    unconfirmed: Option<UnconfirmedPacket>,
    /// The sizes of the probes that are due.
    probe_sizes: Vec<u16>,
}

impl Discovery {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            packet_size: MIN_PACKET_SIZE,
            nonce: u64::from_le_bytes(generate_bytes()),
            step_limit: MAX_STEP,
            next_round_at: now,
            unconfirmed: None,
            probe_sizes: Vec::new(),
        }
    }

    pub(super) fn get_packet_size(&self) -> u16 {
        self.packet_size
    }

    /// Returns the size and the token of a probe to send.
    pub(super) fn poll_probe(&mut self) -> Option<(u16, u64)> {
        self.probe_sizes.pop().map(|size| (size, self.nonce.wrapping_add(size.into())))
    }

    /// Takes note of QUIC packets of up to `size` bytes.
    pub(super) fn handle_sent(&mut self, now: Instant, size: u16, rtt: Duration) {
        let timeout = 2 * rtt + RESPONSE_ALLOWANCE;
        if size > MIN_PACKET_SIZE {
            let packet =
                UnconfirmedPacket { size, sent_at: now, last_pair_at: None, small_echo_count: 0 };
            let packet = self.unconfirmed.get_or_insert(packet);
            packet.size = packet.size.max(size);
        }
        if let Some(packet) = &mut self.unconfirmed
            && let wait = now.saturating_duration_since(packet.sent_at)
            && wait >= timeout
        {
            let interval = (wait / 4).min(MAX_PAIR_INTERVAL).max(timeout);
            if packet.last_pair_at.is_none_or(|time| now >= time + interval) {
                packet.last_pair_at = Some(now);
                self.probe_sizes.extend([MIN_PACKET_SIZE, packet.size].repeat(PAIR_COUNT));
            }
        } else if size >= self.packet_size - self.packet_size / 8 && now >= self.next_round_at {
            self.start_round(now, timeout);
        }
    }

    /// Takes note that a packet of `size` bytes has arrived.
    pub(super) fn handle_delivered(&mut self, size: u64) {
        self.unconfirmed.take_if(|packet| size >= packet.size.into());
    }

    pub(super) fn handle_echo(&mut self, now: Instant, size: u16, token: u64) {
        if token != self.nonce.wrapping_add(size.into()) {
            return;
        }
        self.handle_delivered(size.into());
        if size > self.packet_size {
            let step = (size - self.packet_size).next_power_of_two().min(MAX_STEP / STEP_FACTOR);
            self.step_limit =
                self.step_limit.max(step * STEP_FACTOR).max(MIN_STEP_LIMIT_AFTER_GAIN);
            (self.packet_size, self.next_round_at) = (size, now);
        } else if size == MIN_PACKET_SIZE
            && let Some(packet) =
                self.unconfirmed.as_mut().filter(|packet| packet.last_pair_at.is_some())
        {
            packet.small_echo_count += 1;
            if packet.small_echo_count < FALLBACK_ECHO_COUNT {
                self.probe_sizes.extend([MIN_PACKET_SIZE, packet.size].repeat(PAIR_COUNT));
            } else {
                // The new nonce invalidates the echoes that are still on their way.
                *self = Self::new(now);
            }
        }
    }

    fn start_round(&mut self, now: Instant, timeout: Duration) {
        let (mut size, mut step) = (self.packet_size, MIN_STEP);
        while size < MAX_PACKET_SIZE && step <= self.step_limit {
            size = (self.packet_size + step).min(MAX_PACKET_SIZE);
            self.probe_sizes.push(size);
            step *= 2;
        }
        let is_last_round = self.step_limit < MIN_STEP * STEP_FACTOR;
        self.next_round_at = now + if is_last_round { SEARCH_INTERVAL } else { timeout };
        self.step_limit = (self.step_limit / STEP_FACTOR).max(MIN_STEP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(2);

    /// A path with 30% loss in each direction if `mean_burst_length` is set.
    struct Model {
        discovery: Discovery,
        now: Instant,
        max_size: u16,
        mean_burst_length: Option<f64>,
        is_dropping: [bool; 2],
        random: fastrand::Rng,
        probe_count: usize,
    }

    impl Model {
        fn new(max_size: u16, mean_burst_length: Option<f64>) -> Self {
            let now = Instant::now();
            Self {
                discovery: Discovery::new(now),
                now,
                max_size,
                mean_burst_length,
                is_dropping: [false; 2],
                random: fastrand::Rng::with_seed(1),
                probe_count: 0,
            }
        }

        fn sample_loss(&mut self, direction: usize) -> bool {
            let Some(length) = self.mean_burst_length else { return false };
            let is_dropping = &mut self.is_dropping[direction];
            let change_probability = if *is_dropping { 1.0 } else { 0.3 / 0.7 } / length;
            *is_dropping ^= self.random.f64() < change_probability;
            *is_dropping
        }

        /// Sends a packet of `size`, or a full one, that is never acknowledged, and the due probes.
        fn run_round_trip(&mut self, size: Option<u16>) -> u16 {
            self.discovery.handle_sent(self.now, size.unwrap_or(self.discovery.packet_size), RTT);
            self.now += RTT;
            let probes: Vec<_> = std::iter::from_fn(|| self.discovery.poll_probe()).collect();
            self.probe_count += probes.len();
            for (size, token) in probes {
                if size <= self.max_size && !self.sample_loss(0) && !self.sample_loss(1) {
                    self.discovery.handle_echo(self.now, size, token);
                }
            }
            self.discovery.packet_size
        }

        fn count_round_trips_until(&mut self, size: u16) -> usize {
            (1..100_000).find(|_| self.run_round_trip(None) == size).expect("the size is reached")
        }
    }

    #[test]
    fn every_size_is_found_within_twelve_round_trips() {
        for max_size in (MIN_PACKET_SIZE..=MAX_PACKET_SIZE).step_by(4) {
            assert!(Model::new(max_size, None).count_round_trips_until(max_size) <= 12);
        }
    }

    #[test]
    fn size_falls_within_ten_round_trips_and_rises_again() {
        let mut model = Model::new(8972, None);
        assert_eq!(model.count_round_trips_until(MAX_PACKET_SIZE), 1);
        for max_size in [8948, 1372, MIN_PACKET_SIZE] {
            model.max_size = max_size;
            assert!(model.count_round_trips_until(MIN_PACKET_SIZE) <= 10);
            model.count_round_trips_until(max_size);
        }
        (0..1000).for_each(|_| assert_eq!(model.run_round_trip(None), MIN_PACKET_SIZE));
        model.max_size = 8972;
        assert!(model.count_round_trips_until(MAX_PACKET_SIZE) <= 512);
    }

    #[test]
    fn lossy_path_finds_its_size_never_lowers_it_and_follows_a_drop() {
        // A mean length of 1 / 0.7 makes the losses independent.
        for mean_burst_length in [1.0 / 0.7, 10.0, 100.0] {
            let mut model = Model::new(8972, Some(mean_burst_length));
            model.count_round_trips_until(MAX_PACKET_SIZE);
            (0..1_000_000).for_each(|_| assert_eq!(model.run_round_trip(None), MAX_PACKET_SIZE));
            model.max_size = 1472;
            model.count_round_trips_until(1472);
            (0..1_000_000).for_each(|_| assert_eq!(model.run_round_trip(None), 1472));
        }
    }

    #[test]
    fn small_packets_cause_no_probes_and_acknowledged_ones_one_per_second() {
        let mut model = Model::new(1472, None);
        (0..10_000).for_each(|_| assert_eq!(model.run_round_trip(Some(1000)), MIN_PACKET_SIZE));
        assert_eq!(model.probe_count, 0);
        let counts = [(); 2].map(|()| {
            for _ in 0..5000 {
                let size = model.run_round_trip(None);
                model.discovery.handle_delivered(size.into());
            }
            std::mem::take(&mut model.probe_count)
        });
        assert!(counts[0] < 100 && counts[1] == 10, "{counts:?}");
    }

    #[test]
    fn silence_and_foreign_echoes_change_nothing() {
        let mut model = Model::new(1472, None);
        model.count_round_trips_until(1472);
        model.max_size = 0;
        for _ in 0..10_000 {
            let token = model.discovery.nonce.wrapping_add(1472);
            for size in [MIN_PACKET_SIZE, MAX_PACKET_SIZE] {
                model.discovery.handle_echo(model.now, size, token);
            }
            assert_eq!(model.run_round_trip(None), 1472);
        }
    }
}
