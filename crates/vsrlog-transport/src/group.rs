//! One group's share of a [`NodeTransport`].
//!
//! A message between nodes names its group in its header. A client's connection belongs to the group that its hello
//! names. Messages for a group that does not run are dropped at once, so they hold none of a shared connection's credit.

use std::ops::Deref;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};

use foldhash::HashMap;
use vsrlog_format::access::Revocation;
use vsrlog_format::message::{Message, TrafficClass};
use vsrlog_format::route::NodeId;
use vsrlog_format::types::{BootId, ClusterId, ConnectionId, ReplicaId, StateMachineName};

use crate::certificates::to_peer_id;
use crate::connection::MessageBatch;
use crate::error::TransportError;
use crate::link::{LinkOwner, ReplicaProcess};
use crate::mailbox::{Command, PendingSends};
use crate::node::{
    NodeTransport, ReplicaEvent, ReplicaTransportConfig, Sink, convert_client_event,
};
use crate::peer_loop::PeerLoop;
use crate::waker::Waker;

struct Group {
    sink: Sink,
    client_owner: Arc<LinkOwner>,
}

/// The groups that run on a node, and its evidence that other nodes run.
pub(crate) struct GroupTable {
    groups: RwLock<HashMap<ClusterId, Group>>,
    /// By node. See [`NodeTransport::probe_peer`].
    arrival_counts: Box<[AtomicU32]>,
    pub(crate) own_boot_id: BootId,
    /// The boot of each node that has last connected, and whether its watchdog has reported its end.
    peer_boots: Mutex<HashMap<NodeId, (BootId, bool)>>,
}

impl GroupTable {
    pub(crate) fn new(own_boot_id: BootId) -> Self {
        let arrival_counts = (0..=u16::MAX).map(|_| AtomicU32::new(0)).collect();
        Self {
            groups: RwLock::default(),
            arrival_counts,
            own_boot_id,
            peer_boots: Mutex::default(),
        }
    }

    fn lock_peer_boots(&self) -> MutexGuard<'_, HashMap<NodeId, (BootId, bool)>> {
        self.peer_boots.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn record_boot(&self, peer: NodeId, boot_id: BootId) {
        let mut boots = self.lock_peer_boots();
        if boots.get(&peer).is_none_or(|&(known_id, _)| known_id != boot_id) {
            boots.insert(peer, (boot_id, false));
        }
    }

    /// Returns whether `boot_id` is that of a peer, and its end is news.
    pub(crate) fn record_crash(&self, boot_id: BootId) -> bool {
        let mut boots = self.lock_peer_boots();
        let boot = boots.values_mut().find(|boot| **boot == (boot_id, false));
        boot.map(|(_, has_crashed)| *has_crashed = true).is_some()
    }

    fn has_crashed(&self, peer: NodeId) -> bool {
        self.lock_peer_boots().get(&peer).is_some_and(|&(_, has_crashed)| has_crashed)
    }

