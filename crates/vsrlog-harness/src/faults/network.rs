//! The emulator's rules for a scenario's network, and what each network fault changes in them.

use std::sync::Arc;
use std::time::Duration;

use super::target::list_nodes;
use crate::emulator::{BandwidthLimit, BurstLoss, LinkRule, Node, Rules};
use crate::injector::Effect;
use crate::scenario::Scenario;

/// The queue of a bandwidth limit holds this much of its rate.
const QUEUE_DURATION_S: f64 = 0.02;

/// One effect on the network.
#[derive(Clone, Debug)]
pub(super) enum Impairment {
    Drop { targets: Vec<Node>, peers: Vec<Node>, loss: Loss, is_one_way: bool },
    Corrupt { targets: Vec<Node>, probability: f64 },
    LimitMtu { targets: Vec<Node>, mtu: usize },
    LimitIngress { replica: usize, mib_per_s: f64 },
}

/// The fraction of packets that is dropped, independently or in bursts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    pub(super) probability: f64,
    pub(super) mean_burst_packets: Option<f64>,
}

impl Loss {
    pub(super) const TOTAL: Self = Self { probability: 1.0, mean_burst_packets: None };

    /// A link has one process of bursts, so the latest of several replaces the others.
    fn add_to(self, link: &mut LinkRule) {
        let probability = self.probability;
        if let Some(mean_packet_count) = self.mean_burst_packets {
            let start_probability = probability / (1.0 - probability) / mean_packet_count;
            let start_probability = start_probability.min(1.0);
            link.burst_loss = Some(BurstLoss { start_probability, mean_packet_count });
        } else {
            link.loss_probability = combine_probabilities(link.loss_probability, probability);
            link.is_cut = link.loss_probability == 1.0;
        }
    }
}

/// Returns the probability that at least one of two independent events occurs.
fn combine_probabilities(first: f64, second: f64) -> f64 {
    1.0 - (1.0 - first) * (1.0 - second)
}

fn create_limit(bytes_per_s: f64) -> Option<BandwidthLimit> {
    let queue_bytes = ((bytes_per_s * QUEUE_DURATION_S) as u64).max(64 << 10);
    Some(BandwidthLimit { bytes_per_second: bytes_per_s as u64, queue_bytes })
}

/// Returns the rules without any fault. `replica_count` includes the spares.
pub(crate) fn build_initial_rules(scenario: &Scenario, replica_count: usize) -> Rules {
    let (network, topology) = (&scenario.network, scenario.get_topology());
    let mut rules = Rules::default();
    rules.mtu = network.mtu.into();
    for (sender, receiver) in
        list_nodes(replica_count).flat_map(|a| list_nodes(replica_count).map(move |b| (a, b)))
    {
        let link = rules.get_link_mut(sender, receiver);
        let zones = (topology.get_zone(sender), topology.get_zone(receiver));
        if zones.0 != zones.1 {
            // The pairs 0-1, 0-2 and 1-2 have the sums 1, 2 and 3.
            link.delay = Duration::from_secs_f64(network.zone_rtt_ms[zones.0 + zones.1 - 1] / 2e3);
            link.jitter = Duration::from_secs_f64(network.jitter_ms / 1e3);
        }
    }
    let egress = network.replica_egress_mbit_s.and_then(|rate| create_limit(rate * 1e6 / 8.0));
    (0..replica_count).for_each(|replica| rules.set_egress_limit(Node::Replica(replica), egress));
    rules
}

impl Impairment {
    pub(super) fn into_effect(self) -> Effect {
        Effect::Network(Arc::new(move |rules| self.change_rules(rules)))
    }

