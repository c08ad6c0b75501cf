# A catalog that creates, places, moves and deletes groups

## Problem

[A node](node-runtime.md) ran the groups that its program named. The program had to store their members, call `format_group` exactly once for each, and move them.
A trial service did that in 245 lines, without resuming an interrupted move, replacing a dead node or balancing primaries, and one of its nodes led 28 of 30 groups.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does placement run? | In a query of the catalog. The node of its primary submits the result, and the state machine refuses what is outdated. | In `apply`, every change of policy would change the replay. In a controller with a copy of the state, that copy needs its own synchronization. |
| Is the replay checked? | No, as for the plain log. | The check compares executables, so each deployment of an application would have needed it for code that has not changed. |
| How is a node known to be dead? | It submits a heartbeat each second. Silence is measured in running time, which excludes the catalog's outages. | The nodes' own detectors see only peers with a common group. The price is one commit a second for each node. |
| When may a node delete? | For a tombstone that names it. It confirms the deletion, and cannot get that group again before. | "The record lacks this node" races with a move back to the node: a paused node would delete a voter. |
| Who takes the steps of a move? | The node of the group's primary, with `ChangeMembership` for one epoch. | `add_standby` and `replace_voter` apply their goal to any later epoch. A paused node would repeat a finished move. |
| Can a move be undone? | Yes, until the target votes. | Otherwise a target that dies blocks the group's repair forever. |
| How does a client find the catalog? | Its replica on node N has the id N modulo 15, so the list of nodes yields routes that include it. | A fixed catalog could not leave a drained node. A replica on every node is limited to 15. |
| What does a node remember? | One file with its records. After a restart it starts existing directories from them, and neither deletes nor creates one. | A file for each group adds a sync to each creation. |
| Which zones? | Even over all zones, and a move never makes that worse. Two zones are refused. | Two of three replicas in a zone need all three for a commit, so a repair into a surviving zone would lower availability. |
| How does a node learn of changes? | It polls every 100 ms, and every 10 ms for a second after a change. | A read that waits for the next op would wake every node at every heartbeat. |

A step of a move reads the record, has a quorum confirm the membership, and reads the record again. With only the second read, a node can see "the target is no member", pause while the
target becomes a voter and the move is cancelled, and then report the cancellation. The catalog would then give a voter a tombstone.

## Simulation

The real catalog, planner and reconcilers run in virtual time against a model of each group, in which a membership changes atomically while a majority has data. The protocol's simulator
covers the real groups, and no simulation covers both together. Messages outlive their senders, are duplicated, and are delayed for up to 60 s.

| Test | Cases |
|---|---|
| Each of five faults in each node before each event of a creation, a move and a deletion | 2,060, 8,300 and 690 |
| Random creations, deletions, drains, restarts and erasures | 200 seeds in CI. 2,000 passed with an earlier version, with 18,619 moves, 4,772 cancelled moves and 40,567 abandoned formations. |
| 100 nodes and 1,000 groups, with an added, a lost and a drained node | The nodes of a zone differ by at most one replica, and all by at most three primaries. |
| Planted bugs (`planted-bugs/catalog-*`) | 12 of 12 are caught. |

## Processes

These runs used a development build on a saturated machine, so they show behavior and no speed.

| Run | Result |
|---|---|
| Six nodes and 24 groups, with appends, and creations and deletions of further groups. Two runs had 54 kills, pauses, erasures, restarts of all nodes, and drains of running and dead nodes. | No call failed, and all 3,294 confirmed records were present once and in order. No directory was left over. |
| 30 nodes and 150 groups | The creations took 13 s, and a drain of 16 replicas 5 s. Each node then had 15 to 17 replicas and 5 or 6 primaries. |

## The catalog's limit

`cargo run --release -p vsrlog-catalog --example catalog_scaling` has 100 nodes. Each time is the shortest of 20 on a saturated machine, in one run.

| Groups | State (MiB) | A plan (ms) | A node's poll after a change (ms) |
|---|---|---|---|
| 1,000 | 0.2 | 1.5 | 0.02 |
| 10,000 | 2.1 | 33 | 0.24 |
| 33,000 | 7.1 | 107 | 4.3 |

Both queries examine every group. Polls are free while nothing changes, but after a change 100 nodes poll within 100 ms. At 33,000 groups that takes 0.4 s of the apply thread, so **about 10,000
groups on 100 nodes is the limit** for prompt changes. An index by node and a set of changed groups would remove it. Heartbeats add one commit a second for each node.

## What was wrong at first

- Balancing took replicas from the first group by id, whatever the load of the source. Adding a 100th node made 40 moves for its 29 replicas. It now starts with the most loaded node, and makes 29.
- A group was opened as soon as its directories existed. The first view needs all voters, because an initial directory cannot prove that it is current. When a node died within the next
  0.7 s, the group waited for it forever. Real nodes showed this, and the model had let any majority start. A member now confirms the formation once it is ready, and the model has the rule.
- An old copy of a node's disk can hold a replica that has moved away and has come back with another id. It would never have started. A node now deletes a directory with a former member's id.
- A node that could not start a new replica would have been chosen again at once, forever. It now withdraws from the formation or move, and reports the failure for 10 s.

## What remains

[A later change](catalog-recovery.md) added deletion by epochs, growth, rebuilds, imports and two zones.

