# The measurements of the release

**Question.** Does the release meet its scenarios' bounds, and is it faster than `da86d9a9` and the first version, `38787416`?

**Method.** Each letter is a fresh 32-vCPU virtual machine that ran nothing else, on a host with other tenants. The rows are in the order of
the runs, and all runs were verified. From machine C on, up to 50 GiB were written and deleted first, so the first rows of A and B are runs on a cold disk.
*Write* is the mean latency of all writes of the block device during the load. The plan had every run at full length. It did not fit the time, so
many runs are shortened and some scenarios did not run.

`da86d9a9` cannot pin itself, so a script set its threads' affinities during the load. Those rows count steal on only eight cores. For `38787416`,
steal covers the loading of the accounts too. Bold values miss a bound.

| Machine | Commit | Scenario | Duration | Cores | Steal | p50 (ms) | p99 (ms) | Gap (ms) | Write (ms) | Other results |
|---|---|---|---|---|---|---|---|---|---|---|
| A | `c4f46dc2` | `mission` | 60 s | pinned | 0.03 | 6.37 | 9.89 | 14 | |  |
| A | `c4f46dc2` | `million` | 40 s | pinned | 0.71 | 16.0 | **1,151** | 230 | |  |
| A | `c4f46dc2` | `peak` | 30 s | pinned | 0.42 | 1,868 | **25,674** | 2,867 | | **84% of the rate** |
| A | `c4f46dc2` | `payments_day` | 30 s | pinned | 0.35 | 55 | **507** | 62 | | **79% of the reads, with a p99 of 22 s** |
| A | `c4f46dc2` | `zone_loss` | Full | pinned | 0.06 | 5.2 | **10.4** | 78 | | Catch-up in 11.8 s |
| A | `c4f46dc2` | `million` | 40 s | pinned | 0.06 | 16.5 | **2,142** | 291 | |  |
| B | `c4f46dc2` | `million` | 25 s | pinned | 0.04 | 6.2 | **32** | 23 | 0.29 | |
| B | `da86d9a9` | `million` | 25 s | shared | 0.01 | 6.7 | **11.7** | 7 | 0.16 | |
| B | `c4f46dc2` | `million` | 25 s | shared | 0.02 | 5.6 | **19.1** | 10 | 0.19 | |
| B | `c4f46dc2` | `million` | 25 s | pinned | 0.07 | 6.0 | **105** | 93 | 0.27 | Throttle off |
| B | `c4f46dc2` | `million` | 25 s | pinned, in memory | 0.02 | 4.8 | **11.7** | 10 | |  |
| B | `c4f46dc2` | `million` | 25 s | pinned | 0.02 | 5.4 | **10.6** | 4 | 0.18 | Spare segments overtake the log |
| B | `c4f46dc2` | `million` | 25 s | shared | 0.01 | 5.7 | **67** | 60 | 0.21 | Throttle off |
| C | `011e5494` | `mission` | 45 s | pinned | 0.00 | 6.3 | **11.8** | 26 | 0.15 | |
| C | `da86d9a9` | `mission` | 45 s | shared | 0.00 | 7.6 | **10.6** | 11 | 0.11 | |
| C | `011e5494` | `mission` | 45 s | shared | 0.00 | 6.7 | **10.05** | 10 | 0.14 | |
| C | `38787416` | `mission` | 15 s | shared | 0.25 | 12.3 | **16.6** | 16 | 0.20 | |
| C | `da86d9a9` | `mission` | 20 s | pinned | 0.00 | 6.9 | 9.2 | 10 | 0.15 | |
| C | `011e5494` | `mission` | 45 s | pinned | 0.35 | 6.3 | **43** | 72 | 0.16 | |
| C | `da86d9a9` | `mission` | 45 s | shared | 6.24 | 30 | **102** | 100 | 0.55 | |
| C | `011e5494` | `mission` | 45 s | shared | 3.34 | 15.3 | **95** | 75 | 0.46 | |
| C | `38787416` | `mission` | 15 s | shared | 7.62 | 22.5 | **53** | 55 | 0.44 | |
| C | `da86d9a9` | `mission` | 20 s | pinned | 1.35 | 16.7 | **77** | 66 | 0.38 | |
| C | `011e5494` | `mission` | 45 s | pinned | 2.15 | 11.1 | **31** | 86 | 0.37 | |
| C | `da86d9a9` | `mission` | 45 s | shared | 0.33 | 10.3 | **20** | 33 | 0.22 | |
| C | `011e5494` | `mission` | 45 s | shared | 0.05 | 7.6 | **11.3** | 12 | 0.17 | |
| C | `38787416` | `mission` | 15 s | shared | 2.75 | 14.8 | **25** | 26 | 0.32 | |
| C | `da86d9a9` | `mission` | 20 s | pinned | 0.40 | 10.6 | **27** | 23 | 0.28 | |
| C | `011e5494` | `mission` | Full | pinned | 0.33 | 7.4 | **14.3** | 25 | 0.23 | |
| C | `011e5494` | `mission_mixed` | Full | pinned | 0.44 | 5.1 | 9.0 | 21 | 0.14 | |
| C | `011e5494` | `backlog_view_change` | Full | pinned | 4.98 | 25 | 286 | 150 | 0.29 | |
| C | `011e5494` | `restart_during_zone_loss` | Full | pinned | 0.42 | 6.2 | 369 | 595 | 0.15 | |
| D | `334aa97a` | `million` | 25 s | pinned | 0.02 | 5.6 | **19.2** | 10 | 0.21 | |
| D | `da86d9a9` | `million` | 25 s | shared | 0.01 | 6.7 | **13.0** | 43 | 0.16 | |
| D | `334aa97a` | `million` | 25 s | shared | 0.02 | 5.6 | 9.9 | 5 | 0.16 | |
| D | `334aa97a` | `million` | 25 s | pinned | 0.02 | 5.5 | **17.8** | 34 | 0.19 | |
| D | `da86d9a9` | `million` | 25 s | shared | 0.03 | 7.2 | **12.4** | 7 | 0.18 | |
| D | `334aa97a` | `million` | 25 s | shared | 0.01 | 5.5 | 9.3 | 4 | 0.16 | |
| D | `334aa97a` | `million` | 25 s | pinned | 0.03 | 5.7 | **19.8** | 15 | 0.21 | |
| D | `da86d9a9` | `million` | 25 s | shared | 0.02 | 7.1 | **12.9** | 27 | 0.18 | |
| D | `334aa97a` | `million` | 25 s | shared | 0.04 | 5.7 | 9.9 | 5 | 0.17 | |
| D | `334aa97a` | `million` | Full | pinned | 0.32 | 6.5 | **52** | 55 | 0.30 | **p99.9 of 326 ms** |
| D | `334aa97a` | `peak` | 30 s | pinned, in memory | 0.35 | 6.3 | **26** | 10 | | The full rate |
| D | `da86d9a9` | `peak` | 30 s | shared, in memory | 0.09 | 6.1 | **13.2** | 7 | | The full rate |
| D | `334aa97a` | `overload` | 20 s | pinned | 0.04 | 1,312 | 4,837 | 38 | 0.33 | |
| D | `da86d9a9` | `overload` | 20 s | shared | 0.03 | 1,536 | 5,153 | 26 | 0.18 | |
| E | `334aa97a` | `loss_30_failover` | 30 s | pinned | 0.03 | 18.5 | 71 | 75 | 0.21 | Catch-up in 7.0 s |
| E | `334aa97a` | `mission` | Full | pinned | 0.01 | 6.3 | 9.2 | 11 | 0.16 | |
| E | `334aa97a` | `mission` | 45 s | shared | 0.00 | 7.4 | **20** | 137 | 0.38 | |
| E | `334aa97a` | `million` | Full | shared | 0.20 | 12.7 | **2,447** | 230 | 0.69 | **p99.9 of 4,588 ms** |
| E | `334aa97a` | `peak` | 30 s | pinned | 0.10 | 3,181 | **31,179** | 138 | 1.65 | **73% of the rate** |
| E | `334aa97a` | `payments_day` | 20 s | shared | 0.46 | 55 | **1,011** | **932** | 3.30 | **53% of the reads, with a p99 of 28 s** |
| E | `334aa97a` | `peak_failover` | 30 s | pinned | 0.04 | 521 | **16,769** | **395** | 1.03 | **70% of the rate, catch-up in 44 s** |
| F | `334aa97a` | `mission` | 30 s | pinned | 0.04 | 7.0 | **27** | 28 | 0.59 | |
| F | `da86d9a9` | `mission` | 30 s | shared | 0.05 | 9.8 | **39** | 37 | 0.88 | |
| F | `334aa97a` | `mission` | 30 s | shared | 0.88 | 11.4 | **33** | 33 | 0.84 | |
| F | `334aa97a` | `mission` | 30 s | pinned | 0.16 | 7.3 | **11.3** | 14 | 0.22 | |
| F | `da86d9a9` | `mission` | 30 s | shared | 0.05 | 9.6 | **34** | 35 | 0.74 | |
| F | `334aa97a` | `mission` | 30 s | shared | 0.03 | 8.0 | **31** | 32 | 0.64 | |
| F | `334aa97a` | `million` | Full | shared | 3.81 | 17.5 | **1,478** | 151 | 0.97 | **p99.9 of 5,100 ms** |
| F | `da86d9a9` | `million` | Full | shared | 0.53 | 11.0 | **85** | 68 | 0.46 | **p99.9 of 209 ms** |
| F | `334aa97a` | `zone_after_zone` | Full | pinned | 0.04 | 6.2 | 13.0 | 79 | 0.16 | Catch-up in 12.3 s |
| F | `334aa97a` | `late_ids_restart` | Full | pinned | 0.70 | 10.1 | 10,052 | **10,229** | 0.30 | **Recovery in 17 s** |
| F | `334aa97a` | `zone_loss` | Full | pinned | 0.03 | 6.0 | **13.9** | 85 | 0.19 | Catch-up in 13.2 s |
| G | `334aa97a` | `million` | 25 s | pinned | 0.02 | 5.9 | **14.3** | 20 | 0.21 | |
| G | `334aa97a` | `million` | 25 s | pinned, serial index | 0.02 | 5.6 | **10.6** | 7 | 0.18 | |
| G | `334aa97a` | `million` | 25 s | pinned | 0.02 | 5.9 | **30** | 24 | 0.25 | |
| G | `334aa97a` | `million` | 25 s | pinned, serial index | 0.02 | 5.7 | **17.1** | 34 | 0.20 | |
| G | `334aa97a` | `million` | 25 s | pinned | 0.02 | 5.6 | **10.9** | 5 | 0.19 | |
| G | `334aa97a` | `million` | 25 s | pinned, serial index | 0.02 | 5.8 | **21** | 23 | 0.22 | |
| G | `334aa97a` | `primary_crash` | Full | pinned | 0.01 | 5.0 | 9.0 | 81 | 0.13 | A median gap of 78 ms in ten crashes |
| G | `334aa97a` | `full_restart` | Full | pinned | 0.01 | 5.1 | 3,834 | 4,211 | 0.14 | |
| G | `334aa97a` | `gray_primary` | 55 s | pinned | 0.02 | 5.3 | 11.0 | 77 | 0.13 | Four view changes |
| G | `334aa97a` | `link_saturation` | Full | pinned | 0.01 | 497 | 10,142 | 141 | 0.12 | **Recovery in 17 s** |

