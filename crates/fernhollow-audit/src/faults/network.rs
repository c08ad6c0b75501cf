//! Faults of the emulated network between the replicas and the clients.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use vsrlog::Config;
use vsrlog_harness::emulator::{Emulator, EmulatorConfig, LinkRule, Node, Rules};

use super::{Fault, Injector};
use crate::print_event;

const CLIENTS: Node = Node::Clients(0);
/// The one-way delay between zones. The clients are in zone 0.
const ZONE_DELAY: Duration = Duration::from_millis(1);

pub(super) const FAULTS: &[Fault] = &[
    ("isolated replica", isolate_replica),
    ("isolated zone", isolate_zone),
    ("one-way partition", cut_one_direction),
    ("random partition", split_replicas),
    ("random cut links", cut_random_links),
    ("partition of the clients", isolate_clients),
    ("lost and damaged packets", degrade_links),
];

pub(crate) struct Network {
    emulator: Emulator,
    zones: Vec<u8>,
}

impl Network {
    /// Starts an emulator in front of the replicas of `config`.
    pub(crate) fn start_emulator(config: &Config, seed: u64) -> Result<Self> {
        let addresses = config.replicas.iter().map(|replica| replica.address.parse::<SocketAddr>());
        let emulator_config = EmulatorConfig::new(addresses.collect::<Result<_, _>>()?, 1, seed);
        let mut command = Command::new("/proc/self/exe");
        command.arg("emulator");
        let emulator = Emulator::start_process(command, emulator_config, &Rules::default())?;
        let zones = config.replicas.iter().map(|replica| replica.zone).collect();
        let mut network = Self { emulator, zones };
        network.set_rules(|_, _, _| {})?;
        Ok(network)
    }

    /// Returns `config` with the addresses that `replica` uses, or the clients for `None`.
    pub(crate) fn route_config(&self, config: &Config, replica: Option<usize>) -> Config {
        let mut config = config.clone();
        let addresses = self.emulator.get_addresses(replica.map_or(CLIENTS, Node::Replica));
        for (index, peer) in config.replicas.iter_mut().enumerate() {
            if Some(index) != replica {
                peer.address = addresses[index].to_string();
            }
        }
        config
    }

    /// Logs how late the emulator was. A saturated one is a fault that nothing undoes.
    pub(super) fn log_lateness(&mut self) {
        match self.emulator.take_counters() {
            Ok(counters) => print_event(format_args!(
                "the emulator was {} µs late at the median and {} µs at p99, and had {} unintended drops",
                counters.lateness_p50_us,
                counters.lateness_p99_us,
                counters.packets.count_unintended_drops(),
            )),
            Err(error) => print_event(format_args!("the emulator has failed: {error}")),
        }
    }

    /// Sets every link to its delay and what `change_rule` adds, given the sender and the receiver.
    fn set_rules(&mut self, mut change_rule: impl FnMut(Node, Node, &mut LinkRule)) -> Result<()> {
        let replicas =
            self.zones.iter().enumerate().map(|(index, zone)| (Node::Replica(index), *zone));
        let nodes: Vec<_> = replicas.chain([(CLIENTS, 0)]).collect();
        let mut rules = Rules::default();
        for &(sender, sender_zone) in &nodes {
            for &(receiver, receiver_zone) in nodes.iter().filter(|(node, _)| *node != sender) {
                let rule = rules.get_link_mut(sender, receiver);
                if sender_zone != receiver_zone {
                    rule.delay = ZONE_DELAY;
                }
                change_rule(sender, receiver, rule);
            }
        }
        Ok(self.emulator.set_rules(&rules)?)
    }
}

fn hold_rules(
    injector: &Injector,
    rng: &mut Rng,
    description: &str,
    change_rule: impl FnMut(Node, Node, &mut LinkRule),
) -> Result<()> {
    let mut network = injector.network.as_ref().context("there is no emulator")?.lock().unwrap();
    network.set_rules(change_rule)?;
    injector.hold_fault(rng, format_args!("{description}"))?;
    network.set_rules(|_, _, _| {})
}

/// Separates `side` from the other replicas. The clients reach both sides, so a replaced primary
/// still receives their reads.
fn partition_replicas(injector: &Injector, rng: &mut Rng, side: &[Node]) -> Result<()> {
    hold_rules(injector, rng, &format!("{side:?} are cut off"), |sender, receiver, rule| {
        let is_between_replicas = sender != CLIENTS && receiver != CLIENTS;
        rule.is_cut = is_between_replicas && side.contains(&sender) != side.contains(&receiver);
    })
}

fn draw_node(injector: &Injector, rng: &mut Rng) -> Node {
    Node::Replica(injector.draw_target(rng).id.to_index())
}

fn draw_nodes(injector: &Injector, rng: &mut Rng) -> Vec<Node> {
    (0..injector.replicas.len()).filter(|_| rng.bool()).map(Node::Replica).collect()
}

fn isolate_replica(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let side = [draw_node(injector, rng)];
    partition_replicas(injector, rng, &side)
}

fn isolate_zone(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let zone = injector.draw_target(rng).zone;
    let replicas = injector.replicas.iter().filter(|replica| replica.zone == zone);
    let side: Vec<_> = replicas.map(|replica| Node::Replica(replica.id.to_index())).collect();
    partition_replicas(injector, rng, &side)
}

fn split_replicas(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let side = draw_nodes(injector, rng);
    partition_replicas(injector, rng, &side)
}

fn cut_one_direction(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let (node, is_outbound) = (draw_node(injector, rng), rng.bool());
    let description = format!("{node:?} cannot {}", if is_outbound { "send" } else { "receive" });
    hold_rules(injector, rng, &description, |sender, receiver, rule| {
        rule.is_cut = node == if is_outbound { sender } else { receiver };
    })
}

fn cut_random_links(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let mut link_rng = rng.fork();
    hold_rules(
        injector,
        rng,
        "each direction of a link is cut with probability 0.2",
        |_, _, rule| {
            rule.is_cut = link_rng.u8(..5) == 0;
        },
    )
}

/// Either the requests or the replies are lost. The latter makes the clients retry executed requests.
fn isolate_clients(injector: &Injector, rng: &mut Rng) -> Result<()> {
    let reachable_nodes = if rng.bool() { draw_nodes(injector, rng) } else { Vec::new() };
    let are_replies_lost = rng.bool();
    let lost_messages = if are_replies_lost { "replies" } else { "requests" };
    let description =
        format!("the clients' {lost_messages} are lost, except at {reachable_nodes:?}");
    hold_rules(injector, rng, &description, |sender, receiver, rule| {
        let (client, replica) =
            if are_replies_lost { (receiver, sender) } else { (sender, receiver) };
        rule.is_cut = client == CLIENTS && !reachable_nodes.contains(&replica);
    })
}

fn degrade_links(injector: &Injector, rng: &mut Rng) -> Result<()> {
    hold_rules(
        injector,
        rng,
        "packets are lost, duplicated, reordered and damaged",
        |_, _, rule| {
            rule.loss_probability = 0.2;
            rule.duplicate_probability = 0.05;
            rule.reorder_probability = 0.05;
            rule.reorder_delay = Duration::from_millis(10);
            rule.corrupt_probability = 0.01;
        },
    )
}
