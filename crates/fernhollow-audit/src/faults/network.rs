//! Faults of the emulated network between the replicas and the clients.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use vsrlog::Config;
use vsrlog_harness::emulator::{BandwidthLimit, Emulator, EmulatorConfig, LinkRule, Node, Rules};
use vsrlog_harness::injector::Effect;

use super::{Fault, Scheduler};

pub(crate) const CLIENTS: Node = Node::Clients(0);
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

/// They have a schedule of their own, so that they overlap the others.
pub(super) const PATH_FAULTS: &[Fault] = &[("link cap", cap_links), ("MTU change", change_mtu)];

/// The size of a transfer in a request, by `fernhollow::wire`, at most.
const TRANSFER_BYTES: u64 = 64;
/// At this rate, five copies of the largest batch take half a second.
const MIN_CAP_BYTES_PER_S: u64 = 5_000_000;
/// The lowest is the minimum of QUIC.
const MTUS: [usize; 6] = [1_228, 1_280, 1_400, 1_460, 4_000, 9_000];

/// Starts an emulator in front of the replicas of `config`, and returns it with its rules.
pub(crate) fn start_emulator(config: &Config, seed: u64) -> Result<(Emulator, Rules)> {
    let addresses = config.replicas.iter().map(|replica| replica.address.parse::<SocketAddr>());
    let emulator_config = EmulatorConfig::new(addresses.collect::<Result<_, _>>()?, 1, seed);
    let replicas = config.replicas.iter().enumerate();
    let replicas = replicas.map(|(index, replica)| (Node::Replica(index), replica.zone));
    let nodes: Vec<_> = replicas.chain([(CLIENTS, 0)]).collect();
    let mut rules = Rules::default();
    for &(sender, sender_zone) in &nodes {
        for &(receiver, receiver_zone) in nodes.iter().filter(|(node, _)| *node != sender) {
            let delay = if sender_zone == receiver_zone { Duration::ZERO } else { ZONE_DELAY };
            rules.get_link_mut(sender, receiver).delay = delay;
        }
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg("emulator");
    Ok((Emulator::start_process(command, emulator_config, &rules)?, rules))
}

/// Applies `change_rule` to every link, given its sender and its receiver, for the duration of a fault.
fn hold_rules(
    scheduler: &Scheduler,
    rng: &mut Rng,
    description: &str,
    mut change_rule: impl FnMut(Node, Node, &mut LinkRule),
) -> Result<()> {
    let mut changed_rules = scheduler.injector.get_initial_rules().clone();
    changed_rules.iter_links_mut().for_each(|(from, to, rule)| change_rule(from, to, rule));
    let links: Vec<_> =
        changed_rules.iter_links_mut().map(|(from, to, rule)| (from, to, *rule)).collect();
    // Of the rule of a link, the other schedule changes only the MTU.
    hold_change(scheduler, rng, description, move |rules| {
        for &(sender, receiver, changed_rule) in &links {
            let rule = rules.get_link_mut(sender, receiver);
            *rule = LinkRule { mtu: rule.mtu, ..changed_rule };
        }
    })
}

fn hold_change(
    scheduler: &Scheduler,
    rng: &mut Rng,
    description: &str,
    change_rules: impl Fn(&mut Rules) + Send + Sync + 'static,
) -> Result<()> {
    let effect = Effect::Network(Arc::new(change_rules));
    scheduler
        .run_with_effects(vec![effect], || scheduler.hold_fault(rng, format_args!("{description}")))
}

/// Separates `side` from the other replicas. The clients reach both sides, so a replaced primary
/// still receives their reads.
fn partition_replicas(scheduler: &Scheduler, rng: &mut Rng, side: &[Node]) -> Result<()> {
    hold_rules(scheduler, rng, &format!("{side:?} are cut off"), |sender, receiver, rule| {
        let is_between_replicas = sender != CLIENTS && receiver != CLIENTS;
        rule.is_cut = is_between_replicas && side.contains(&sender) != side.contains(&receiver);
    })
}

fn sample_node(scheduler: &Scheduler, rng: &mut Rng) -> Node {
    Node::Replica(scheduler.sample_target(rng).id.to_index())
}

fn sample_nodes(scheduler: &Scheduler, rng: &mut Rng) -> Vec<Node> {
    (0..scheduler.replicas.len()).filter(|_| rng.bool()).map(Node::Replica).collect()
}

fn isolate_replica(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let side = [sample_node(scheduler, rng)];
    partition_replicas(scheduler, rng, &side)
}

fn isolate_zone(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let zone = scheduler.sample_target(rng).zone;
    let replicas = scheduler.replicas.iter().filter(|replica| replica.zone == zone);
    let side: Vec<_> = replicas.map(|replica| Node::Replica(replica.id.to_index())).collect();
    partition_replicas(scheduler, rng, &side)
}

fn split_replicas(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let side = sample_nodes(scheduler, rng);
    partition_replicas(scheduler, rng, &side)
}

fn cut_one_direction(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let (node, is_outbound) = (sample_node(scheduler, rng), rng.bool());
    let description = format!("{node:?} cannot {}", if is_outbound { "send" } else { "receive" });
    hold_rules(scheduler, rng, &description, |sender, receiver, rule| {
        rule.is_cut = node == if is_outbound { sender } else { receiver };
    })
}

fn cut_random_links(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let mut link_rng = rng.fork();
    hold_rules(
        scheduler,
        rng,
        "each direction of a link is cut with probability 0.2",
        |_, _, rule| {
            rule.is_cut = link_rng.u8(..5) == 0;
        },
    )
}

/// Either the requests or the replies are lost. The latter makes the clients retry executed requests.
fn isolate_clients(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let reachable_nodes = if rng.bool() { sample_nodes(scheduler, rng) } else { Vec::new() };
    let are_replies_lost = rng.bool();
    let lost_messages = if are_replies_lost { "replies" } else { "requests" };
    let description =
        format!("the clients' {lost_messages} are lost, except at {reachable_nodes:?}");
    hold_rules(scheduler, rng, &description, |sender, receiver, rule| {
        let (client, replica) =
            if are_replies_lost { (receiver, sender) } else { (sender, receiver) };
        rule.is_cut = client == CLIENTS && !reachable_nodes.contains(&replica);
    })
}

/// Caps what one replica or each of them sends, or what it receives, at 1 to 8 copies of the load.
fn cap_links(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let nodes = match rng.bool() {
        true => vec![sample_node(scheduler, rng)],
        false => (0..scheduler.replicas.len()).map(Node::Replica).collect(),
    };
    let load_bytes_per_s = scheduler.transfers_per_s * TRANSFER_BYTES;
    let bytes_per_second = MIN_CAP_BYTES_PER_S.max(load_bytes_per_s * rng.u64(1..=8));
    let queue_ms = [5, 50, 200][rng.usize(..3)];
    let queue_bytes = (bytes_per_second * queue_ms / 1_000).max(64 << 10);
    let (limit, is_egress) = (BandwidthLimit { bytes_per_second, queue_bytes }, rng.u8(..4) != 0);
    let description = format!(
        "{nodes:?} {} at most {} Mbit/s, with a queue of {queue_ms} ms",
        if is_egress { "send" } else { "receive" },
        bytes_per_second / 125_000
    );
    let set_limit = if is_egress { Rules::set_egress_limit } else { Rules::set_ingress_limit };
    hold_change(scheduler, rng, &description, move |rules| {
        nodes.iter().for_each(|&node| set_limit(rules, node, Some(limit)));
    })
}

/// Changes the MTU of the network, and then that of one node or of all, so that it also drops from a
/// size that has been probed.
fn change_mtu(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let [first_mtu, second_mtu] = [(); 2].map(|()| MTUS[rng.usize(..MTUS.len())]);
    let description = format!("the MTU is {first_mtu}");
    hold_change(scheduler, rng, &description, move |rules| rules.mtu = first_mtu)?;
    let node = rng.bool().then(|| sample_node(scheduler, rng));
    let description = format!("the MTU is at most {second_mtu}, on all links or those of {node:?}");
    hold_change(scheduler, rng, &description, move |rules| {
        rules.mtu = first_mtu;
        for (sender, receiver, rule) in rules.iter_links_mut() {
            rule.mtu =
                node.is_none_or(|node| node == sender || node == receiver).then_some(second_mtu);
        }
    })
}

fn degrade_links(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    hold_rules(
        scheduler,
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