    pub(crate) fn record_arrival(&self, sender: NodeId) {
        self.arrival_counts[sender.to_index()].fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn find_client_owner(&self, group_id: ClusterId) -> Option<Arc<LinkOwner>> {
        let groups = self.groups.read().unwrap_or_else(PoisonError::into_inner);
        groups.get(&group_id).map(|group| group.client_owner.clone())
    }

    pub(crate) fn deliver_messages(&self, sender: NodeId, batch: MessageBatch) {
        let groups = self.groups.read().unwrap_or_else(PoisonError::into_inner);
        if let Some(group) = groups.get(&batch.get_cluster_id()) {
            (group.sink)(ReplicaEvent::NodeMessages(sender, batch));
        }
    }
}

impl NodeTransport {
    /// Makes the node `peer` send a packet, unless one is already awaited. Returns a number that changes whenever a
    /// packet of that node arrives in any [`PeerLoop`], or `None` if it is not connected or has crashed, or this node is for
    /// one group.
    pub fn probe_peer(&self, peer: NodeId) -> Option<u64> {
        let table = self
            .bulk_owner
            .groups
            .as_ref()
            .filter(|table| self.is_connected(peer) && !table.has_crashed(peer))?;
        self.find_peer_mailbox(0, peer, TrafficClass::Heartbeat)?
            .push_command(Command::ProbeLink(peer.0.into()));
        Some(table.arrival_counts[peer.to_index()].load(Ordering::Relaxed).into())
    }
}

/// Sends the messages of one group. It keeps its [`NodeTransport`] running, and dereferences to it.
pub struct ReplicaTransport {
    node: Arc<NodeTransport>,
    /// Has the group's id. For the sole group of a node, it is an owner of the node.
    owner: Arc<LinkOwner>,
    loop_index: usize,
}

impl ReplicaTransport {
    /// Binds the port and starts the threads of a node whose sole group is `config.cluster_id`. They and the returned
    /// loop call `sink` concurrently; it must not block. `waker` becomes that of the loop, and the accepting threads
    /// share its polling window.
    pub fn start(
        config: ReplicaTransportConfig,
        waker: Waker,
        sink: impl Fn(ReplicaEvent) + Send + Sync + 'static,
    ) -> Result<(Self, PeerLoop), TransportError> {
        let (node, mut peer_loops) =
            NodeTransport::start_with_groups(config, &[waker], Arc::new(sink), None)?;
        let owner = node.bulk_owner.clone();
        Ok((Self { node, owner, loop_index: 0 }, peer_loops.remove(0)))
    }

    /// Adds a group to `node`, which [`NodeTransport::start`] has returned. Until [`Self::close_group`] or the drop of
    /// the result, `sink` gets the group's messages and the events of its clients. It must not block.
    pub fn open_group(
        node: &Arc<NodeTransport>,
        group_id: ClusterId,
        group_name: &str,
        state_machine: StateMachineName,
        sink: impl Fn(ReplicaEvent) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let node_owner = &node.bulk_owner;
        let Some(table) = node_owner.groups.as_ref().filter(|_| group_id != node_owner.cluster_id)
        else {
            let message =
                format!("group {group_id} has the id of the nodes, or the node is for one group");
            return Err(TransportError::InvalidConfig(message));
        };
        let sink: Sink = Arc::new(sink);
        let client_sink = sink.clone();
        let owner = Arc::new(LinkOwner {
            cluster_id: group_id,
            groups: None,
            group_name: Some(group_name.to_owned()),
            process: node_owner.process.map(|process| ReplicaProcess { state_machine, ..process }),
            awaits_first_view: Arc::default(),
            credentials: node_owner.credentials.clone(),
            replica_keys: node_owner.replica_keys.clone(),
            uplink: node_owner.uplink.clone(),
            sink: Box::new(move |link, event| {
                client_sink(convert_client_event(ConnectionId(link), event))
            }),
        });
        let mut groups = table.groups.write().unwrap_or_else(PoisonError::into_inner);
        if groups.contains_key(&group_id) {
            return Err(TransportError::DuplicateGroup(group_id));
        }
        groups.insert(group_id, Group { sink, client_owner: owner.clone() });
        Ok(Self { node: node.clone(), owner, loop_index: node.select_loop(group_id) })
    }

    /// Undoes [`Self::open_group`], and disconnects the group's clients. It does nothing for the sole group of a node.
    pub fn close_group(&self) {
        let (Some(table), group_id) = (&self.node.bulk_owner.groups, self.owner.cluster_id) else {
            return;
        };
        let mut groups = table.groups.write().unwrap_or_else(PoisonError::into_inner);
        // The id may already belong to a successor. The lock puts the commands before any client of a later one.
        if groups.get(&group_id).is_some_and(|group| Arc::ptr_eq(&group.client_owner, &self.owner))
        {
            groups.remove(&group_id);
            for mailbox in self.node.get_client_mailboxes() {
                mailbox.push_command(Command::CloseGroup(group_id));
            }
        }
    }

    /// Refuses the keys of `revocations`. Those of the catalog, whose name is empty, apply to every group of the node.
    pub fn revoke_keys(&self, revocations: &[Revocation]) {
        let is_tenant = self.owner.group_name.as_ref().is_some_and(|name| !name.is_empty());
        let group_id = is_tenant.then_some(self.owner.cluster_id);
        self.owner.replica_keys.revocations.insert_keys(group_id, revocations.iter().copied());
    }

