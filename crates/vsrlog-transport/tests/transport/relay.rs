//! The harness's network emulator, between the sockets of one side and up to four destinations.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::time::Duration;

use vsrlog_harness::emulator::{
    BandwidthLimit, BurstLoss, Emulator, EmulatorConfig, Node, PacketCounters, Rules,
};

const SOURCE: Node = Node::Clients(0);
const MAX_DESTINATION_COUNT: usize = 4;

/// The properties of each direction. All destinations share one bottleneck.
#[derive(Clone, Copy, Default)]
pub(crate) struct Conditions {
    pub(crate) delay: Duration,
    pub(crate) loss_probability: f64,
    /// Bytes per second, and the longest wait in the queue before packets are dropped.
    pub(crate) bottleneck: Option<(f64, Duration)>,
}

pub(crate) struct Relay {
    /// Leads to the first destination.
    pub(crate) address: SocketAddr,
    state: Mutex<(Emulator, Rules)>,
    destination_count: Mutex<usize>,
    /// Where the routes without a destination lead.
    _placeholder: UdpSocket,
}

impl Relay {
    /// `destination` may have port 0 until [`Self::set_destination`].
    pub(crate) fn start(destination: SocketAddr, conditions: Conditions) -> Self {
        let placeholder = UdpSocket::bind((destination.ip(), 0)).unwrap();
        let addresses = vec![placeholder.local_addr().unwrap(); MAX_DESTINATION_COUNT];
        let config = EmulatorConfig { thread_count: 2, ..EmulatorConfig::new(addresses, 1, 1) };
        let emulator = Emulator::start_threads(config, &Rules::default()).unwrap();
        let address = emulator.get_addresses(SOURCE)[0];
        let state = Mutex::new((emulator, Rules::default()));
        let relay =
            Self { address, state, destination_count: Mutex::new(1), _placeholder: placeholder };
        relay.set_conditions(conditions);
        if destination.port() != 0 {
            relay.set_destination(destination);
        }
        relay
    }

    pub(crate) fn set_conditions(&self, conditions: Conditions) {
        let limit = conditions.bottleneck.map(|(rate, max_wait)| BandwidthLimit {
            bytes_per_second: rate as u64,
            queue_bytes: (rate * max_wait.as_secs_f64()) as u64,
        });
        self.change_rules(|rules| {
            rules.set_egress_limit(SOURCE, limit);
            rules.set_ingress_limit(SOURCE, limit);
            for node in (0..MAX_DESTINATION_COUNT).map(Node::Replica) {
                for (sender, receiver) in [(SOURCE, node), (node, SOURCE)] {
                    let link = rules.get_link_mut(sender, receiver);
                    (link.delay, link.loss_probability) =
                        (conditions.delay, conditions.loss_probability);
                }
            }
        });
    }

    pub(crate) fn set_mtu(&self, mtu: usize) {
        self.change_rules(|rules| rules.mtu = mtu);
    }

    pub(crate) fn set_burst_loss(&self, loss: BurstLoss) {
        self.change_rules(|rules| {
            rules.iter_links_mut().for_each(|(_, _, link)| link.burst_loss = Some(loss));
        });
    }

    pub(crate) fn set_destination(&self, destination: SocketAddr) {
        self.change_rules(|rules| rules.move_replica(0, destination));
    }

    /// Returns an address that leads to another `destination` through the same bottleneck.
    pub(crate) fn add_destination(&self, destination: SocketAddr) -> SocketAddr {
        let mut count = self.destination_count.lock().unwrap();
        self.change_rules(|rules| rules.move_replica(*count, destination));
        *count += 1;
        self.state.lock().unwrap().0.get_addresses(SOURCE)[*count - 1]
    }

    /// Returns the bytes that were received, and those that overflowed a queue, in both directions
    /// since the previous call.
    pub(crate) fn take_byte_counts(&self) -> (u64, u64) {
        let counters = self.take_counters();
        (counters.received_bytes, counters.dropped_by_bandwidth_bytes)
    }

    pub(crate) fn take_counters(&self) -> PacketCounters {
        self.state.lock().unwrap().0.take_counters().unwrap().packets
    }

    fn change_rules(&self, change: impl FnOnce(&mut Rules)) {
        let (emulator, rules) = &mut *self.state.lock().unwrap();
        change(rules);
        emulator.set_rules(rules).unwrap();
    }
}
