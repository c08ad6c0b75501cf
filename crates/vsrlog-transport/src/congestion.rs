//! A congestion controller that reacts to queueing delay and not to random loss.
//!
//! The window starts large enough for a full request and does not decay when idle. It shrinks on
//! two signals:
//!
//! - *A standing queue.* Many consecutive ACKs, spread over time, report a delay above the target.
//!   A descheduled peer produces late ACKs too, but all at once. The window then drops to the
//!   measured bandwidth-delay product, which drains the queue.
//! - *Loss of most packets.* The threshold is far above any random loss at which a cluster works.
//!
//! A link with a short queue overflows before it reaches the target delay, so a sender that fills
//! its window and loses packets applies a lower target. Random loss comes without that delay.
//!
//! Otherwise the window grows whenever it limits the sender. Packets are paced only on a path that
//! was recently congested.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use crate::profile::STREAM_WINDOW_BYTES;

const MIN_WINDOW: u64 = 32 << 10;
const MAX_WINDOW: u64 = STREAM_WINDOW_BYTES as u64;

/// A standing queue is this many late ACKs, each at least [`MIN_ACK_SPACING`] after the previous.
const STANDING_QUEUE_ACK_COUNT: u32 = 12;
const MIN_ACK_SPACING: Duration = Duration::from_micros(500);

/// The base RTT is the minimum over one to two of these periods, so it follows a route change.
const BASE_RTT_PERIOD: Duration = Duration::from_secs(5);

/// The loss ratio is judged once per this many acknowledged or lost bytes.
const LOSS_SAMPLE_BYTES: u64 = 256 << 10;
const CONGESTION_LOSS_PERCENT: u64 = 50;
/// Above this loss, a sender that fills its window has [`OVERFLOW_TARGET_DELAY`].
const OVERFLOW_LOSS_PERCENT: u64 = 2;
const OVERFLOW_TARGET_DELAY: Duration = Duration::from_millis(1);

/// A path counts as congested for this long after a reduction of the window.
const CONGESTION_MEMORY: Duration = Duration::from_secs(1);

/// The most that quinn sends between two calls of `on_sent`.
const MAX_BATCH_BYTES: u64 = 64 << 10;
/// quinn applies no pacing to a window above `u32::MAX`.
const UNLIMITED_WINDOW: u64 = 1 << 40;

#[derive(Clone, Copy)]
pub(crate) struct CongestionConfig {
    initial_window: u64,
    target_delay: Duration,
}

impl CongestionConfig {
    pub(crate) const INTERACTIVE: Self =
        Self { initial_window: 2 << 20, target_delay: Duration::from_millis(5) };
    /// The lower target makes it yield to interactive connections on a shared link.
    pub(crate) const BULK: Self =
        Self { initial_window: 128 << 10, target_delay: Duration::from_millis(2) };
}

impl ControllerFactory for CongestionConfig {
    fn build(self: Arc<Self>, now: Instant, _current_mtu: u16) -> Box<dyn Controller> {
        Box::new(DelayController::new(*self, now))
    }
}

/// The channel between a controller, which quinn owns, and the prober of its connection.
#[derive(Default)]
pub(crate) struct PathSignals {
    /// Set by the prober to let one packet bypass the window.
    pub(crate) is_window_bypassed: AtomicBool,
    /// Whether the window was reduced within [`CONGESTION_MEMORY`].
    pub(crate) is_congested: AtomicBool,
    pub(crate) last_sent_packet: AtomicU64,
    pub(crate) largest_acknowledged_packet: AtomicU64,
}

pub(crate) fn get_path_signals(connection: &quinn_proto::Connection) -> Arc<PathSignals> {
    let controller = connection.congestion_state().clone_box().into_any();
    controller.downcast::<DelayController>().expect("every profile uses DelayController").signals
}

/// Consecutive ACKs that report a delay above the target.
#[derive(Clone, Copy)]
struct DelayEpisode {
    started_at: Instant,
    last_counted_at: Instant,
    ack_count: u32,
    delivered_bytes: u64,
}

#[derive(Clone)]
struct DelayController {
    config: CongestionConfig,
    signals: Arc<PathSignals>,
    window: u64,
    /// An upper bound, which is exact after each ACK.
    in_flight_bytes: u64,
    /// Packets sent earlier say nothing about the current window.
    reduced_at: Instant,
    /// The minimum RTT of the current and of the previous period.
    min_rtts: [Duration; 2],
    period_started_at: Instant,
    /// The send time of the newest packet in the ACK being processed, and the ACK's bytes.
    current_ack: Option<(Instant, u64)>,
    episode: Option<DelayEpisode>,
    sample_delivered_bytes: u64,
    sample_lost_bytes: u64,
    last_loss_percent: u64,
}

