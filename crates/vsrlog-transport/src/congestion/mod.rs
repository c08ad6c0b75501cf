//! The choice of a congestion controller, and what every choice has in common: the prober can read
//! its progress, and can send one packet past a full window.

mod delay;
mod uplink;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use serde::{Deserialize, Serialize};

pub(crate) use self::delay::DelayConfig;
use self::delay::DelayController;
pub(crate) use self::uplink::{Uplink, UplinkShare};

/// quinn applies no pacing to a window above `u32::MAX`.
const UNLIMITED_WINDOW: u64 = 1 << 40;

/// The algorithm that limits what a process sends. `journal/congestion-control.md` compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CongestionControl {
    /// Reacts to queueing delay and to loss that it causes, but not to random loss.
    #[default]
    Delay,
    /// The usual algorithm of TCP. It is not the default because it fills a link's queue and collapses
    /// under random loss. Use it on a link without random loss that is shared with bulk TCP.
    Cubic,
    /// quinn's experimental BBR. It tolerates random loss too, but is not the default because it
    /// delays some requests by over 100 ms. Use it only to compare.
    Bbr,
}

pub(crate) struct CongestionConfig {
    pub(crate) algorithm: CongestionControl,
    pub(crate) delay: DelayConfig,
}

impl ControllerFactory for CongestionConfig {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let signals = Arc::<PathSignals>::default();
        let inner = match self.algorithm {
            CongestionControl::Delay => {
                Box::new(DelayController::new(self.delay, signals.clone(), now))
            }
            CongestionControl::Cubic => Arc::new(CubicConfig::default()).build(now, mtu),
            CongestionControl::Bbr => Arc::new(BbrConfig::default()).build(now, mtu),
        };
        Box::new(SignalingController { inner, signals })
    }
}

/// The channel between a controller, which quinn owns, and the prober of its connection.
#[derive(Default)]
pub(crate) struct PathSignals {
    /// Set by the prober to let one packet bypass the window.
    pub(crate) is_window_bypassed: AtomicBool,
    /// Set by the prober for one packet whose ACK is overdue.
    pub(crate) is_ack_due: AtomicBool,
    /// Whether the sender has recently overloaded the path.
    pub(crate) is_congested: AtomicBool,
    /// The window of a [`DelayController`], and its share of an [`Uplink`]. Zero stands for none.
    pub(crate) own_window: AtomicU64,
    pub(crate) shared_window: AtomicU64,
    pub(crate) last_sent_packet: AtomicU64,
    pub(crate) largest_acknowledged_packet: AtomicU64,
    /// The bytes of the largest packet that was acknowledged since the connection last reset this.
    pub(crate) max_acknowledged_size: AtomicU64,
}

pub(crate) fn get_path_signals(connection: &quinn_proto::Connection) -> Arc<PathSignals> {
    let controller = connection.congestion_state().clone_box().into_any();
    controller.downcast::<SignalingController>().expect("every profile uses it").signals
}

/// Returns whether neither the window nor pacing would hold back a packet of `connection`.
pub(crate) fn has_open_window(connection: &quinn_proto::Connection) -> bool {
    connection.congestion_state().window() == UNLIMITED_WINDOW
}

struct SignalingController {
    inner: Box<dyn Controller>,
    signals: Arc<PathSignals>,
}

impl Controller for SignalingController {
    fn on_sent(&mut self, now: Instant, bytes: u64, last_packet_number: u64) {
        self.signals.last_sent_packet.store(last_packet_number, Relaxed);
        self.inner.on_sent(now, bytes, last_packet_number);
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        is_idle: bool,
        rtt: &RttEstimator,
    ) {
        if bytes > self.signals.max_acknowledged_size.load(Relaxed) {
            self.signals.max_acknowledged_size.store(bytes, Relaxed);
        }
        self.inner.on_ack(now, sent, bytes, is_idle, rtt);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, is_idle: bool, largest: Option<u64>) {
        self.signals.largest_acknowledged_packet.store(largest.unwrap_or(0), Relaxed);
        self.inner.on_end_acks(now, in_flight, is_idle, largest);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_outage: bool, lost: u64) {
        self.inner.on_congestion_event(now, sent, is_outage, lost);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.inner.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        let is_bypassed = self.signals.is_window_bypassed.load(Relaxed);
        if is_bypassed { UNLIMITED_WINDOW } else { self.inner.window() }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { inner: self.inner.clone_box(), signals: self.signals.clone() })
    }

    fn initial_window(&self) -> u64 {
        self.inner.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
