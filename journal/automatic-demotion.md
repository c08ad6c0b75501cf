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
