//! A congestion controller that reacts to queueing delay and not to random loss.
//!
//! The window starts large enough for a full request and does not decay when idle. It shrinks on
//! two signals:
//!
//! - *A standing queue.* Many consecutive ACKs, spread over time, report a delay above the target.
//!   A descheduled peer produces late ACKs too, but all at once. The window then drops to the
//!   measured bandwidth-delay product, which drains the queue.
//! - *Loss of most packets.* A narrow link with a short queue adds little delay, so it shows only
//!   as loss. The threshold is far above any random loss at which a cluster works.
//!
//! Otherwise the window grows whenever it limits the sender.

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
    /// Whether the window is below half of its initial size.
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
}

impl DelayController {
    fn new(config: CongestionConfig, now: Instant) -> Self {
        Self {
            config,
            signals: Arc::default(),
            window: config.initial_window,
            reduced_at: now,
            min_rtts: [Duration::MAX; 2],
            period_started_at: now,
            current_ack: None,
            episode: None,
            sample_delivered_bytes: 0,
            sample_lost_bytes: 0,
        }
    }

    fn handle_ack(&mut self, now: Instant, sent: Instant, bytes: u64, flight: Flight) {
        let rtt = now.saturating_duration_since(sent);
        let base_rtt = self.update_base_rtt(now, rtt);
        if sent < self.reduced_at {
            return;
        }
        self.record_outcome(now, bytes, 0);
        let delay = rtt - base_rtt;
        // With little in flight, the delay is a delayed ACK or the queue of another sender.
        let is_own_queue = flight.bytes + bytes >= MIN_WINDOW / 2;
        if delay > self.config.target_delay && is_own_queue {
            self.extend_episode(now, bytes, base_rtt);
            return;
        }
        self.episode = None;
        if flight.is_window_limited {
            let is_path_clear = delay < self.config.target_delay / 4
                && self.sample_lost_bytes < self.sample_delivered_bytes / 2;
            self.set_window(self.window + bytes / if is_path_clear { 4 } else { 16 });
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
            if self.sample_lost_bytes * 100 > total_bytes * CONGESTION_LOSS_PERCENT {
                self.reduce_window(now, self.window / 2);
            }
            (self.sample_delivered_bytes, self.sample_lost_bytes) = (0, 0);
        }
    }

    fn reduce_window(&mut self, now: Instant, window: u64) {
        self.reduced_at = now;
        self.episode = None;
        self.set_window(window);
    }

    fn set_window(&mut self, window: u64) {
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        self.signals.is_congested.store(self.window < self.config.initial_window / 2, Relaxed);
    }
}

#[derive(Clone, Copy)]
struct Flight {
    bytes: u64,
    is_window_limited: bool,
}

impl Controller for DelayController {
    fn on_sent(&mut self, _now: Instant, _bytes: u64, last_packet_number: u64) {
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
        app_limited: bool,
        largest_packet_num_acked: Option<u64>,
    ) {
        let largest = largest_packet_num_acked.unwrap_or(0);
        self.signals.largest_acknowledged_packet.store(largest, Relaxed);
        if let Some((sent, bytes)) = self.current_ack.take() {
            let flight = Flight { bytes: in_flight, is_window_limited: !app_limited };
            self.handle_ack(now, sent, bytes, flight);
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
        // quinn also disables pacing for a window above `u32::MAX`.
        if self.signals.is_window_bypassed.load(Relaxed) { 1 << 40 } else { self.window }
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
