# The ledger on six machines

**Question.** On one machine, `peak` is limited by the disk that six replicas share, so that machine cannot show what one replica
can do. With a disk and 8 cores for each replica, does the cluster sustain 5,000,000 transfers/s, does 3,000,000/s have a p99
under 50 ms, and does an erased replica catch up at that rate in one state transfer?

**Answer: no.** 3,000,000/s was not sustained, so 5,000,000/s and the erased replica were not tried.

Six replicas and three client machines had 8 virtual cores each, on tunnels with an MTU of 9,000 and a round trip of 2 to 3 ms. Each row is one
verified run of 60 s with 40 million accounts and the batches of `peak`, in a build without link-time optimization.

| Machines | Build | Offered | Sustained | p50 / p99 | Longest gap | State transfers | View changes |
|---|---|---|---|---|---|---|---|
| First set | `c4f46dc2` | 3,000,000/s | 2,320,000/s | 0.8 s / 37 s | 1.8 s | 0 | 0 |
| Second set | With the index built in parallel | 2,000,000/s | 1,650,000/s | 40 ms / 46 s | 4.7 s | 1 | 2 |
| Second set | `da86d9a9` | 3,000,000/s | 2,990,000/s | 21 ms / 5.3 s | 17 ms | 3 | 0 |
| Second set | With the index built in parallel | 3,000,000/s | 2,430,000/s | 1.2 s / 65 s | 5.4 s | 6 | 0 |

The second set was contended. On four of its six replicas the steal time was 40 to 70% of the time that they ran, and those four were the ones that
fell behind. So its rows do not compare well. Even so, the earlier release did better, and this code must be taken as slower at this load.

## What the runs show

- On the first set, the apply thread and the checkpoint thread each took 58 to 78 s for 195 million transfers. Either one limits such a machine to about 3,000,000/s.
  5,000,000/s needs both in parallel.
- The index of statements is about 40% of a checkpoint's processor time, by a profile. In `million` it raises a checkpoint from 178 to 213 MiB, and from 3.2 to 4.2 s.
  It is now built four groups at a time. The checkpoint thread then took 65 to 80% of the apply thread's time instead of about 100%. The gain in throughput was not measured by itself.
- A state transfer made no progress for 8 s at a time and then started again with a newer checkpoint, in both releases. Few packets were lost. Chunks wait for the
  log after the checkpoint, which arrived more slowly than it grew. Jitter reproduces that on one machine, and is [partly fixed](bugs/repair-under-jitter.md). The six machines were not run again.
- With a backlog, this code had seconds without any reply, and the earlier release had none, although its backlog was much shorter. A backlog makes every id late,
  which costs more in apply and in the checkpoint. That is a guess.

Building the index beside the totals on a second thread was considered. It needs a second buffer of postings and the whole index of a checkpoint in memory,
about 25 more bytes for each unsaved transfer, so it was not built.

## The parallel index on one machine

The p99 of `million` with pinned cores seemed to rise from 11 to 19 ms with the parallel index. Six alternating runs of 25 s, each with 0.02 cores of steal time, did not confirm that.
Four groups at a time gave 14.3, 29.7 and 10.9 ms, and one group gave 10.6, 17.1 and 21.5 ms. Both stalled at times between seconds 15 and 22, so the stall has another cause.

## After the changes to apply, checkpoints and catch-up

**Question.** The apply thread now takes 12% less than that of `da86d9a9`, and repair keeps up under jitter. One machine cannot give six replicas 8 cores
and a disk each. Do six machines now sustain 3,000,000/s without a state transfer, which thread or device is the next limit, and does an erased replica catch up?

**Answer: 3,000,000/s is sustained unless the hosts take cores away, but with a p99 of seconds. 5,000,000/s is not.** The machines were as above.
In every run, at least one replica lost two or more of its eight cores to steal time for seconds, and the slow seconds were mostly those.

| Set | Build | Offered | Sustained | p50 / p99 | State transfers |
|---|---|---|---|---|---|
| Third | `99c59471` | 3,000,000/s for 60 s | All | 17 ms / 6.3 s | 0 |
| Third | The same | The same | All | 21 ms / 1.5 s | 0 |
| Fourth | Checkpoints at twice the log's rate | 3,000,000/s for 90 s, with one replica erased | 2,550,000/s | 36 ms / 38 s | It started again once, and ended after 76 s. |
| Fourth | The same | 5,000,000/s for 50 s | 2,620,000/s | 30 s / 88 s | 1 |
| Fifth, without AVX-512 | Also larger reads for repair | 3,000,000/s for 90 s, with one replica erased | About 2,200,000/s | Not reported | The erased replica needed one, of 14 s. Two others fell behind. |

The first four runs were verified. A timeout of the script ended the last one halfway through its verification.
In the third run, the primary lost three to four cores from second 55 on. In the 35 s before that, the rate was sustained, with a p99 of 27 to 156 ms for each second.

- **Pacing made every checkpoint late.** A checkpoint was 1.3 to 1.6 times its interval, and its rate was 32 MiB/s plus the log's. Each took about 3 s on every replica,
  whatever its steal time, which gave the cause away. Replicas reported a waiting checkpoint in about a quarter of the seconds, and almost never with twice the log's rate.
  Sampling the threads showed that the first 40% of a checkpoint still waited for the pacer, and the rest for the encoders. The multiple now grows with the log's rate above 40 MiB/s, which leaves `million` as it was.
- **Repair read one message at a time,** and so about as fast as the log grew: the erased replica reported progress 110 times a second. With up to four messages for each read, that was 290 times, on other machines.
- **A replica kept a starved source.** It had no steal time, yet fetched about a tenth of the log's rate for 30 s. By the order of preference its source was the replica that had lost half of its cores,
  which is an inference. An urgent fetch now leaves a source that is itself far behind. Only a script tests that.

