//! An exhaustive check of real [`Replica`](vsrlog_core::Replica)s, for the smallest bounds.
//!
//! It has none of the abstract model's reductions, but it fails when the code is wrong and not only
//! when the rules are. Nodes and messages are interned by their `Debug` output, and each transition
//! of a node is computed once, so a state of the cluster is a short list of indexes. Each state
//! reads those tables about a hundred times, so reads take no lock.

mod node;

use std::collections::{BTreeSet, HashMap};
use std::fmt::Debug;
use std::sync::Mutex;

use stateright::{Model, Property};
use vsrlog_core::{ProtocolConfig, ReplicaStatus};
use vsrlog_format::message::{Message, Payload, RangeUnavailable, RecoveryState, Role};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Checksum, OpNumber, ReplicaId, View};

use self::node::{Input, Node, Packet, create_message};
use super::options::{InvalidModelOptions, ModelOptions};
use super::properties::{COMMITS_SURVIVE, ONE_ORDER, VIEW_STARTS_ONCE};
use super::search::DescribeStep;

/// Fields of a replica that count or time events and decide nothing here. `random` advances with every
/// duplicate of a message, which would make the state space infinite.
const IGNORED_FIELDS: [&str; 4] =
    ["random: ", "write_count: ", "attempt_count: ", "view_unsynced_since: "];
/// These decide only timing, repair transfers, the routes of large bodies and the acknowledgements to an entry
/// point other than the primary, none of which the model has.
const IGNORED_STRUCTS: [&str; 10] = [
    " heartbeats: HeartbeatSchedule {",
    " bodies: Bodies {",
    " body_receipts: BodyReceipts {",
    " client_copies: ClientCopies {",
    " flow_control: FlowControl {",
    " stream: Stream {",
    " health: Health {",
    " idle: IdleState {",
    " sync_waiters: Waiters(",
    " origins: Waiters(",
];

/// Removes from `text` the first structure that begins with `start`, whose last character opens it.
fn remove_struct(text: &mut String, start: &str) {
    let Some(index) = text.find(start) else { return };
    let (opening, closing) = if start.ends_with('(') { ('(', ')') } else { ('{', '}') };
    let mut depth = 0;
    let length = text[index..].find(|character| {
        depth += i32::from(character == opening) - i32::from(character == closing);
        character == closing && depth == 0
    });
    text.replace_range(index..=index + length.expect("the delimiters are balanced"), "");
}

/// Values that are equal if their `Debug` output is, each with a small index.
#[derive(Debug)]
struct Interner<T> {
    indexes: Mutex<HashMap<Checksum, u32>>,
    values: boxcar::Vec<T>,
}

impl<T: Debug> Interner<T> {
    fn new() -> Self {
        Self { indexes: Mutex::default(), values: boxcar::Vec::new() }
    }

    fn intern_value(&self, value: T) -> u32 {
        let mut text = format!("{value:?}");
        IGNORED_STRUCTS.iter().for_each(|start| remove_struct(&mut text, start));
        let is_relevant = |field: &&str| !IGNORED_FIELDS.iter().any(|name| field.starts_with(name));
        let key =
            Checksum::compute(text.split(", ").filter(is_relevant).collect::<String>().as_bytes());
        let mut indexes = self.indexes.lock().expect("no thread has panicked");
        *indexes.entry(key).or_insert_with(|| self.values.push(value) as u32)
    }

    fn get_value(&self, index: u32) -> &T {
        &self.values[index as usize]
    }
}

#[derive(Debug)]
struct InternedNode {
    node: Node,
    status: ReplicaStatus,
    checksums: Vec<Checksum>,
}

