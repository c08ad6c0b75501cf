# Catching up under load

## Problem

On [six machines](six-machines.md), the quorum ran ahead until three healthy voters needed state transfers, and those started again with newer
checkpoints until the load ended. [A fix for jitter](bugs/repair-under-jitter.md) removed one cause. The design had four faults:

1. Peers trimmed entries that a running replica was about to fetch.
2. A transfer fetched no chunk while its log had a gap.
3. Repair was slower than the live log by construction. It yielded to all other traffic, and had 2 MiB per round trip and sync.
4. Admission followed only the quorum.

A replica is of no use until its log is current, so the first two fixes only buy time. The transfer ends for good only if repair is faster than the log.

## Options

| Fault | Chosen | Rejected, and why |
|---|---|---|
| 1 | Heartbeats lease the log, up to eight times the retention | An unlimited lease lets one faulty replica fill every disk. |
| 2 | One chunk is always in flight | With their full window, chunks come from four sources and the log from one. The log of a large state would then outgrow its lease, on a link that suffices. |
| 3 | A fetch that has less than 1.5 times the log's rate for 400 ms becomes urgent | If it were always urgent, every catch-up would lengthen the queues of new entries. A larger fixed window did not help under jitter. |
| 4 | The second slowest zone sets the rate | Following the slowest voter lets one slow disk stall a cluster that tolerates its loss. Following the second slowest replica does the same for one zone's link. A window of lag has no floor, so two hung disks would stop all commits. |

## What failed

The figures are from the simulator, with three of six replicas on links that carry 70% of the load.

- **Pacing that ends at once.** The clients' backlog then drained at the quorum's full speed, and the replicas needed state transfers. The limit now rises by half per period.
- **Rates of one period.** A lagging backup queues new entries behind its gap, so its progress varied between 40% and 115% from second to second. Both extremes lifted the
  limit, and the lag grew to 5 s without a trend back. With an average it peaked at 6 s and then shrank.

## Measurements

One of three replicas was erased under 400,000 transfers/s, with 2 million accounts, a round trip of 10 ms, 3 ms of jitter each way, a `repair_window_bytes` of 128 KiB and
data in memory. Both builds ran at the same time, once. It caught up in 10.1 s before and in 4.3 s after, and the clients' p99 was 54 and 51 ms.

The parts were not measured separately on real processes. Each has a planted bug and a script in `hazards/catch_up.rs`.

[Six machines](six-machines.md#after-the-changes-to-apply-checkpoints-and-catch-up) showed two more causes: the size of a source's reads, and a slow source.

## Not done

- The gap has one source at a time, so a replica cannot catch up while the log is faster than any one peer's spare uplink.

## The limit ended while the voters were still slow

With three voters at 70% of the load, their lag was a sawtooth from 1.3 to 4.2 s. A voter that had caught up lost its measured rate, so the limit rose by half in each of the periods
that it took to lag and to be measured again. In the second cycle the limit ended meanwhile, and the clients' backlog put the voters 23 s behind within a second.
The primary now remembers the rate while the limit lasts, and applies it as soon as the voter is slower than the log. At 80%, the lag then stays between 0.3 and 1.8 s. A lower threshold alone still reached 3.2 s.
