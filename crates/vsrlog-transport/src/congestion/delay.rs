//! A congestion controller that reacts to the delay and the loss that the sender itself causes.
//!
//! The window starts large enough for a full request and does not decay when idle. Neither delay nor
//! loss proves congestion: the first may come from a busy host or another sender's queue, and the
//! second may be random. So each reduction of the window is an experiment:
//!
//! - *Delay.* Many consecutive ACKs, spread over time, report a delay above the target. (A descheduled
//!   peer produces late ACKs too, but all at once.) The window drops to the bandwidth-delay product
//!   until the next ACKs show whether the delay has gone. If it remains, it becomes part of the base
//!   RTT, and the sender keeps a few times the target in the queue beside its competitors.
//! - *Loss.* A full window loses more than the background loss, as on a link with a short queue. The
//!   window drops by the excess. If the loss remains, it is the new background, and the window returns.
//!
//! Otherwise the window grows whenever it limits the sender: slowly near the last reduction, then
//! exponentially. Packets are paced only on a path that was recently congested.

use std::any::Any;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::Controller;

use super::{PathSignals, UNLIMITED_WINDOW};
use crate::path_mtu::MIN_PACKET_SIZE;
use crate::profile::STREAM_WINDOW_BYTES;

const MIN_WINDOW: u64 = 16 << 10;
const MAX_WINDOW: u64 = STREAM_WINDOW_BYTES as u64;
/// A connection's share of its uplink exceeds its own window by at most this factor, because the path may have a
/// narrower bottleneck of its own.
const MAX_SHARING_FACTOR: u64 = 4;
/// The growth just after a reduction. It is per time, so that a competitor's queue does not slow it.
const MIN_GROWTH_BYTES_PER_S: f64 = 750e3;

/// A standing queue is this many late ACKs, each at least [`MIN_ACK_SPACING`] after the previous.
const STANDING_QUEUE_ACK_COUNT: u32 = 12;
const MIN_ACK_SPACING: Duration = Duration::from_micros(500);
/// A delay within the interactive target is a standing queue only after this long. Jitter would otherwise
/// make repair slower than the live log on the same path. See `journal/bugs/repair-under-jitter.md`.
const MIN_SHORT_QUEUE_DURATION: Duration = Duration::from_millis(100);
/// A delay of less than this many interactive targets after draining may be the queue of another connection with this
/// controller, and two that took each other's queue for the base RTT would lengthen it in turn.
const FOREIGN_DELAY_FACTOR: u32 = 2;
/// A busy node delays ACKs by the steps of its other groups, for longer than a cluster's target. Each such period would
/// halve the window. See `journal/scaling.md`.
const NODE_DELAY_FACTOR: u32 = 5;
/// After this long, any remaining delay counts as foreign, as after a change of the route.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(200);

/// The loss ratio is evaluated once per window, and at most once per this many bytes.
const MIN_LOSS_SAMPLE_BYTES: u64 = 64 << 10;
/// The loss above the background that is tolerated, beside three standard deviations of a sample.
const LOSS_MARGIN: f64 = 0.02;
/// An overflowing queue is never empty, so a sample without a lower delay does not show random loss.
const MAX_EMPTY_QUEUE_DELAY: Duration = Duration::from_micros(500);
/// More loss than this always counts as congestion.
const MAX_BACKGROUND_LOSS: f64 = 0.6;

/// A path counts as congested for this long after a reduction of the window.
const CONGESTION_MEMORY: Duration = Duration::from_secs(1);

/// The most that quinn sends between two calls of `on_sent`.
const MAX_BATCH_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub(crate) struct DelayConfig {
    initial_window: u64,
    target_delay: Duration,
    /// The `target_delay` of the interactive connections on the same path.
    interactive_delay: Duration,
}