#[derive(Debug)]
struct Transition {
    node: u32,
    /// The receiver and the index of each message.
    messages: Vec<(ReplicaId, u32)>,
    started_view: Option<View>,
    is_verified: bool,
    committed: Vec<Checksum>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Cluster {
    nodes: Vec<u32>,
    /// The receiver and the index of every message ever sent, in ascending order.
    network: Vec<(ReplicaId, u32)>,
    fault_count: u8,
    request_count: u8,
    /// The replica that was rolled back and has not been verified since.
    rolled_back: Option<ReplicaId>,
    started_views: BTreeSet<View>,
    /// The longest log that any replica has committed.
    committed: Vec<Checksum>,
    violation: Option<&'static str>,
}

#[derive(Debug)]
pub(super) struct RealModel {
    options: ModelOptions,
    membership: Membership,
    nodes: Interner<InternedNode>,
    messages: Interner<Packet>,
    transitions: papaya::HashMap<(u32, Input), Transition, foldhash::fast::RandomState>,
}

impl RealModel {
    pub(super) fn new(options: &ModelOptions) -> Result<Self, InvalidModelOptions> {
        let membership = options.create_membership()?;
        let (nodes, messages) = (Interner::new(), Interner::new());
        // Inserts are rare, so an incremental resize would slow reads down for most of the search.
        let builder = papaya::HashMap::builder().resize_mode(papaya::ResizeMode::Blocking);
        let transitions = builder.hasher(Default::default()).build();
        Ok(Self { options: options.clone(), membership, nodes, messages, transitions })
    }

    fn intern_node(&self, node: Node) -> u32 {
        let checksums = node.entries.iter().map(|entry| entry.get_header().checksum).collect();
        let status = node.replica.get_status();
        self.nodes.intern_value(InternedNode { node, status, checksums })
    }

    fn intern_message(&self, message: impl Into<Packet>) -> (ReplicaId, u32) {
        let packet: Packet = message.into();
        (packet.message.receiver, self.messages.intern_value(packet))
    }

    fn compute_transition(&self, node_index: u32, input: Input) -> Transition {
        let mut node = self.nodes.get_value(node_index).node.clone();
        let output = node.apply_input(input, |index| self.messages.get_value(index).clone());
        let node = self.intern_node(node);
        let InternedNode { status, checksums, .. } = self.nodes.get_value(node);
        Transition {
            node,
            messages: output
                .packets
                .into_iter()
                .map(|message| self.intern_message(message))
                .collect(),
            started_view: output.started_view,
            is_verified: status.standing == RecoveryState::Verified,
            committed: checksums[..status.commit.0 as usize].to_vec(),
        }
    }

    fn remove_obsolete_packets(&self, cluster: &mut Cluster) {
        let receivers: Vec<_> = (cluster.nodes.iter())
            .map(|&index| self.nodes.get_value(index))
            .map(|node| (node.status.view, node.node.replica.get_boot_records()))
            .collect();
        cluster.network.retain(|&(id, index)| {
            let (view, records) = &receivers[id.to_index()];
            !self.messages.get_value(index).is_obsolete(*view, records)
        });
    }

    /// Returns whether every log that a next view could select holds all committed entries.
    fn would_next_view_hold_commits(&self, cluster: &Cluster) -> bool {
        let nodes = cluster.nodes.iter().map(|&index| self.nodes.get_value(index));
        let voters: Vec<_> =
            nodes.filter(|node| node.status.standing != RecoveryState::Empty).collect();
        let tolerance = ProtocolConfig::default().rollback_tolerance;
        voters.iter().filter(|node| !node.checksums.starts_with(&cluster.committed)).all(
            |source_replica| {
                let outranked = (voters.iter().map(|voter| &voter.status)).filter(|voter| {
                    voter.head.get_viewstamp() <= source_replica.status.head.get_viewstamp()
                });
                let unverified =
                    outranked.clone().filter(|voter| voter.standing != RecoveryState::Verified);
                outranked.count() < self.membership.get_vote_quorum(unverified.count(), tolerance)
            },
        )
    }
}

impl Model for RealModel {
    type State = Cluster;
    type Action = (ReplicaId, Input);

