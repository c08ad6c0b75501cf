# Audit runs of release 0.1.0

These ran before the ledger kept its history. `docs/audit.md` has the current run.

No run found a violation by the product. Run 5 failed because of a bug in the checker. Each run offered 160,000
transfers/s with the default limits. The executed rate includes repeated and refused transfers.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Commit | `2c16471` | `2c16471` | `2c16471` | `de84f94` | `de84f94` | `de84f94` |
| Machines for the replicas | 1 | 6 | 6 | 1 | 6 | 6 |
| Verdict | passed | passed | passed | passed | **failed** | passed |
| Seconds of load | 3,600 | 1,289 | 1,259 | 365 | 2 | 599 |
| Transfers checked, millions | 582.4 | 214.7 | 209.0 | 59.5 | 0.2 | 100.1 |
| Transfers executed per second | 161,739 | 166,404 | 165,891 | 162,909 | | 166,847 |
| Linearizable reads checked | 723,905 | 305,955 | 292,283 | 83,009 | 191 | 129,877 |
| Failed writes that had executed | 618,065 | 177,048 | 181,077 | 60,810 | 240 | 96,750 |
| Power losses: all replicas / a zone / one | | 5 / 5 / 7 | 8 / 8 / 8 | | | 7 / 9 / 2 |
| Erased, rolled-back or damaged disks | 321 | 75 | 77 | 38 | | 17 |
| Restarts observed | 1,254 | 329 | 357 | 130 | | 165 |
| New primaries observed | 838 | 134 | 140 | 93 | | 63 |
| State transfers observed | 177 | 52 | 49 | 17 | | 19 |
| Longest gap between replies despite a quorum, ms | 2,201 | 1,111 | 2,728 | 811 | | 432 |
| Ops that the export returned | 48% | 97% | 93% | 70% | | 52% |

- **Run 5** reported `ReadValues` five times. A lagging replica answered stale reads from ops during the creation of the
  accounts, and the checker assumed that all accounts exist. It now computes the summary at those ops too, and the
  five answers equal it, including their digests (test `stale_read_during_account_creation_is_compared_with_its_op`).
  Run 6 repeats run 5 with the same binary.
- **The longest gap** came within 10% of the limit of 3,000 ms in run 3. Its cause is not known.
- **The export falls behind** the audit's retention of 64 MiB, and gets `Trimmed`: 509 times in run 1. The
  subscription never did.
- Run 1 injected 1,846 faults, among them 53 kills of all replicas and 45 replacements. A replica used at most
  1,379 MiB of memory and 880 MiB of disk. The emulator was 9.2 ms late at p99.
- On six machines, a fault from outside began about every 18 s, in addition to the supervisors' own: a power loss, a
  partition, 20% packet loss, or a step of one wall clock by a day. Run 2 had none of these for 5.5 minutes.

The machines were AMD EPYC virtual machines with Linux. Steal time was at most 8% in runs 1 to 3, and 40% on one
replica in run 6. The builds had no link-time optimization. Runs 1 and 4 had 8 cores and 32 GiB for everything. In the
others, each replica had 4 cores and 16 GiB, and the load had 8 cores. A power loss killed the processes and discarded
the unsynced writes in the page cache. It kept writes made with direct I/O, and tore no block, so these runs do not
test the flush of a drive's cache.

## Link caps, MTU changes, late ids, wrong clocks and full disks

A run that passed deleted its logs, so the longest gap above was never explained. Now each gap over 1 s keeps an excerpt. It is cut by
the sampled sizes of the logs, because a replica with a wrong clock writes wrong timestamps.

| Fault | Options | Choice |
|---|---|---|
| Full disk | A `Disk` that returns errors; all data in memory for the whole run; moving a directory to a small tmpfs for the fault | The move. The first tests no real `ENOSPC`, and the second no real disk. It costs two restarts. |
| Clock | Any offsets; one wrong clock, or small offsets on all | The second. With four voters, two wrong clocks are no minority, and a restart of all replicas rightly adopts what a majority shows. |

Eleven local runs of 50 to 80 s passed, in the dev profile, at 40,000 or 80,000 transfers/s, on a machine with a load average of 20 to 135. Nine had no gap
above 657 ms. The two runs of seed 2 had three each, all within one cap of 40 Mbit/s on what each replica sends, which lasted for 9 s.

| Gap (ms) | What happened in it |
|---|---|
| 1,195 | A new primary served after 0.2 s, and then committed nothing for 1.0 s. |
| 2,029 | The primary was killed. Its successor took 0.7 s for its first op and 1.0 s for the next ones, with 20% packet loss at the end. |
| 1,108 | The primary was stopped to damage its disk, 0.5 s into a batch. The last 0.4 s follow a kill of all replicas. |
| 1,036 | A new primary's first batch had reached no quorum after 0.4 s, when a partition replaced that primary. |
| 1,082 | A failover took 0.45 s, and the new primary's first batch 0.6 s. |
| 1,442 | The first batch of a new primary shared its link with three backups that were catching up. The last 0.4 s follow a kill of all replicas. |

The first three were recorded without the heads of the logs, so their cause is inferred from the others. A new primary sends the clients' backlog in batches of 512 KiB, and
five copies share its link, so no backup holds the first batch for half a second. Batches that start small and follow the drain rate should remove that; it was not tried.
A replica that has died counts toward the quorum until its status query times out, which lengthens a gap by up to 0.5 s.

Two more runs followed once every replica had become the entry point of its clients. One had a gap of 1,330 ms with a new cause: the clients' entry point had a full disk. It
kept forwarding, and the other replicas committed 400 ops, but it applied none and so sent no reply. The clients left it only 0.3 s after it was stopped. It did not recur in two runs after full disks got a reserve, but no change addresses it.

## The run at commit `520f099`

This run at commit `520f099` passed. It offered 160,000 transfers/s for 559 s to six replicas on
[separate machines](../docs/audit.md#on-separate-machines), with the default limits and no archive.

| Count | Value |
|---|---|
| Transfers checked | 92.8 million |
| Transfers in the members' final exports | 531 million |
| Linearizable reads checked | 132,037 |
| Failed writes that had executed | 74,419 |
| Power losses of all replicas, and of one | 3 and 7 |
| Steps of one wall clock by a day | 7 |
| Restarts, new primaries and state transfers observed | 140, 48 and 21 |
| Empty and damaged replicas observed | 12 and 9 |
| Longest gap between replies despite a quorum | 605 ms |

Each replica had a virtual machine with 4 cores and 16 GiB, and at most 2.1% of steal time. The load had 8 cores. A power
loss killed the processes and discarded the unsynced writes in the page cache. It kept writes made with direct I/O, and tore
no block, so the run does not test the flush of a drive's cache.

Thirteen local runs of 50 to 85 s, at 40,000 or 80,000 transfers/s, also drew link caps, MTU changes, late ids, wrong clocks and full disks, and passed. They had seven gaps of
1.0 to 2.0 s. In one, the clients' entry point had a full disk, and forwarded their requests without replying. Each of the others followed a change of the primary while every replica could send only 40 Mbit/s, at which five copies of one batch of the backlog take half a second.

At `a48c493f`, a run of 20 minutes on an overloaded machine aborted after 17, because of [a bug of the audit](bugs/final1-2-audit-reuses-revoked-key.md). It also had one gap of 3.6 s, while three
replicas reported a stalled disk. A run of 480 s without replacements passed, with 23,497,192 transfers and a longest gap of 874 ms.