impl DelayConfig {
    pub(crate) const INTERACTIVE: Self = Self {
        initial_window: 2 << 20,
        target_delay: Duration::from_millis(5),
        interactive_delay: Duration::from_millis(5),
    };
    /// The lower target makes it yield to interactive connections on a shared link.
    pub(crate) const BULK: Self = Self {
        initial_window: 128 << 10,
        target_delay: Duration::from_millis(2),
        ..Self::INTERACTIVE
    };

    /// Returns the form for a connection to a node with many groups.
    pub(crate) fn to_node_config(self) -> Self {
        Self {
            target_delay: self.target_delay * NODE_DELAY_FACTOR,
            interactive_delay: self.interactive_delay * NODE_DELAY_FACTOR,
            ..self
        }
    }
}

/// Consecutive ACKs that report a delay above the target.
#[derive(Clone, Copy)]
struct DelayPeriod {
    started_at: Instant,
    last_counted_at: Instant,
    ack_count: u32,
    delivered_bytes: u64,
    min_rtt: Duration,
}

#[derive(Clone, Copy, Default)]
struct LossSample {
    delivered_bytes: u64,
    lost_bytes: u64,
    is_window_used: bool,
    has_seen_empty_queue: bool,
}

/// A reduction whose effect is not yet known, with the window before it.
#[derive(Clone, Copy)]
enum Experiment {
    Delay { window: u64 },
    Loss { window: u64, loss: f64 },
}

#[derive(Clone)]
pub(super) struct DelayController {
    config: DelayConfig,
    signals: Arc<PathSignals>,
    packet_size: u16,
    window: u64,
    /// The window after the last change other than growth.
    growth_origin: u64,
    /// An upper bound, which is exact after each ACK.
    in_flight_bytes: u64,
    /// Packets sent earlier say nothing about the current window.
    changed_at: Instant,
    /// The lowest RTT since an experiment last showed a foreign delay.
    base_rtt: Duration,
    /// The fraction of bytes that is lost whatever the window.
    background_loss: f64,
    /// The send time of the newest packet in the ACK being processed, and the ACK's bytes.
    current_ack: Option<(Instant, u64)>,
    period: Option<DelayPeriod>,
    /// A round trip after the first ACK since the change. Until then the queue refills, and losses are
    /// underrepresented because they take longer to detect than deliveries.
    sampling_starts_at: Option<Instant>,
    sample: LossSample,
    /// The loss of the previous sample.
    previous_loss: f64,
    experiment: Option<Experiment>,
}

impl DelayController {
    pub(super) fn new(config: DelayConfig, signals: Arc<PathSignals>, now: Instant) -> Self {
        Self {
            config,
            signals,
            packet_size: MIN_PACKET_SIZE,
            window: config.initial_window,
            growth_origin: 0,
            in_flight_bytes: 0,
            changed_at: now,
            base_rtt: Duration::MAX,
            background_loss: 0.0,
            current_ack: None,
            period: None,
            sampling_starts_at: None,
            sample: LossSample::default(),
            previous_loss: 0.0,
            experiment: None,
        }
    }

    fn handle_ack(&mut self, now: Instant, sent: Instant, bytes: u64) {
        let rtt = now.saturating_duration_since(sent);
        self.base_rtt = self.base_rtt.min(rtt);
        if sent < self.changed_at {
            return;
        }
        let is_window_used = self.in_flight_bytes + bytes >= self.get_shared_window() / 2;
        if now >= *self.sampling_starts_at.get_or_insert(now + rtt) {
            self.sample.is_window_used |= is_window_used;
            self.sample.has_seen_empty_queue |= rtt - self.base_rtt < MAX_EMPTY_QUEUE_DELAY;
            self.sample.delivered_bytes += bytes;
        }
        // With little in flight, the delay is a delayed ACK or the queue of another sender.
        let may_queue = self.in_flight_bytes + bytes >= MIN_WINDOW / 2;
        if rtt - self.base_rtt > self.config.target_delay && may_queue {
            self.extend_period(now, bytes, rtt);
        } else if let Some(Experiment::Delay { window }) = self.experiment {
            let factor = self.base_rtt.div_duration_f64(self.base_rtt + self.config.target_delay);
            let window = (window as f64 * factor.clamp(0.5, 0.75)) as u64;
            self.set_window(now, self.window.max(window), true);
        } else {
            self.period = None;
            self.grow_window(now, if is_window_used { bytes } else { 0 });
        }
        self.evaluate_loss(now);
    }

