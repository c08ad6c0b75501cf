//! Tells a restarted replica from a second process that runs as the same replica.
//!
//! Only one process at a time can bind an address in one network namespace of one running kernel. A
//! replica that connects from the same *location* as before has therefore restarted, and takes over its
//! link at once. One from another location takes over only when the link has been silent. If the link
//! stays in use instead, the newcomer is refused, and stops.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vsrlog_format::types::Checksum;

use crate::profile::Profile;

/// A link that is silent for this long beyond its idle probes may belong to a process that has ended.
const TAKEOVER_SILENCE: Duration = Duration::from_millis(400);
/// No packet of an ended process arrives this long after the first one of its successor.
const DUPLICATE_OVERLAP: Duration = Duration::from_secs(2);

/// Returns the location of the process that has bound `address`.
pub(crate) fn compute_location(address: SocketAddr) -> Checksum {
    let kernel_boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    match (kernel_boot, std::fs::read_link("/proc/self/ns/net")) {
        (Ok(boot), Ok(namespace)) => {
            Checksum::compute(format!("{boot} {} {address}", namespace.display()).as_bytes())
        }
        // Without a proof, each restart waits for silence.
        _ => Checksum(crate::random::generate_bytes()),
    }
}

/// What happens to a connection whose link is held from another location.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Contention {
    TakeOver,
    Wait,
    Refuse,
}

/// Evaluates a connection that began at `started_at`, if the link's last packet arrived at `received_at`.
pub(crate) fn evaluate_contention(
    profile: Profile,
    started_at: Instant,
    received_at: Instant,
    now: Instant,
) -> Contention {
    if now >= received_at + profile.get_idle_probe_interval() + TAKEOVER_SILENCE {
        Contention::TakeOver
    } else if profile == Profile::Replica && received_at >= started_at + DUPLICATE_OVERLAP {
        // An idle bulk link is too easily taken over to say which process came first.
        Contention::Refuse
    } else {
        Contention::Wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_link_that_stays_in_use_proves_a_duplicate() {
        let start = Instant::now();
        let evaluate = |profile, received_ms, now_ms| {
            let to_time = |time_ms| start + Duration::from_millis(time_ms);
            evaluate_contention(profile, start, to_time(received_ms), to_time(now_ms))
        };
        assert_eq!(evaluate(Profile::Replica, 50, 300), Contention::Wait);
        assert_eq!(evaluate(Profile::Replica, 50, 2_500), Contention::TakeOver);
        assert_eq!(evaluate(Profile::Replica, 2_000, 2_010), Contention::Refuse);
        assert_eq!(evaluate(Profile::Bulk, 2_000, 2_700), Contention::Wait);
    }
}
