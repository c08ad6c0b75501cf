# An audit that runs for an hour

**Problem.** The [first audits](independent-audit.md) kept the whole history and every transfer id in memory, checked it
afterwards, and got their faults from shell scripts. Their largest run had 20 million transfers. An hour at
150,000 transfers/s has 540 million: about 20 GB of ids in the checker, and 12 GB of disk for each of six replicas.

## Bounding the ids

| Option | Verdict |
|---|---|
| A new ledger every ten minutes | Not one run of an hour: nothing would age. |
| The stock binary, with ids that are almost a day old and so expire in minutes | The window then moves by timestamps, which the checker lacks for writes without a reply. An outage would also expire the ids by which those writes are found. |
| The library's `Ledger` with an `id_budget` of 20 million | Chosen. The window moves by counts alone, which the replay has, and forgetting gets tested. The cost: the replicas are the audit's binary, not `fernhollow`. |

## Checking while recording

The replay needs the position of each failed write before it can pass that op. A subscription has all positions, but
can be trimmed, and is itself under test. So the recorder sends barriers: it reads an op, waits for the calls that had
started, and looks up the failed ones. The real-time check, which sorted all calls, became a running maximum of start times.

A write that no lookup finds for 60 s and ten barriers counts as absent. If it executes later, the audit fails with
`AtMostOnce`; that error is on the safe side.

As a test from end to end, all six disks were replaced by copies that were 8 s old. The run failed with `RealTimeOrder`.

## Mistakes of the audit

1. **A false `Export` violation** appeared in the first run that outlasted the id window. An export has no result for a
   forgotten id, as documented, and one digest per op could not allow for that. The digest had no detail, so this cause
   is inferred from the counts. It now has a part per id time, and prints both sides.
2. **A saturated emulator.** On cores that other work oversubscribed tenfold, five runs never recovered: no view started for
   minutes, also after the faults had ended. In the two that were inspected, the emulator's socket buffers stayed full, at 7 MB each.
   Heartbeats and probes do not seem to slow down for such a queue, so it never drains. Whether a real link with a deep buffer
   can hold a cluster in that state was not tested. The short run now uses heartbeats and suspicion timeouts that are five times as long,
   and the emulator has 12 threads instead of 4; the two changes were not measured apart. On the same cores, 12 of 12 runs then passed.
3. **A false `NoCrash` violation.** A paused replica got SIGHUP when the shell that had started the audit ended. Each replica
   now has a process group of its own.
4. **A demotion that waited for all six replicas** timed out in four of twelve short runs, and a replacement in a fifth, with a recovery
   timeout of 100 s, a load average of 260 and a host that took up to 45% of the processors' time. A state transfer of a few MiB took 30 s or more there, probably
   because the threads that serve chunks have a low priority. Nothing promises a moment at which all six are up between overlapping faults, so it now waits for five.
   Twelve of twelve runs then passed in 18 to 36 s on two shared cores, with a timeout of 600 s.

## First runs

All three passed at 5264970, on a shared 32-vCPU virtual machine. The last two had three times the heartbeat interval and a gap limit of 10 s.

| | `local`, 8 cores | `local`, busy cores | `supervise` and `load` on loopback |
|---|---|---|---|
| Load, s | 112 | 280 | 129 |
| Transfers executed | 18,143,833 | 2,892,771 | 1,368,329 |
| Id budget | 16 million | 1 million | 20 million |
| Restarts observed | 42 | 113 | 39 |
| Longest gap despite a quorum, ms | 631 | 787 | 415 |
| Peak memory / disk of a replica, MiB | 1,194 / 528 | 404 / 39 | |

At 160,000 transfers/s, each export fell behind the 64 MiB of retained log 12 times, and so covered only 53 to 57% of the
ops. The subscription covered all of them.

## Not chosen

A disk wrapper that drops unsynced writes would add little to a kill: the `Disk` trait's writes are durable on return,
and the simulator and the storage tests tear them. Real power losses come from outside, with `supervise` and `load`.
