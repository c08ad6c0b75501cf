# Balancing by load

## Problem

[The catalog](catalog.md) counted replicas. With 768 groups whose popularity falls with the rank to the power of 0.7, the busiest of 48 nodes then has over 1.5 times the mean load, and limits the whole deployment.
On [48 machines](scaling.md) that were offered 3,200,000 transfers/s, the p99 of a typical second was 0.3 to 1.1 s until the balancer had acted, and 94 ms afterwards. That run also includes a warm-up, so it does not isolate the gain.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is load? | Log bytes, plus 16 KiB for each op | Processor time is nearly flat, because a busy node batches: it was 1.3 cores at 200,000 transfers/s for six nodes, and 1.5 at 1,000,000. |
| What is capacity? | The number of cores | The hosts took 40 to 60% of some machines' time, but for 20 to 60 s at a time. A move takes about as long, so it would chase that. |
| How is it smoothed? | The median of five intervals of 4 s | A moving average turns every burst into moves. |
| Who reports it? | Every replica, in the node's heartbeat, with the 64 highest and the sum of the rest. The planner takes a group's highest report. | Reports of primaries alone lose or double a group at each handover. |
| One score or two? | Load first, with a limit 15% above the zone's mean. Counts are evened out only up to 3% above it, and never against the load. | One score of counts and load moves all idle groups off a node with one busy group, and back afterwards. |
| Handover or move? | A handover first. Then the move that lowers the busier of its two nodes the most, but the node's busiest replica last. | The best move is often that of the busiest group. On a saturated node that took 40 s. |

## Simulation

The catalog's simulation reports each load with up to 10% of fresh noise in every heartbeat. Each row is the first minute, with the policy before the last two changes below.

| Case | Moves | Handovers | Highest load, relative to the mean | Changes in the second minute |
|---|---|---|---|---|
| 48 nodes, 768 groups with 2,304 replicas | 98 | 140 | From over 1.5 to 1.13 | 15 |
| The same, after the popularity has shifted to other groups | About 190 | About 300 | From over 1.5 to 1.11 | 28 |
| 12 nodes, and one group that exceeds a node | 16 | 12 | 2.33, which is that group alone | 0 |
| Six nodes get three with four times the cores | 78 | 25 | 1.11 | 0 |
| 400 equal groups, or a light load | 0 | 0 | | 0 |

## What was wrong at first

- A least gain of 1.5% of the mean left the busiest node at 1.29, because each of its remaining groups was smaller. The hysteresis now lies in how far the target stays below the source.
- Limits at 12% and 4% gave 136 changes in the second minute.
- The meters of different nodes see a change of the traffic up to 5 s apart, and the first node looked overloaded. A node now says whether its total has been steady for six heartbeats.
- When the load on 48 machines ended, the counts moved about 70 replicas back. A quiet node now gives none to a node whose peak was higher.
- The protocol takes the role from a slow primary, and the catalog gave it back after 2 s. It now waits for 30 s. That did not lower the number of such view changes on saturated nodes, which was about 700 in a run.

## What remains

- The meters see what was served, not what was offered. Once all nodes are saturated, a busy group gets no more than its neighbors, and its node does not look overloaded. The queues of the clients would show the demand.
- Moves of single replicas raise a node's peers from 2 to about 11, which [costs packets](scaling.md), and makes it likelier that two failed nodes share a group. Moving whole groups between fixed sets of nodes would avoid both.
- A primary's factor and the cost of an op are constants. The node with the busiest group had the most idle time, so they overrate large groups.
