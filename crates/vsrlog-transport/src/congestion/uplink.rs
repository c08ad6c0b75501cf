//! Gives the connections of a replica equal shares of its uplink, while most of them are congested.
//!
//! They all carry the same bodies, and a peer applies nothing beyond a missing one. Independent controllers keep
//! windows of different sizes in one queue for seconds, so the connections instead use the mean rate of the congested
//! ones. A minority of congested paths affects no other. See `journal/saturated-uplinks.md`.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

/// The typical delay of a queue that several controllers share. A window's rate depends on it.
const QUEUE_DELAY: Duration = Duration::from_millis(10);

/// Sums over established connections.
#[derive(Clone, Copy, Default)]
struct Totals {
    connection_count: u64,
    congested_count: u64,
    congested_bytes_per_s: u64,
}

/// Clones refer to the same uplink.
#[derive(Clone, Default)]
pub(crate) struct Uplink(Arc<Mutex<Totals>>);

/// The part of one connection in an [`Uplink`].
pub(crate) struct UplinkShare {
    uplink: Uplink,
    contribution: Totals,
}

impl UplinkShare {
    pub(crate) fn new(uplink: Uplink) -> Self {
        Self { uplink, contribution: Totals::default() }
    }

    /// Records the connection's own window if it is congested. Returns its equal share, if most connections are.
    pub(crate) fn update_window(
        &mut self,
        congested_window: Option<u64>,
        min_rtt: Duration,
    ) -> Option<u64> {
        let rtt_s = (min_rtt + QUEUE_DELAY).as_secs_f64();
        let Totals { connection_count, congested_count, congested_bytes_per_s } = self
            .replace_contribution(Totals {
                connection_count: 1,
                congested_count: congested_window.is_some().into(),
                congested_bytes_per_s: (congested_window.unwrap_or(0) as f64 / rtt_s).round()
                    as u64,
            });
        (2 * congested_count > connection_count)
            .then(|| ((congested_bytes_per_s / congested_count) as f64 * rtt_s).round() as u64)
    }

    fn replace_contribution(&mut self, next: Totals) -> Totals {
        let previous = std::mem::replace(&mut self.contribution, next);
        let mut totals = self.uplink.0.lock().unwrap_or_else(PoisonError::into_inner);
        let compute_sum = |get_field: fn(&Totals) -> u64| {
            get_field(&totals) + get_field(&next) - get_field(&previous)
        };
        *totals = Totals {
            connection_count: compute_sum(|totals| totals.connection_count),
            congested_count: compute_sum(|totals| totals.congested_count),
            congested_bytes_per_s: compute_sum(|totals| totals.congested_bytes_per_s),
        };
        *totals
    }
}

impl Drop for UplinkShare {
    fn drop(&mut self) {
        self.replace_contribution(Totals::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_get_equal_rates_only_while_most_are_congested() {
        let uplink = Uplink::default();
        let [mut first, mut second, mut distant] =
            [(); 3].map(|()| UplinkShare::new(uplink.clone()));
        assert_eq!(distant.update_window(None, 9 * QUEUE_DELAY), None);
        assert_eq!(first.update_window(Some(20_000), Duration::ZERO), None);

        assert_eq!(second.update_window(Some(60_000), Duration::ZERO), Some(40_000));
        assert_eq!(distant.update_window(None, 9 * QUEUE_DELAY), Some(400_000));

        drop(second);
        assert_eq!(first.update_window(Some(20_000), Duration::ZERO), None);
    }
}
