# Groups in a deployment: the design above the node

[The node](node-runtime.md) runs groups that its program names. This is the design of the rest. It has two tracks that share only the types of the first section.

## What exists

| Interface | Contract |
|---|---|
| `Config::to_group_config(id, members)` | A group is described by its id and its initial nodes. The result works with every client and tool. |
| `format_group(config, node)` | Atomic, and fails if the directory exists. It does not know whether it has run before, so its caller must. |
| `Node::start_replica` | Returns a `Replica`. A missing directory starts a replacement. `Replica::wait_async` reports a failed or removed one. |
| `ConnectionError::UnknownGroup` | A node does not run the group. The client keeps dialing. It proves neither a move nor a deletion. |
| `NodeTransport::probe_peer`, `FailureDetector` | Each node's own opinion of the others. It may be wrong, so it may start elections, and never a deletion. |
| `peer_thread::PeerView` | The nodes to dial. A `Node` returns those of its configuration. |
| `Lifecycle::wait_for_poll`, `TaskGroup::spawn_task` | Periodic work without a thread. |

The tracks first agree on two types in `vsrlog-format`: `NodeId(u16)`, and `GroupRoute { group_id, state_machine, generation, members: Vec<(ReplicaId, NodeId)> }`.

## Track A: the catalog

It is built, and [the catalog](catalog.md) describes it.

## Track B: routing, and the node's limits

[Routing](group-routing.md) and [the cost of an idle group](idle-groups.md) record what was built of items 1, 2 and 4, and how it differs from this plan.

1. **Node ids.** `Identity::Node(NodeId)` replaces the replica's id in a node's certificate, and in `DialTarget`. `ReplicaTransport::set_members` gives a group its table from replica to node, which
   `send_to_replica` reads. `GroupTable::deliver_messages` must then drop a message whose node is not in that table, because replica ids are reused. A route has 4 bits for the dialer, so an
   acceptor needs one driver for the ids that are equal modulo 15, and `admit_replicas` takes that class. Nodes dial only those with which they share a group.
2. **Client routing.** A `RouteSource` returns the `GroupRoute` of a name, and the client asks it again after `UnknownGroup` from all members. A fixed table serves until the catalog exists.
   The connectors of a deployment first share one `ClientSocketPool`. Sharing connections comes second: `Receiver` already splits a stream by group, and a client would add a group to a connection with a message instead of its hello.
   A certificate's prefixes are checked in `GroupTable::find_client_owner`.
3. **Node heartbeats** need a message only for what packets do not show: the node's boot id, its load and its free space, which the catalog needs. With the boot id in the hello, a watchdog's crash notice can start the elections
   80 ms earlier. Groups can then tick more slowly, and need no heartbeat at every tick after a request, which is most of a lightly used group's processor time.
4. **Budgets.** One `Reserve` and one `DiskLoad` for the node save 12 of a group's 14 MiB. One file of restart records, the node's lock instead of each directory's, and a shared cache of descriptors remove the six descriptors.
   The node divides its memory through `MemoryPlan::update_budget`, and refuses a group that does not fit.
5. The journal below `Disk` then removes the limit of about 5,000 commits/s.
