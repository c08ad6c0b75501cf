# Automatic demotion

**Problem.** Six voters need four for a view change, and five after a restart. With a zone down for long, one
more failure of the primary stops the cluster. Demoting the zone leaves four voters with quorums of three, but
a zone that returns counts only after its promotion, and each change needs both the old and the new voters.

**Method.** `cargo run --release -p vsrlog-sim --example compare_demotion -- 8` runs the real replicas through
eight one-hour schedules per row, the same for each policy. Every machine crashes about twice an hour for 5 s to
10 minutes; each further row adds one kind of outage. The rates are far above real ones, so that outages overlap,
and only the ratios mean anything. The table has the seconds, of 28,800, without a reply. In parentheses are those
in which fixed membership did reply.

| Outages | Fixed | Demotion after 300 s | After 10 s |
|---|--:|--:|--:|
| Machines only | 0 | 0 | 0 |
| + lost disks, each machine every 2 h | 2,141 | 2,141 (0) | 105 (0) |
| + zone crashes, each zone hourly for 30 s to 15 min | 1,717 | 1,475 (0) | 251 (6) |
| + zone partitions, likewise | 2,010 | 1,336 (0) | 251 (6) |
| + short zone partitions, every 2 min for 5 to 30 s | 1,934 | 1,839 (92) | 1,780 (462) |
| + total power losses, every 10 min | 933 | 933 (0) | 365 (0) |

Demotion is never worse in total. It comes closest when zones take turns at the pace of the timeouts: one is
demoted, returns, and the next fails before the promotion.

**A wrong assumption.** Demotion first seemed to break the promise that any five replicas resume after a power
loss, because four voters needed all four. That quorum was "a majority plus one per rolled-back disk". What the
safety argument needs is an intersection of two with every earlier quorum, and with four voters in two zones, where
R = V = 3, three votes have that. The quorum is now computed from the intersection. The model check of four
replicas in two zones passes with it, and finds the lost commit with a second rollback. The table has this quorum.

**The first choice** was 300 s, although 10 s wins by availability: a demotion and a promotion each started a view,
which `zone_loss.toml` and `far_behind.toml` count, and a reboot would have cost two of them.

**Choice.** On, after 10 s, since [a view now continues into the next epoch](continued-views.md). The promotion delay
fell from 10 s to 200 ms with it. A zone that is back but not yet promoted is the only state in which demotion is worse
than fixed membership, and a promoted replica that fails again is no worse than a voter that was never demoted. The
hysteresis is the demotion timeout: a replica changes its role at most twice per 10 s. The same schedules now give:

| Outages | Fixed | Demotion after 300 s | After 10 s |
|---|--:|--:|--:|
| Machines only | 0 | 0 | 0 |
| + lost disks | 2,141 | 2,141 (0) | 105 (0) |
| + zone crashes | 1,717 | 1,475 (0) | 245 (0) |
| + zone partitions | 2,010 | 1,404 (68) | 245 (0) |
| + short zone partitions | 1,949 | 1,837 (57) | 1,526 (261) |
| + total power losses | 933 | 933 (0) | 365 (0) |

The 261 s are the price of the policy: it leaves four voters, and another zone can fail before the promotion.

## Durability, and a hung disk

**Problem.** R was computed from the remaining voters alone. Scripts showed three consequences. Zones of 4 and 2 became one
zone with R = 2, if the small zone returned for a moment while it was overdue. Five zones went from three copies to two. And with a zone
down and one more disk hung, the three intact replicas committed the `Reconfigure` entry and then waited for ever for a fourth
confirmation. The checkers had seen none of it: they took each epoch's quorum as given, and every fault ended before they asked for progress.

| Option for durability | Verdict |
|---|---|
| Compute R from the voters and the demoted together | It holds by construction, but a stored membership such as 4 voters with 2 demoted would get R = 5, and raising R shrinks the vote quorum for entries that committed under the old R. |
| **Refuse a change that lowers R or leaves one zone** | Chosen. It is one check for commands and demotions. Six replicas in three zones still demote a zone, and five in five zones demote nobody. |