    fn init_states(&self) -> Vec<Cluster> {
        let mut cluster = Cluster::default();
        for id in self.membership.iter_replicas() {
            cluster.nodes.push(self.intern_node(Node::new(&self.membership, id)));
            // Any message is evidence of its view. This one has no other effect.
            let failure = RangeUnavailable { transfer_id: 0, op: OpNumber(0) };
            cluster.network.extend((1..=self.options.max_view).map(|view| {
                let payload = Payload::RangeUnavailable(failure);
                self.intern_message(create_message(
                    &self.membership,
                    id,
                    View(view.into()),
                    payload,
                ))
            }));
        }
        vec![cluster]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Self::Action>) {
        steps.extend(cluster.network.iter().map(|&(id, index)| (id, Input::Deliver(index))));
        for id in self.membership.iter_replicas() {
            let status = &self.nodes.get_value(cluster.nodes[id.to_index()]).status;
            // The executor loads the sessions only after `ViewStart` has committed.
            if status.role == Role::Primary
                && status.commit == status.head.op
                && cluster.request_count < self.options.max_request_count
            {
                steps.push((id, Input::Submit));
            }
            if self.options.max_fault_count.is_some_and(|count| cluster.fault_count < count) {
                steps.extend([(id, Input::Restart), (id, Input::Erase)]);
                if cluster.rolled_back.is_none_or(|rolled_back| rolled_back == id) {
                    steps.push((id, Input::RollBack));
                }
            }
        }
    }

    fn next_state(&self, cluster: &Cluster, (id, input): Self::Action) -> Option<Cluster> {
        let node = cluster.nodes[id.to_index()];
        let transitions = self.transitions.pin();
        let transition = transitions.get(&(node, input)).unwrap_or_else(|| {
            transitions.get_or_insert((node, input), self.compute_transition(node, input))
        });
        let is_known = |message| cluster.network.binary_search(message).is_ok();
        if transition.node == node && transition.messages.iter().all(is_known) {
            return None;
        }
        let mut next = cluster.clone();
        next.nodes[id.to_index()] = transition.node;
        next.network.extend(transition.messages.iter().filter(|message| !is_known(message)));
        next.network.sort_unstable();
        next.network.dedup();
        next.request_count += u8::from(input == Input::Submit);
        next.fault_count += u8::from(!matches!(input, Input::Deliver(_) | Input::Submit));
        // Only a fault lowers a view or a boot record.
        if Some(next.fault_count) == self.options.max_fault_count {
            self.remove_obsolete_packets(&mut next);
        }
        if input == Input::RollBack {
            next.rolled_back = Some(id);
        } else if transition.is_verified || input == Input::Erase {
            next.rolled_back.take_if(|rolled_back| *rolled_back == id);
        }
        if transition.started_view.is_some_and(|view| !next.started_views.insert(view)) {
            next.violation = Some(VIEW_STARTS_ONCE);
        }
        if transition.committed.starts_with(&next.committed) {
            next.committed.clone_from(&transition.committed);
        } else if !next.committed.starts_with(&transition.committed) {
            next.violation = Some(ONE_ORDER);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VIEW_STARTS_ONCE, |_, cluster: &Cluster| {
                cluster.violation != Some(VIEW_STARTS_ONCE)
            }),
            Property::always(ONE_ORDER, |_, cluster: &Cluster| {
                cluster.violation != Some(ONE_ORDER)
            }),
            Property::always(COMMITS_SURVIVE, Self::would_next_view_hold_commits),
        ]
    }
}

impl DescribeStep for RealModel {
    fn describe_step(&self, _: &Cluster, (id, input): Self::Action, _: &Cluster) -> String {
        let Input::Deliver(index) = input else { return format!("{id:?}: {input:?}") };
        let Message { view, sender, payload, .. } = &self.messages.get_value(index).message;
        format!("{id:?}: receives from {sender:?} in {view:?}: {payload:?}")
    }
}
