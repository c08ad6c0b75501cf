# Where a group's replicas are

## Problem

A replica had the id of its node, so a deployment had at most 15 nodes, every node dialed every other, and a group's members could not change. A client knew only the addresses in its configuration.

## The table from replica to node

| Option | Verdict |
|---|---|
| The catalog pushes a table to each replica, and a list of addresses to each node | Not built. A membership change would not take effect until the catalog had followed it, so commits would depend on the catalog. |
| A new field of `Member` | Not built. It changes the superblock and the wire format of every cluster. |
| `Member::address` is `NODE@host:port` (**chosen**) | The core already stores and replicates the address, and already treats a member at another address as another replica. Nodes need no list of nodes, and a client learns a route from any member. A node's address cannot change. |

The plan was to drop each message whose node is not in the table. That strands two replicas: one that was down while all members that it knows were replaced, and one that missed its own removal.
So another node may exchange memberships with a group, and nothing else. Its heartbeat does not count for a former sole voter either, because it may have a reused id.

Each replica holds a lease for the node of each member, and a node dials the leased nodes. A route byte has four bits for the dialer, so ids that are equal modulo 15 share a driver. A node has at most 60 accepting and 60 dialing sockets for its peers.

A cluster sends removal notifications to the addresses of former members, so that a restored sole voter does not serve. A group does not, and the manual lists that limit.

## Clients

A client follows the membership that replicas announce, as in a cluster, and its session is replicated state. So a move needs nothing new for at-most-once execution or for order.
It asks its `RouteSource` only when every known member refuses it or is silent, or when a call has waited for a second. The plan had only `UnknownGroup` as the trigger, but a removed replica accepts connections for 32 suspicion timeouts.

- A route may be older than the client's membership. It therefore only adds replicas to dial, for 4 s, and never replaces a connected one.
- `open_group` always asks the source. With a cache by name, a caller that had deleted and created a name could write to the old group while its nodes still ran it.
- A client stays with its group id. It reports a deletion only if the source lacks that id *and* no member accepts it, and it continues if one connects later.

Clients of one router share sockets and credentials, but not connections.

## Certificates

A prefix is a URI among the subject alternative names, because a DNS name cannot hold `/` and ignores case. The node compares it with the name under which it has started the group, not with one from the client.
A limited certificate is a reader of the catalog, so it cannot create or delete groups. A state machine gets only a hash of its caller, so there the caller's name is a hash of its prefixes.
Its queries state the prefixes, and the catalog compares the hashes and then filters. Passing the prefixes with every read would have changed the messages of all clusters.