    fn grow_window(&mut self, now: Instant, used_bytes: u64) {
        if self.experiment.is_none() {
            let min_growth = (MIN_GROWTH_BYTES_PER_S * self.get_base_rtt_s()) as u64;
            let growth = ((self.window - self.growth_origin) / 2).max(min_growth);
            let growth = growth.min(self.window / 4) * used_bytes / self.window;
            self.window = (self.window + growth).min(MAX_WINDOW);
        }
        if now >= self.changed_at + CONGESTION_MEMORY {
            self.signals.is_congested.store(false, Relaxed);
            // A light load would otherwise never regain the room for a full request.
            if self.window < self.config.initial_window {
                self.set_window(now, (2 * self.window).min(self.config.initial_window), false);
            }
        }
    }

    fn extend_period(&mut self, now: Instant, bytes: u64, rtt: Duration) {
        let Some(period) = &mut self.period else {
            self.period = Some(DelayPeriod {
                started_at: now,
                last_counted_at: now,
                ack_count: 1,
                delivered_bytes: 0,
                min_rtt: rtt,
            });
            return;
        };
        period.delivered_bytes += bytes;
        period.min_rtt = period.min_rtt.min(rtt);
        if now >= period.last_counted_at + MIN_ACK_SPACING {
            period.last_counted_at = now;
            period.ack_count += 1;
        }
        // Only a controller with a lower target gets here with such a delay.
        if rtt - self.base_rtt <= self.config.interactive_delay
            && now < period.started_at + MIN_SHORT_QUEUE_DURATION
        {
            period.ack_count = 0;
        }
        if period.ack_count < STANDING_QUEUE_ACK_COUNT {
            return;
        }
        if let Some(Experiment::Delay { window }) = self.experiment {
            let min_rtt = period.min_rtt;
            self.period = None;
            if min_rtt - self.base_rtt >= FOREIGN_DELAY_FACTOR * self.config.interactive_delay
                || now >= self.changed_at + DRAIN_TIMEOUT
            {
                self.base_rtt = min_rtt;
                self.set_window(now, self.window.max(window * 3 / 4), true);
            }
            return;
        }
        // The queue kept the link busy, so the delivery rate is this sender's share of it.
        let rate = period.delivered_bytes as f64 / (now - period.started_at).as_secs_f64();
        let product = rate * self.get_base_rtt_s() / (1.0 - self.background_loss);
        let window = self.window;
        self.set_window(now, (product as u64).min(window * 3 / 4), true);
        self.experiment = Some(Experiment::Delay { window });
    }

    /// Returns the window that limits the sender (see `uplink`).
    fn get_shared_window(&self) -> u64 {
        match self.signals.shared_window.load(Relaxed) {
            0 => self.window,
            share => share.clamp(MIN_WINDOW, self.window * MAX_SHARING_FACTOR),
        }
    }

    /// A lower RTT is within the noise of the hosts.
    fn get_base_rtt_s(&self) -> f64 {
        self.base_rtt.as_secs_f64().max(0.001)
    }