[The manual](../docs/benchmarks.md) has a sweep from machine E, and the comparison of that version (`git show f79b2854:docs/comparison.md`) ran on D. The figures that these replace,
with those of restarts and of long histories, are in `git show 334aa97a:docs/benchmarks.md`.

## The misses

| Miss | Roofline | What remains |
|---|---|---|
| `mission`: the best p99 at full length is 9.2 ms, for a goal of 7 to 8.5 | About 3.2 ms for links and one sync; the median is 6.3 | With 19 batches a second, the p99 of 45 s is the ninth slowest batch, so one stall decides it. The median second's slowest batch takes about 7.6 ms when pinned. |
| `million` | 470 MB/s of writes for six replicas, and 11 of 32 cores | Its tail follows the device's write latency. Fewer bytes for each transfer, or a disk for each replica. |
| `peak`, `peak_failover` | They need about 900 MB/s, and the disk of E gave 590 to 650 | The same. In memory the rate holds, with 3.0 of each replica's 4 cores busy. |
| `payments_day` | 23 to 25 of 32 cores are busy while reads fall behind | The reads were not profiled at this size. |
| A lone append: 1.27 ms against 0.57 in `ultima_cluster` | One sync and two round trips on loopback | That system polls and does not encrypt. |

## Wrong guesses and open causes