    /// Returns the revocations of this group if any key was revoked since `generation`, and advances that.
    pub fn poll_revocations(&self, generation: &mut u64) -> Option<Vec<Revocation>> {
        let list = &self.owner.replica_keys.revocations;
        let current = list.get_generation();
        (std::mem::replace(generation, current) != current)
            .then(|| list.list_revocations(self.owner.cluster_id))
    }

    /// Returns the transport of the group's node.
    pub fn get_node(&self) -> &Arc<NodeTransport> {
        &self.node
    }

    /// Returns whether the node has no other group. Its peers and their keys then follow this group's membership.
    pub fn is_sole_group(&self) -> bool {
        self.node.bulk_owner.groups.is_none()
    }

    /// Queues `message` for the next hop `replica`. Never blocks. The message is dropped if the
    /// replica is not connected or the queue of its traffic class is full.
    pub fn send_to_replica(&self, replica: ReplicaId, message: Message) {
        self.send_to_node(to_peer_id(replica), message);
    }

    /// Like [`Self::send_to_replica`], for the replica of this group on `node`.
    pub fn send_to_node(&self, node: NodeId, message: Message) {
        let mailbox =
            self.find_peer_mailbox(self.loop_index, node, message.payload.get_traffic_class());
        let command = Command::SendForGroup(node.0.into(), self.owner.cluster_id, message);
        self.queue_command(mailbox, command, &mut PendingSends::default());
    }

    /// Queues `message` for a client. Never blocks. The message is dropped if the connection has
    /// ended. A client whose queue is full is disconnected.
    pub fn send_to_client(&self, connection: ConnectionId, message: Message) {
        self.queue_for_client(connection, message, &mut PendingSends::default());
    }

    /// Like [`Self::send_to_client`], but the message may wait until `pending` is dropped.
    pub fn queue_for_client(
        &self,
        connection: ConnectionId,
        message: Message,
        pending: &mut PendingSends,
    ) {
        let command = Command::Send(connection.0, message);
        self.queue_command(self.find_client_mailbox(connection), command, pending);
    }

    /// Like [`Self::queue_for_client`] for a message of [`TrafficClass::Responses`]. It drops `guard` when the
    /// client has acknowledged the whole message, or the message is discarded.
    pub fn queue_response(
        &self,
        connection: ConnectionId,
        message: Message,
        guard: impl Send + 'static,
        pending: &mut PendingSends,
    ) {
        let command = Command::SendResponse(connection.0, message, Box::new(guard));
        self.queue_command(self.find_client_mailbox(connection), command, pending);
    }

    /// Queues `message` for every connected client of the group. Never blocks.
    pub fn send_to_all_clients(&self, message: Message) {
        for mailbox in self.get_client_mailboxes() {
            let command = Command::SendToAll(self.owner.cluster_id, message.clone());
            self.queue_command(Some(mailbox), command, &mut PendingSends::default());
        }
    }

    /// Makes later [formation requests](crate::send_formation_request) learn that the cluster has started a view.
    pub fn record_started_view(&self) {
        self.owner.awaits_first_view.store(false, Ordering::Relaxed);
    }
}

impl Deref for ReplicaTransport {
    type Target = NodeTransport;

    fn deref(&self) -> &NodeTransport {
        &self.node
    }
}

impl Drop for ReplicaTransport {
    fn drop(&mut self) {
        self.close_group();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crash_of_a_peer_counts_once_and_until_its_next_boot_connects() {
        let (table, peer) = (GroupTable::new(BootId(1)), NodeId(7));
        table.record_boot(peer, BootId(2));
        assert!(!table.record_crash(BootId(3)) && !table.has_crashed(peer));
        assert_eq!([(); 2].map(|()| table.record_crash(BootId(2))), [true, false]);

        // A handshake of the ended boot may still complete.
        table.record_boot(peer, BootId(2));
        assert!(table.has_crashed(peer));
        table.record_boot(peer, BootId(3));
        assert!(!table.record_crash(BootId(2)) && !table.has_crashed(peer));
    }
}
