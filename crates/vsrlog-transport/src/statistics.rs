//! Counters of events that the transport handles by itself.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::link::LinkId;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, count: u64) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }
}

/// The totals of the link to one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkLoss {
    /// Sent packets that QUIC declared lost.
    pub lost_packet_count: u64,
    /// Received packets that needed a recovery shard.
    pub restored_packet_count: u64,
}

impl Counters {
    fn lock_link_losses(&self) -> MutexGuard<'_, BTreeMap<LinkId, LinkLoss>> {
        self.link_losses.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn update_link_loss(&self, link: LinkId, update: impl FnOnce(&mut LinkLoss)) {
        update(self.lock_link_losses().entry(link).or_default());
    }

    /// Returns the totals of each link between replicas that has had a loss, with the id of its peer.
    pub fn list_link_losses(&self) -> Vec<(LinkId, LinkLoss)> {
        self.lock_link_losses().clone().into_iter().collect()
    }
}

macro_rules! define_counters {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// Totals since a transport started.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        #[non_exhaustive]
        pub struct TransportStatistics { $($(#[$attribute])* pub $name: u64,)* }

        /// The live counters of a transport.
        #[derive(Default)]
        pub struct Counters {
            $(pub(crate) $name: Counter,)*
            link_losses: Mutex<BTreeMap<LinkId, LinkLoss>>,
        }

        impl Counters {
            /// Returns their current values.
            pub fn get_statistics(&self) -> TransportStatistics {
                TransportStatistics { $($name: self.$name.0.load(Ordering::Relaxed),)* }
            }
        }
    };
}

define_counters! {
    /// Received messages that failed a check or that their sender may not send.
    rejected_message_count,
    /// Messages that were dropped because a queue was full or the peer was disconnected.
    dropped_message_count,
    /// Connections that completed the handshake and the hello.
    established_connection_count,
    /// Connections that failed because of a certificate, a cluster id, a version or a limit.
    refused_connection_count,
    /// Clients that were disconnected because they did not read their messages.
    slow_client_count,
    /// Packets that QUIC declared lost.
    lost_packet_count,
    /// Times that a path fell back to the minimum packet size because larger packets vanished.
    mtu_fallback_count,
    /// Packets that the kernel delivered to the wrong thread, which passed them on.
    forwarded_packet_count,
    /// Received packets that are larger than any datagram, and so have arrived in fragments.
    reassembled_packet_count,
}