impl DelayController {
    fn new(config: CongestionConfig, now: Instant) -> Self {
        Self {
            config,
            signals: Arc::default(),
            window: config.initial_window,
            in_flight_bytes: 0,
            reduced_at: now,
            min_rtts: [Duration::MAX; 2],
            period_started_at: now,
            current_ack: None,
            episode: None,
            sample_delivered_bytes: 0,
            sample_lost_bytes: 0,
            last_loss_percent: 0,
        }
    }

    fn handle_ack(&mut self, now: Instant, sent: Instant, bytes: u64) {
        let rtt = now.saturating_duration_since(sent);
        let base_rtt = self.update_base_rtt(now, rtt);
        if sent < self.reduced_at {
            return;
        }
        if now >= self.reduced_at + CONGESTION_MEMORY {
            self.signals.is_congested.store(false, Relaxed);
        }
        self.record_outcome(now, bytes, 0);
        let delay = rtt - base_rtt;
        // With little in flight, the delay is a delayed ACK or the queue of another sender.
        let is_own_queue = self.in_flight_bytes + bytes >= MIN_WINDOW / 2;
        let is_window_used = self.in_flight_bytes + bytes >= self.window / 2;
        let may_overflow = is_window_used && self.last_loss_percent > OVERFLOW_LOSS_PERCENT;
        let target_delay =
            if may_overflow { OVERFLOW_TARGET_DELAY } else { self.config.target_delay };
        if delay > target_delay && is_own_queue {
            self.extend_episode(now, bytes, base_rtt);
            return;
        }
        self.episode = None;
        if is_window_used {
            let increase = bytes / if delay < target_delay / 4 { 4 } else { 16 };
            self.window = (self.window + increase).min(MAX_WINDOW);
        }
    }

    fn update_base_rtt(&mut self, now: Instant, rtt: Duration) -> Duration {
        if now >= self.period_started_at + BASE_RTT_PERIOD {
            self.period_started_at = now;
            self.min_rtts = [Duration::MAX, self.min_rtts[0]];
        }
        self.min_rtts[0] = self.min_rtts[0].min(rtt);
        self.min_rtts[0].min(self.min_rtts[1])
    }

    fn extend_episode(&mut self, now: Instant, bytes: u64, base_rtt: Duration) {
        let Some(episode) = &mut self.episode else {
            let (started_at, last_counted_at) = (now, now);
            self.episode = Some(DelayEpisode {
                started_at,
                last_counted_at,
                ack_count: 1,
                delivered_bytes: 0,
            });
            return;
        };
        episode.delivered_bytes += bytes;
        if now >= episode.last_counted_at + MIN_ACK_SPACING {
            episode.last_counted_at = now;
            episode.ack_count += 1;
        }
        if episode.ack_count >= STANDING_QUEUE_ACK_COUNT {
            // The queue kept the link busy, so the delivery rate is this sender's share of it.
            let rate = episode.delivered_bytes as f64 / (now - episode.started_at).as_secs_f64();
            let product = rate * base_rtt.max(Duration::from_millis(1)).as_secs_f64();
            self.reduce_window(now, (product as u64).min(self.window * 3 / 4));
        }
    }

    fn record_outcome(&mut self, now: Instant, delivered_bytes: u64, lost_bytes: u64) {
        self.sample_delivered_bytes += delivered_bytes;
        self.sample_lost_bytes += lost_bytes;
        let total_bytes = self.sample_delivered_bytes + self.sample_lost_bytes;
        if total_bytes >= LOSS_SAMPLE_BYTES.max(self.window) {
            self.last_loss_percent = self.sample_lost_bytes * 100 / total_bytes;
            if self.last_loss_percent > CONGESTION_LOSS_PERCENT {
                self.reduce_window(now, self.window / 2);
            }
            (self.sample_delivered_bytes, self.sample_lost_bytes) = (0, 0);
        }
    }

    fn reduce_window(&mut self, now: Instant, window: u64) {
        self.reduced_at = now;
        self.episode = None;
        self.window = window.max(MIN_WINDOW);
        self.signals.is_congested.store(true, Relaxed);
    }
}

