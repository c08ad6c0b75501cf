# Deleting by a group's own epoch, and rebuilding the catalog

## Problem

[The catalog](catalog.md) was trusted. A tester rolled all of its disks back, and a node deleted the only, current copy of a group. The first fix compared generations, which a restored catalog reaches
again. The catalog also had no backup, never grew, and refused two zones, so a deployment of one zone could not reach three. Groups of one or two replicas hung if they restarted during a move.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What permits a deletion? | Each record has the group's epoch in which its members were confirmed. The node stops the replica, reads its directory, and deletes it only if the stored epoch is not above that. A replica stores an epoch before it votes in it, and epochs do not fork with the catalog. | Detecting the rollback by the generation that nodes have seen: the catalog can pass it before those nodes report. |
| And for an abandoned formation, which has no such epoch? | The directory's log must have no request. | Epoch 0 as the bound: a new group activates its state machine's version in epoch 1. |
| What if the record and the membership disagree? | The primary's node records the membership. That also releases a tombstone whose node was added as a standby by a delayed step. | Waiting for an operator, as before. |
| How is a lost catalog replaced? | A new one with a new id collects each node's `groups.json`, and serves once every node has sent it or is draining. | A backup is always outdated, which is the rollback again. Adopting every serving group that the catalog lacks would revive a deleted group from one old disk, and a `create_group` during the gap would hide the real one. Reusing the id is safe only if every old directory is gone. |
| How do the voters' number or zones change? | One move has any number of sources and targets, and exchanges them in one epoch. | One voter at a time passes through layouts that need every voter, or a whole zone: from three in one zone to one in each of three, and from three to five. The protocol refuses those. |
| Two zones? | An odd number of replicas is rounded up. Two and two tolerate one failure, and two and one tolerate none. | Keeping each group in one zone, where a reply would not mean two zones. |
| How does a backup or a cluster become a group? | One node gets the directory of a sole voter, and a move adds the others. The group is closed until then. | Writing every member's directory needs a way to reach the other machines, which the protocol already is. |
| Whom does one of at most two voters await after a restart? | Only the voters of the later of its own epoch and its record's. | Every member of the record, as before. A move's target may be empty and its source gone. The record is on the same disk, so it was no protection against a rollback of that disk. |
| When is a move given up? | When the primary has had no link to a target for 10 s. For five minutes, repairs try that target last and balancing omits it. | A deadline for the whole move, because a copy may take hours. |

A catalog that grew from one replica has the limit of any former sole voter: if its first node returns with a disk from before the growth, and is cut off from the others for 2 s, it serves an old catalog to itself. No deletion follows from that.

## Deletions and creations that a rebuild must not undo

A node forgot a deleted group once it had confirmed its own tombstone, so a member that was down, or already ran with the new catalog, had the only record, and that said "active".
A rebuild also opened every forming group, although a member might have no initial directory, and the first view needs all of them (`groups-7`).

| Question | Chosen | Rejected |
|---|---|---|
| Who remembers a deletion? | Every node saves the record, until the catalog drops it after the last confirmation. The replicas of the nodes that are down bound the number of such records. | Only the members: a group of one replica may have none that runs. A permanent list of ids has no bound, and after a rollback of the catalog it would delete a group that is in use again. |
| When does `delete_group` return? | When the record is gone, or a heartbeat says that a node has saved its generation. | At the commit: a script that restarts a node directly afterwards can end the old catalog's quorum before the next poll. |
| Was a forming group opened? | A node saves that its replica is ready before it confirms that. Without such a record, no catalog can have opened the group, and the rebuild abandons it. With one, the first view has started. | Reading the directories: a client may write after the inventory. |
| What about a former member's record? | A node sends it only while it has the directory. | |

Fencing the old catalog was not built. A node stops its replica of that catalog when it restarts, but the old majority is then still intact. A node that has saved a change of the old catalog has not restarted yet, so its inventory comes later and has that change.
The price is one more write of `groups.json` in a creation, and two on every node for a deletion.

## The time of a creation

These are single runs of a development build on a saturated machine, with six creations in turn on three nodes.

| Change | One group of three (s) | One of one (s) | 64 at once (s) |
|---|---|---|---|
| Before | 2.1 to 2.4 | over 2 | 4.9 |
| The boot that formats a directory trusts it, which skips the wait for unknown peers | 2.1 to 2.7 | 1.7 | 5.5 |
| The node makes a forming replica send heartbeats at each poll, and the preferred primary proposes the first view once all voters can lead | 0.57 to 0.69 | 0.16 | 1.8 |
| It also repeats its recovery probes then | 0.21 to 0.35 | 0.17 | 1.3 |

The time was three waits that derive from a node's slow timers: two rounds of heartbeats (0.6 s), the election's turn after a boot (1 s), and a probe that arrived before its peer was verified (0.4 to 0.6 s).
The first primary is now the preferred one, which also saves a handover. Shortening the turn for every cluster was not needed.

## What was wrong at first

- The catalog grew onto the only spare node just before another was known to be dead, and then kept five members with a dead one. It now shrinks to three if no node can replace a dead or draining member.
- A successful repair forgot the failed target, so balancing moved the replica there again at once, and gave up every 16 s for ever. The model showed no error in that, and real nodes behind a packet filter did.
- When all nodes were stopped together, a former primary waited eight suspicion timeouts, or 24 s, for a successor that had stopped too. It now waits only while a replica that it hears can lead, and the stop takes 6 s, which is the time for which its offer stands.
- The model of a group let a restarted replica vote at once, so the simulation could not find the hang of small groups. It now has the wait of a sole voter, and stores an epoch in each directory.

## Checks

| Run | Result |
|---|---|
| Planted bugs (`planted-bugs/catalog-*`) | 18 of 18 are caught. A move to a node with an unconfirmed tombstone is harmless to the simulation now that the epoch decides, so `move_to_a_node_with_an_unconfirmed_tombstone_is_refused` checks that guard. |
| The reproduction `groups-4` for 120 s: five nodes, six groups of one to three replicas, and 66 kills during about 110 moves | All 1,761 confirmed records were present once and in order, and no move or directory was left over. |
| The same for 150 s with another seed, the shared journal and result digests: 131 kills | Likewise, with 1,932 records. |
| 2,000 seeds of random faults with groups of three, and 2,000 with one, two, three and five replicas | All passed, with 37,131 moves and 11,266 cancelled moves. |