| Option for the hung disk | Verdict |
|---|---|
| Demote only while V disks respond | The disk can hang between the check and the confirmation. |
| Keep committing under both quorums until the confirmation | No pause, but the primary answers no probe or read meanwhile, so the state cannot last. |
| Confirm from memory | A restart would then be a rollback. |
| **Require min(R, V) confirmations** | Chosen. |

V confirmations were copied from the view change, but they select nothing. They only have to intersect every later view-change quorum, in two
replicas if one is unverified, and a replication quorum does exactly that. The model check agrees: six voters need three confirmations (22.9 and
15.3 million states without a violation), and two give a counterexample in 92,426 states.

A handover had the same flaw. With a zone down, a primary whose own disk hung yielded, and the view change waited for its vote. My first fix
ignored the vote of any disk with a write pending for 400 ms. With two disks that took 600 ms per write, candidates then came and went, and a
lagging one won. Now 400 ms only prevents a handover, and a vote is ignored after 2 s.

**Promotion** used the replica's rating as a primary. That needs the log applied, which kept four replicas with the whole log waiting for 43 s, and
it starts as "not lagging" for 400 ms, which promoted replicas 394,000 ops behind after 200 ms. It now uses [the lag of the synced log](readiness.md).
The delay fell to 20 ms, since a promotion is never worse than fixed membership. The last column of the table above is now 0, 105, 245, 245,
1,514 (246) and 365.

## Any four of six

**Problem.** In those 246 s a zone is demoted, a second fails, and the first returns alone. Four of six replicas run, and fixed
membership would continue. That contradicts "any two may be down".

| Option | Verdict |
|---|---|
| Remove demotion, now that [a process restart costs no vote](resumption.md) | `zone_then_primary` leaves three of six running for 25 s, and no fixed membership survives that. |
| Document the window | It is avoidable, as the next rows show. |
| Weights of 2 for voters and 1 for demoted voters, with quorums of 6 and 5 | Works for six. Every count in the protocol changes, and one demoted replica would have a say by itself. |
| **The demoted voters together are one more voter** | Chosen. Four voters become five with the same R = V = 3, so all arithmetic and proofs carry over. |

I had rejected a second kind of quorum because it intersects three of the four voters in one replica, so that all four are needed after a restart. That
is true, and the model check confirms it (`--without total-weight`, 7,166 states). But it now applies only to a reboot, and only with a fourth failure: the zone, another voter,
and the rebooted one. Fixed membership stops there too. Recovery also needs three answers instead of two, which are there whenever the other three commit.

An unexpected gain: the joint voter forgets only if both tie-breakers do. With a tolerance of 1 their vote counts in full even after a reboot, so two verified
voters and a rebooted zone start a view, for which fixed membership needs five.

**Other layouts.** A majority of n and a majority of the k remaining voters can be disjoint once k < n - 2, or k < n - 1 for an odd n, so no rule lets both continue. A demotion is now refused
unless every quorum of the configured voters stays one, and a smaller one is gained. That leaves at most two demoted voters, of an even number whose R is half of it. Seven and nine voters
had demoted without any gain, because R stayed a majority of all. The simulator enumerates every subset at each demotion.

**What failed.** The first version started the view and then admitted nothing: two voters were no quorum of clocks. The tie-breakers now have one clock reading, the earlier of theirs.

**What remains** is unavoidable. If A, B and D may start a view, then C, E and F must not commit, although a primary C could with fixed membership. Three replicas are down then.

| Outages | Fixed | After 10 s, before | With tie-breakers |
|---|--:|--:|--:|
| + lost disks | 2,141 | 105 (0) | 1,868 (0) |
| + zone crashes | 1,649 | 245 (0) | 277 (0) |
| + short zone partitions | 2,059 | 1,514 (246) | 1,293 (22) |
| + total power losses | 933 | 365 (0) | 365 (0) |

I did not examine the remaining 22 s. The first row is the price, and larger than I had guessed. Two of its eight schedules end in a wait for an operator: one with two empty and two rebooted replicas,
and one with two empty, one rebooted and one down. Four voters without tie-breakers survived those, and fixed membership does not. I kept the choice, because the guarantee is about two failures, not four.