    fn evaluate_loss(&mut self, now: Instant) {
        let LossSample { delivered_bytes, lost_bytes, is_window_used, has_seen_empty_queue } =
            self.sample;
        let total_bytes = (delivered_bytes + lost_bytes) as f64;
        if total_bytes < self.window.max(MIN_LOSS_SAMPLE_BYTES) as f64 {
            return;
        }
        self.sample = LossSample::default();
        let (loss, background) = (lost_bytes as f64 / total_bytes, self.background_loss);
        let packet_count = total_bytes / f64::from(self.packet_size);
        let deviation = (background * (1.0 - background) / packet_count).sqrt();
        // One sample may be a burst of losses, or the losses of a stall without its deliveries.
        let sustained_loss = loss.min(mem::replace(&mut self.previous_loss, loss));
        let is_excessive = sustained_loss > background + LOSS_MARGIN + 3.0 * deviation;
        match self.experiment {
            Some(Experiment::Delay { .. }) => return,
            Some(Experiment::Loss { window, loss: loss_before })
                if has_seen_empty_queue
                    && loss_before < MAX_BACKGROUND_LOSS
                    && loss > loss_before.midpoint(background) =>
            {
                self.background_loss = loss.midpoint(loss_before).min(MAX_BACKGROUND_LOSS);
                return self.set_window(now, window, false);
            }
            _ => self.experiment = None,
        }
        if is_excessive && (is_window_used || sustained_loss > MAX_BACKGROUND_LOSS) {
            let loss = sustained_loss;
            let (window, factor) = (self.window, 0.9 * (1.0 - loss) / (1.0 - background));
            self.set_window(now, (window as f64 * factor) as u64, true);
            self.experiment = Some(Experiment::Loss { window, loss });
        } else if is_window_used && !has_seen_empty_queue {
            // The background may be overflow by now. If it is not, the next experiment restores it.
            self.background_loss *= 0.98;
        } else {
            // It rises more slowly than it falls, so that it follows a short queue's overflow less.
            let weight = if loss > background && is_window_used { 1.0 / 32.0 } else { 1.0 / 8.0 };
            self.background_loss += (loss.min(MAX_BACKGROUND_LOSS) - background) * weight;
        }
    }

    /// Ends any experiment, and restarts the measurements.
    fn set_window(&mut self, now: Instant, window: u64, is_congested: bool) {
        self.window = window.max(MIN_WINDOW);
        self.growth_origin = if is_congested { self.window } else { 0 };
        self.changed_at = now;
        (self.period, self.sampling_starts_at, self.sample, self.experiment) = Default::default();
        self.signals.is_congested.store(is_congested, Relaxed);
    }
}

impl Controller for DelayController {
    fn on_sent(&mut self, _now: Instant, bytes: u64, _last_packet_number: u64) {
        self.in_flight_bytes += bytes;
    }

    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let (newest_sent, total_bytes) = self.current_ack.unwrap_or((sent, 0));
        self.current_ack = Some((newest_sent.max(sent), total_bytes + bytes));
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight_bytes = in_flight;
        if let Some((sent, bytes)) = self.current_ack.take() {
            self.handle_ack(now, sent, bytes);
            self.signals.own_window.store(self.window, Relaxed);
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_outage: bool, lost: u64) {
        // An outage says nothing about the bandwidth after it.
        let is_sampling = self.sampling_starts_at.is_some_and(|time| now >= time);
        if !is_outage && is_sampling && sent >= self.changed_at {
            self.sample.lost_bytes += lost;
        }
    }

    fn on_mtu_update(&mut self, packet_size: u16) {
        // Packets that were too large for the path say nothing about its load.
        if packet_size < mem::replace(&mut self.packet_size, packet_size) {
            self.set_window(Instant::now(), self.window, self.signals.is_congested.load(Relaxed));
        }
    }

    fn window(&self) -> u64 {
        let window = self.get_shared_window();
        // quinn paces by the smoothed RTT, which one scheduling delay inflates for many round trips.
        let is_unpaced = self.in_flight_bytes + MAX_BATCH_BYTES <= window
            && !self.signals.is_congested.load(Relaxed);
        // The packet of an ACK is filled with data, so the excess over the window needs a limit.
        let is_exempt = self.signals.is_ack_due.load(Relaxed) && self.in_flight_bytes < 2 * window;
        if is_unpaced || is_exempt { UNLIMITED_WINDOW } else { window }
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
mod tests;
