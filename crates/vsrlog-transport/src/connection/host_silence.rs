//! Detects that a machine with many client connections has vanished.
//!
//! Many silent connections probe so rarely that each would need a minute to reach its own limit. By then the
//! kernel has dropped the machine's ARP entry, and the packets that wait for a new one fill the socket's send
//! buffer. So the probes of all connections to one IP address also count together.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashMap;

/// The time of the first probe since a host's last ACK, and the number of those probes. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct HostSilence(Arc<Mutex<Option<(Instant, u32)>>>);

impl HostSilence {
    pub(super) fn record_ack(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Returns the time since the first unanswered probe, and the number of those before this one.
    pub(super) fn record_probe(&self, now: Instant) -> (Duration, u32) {
        let mut silence = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (start_time, probe_count) = silence.unwrap_or((now, 0));
        *silence = Some((start_time, probe_count.saturating_add(1)));
        (now.saturating_duration_since(start_time), probe_count)
    }
}

/// The hosts of one driver's connections.
#[derive(Default)]
pub(crate) struct HostTable(HashMap<IpAddr, HostSilence>);

impl HostTable {
    /// Returns the state for a newly established connection.
    pub(crate) fn join_host(&mut self, address: IpAddr) -> HostSilence {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, host| Arc::strong_count(&host.0) > 1);
            self.0.reserve(self.0.len());
        }
        let host = self.0.entry(address).or_default();
        host.record_ack();
        host.clone()
    }
}