**What remains.** After its transfer, the erased replica stored the log in time, but applied it 15 to 20 s late until the load ended, because its checkpoints were no faster than the cluster's.
A checkpoint has a serial phase of about 0.4 s. A starved entry point that stays current keeps its clients, who then wait for seconds.
At 3,000,000/s, the tunnels take 1.3 cores and the replica 3.0, so 5,000,000/s would need over seven of the eight.

One replica on 8 cores of a busy machine was offered 5,500,000 transfers/s for 26 s, in three alternating pairs of unverified runs. With twice the log's rate it completed 9, 11 and 10 checkpoints,
and with the growing multiple 9, 15 and 12. Only the run with 15 kept up, at about 5,200,000/s.

## The final commit path

**Question.** Clients that wait for credit now move to their spare, and the three changes above are combined. Does that end the waits of seconds at 3,000,000/s, and is 4,000,000/s sustained?

**Answer: no, and nearly.** Two verified runs of `75c72988` used a sixth set of machines. The hosts' contention decides more than the build does.

| Offered | Sustained | p50 / p99 | Longest gap | View changes | Steal time of the replicas, in periods of 5 s |
|---|---|---|---|---|---|
| 3,000,000/s for 60 s | 2,570,000/s | 1.5 s / 18 s | 584 ms | 1 | Three lost 30 to 50% for about half of the run. |
| 4,000,000/s for 45 s | 3,850,000/s | 0.7 s / 10 s | 23 ms | 0 | Mostly under 10%, and at most 31% |

## `mission` with one disk for each replica

**Question.** On one machine, the tail of `mission` is in log writes that stall on the shared disk. Does it meet its bound when each replica has its own, and which stage is the tail then?

**Answer: not on these machines, but the disk leaves the tail.** Six replicas and one client machine had 8 virtual cores each, on tunnels with an MTU of 9,000 and a round trip of at least 2 ms, also inside a zone.
Each column is one verified run of `915c960b` with `--stages`, without link-time optimization. The hosts were contended.

| Mean critical path in ms: typical, slowest 1% | `mission`, 75 s | `million`, 45 s, by size |
|---|---|---|
| Sending | 14.6, **67.7** | 8.9, **79.5** |
| Write queue | 0.17, 0.16 | 0.21, 0.38 |
| Write | 1.30, 2.05 | 0.83, 1.03 |
| Apply and its queue | 0.36, 2.42 | 0.39, 5.83 |
| **p50, p99 of the run** | 16.6, 63.0 | 10.7, 49.3 |
| p99 of a write, from the fastest to the slowest replica | 3.6 to 20.1 | 3.2 to 17.9 |
| Steal time of the replicas (cores) | 0.06 to 1.45 | 0.45 to 1.89 |

The quorum hides the slow disks: the slowest 1% lose under 1 ms to the write and its queue, against 14 to 490 ms on one shared disk. The fastest messages of a typical batch of `mission` took 10.8 ms,
so this network excludes 10 ms whatever the product does. Separate machines with a calm network remain untested. The clocks agreed within 3 ms, which blurs the segments that carry messages, but not their sum.

## The aftermath of a power loss

**Question.** With release `0230f188`, the p99 at 2,000,000 transfers/s stayed above 1 s for 30 s after the primary lost power. One machine shares its disk and its cores among the replicas, so a returning
replica slows the others there in any case. On six machines, is the p99 back within twice its earlier value after 2 s, and does it stay there while that replica returns?

**Answer: the aftermath is gone, but starved machines still cause waits of seconds.** Two verified runs of `eeb1316b` had six replicas and three client machines of 8 virtual cores, 40 million accounts, and 55 s of load.
The primary lost power, and restarted after 11 s without its restart record. In each run, one more replica lost about 2.5 cores to steal time from the start, and lagged by 10 to 20 s.

| The p99 of each second (ms): median, maximum | First run | Second run |
|---|---|---|
| Before the fault | 305, 2,095 | 496, 1,754 |
| The second of the fault, and the next | 570 and 351 | 151 and 35 |
| From then until the restart | 245, 382 | 155, 832 |
| From the restart until second 41 | 420, 1,244 | 322, 1,224 |
| From second 42 on | 2,310, 3,441 | 5,153, 6,873 |
| Gap in replies; catch-up | 192 ms; 31 s | 158 ms; 49 s |

The last seconds are no effect of the fault, but of new steal time:

- In the first run, an entry point lost 2.6 cores. It stayed recommended, because two replicas were excluded already, and one of those was only catching up.
- In the second, the primary lost 2.5 to 4.3 cores for 8 s, and the rate fell to a quarter. Its round trips showed that, but they do not count during a backlog.

[Both are changed](degraded-replicas.md#starved-replicas). The returning replica waited for its own checkpoints in about half of the samples, so it gained only half of the log's rate, and nothing while it was starved.
The gap is long because such a network keeps the suspicion timeout high. I did not identify which of the earlier changes removed the aftermath.

A third verified run had both changes, the digests in the log, and other machines, so it does not isolate their gain. Its p99 was 240 ms, against 1,537 and 4,538 ms. Each replica was degraded at some time, for 4 to 21 s, and the two worst seconds had a p99 of 1.1 s.
The primary was starved, and handed over about 0.5 s before the planned power loss, with a gap of at most 21 ms. **So that run lost a backup, and not the primary.**
The returning replica caught up only after 48 s. Its fetch of the log ended in a state transfer for an unknown reason, and that copied 235 MB at about 12 MB/s, mostly while its host withheld its cores.