- The first runs of `million` looked like a regression from the throttle of bulk I/O. Turning it off did not help, and the stalls vanished in memory.
  One good run suggested letting spare segments overtake the log, which `011e5494` does. Its gain is not established.
- A cold disk was the next explanation. It is not the whole cause: the sixth run on A stalled, and so did `million` on E after 50 GiB of writes.
- Pinning was expected to help every load. On D it doubled the p99 of `million` three times out of three, always in seconds 16 and 17. A burst of background
  work on the three cores beside the event loop is a guess.
- Building the statement index in parallel was the next suspect. On G, a build with one group at a time [was no better](six-machines.md#the-parallel-index-on-one-machine).

## Against the earlier versions

On calm hosts and with shared cores, the median is lower than that of `da86d9a9`: by 0.9 and 1.6 ms in `mission`, and by 1.2 to 1.6 ms in short runs of `million`, whose p99 is 3 ms lower too.
The p99 of `mission` shows no gain beyond the noise. The first version had a median of 12.3 ms where this one had 6.7.

At full length, `million` may have regressed. Its three runs had a p99 of 52, 1,478 and 2,447 ms, and the one run of `da86d9a9` had 85 ms. The only pair on one machine
differed too much in steal time to decide that. In memory, `peak` had twice the p99 of `da86d9a9`, in one pair of which only this version was pinned.
`late_ids_restart` had a gap of 10.2 s, where an earlier commit had 5.7 s on another machine.

## The second series

These runs followed the changes to apply, checkpoints, catch-up and the commit path. The method is the same, and all runs were verified.

| Machine | Commit | Scenario | Duration | Cores | Steal | p50 (ms) | p99 (ms) | Gap (ms) | Write (ms) | Other results |
|---|---|---|---|---|---|---|---|---|---|---|
| H | `f79b2854` | `disk_loss` | Full | pinned | 0.02 | 4.9 | 7.7 | 77 | 0.13 | Catch-up in 12.4 s |
| H | `f79b2854` | `backup_restore` | 60 s | pinned | 0.42 | 4.7 | **13.9** | 23 | 0.18 | |
| H | `f79b2854` | `corruption` | 30 s | pinned | 0.46 | 10.1 | 35 | 34 | 0.25 | |
| H | `f79b2854` | `single_transfers` | 30 s | pinned | 1.24 | 1,873 | **4,977** | 5 | 0.16 | **90% of the rate** |
| H | `f79b2854` | `flapping_backup` | 35 s | pinned | 0.01 | 4.9 | 9.2 | 21 | 0.12 | Catch-up in 0.2 s |
| H | `f79b2854` | `many_clients_failover` | 30 s | pinned | 1.02 | 6,701 | 9,961 | **106** | 0.14 | **74% of the rate** |
| H | `f79b2854` | `peak_gigabit` | 30 s | pinned | 2.88 | 76 | **5,796** | 49 | 0.55 | **94% of the rate** |
| H | `f79b2854` | `small_mtu` | 30 s | pinned | 0.13 | 5.0 | 8.7 | 9 | 0.13 | |
| H | `f79b2854` | `far_zone` | 30 s | pinned | 0.39 | 5.3 | **12.1** | 201 | 0.13 | |
| H | `f79b2854` | `loss_30` | 30 s | pinned | 0.02 | 17.9 | 49 | 18 | 0.11 | |
| I | `9b9a8190` | `link_saturation` | Full | pinned | 0.01 | 200 | 5,775 | 115 | 0.11 | Recovery in 5 s |
| I | `9b9a8190` | `sustained_overload_links` | 20 s | pinned | 0.01 | 17,465 | 35,095 | 170 | 0.12 | **321,000 transfers/s** |
| I | `9b9a8190` | `single_transfers` | 20 s | shared | 0.06 | 9.6 | **109** | 5 | 0.13 | |
| I | `9b9a8190` | `many_clients_failover` | 30 s | shared | 0.08 | 30 | 297 | 96 | 0.19 | Recovery in 0 s |
| I | `9b9a8190` | `far_behind` | Full | shared | 0.78 | 8.6 | **50** | 12 | 0.18 | Catch-up in 36 s; **one checkpoint during the transfer, instead of two** |
| I | `9b9a8190` | `replace_all` | 130 s | pinned | 0.01 | 3.9 | **11.5** | **53** | 0.17 | The last replacement outlasted the measurement |
| I | `9b9a8190` | `rolling_upgrade` | 70 s | pinned | 0.02 | 5.2 | 12.6 | **39** | 0.19 | |
| I | `9b9a8190` | `loss_30` | 15 s | pinned | 0.01 | 18.5 | 60 | 18 | 0.14 | |
| I | `9b9a8190` | `mission_export` | 30 s | pinned | 0.00 | 5.8 | 8.5 | 12 | 0.14 | **An export of 1,460,000 transfers/s** |
| J | `010daad7` | `mission` | Full | pinned | 0.01 | 5.8 | **10.3** | 73 | 0.21 | The slowest batches are in seconds 13 to 19 |
| J | `010daad7` | `million` | Full | pinned | 0.24 | 8.0 | **165** | 96 | 0.51 | **A p99.9 of 773 ms** |
| J | `da86d9a9` | `million` | Full | pinned | 0.02 | 8.1 | **74** | 162 | 0.35 | **A p99.9 of 293 ms** |
| J | `010daad7` | `mission` | 45 s | pinned | 0.01 | 5.8 | 8.3 | 10 | 0.14 | |
| J | `da86d9a9` | `mission` | 45 s | pinned | 0.00 | 6.6 | 8.8 | 9 | 0.15 | |
| J | `010daad7` | `mission` | 45 s | shared | 0.01 | 6.4 | 9.4 | 10 | 0.13 | |
| J | `da86d9a9` | `mission` | 45 s | shared | 3.96 | 22 | **127** | 126 | 0.83 | |
| J | `38787416` | `mission` | 15 s | shared | 19.37 | 78 | **252** | 168 | 2.03 | |
| J | `010daad7` | `million` | 25 s | shared | 18.73 | 1,398 | **19,972** | 2,609 | 2.31 | **82% of the rate**; **a p99.9 of 22,020 ms**; **two checkpoints** |
| K | `010daad7` | `mission` | 45 s | pinned | 0.01 | 5.7 | 8.3 | 15 | 0.14 | |
| K | `da86d9a9` | `mission` | 45 s | pinned | 0.00 | 6.8 | 9.2 | 10 | 0.15 | |
| K | `38787416` | `mission` | 15 s | shared | 0.22 | 12.0 | **18.3** | 19 | 0.20 | |
| K | `010daad7` | `mission` | 45 s | pinned | 0.03 | 5.8 | 8.6 | 10 | 0.15 | |
| K | `da86d9a9` | `mission` | 45 s | pinned | 0.02 | 7.5 | **10.9** | 14 | 0.19 | The host reported 0.66 cores of steal for the whole machine |

Nine scenarios also ran at `f79b2854` on an oversubscribed machine, in memory and with a million accounts. That checks their answers and not their speed.
All were verified: both `book_of_record` scenarios with 13.6 million transfers, `link_overload`, `mtu_drop`, `replace_all`, `restart_during_zone_loss`,
`rolling_upgrade`, `sustained_overload_links` and `zone_then_primary`.
`zone_after_zone` and `gray_primary` were verified in the same way at `27259247`.

[The comparison](../docs/comparison.md) ran on J, after the full runs. That host then became contended, and the remaining rounds were cancelled.
K repeated the log with five replicas, because its closed loop had reached only 790,000 records/s on J, directly after `million`. It reached 2,483,000.

- **`million`** writes 482 MB/s against 437 in `da86d9a9`, and the device's mean write took 0.51 ms against 0.35. The median second had a p99 of 20 ms against 16.
  This is the second full pair in which the newer version has the worse tail, and again it had more steal time, even allowing for the eight cores. A regression is likely and not proven.
- **`mission`** has a slowest batch of 7.2 ms in its median second. Seven of its eight worst seconds are among the first twenty after the accounts are loaded.
- **`backup_restore`** had five of its eight worst seconds near the ends of its two backups, which copy the log in synced files of 8 MiB. Smaller files were not tried, because they would enlarge the catalog.
- **`single_transfers` and `many_clients_failover`** on H were limited by [the harness's pinning](core-placement.md).

## Restarts and zones on the release's code

Each scenario ran once at `cdcc8bf9`, pinned, and was verified and within its bounds. `loss_30` was slower than before the fix for batched ACKs, when its p99 was 60 ms
on another machine. The two were not alternated.

| Scenario | Duration | p50 (ms) | p99 (ms) | Gap (ms) | Steal | Other results |
|---|---|---|---|---|---|---|
| `full_restart` | Full | 5.0 | 4,514 | 5,028 | 0.06 | |
| `gray_primary` | Full | 4.8 | 7.2 | 80 | 0.02 | Four view changes |
| `late_ids_restart` | Full | 6.6 | 4,346 | 4,969 | 0.25 | Recovery in 6 s |
| `loss_30` | 20 s | 19.5 | 99 | 82 | 0.10 | |
| `restart_during_zone_loss` | Full | 6.0 | 456 | 1,067 | 0.40 | |
| `zone_after_zone` | Full | 5.2 | 10.9 | 72 | 0.03 | Catch-up in 7.6 s |

## Scenarios before the final build of 0.3.0

These runs are of release 0.2.0 unless a mark says otherwise. A commit has had [one more write](sector-stamps.md#cost) since then. [Benchmarks](../docs/benchmarks.md#other-scenarios) has later runs of some of them.
Each row is one run, pinned unless it says otherwise. The gap is the longest time without a reply.
A † marks a run from before the last changes to apply, checkpoints and catch-up.
A ‡ marks [a run of a build between 0.2.0 and `0230f188`](cost-of-fixes-after-0.2.0.md#four-scenarios-with-faults), on a disk that was not written beforehand.
A § marks [a run of release 0.3.0](failover.md#three-scenarios-at-full-size) with its files in memory.

| Scenario | Duration | p50 (ms) | p99 (ms) | Gap (ms) | Steal | Other results |
|---|---|---|---|---|---|---|
| `backlog_view_change` § | Full | 11.3 | 2,994 | **300** | 0.41 | No dropped op |
| `backup_restore` | 60 s | 4.7 | **13.9** | 23 | 0.42 | |
| `corruption` ‡ | Full | 14.7 | **1,425** | 296 | 0.15 | The full rate |
| `disk_loss` | Full | 4.9 | 7.7 | 77 | 0.02 | Catch-up in 12.4 s |
| `far_behind` § | Full | 9.7 | **50** | 8 | 0.05 | Catch-up in 59.9 s; **one checkpoint during the transfer, instead of two** |
| `far_zone` | 30 s | 5.3 | **12.1** | 201 | 0.39 | |
| `flapping_backup` | 35 s | 4.9 | 9.2 | 21 | 0.01 | Catch-up in 0.2 s |
| `full_restart` | Full | 5.0 | 4,514 | 5,028 | 0.06 | |
| `gray_primary` | Full | 4.8 | 7.2 | 80 | 0.02 | Four view changes |
| `late_ids_restart` | Full | 6.6 | 4,346 | 4,969 | 0.25 | Recovery in 6 s |
| `late_ids_restart`, shared cores and debug logging | Full | |  | **6,330** | 4 to 9 | **Recovery in 14 s** |
| `link_saturation` | Full | 200 | 5,775 | 115 | 0.01 | Recovery in 5 s |
| `loss_30` | 20 s | 19.5 | 99 | 82 | 0.10 | |
| `loss_30_failover` § | 30 s | 18.4 | 72 | 50 | 0.01 | Catch-up in 3.9 s |
| `many_clients_failover`, shared cores | 30 s | 30 | 297 | 96 | 0.08 | Recovery in 0 s |
| `mission_export` | 30 s | 5.8 | 8.5 | 12 | 0.00 | **An export of 1,460,000 transfers/s** |
| `mission_mixed` † | Full | 5.1 | 9.0 | 21 | 0.44 | |
| `overload` † | 20 s | 1,312 | 4,837 | 38 | 0.04 | |
| `payments_day`, with [instrumentation](payments-day.md) | Full | 7.0 | **14.2** | 74 | 0.04 | All reads, with a p99 of 16.1 ms |
| `peak`, in memory † | 30 s | 6.3 | **26** | 10 | 0.35 | The full rate |
| `peak` † | 30 s | 3,181 | **31,179** | 138 | 0.10 | **73% of the rate** |
| `peak_failover` † | 30 s | 521 | **16,769** | **395** | 0.04 | **70% of the rate, catch-up in 44 s** |
| `peak_gigabit` | 30 s | 76 | **5,796** | 49 | 2.88 | **94% of the rate** |
| `primary_crash` † | Full | 5.0 | 9.0 | 81 | 0.01 | A median gap of 78 ms in ten crashes |
| `replace_all` | 130 s | 3.9 | **11.5** | **53** | 0.01 | The last replacement outlasted the measurement |
| `restart_during_zone_loss` | Full | 6.0 | 456 | 1,067 | 0.40 | |
| `rolling_upgrade` | 70 s | 5.2 | 12.6 | **39** | 0.02 | |
| `single_transfers`, shared cores | 20 s | 9.6 | **109** | 5 | 0.06 | |
| `small_mtu` | 30 s | 5.0 | 8.7 | 9 | 0.13 | |
| `sustained_overload_links` | 20 s | 17,465 | 35,095 | 170 | 0.01 | **321,000 transfers/s** |
| `zone_after_zone` | Full | 5.2 | 10.9 | 72 | 0.03 | Catch-up in 7.6 s |
| `zone_loss` † | Full | 6.0 | **13.9** | 85 | 0.03 | Catch-up in 13.2 s |

With release 0.2.0, a replica took 7.5 GiB of memory in `payments_day`, and the load generator of `single_transfers` was 52 ms late at the p99.

## From 6 to 48 nodes

[`groups.toml`](../scenarios/groups.toml) ran on a [deployment](../docs/groups.md) of separate machines with 2 cores and 8 GiB each, with 16 ledgers of three replicas for each node. The busiest of 768 ledgers has 105 times the load of the least busy.
The offered rate rose in steps of 8 or 10 s. The figures for six nodes are the mean of eight deployments on the same machines. Each row has another build between `0230f188` and 0.3.0, and every answer was verified.

| Machines | Offered to 48 nodes (transfers/s) | Acknowledged by 48 | By 6, at about an eighth of that offer | Ratio | p99 of 48 nodes (s) |
|---|---|---|---|---|---|
| First set | 7,940,000 | 7,660,000 | 1,020,000 | 7.5 | 6 |
| Second set, with slower processors | 11,260,000 | 8,310,000 | 1,230,000 | 6.7 | **60** |
| Second set | 9,680,000 | 7,670,000 | 1,150,000 | 6.7 | **40** |
| Third set, with more steal time | 9,590,000 | 7,520,000 | 1,090,000 | 6.9 | **55** |
| Fourth set, with the placement and congestion control of 0.3.0 | 8,340,000 | 8,100,000 | 1,230,000 | 6.6 | 5 |

These are rates under overload. **The goal of sustaining 6.4 times the rate of six nodes is missed.** The first set sustained 6,350,000 transfers/s with a p99 of 0.8 s, which is at most 6.2 times.
On the second and third, the busiest ledgers fell behind from 1,600,000 or 3,200,000/s on, until their clients refused requests. The fourth sustained 5,020,000/s, and acknowledged 97 to 98% of each higher
offer, with no failed request and no wait above 7.5 s. Six of its nodes sustained their highest offer.

At 2,400,000 transfers/s, the third set lost a zone of 16 nodes for 19 s and gained a 49th node. It kept its rate during the outage, served 92% of it for 10 s when the zone returned, and failed no request.
[Scaling](scaling.md) has the method.

## The final build of 0.3.0

[Benchmarks](../docs/benchmarks.md) has every run of `6dc4c325` and `47a9e063`. The host of the second machine was contended for minutes at a time, and no time remained to repeat those runs.

- **`peak` did not regress.** An earlier build had a p99 of 2,284 ms in 20 s, with 1.3 cores of steal and no control. In one pair on a quiet host, the final build had 9.71 ms and `0230f188` 13.8.
- **Steal time can cause a view change.** `intermittent_backup` had one with 4.46 cores of steal, and `zone_loss` an extra one with 1.39. The cause is an inference, as no trace was taken. `million` had none with 8.06.
- **`fast_full_restart` misses its bound at full size,** with a gap of 5,370 ms against 2,500. Its earlier pass had a million accounts.
- **`failover_crash` and `failover_silent` had three earlier runs each,** with median gaps of 15.3 to 17.5 ms and 32.6 to 34.3 ms. `0230f188` had 76 and 75 ms in single runs.
- **Lone requests** had random entry points and no control. The p50 of an append was 0.97 and 0.87 ms on the disk, and 0.40 and 0.38 in memory. That of a transfer was 1.29 and 2.47 ms, and 0.54 and 0.68.
  In that order, the host withheld 0.01, 0.00, 0.70, 0.09, 0.02, 0.57, 1.21 and 1.52 s during these runs of 2 s.