impl Controller for DelayController {
    fn on_sent(&mut self, _now: Instant, bytes: u64, last_packet_number: u64) {
        self.in_flight_bytes += bytes;
        self.signals.last_sent_packet.store(last_packet_number, Relaxed);
    }

    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let (newest_sent, total_bytes) = self.current_ack.unwrap_or((sent, 0));
        self.current_ack = Some((newest_sent.max(sent), total_bytes + bytes));
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight: u64,
        _app_limited: bool,
        largest_packet_num_acked: Option<u64>,
    ) {
        let largest = largest_packet_num_acked.unwrap_or(0);
        self.signals.largest_acknowledged_packet.store(largest, Relaxed);
        self.in_flight_bytes = in_flight;
        if let Some((sent, bytes)) = self.current_ack.take() {
            self.handle_ack(now, sent, bytes);
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_outage: bool, lost: u64) {
        // An outage says nothing about the bandwidth after it.
        if !is_outage && sent >= self.reduced_at {
            self.record_outcome(now, 0, lost);
        }
    }

    fn on_mtu_update(&mut self, _new_mtu: u16) {}

    fn window(&self) -> u64 {
        // quinn paces by the smoothed RTT, which one scheduling delay inflates for many round trips.
        let is_unpaced = self.in_flight_bytes + MAX_BATCH_BYTES <= self.window
            && !self.signals.is_congested.load(Relaxed);
        let is_bypassed = self.signals.is_window_bypassed.load(Relaxed);
        if is_unpaced || is_bypassed { UNLIMITED_WINDOW } else { self.window }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.config.initial_window
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_RTT: Duration = Duration::from_millis(2);
    const INITIAL_WINDOW: u64 = CongestionConfig::INTERACTIVE.initial_window;

    /// A controller that has measured [`BASE_RTT`], and the current time.
    struct Path(DelayController, Instant);

    impl Path {
        fn new(in_flight_bytes: u64) -> Self {
            let start = Instant::now();
            let controller = DelayController::new(CongestionConfig::INTERACTIVE, start);
            let mut path = Self(controller, start + Duration::from_secs(1));
            path.receive_acks(1, 0, 0, 0);
            path.0.in_flight_bytes = in_flight_bytes;
            path
        }

        /// Each ACK covers 25,000 bytes, of which `loss_percent` are lost.
        fn receive_acks(&mut self, count: u32, spacing_us: u64, delay_ms: u64, loss_percent: u64) {
            for _ in 0..count {
                self.1 += Duration::from_micros(spacing_us);
                let sent = self.1 - BASE_RTT - Duration::from_millis(delay_ms);
                self.0.handle_ack(self.1, sent, 250 * (100 - loss_percent));
                self.0.on_congestion_event(self.1, sent, false, 250 * loss_percent);
            }
        }
    }

    #[test]
    fn idle_path_sends_a_full_request_without_pacing_up_to_the_window() {
        let Path(mut controller, now) = Path::new(0);
        controller.on_sent(now, 1 << 20, 1);
        assert_eq!(controller.window(), UNLIMITED_WINDOW);
        controller.on_sent(now, INITIAL_WINDOW, 2);
        assert_eq!(controller.window(), INITIAL_WINDOW);
    }

    #[test]
    fn random_loss_does_not_reduce_the_window() {
        let mut path = Path::new(INITIAL_WINDOW);
        path.receive_acks(1000, 500, 0, 30);
        assert_eq!(path.0.window, MAX_WINDOW);
    }

    #[test]
    fn descheduled_peer_and_outage_do_not_reduce_the_window() {
        let mut path = Path::new(1 << 19);
        path.receive_acks(100, 20, 200, 0);
        path.0.on_congestion_event(path.1, path.1, true, MAX_WINDOW);
        assert_eq!(path.0.window, INITIAL_WINDOW);
    }

    #[test]
    fn standing_queue_reduces_the_window_to_the_bandwidth_delay_product() {
        let mut path = Path::new(1 << 19);
        // 25 MB/s.
        path.receive_acks(STANDING_QUEUE_ACK_COUNT, 1000, 10, 0);
        assert!(path.0.window().abs_diff(50_000) <= 1, "window is {}", path.0.window());
        path.0.in_flight_bytes = 1 << 19;
        path.receive_acks(200, 1000, 0, 0);
        assert!(path.0.window >= 1 << 20, "window is {}", path.0.window);
    }

    #[test]
    fn overflowing_link_reduces_the_window() {
        for (delay_ms, loss_percent) in [(2, 20), (0, 80)] {
            let mut path = Path::new(INITIAL_WINDOW);
            path.receive_acks(300, 1000, delay_ms, loss_percent);
            assert!(path.0.window < INITIAL_WINDOW / 4, "window is {}", path.0.window);
        }
    }
}