    fn change_rules(&self, rules: &mut Rules) {
        if let Self::LimitIngress { replica, mib_per_s } = *self {
            let limit = create_limit(mib_per_s * f64::from(1 << 20));
            rules.set_ingress_limit(Node::Replica(replica), limit);
        }
        for (sender, receiver, link) in rules.iter_links_mut() {
            match self {
                Self::Drop { targets, peers, loss, is_one_way } => {
                    let is_inbound = peers.contains(&sender) && targets.contains(&receiver);
                    let is_outbound = targets.contains(&sender) && peers.contains(&receiver);
                    if is_inbound || (is_outbound && !is_one_way) {
                        loss.add_to(link);
                    }
                }
                Self::Corrupt { targets, probability } if targets.contains(&receiver) => {
                    link.corrupt_probability =
                        combine_probabilities(link.corrupt_probability, *probability);
                }
                Self::LimitMtu { targets, mtu }
                    if targets.contains(&sender) || targets.contains(&receiver) =>
                {
                    link.mtu = Some(link.mtu.unwrap_or(usize::MAX).min(*mtu));
                }
                Self::Corrupt { .. } | Self::LimitMtu { .. } | Self::LimitIngress { .. } => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::emulator::Node::{Clients, Replica};

    fn build_rules(scenario_text: &str, faults: &[Impairment]) -> Rules {
        let mut rules = build_initial_rules(&Scenario::parse(scenario_text).unwrap(), 6);
        faults.iter().for_each(|fault| fault.change_rules(&mut rules));
        rules
    }

    #[test]
    fn mtu_fault_applies_to_and_from_its_target_and_the_lowest_wins() {
        let faults =
            [1300, 1400].map(|mtu| Impairment::LimitMtu { targets: vec![Replica(3)], mtu });
        let mut rules = build_rules("", &faults);
        let links = [(Clients(0), Replica(3)), (Replica(3), Replica(0)), (Replica(0), Replica(1))];
        let mtus = links.map(|(sender, receiver)| rules.get_link_mut(sender, receiver).mtu);
        assert_eq!(mtus, [Some(1300), Some(1300), None]);
    }

    #[test]
    fn egress_limit_applies_to_each_replica_with_a_queue_of_20_ms() {
        let mut expected = build_rules("", &[]);
        let limit = BandwidthLimit { bytes_per_second: 62_500_000, queue_bytes: 1_250_000 };
        (0..6).for_each(|replica| expected.set_egress_limit(Replica(replica), Some(limit)));
        assert_eq!(build_rules("network.replica_egress_mbit_s = 500", &[]), expected);
    }

    #[test]
    fn delay_is_half_the_round_trip_between_zones_and_zero_inside() {
        let mut rules = build_rules("network.zone_rtt_ms = [2, 4, 6]", &[]);
        let links = [(0, 0), (0, 2), (2, 0), (1, 4), (2, 2)];
        let delays = links.map(|(zone, replica)| {
            rules.get_link_mut(Clients(zone), Replica(replica)).delay.as_micros()
        });
        assert_eq!(delays, [0, 1000, 2000, 3000, 3000]);
        assert_eq!(rules.get_link_mut(Replica(0), Replica(1)).jitter, Duration::ZERO);
    }

    #[test]
    fn bursts_of_10_packets_that_drop_a_fifth_are_40_packets_apart() {
        let mut link = LinkRule::default();
        Loss { probability: 0.2, mean_burst_packets: Some(10.0) }.add_to(&mut link);
        let expected = BurstLoss { start_probability: 1.0 / 40.0, mean_packet_count: 10.0 };
        assert_eq!((link.burst_loss, link.loss_probability), (Some(expected), 0.0));
    }

    #[test]
    fn loss_on_all_links_applies_once_and_combines_with_a_one_way_cut() {
        let all: Vec<_> = list_nodes(6).collect();
        let create_drop = |targets, probability, is_one_way| Impairment::Drop {
            targets,
            peers: all.clone(),
            loss: Loss { probability, mean_burst_packets: None },
            is_one_way,
        };
        let faults =
            [create_drop(all.clone(), 0.25, false), create_drop(vec![Replica(3)], 1.0, true)];
        let mut rules = build_rules("", &faults);
        assert!(rules.get_link_mut(Clients(0), Replica(3)).is_cut);
        let outbound = rules.get_link_mut(Replica(3), Clients(0));
        assert_eq!((outbound.is_cut, outbound.loss_probability), (false, 0.25));
    }
}
