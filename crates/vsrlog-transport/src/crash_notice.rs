//! The datagram by which a [watchdog](crate::watchdog) tells replicas that a process has ended.
//!
//! The connections of that process end with it, so the notice is no QUIC packet. It is authenticated by a commitment
//! instead: a boot id is the hash of a secret, and the notice reveals that secret. Peers know the boot id from heartbeats.

use std::time::{Duration, Instant};

use aws_lc_rs::digest::{SHA256, digest};
use vsrlog_format::types::BootId;

/// The second byte is the route of a client driver, which no large message between replicas delays.
const PREFIX: &[u8; 16] = b"\x00\x40vsrlog crashed";
/// Anybody can send a notice for an unknown boot, so a driver accepts at most this many in each [`LIMIT_PERIOD`].
const MAX_NOTICE_COUNT: u32 = 64;
const LIMIT_PERIOD: Duration = Duration::from_millis(10);

/// The random bytes from which a boot id derives. Only the process of that boot and its watchdog know them.
#[derive(Clone, Copy)]
pub struct BootSecret(pub [u8; 16]);

impl BootSecret {
    /// Returns the boot id that a notice with this secret reports.
    pub fn compute_boot_id(&self) -> BootId {
        let hash = digest(&SHA256, &self.encode_notice());
        BootId(u64::from_le_bytes(hash.as_ref().as_chunks().0[0]).max(1))
    }

    pub(crate) fn encode_notice(&self) -> Vec<u8> {
        [*PREFIX, self.0].concat()
    }

    pub(crate) fn decode_notice(packet: &[u8]) -> Option<Self> {
        packet.strip_prefix(PREFIX)?.try_into().ok().map(Self)
    }
}

/// Bounds the rate of the notices that a driver passes on.
#[derive(Default)]
pub(crate) struct NoticeLimit {
    period_end: Option<Instant>,
    notice_count: u32,
}

impl NoticeLimit {
    /// Counts a notice, and returns whether it is within the limit.
    pub(crate) fn admit_notice(&mut self, now: Instant) -> bool {
        if self.period_end.is_none_or(|end| now >= end) {
            *self = Self { period_end: Some(now + LIMIT_PERIOD), notice_count: 0 };
        }
        self.notice_count += 1;
        self.notice_count <= MAX_NOTICE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_notice_reports_the_boot() {
        let secret = BootSecret([7; 16]);
        let find_boot_id = |packet: &[u8]| {
            BootSecret::decode_notice(packet).map(|secret| secret.compute_boot_id())
        };
        let (notice, expected) = (secret.encode_notice(), Some(secret.compute_boot_id()));
        assert_eq!(find_boot_id(&notice), expected);

        for index in 0..notice.len() {
            let mut damaged = notice.clone();
            damaged[index] ^= 1;
            assert_ne!(find_boot_id(&damaged), expected);
            assert_eq!(find_boot_id(&notice[..index]), None);
        }
    }

    #[test]
    fn flood_of_notices_is_limited_in_each_period() {
        let (mut limit, start) = (NoticeLimit::default(), Instant::now());
        for now in [start, start + LIMIT_PERIOD] {
            assert_eq!((0..1_000).filter(|_| limit.admit_notice(now)).count(), 64);
        }
    }
}
