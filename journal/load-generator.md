# The load generator

## Problem

A full batch has about 3 ms of slack under the 10 ms limit, and latency counts from the intended send
time. Whatever the generator adds is charged to the cluster; whatever it omits flatters the cluster.
It has to offer 2,000,000 transfers/s, 150,000 requests/s from 10,000 clients, and a burst of
15,000,000 transfers/s, and keep a history of up to 36 million requests.

## Design

The sender threads have since become tasks on the clients' threads: see `small-requests.md`.

Only this design was built. The rejected options were rejected by reasoning, not by measurement.

| Choice | Rejected | Reason |
|---|---|---|
| Sender threads in `nanosleep`, with 1 ns timer slack | tokio timers; spinning | The timers round up to 1 ms. Spinning takes a core per shard, and the demo has two. |
| Batches generated and encoded 250 ms ahead, on another thread | Generating at the send time | A full batch takes 16,000 Zipf samples and three passes over 512 KiB. |
| A batch is a function of a 24-byte description | Keeping the batches | `peak.toml` sends 8 GB. |
| One recorder thread, fed by a channel | Appending to each client's history in place | All clients' vectors double at about the same time, and the copies and page faults would fall on the send path. |
| A task per reply reads the clock | Reading the clock in the waker | Cheaper, but it would omit the scheduling and decoding that a real client pays for. |
| The number of shards depends on the scenario | On the core count | A seed gives the same schedule on every machine. |
| A failed request is not resubmitted; it fails the run and counts as waiting until the end | Retrying; dropping it | The client already retries for 120 s. A quick error must not look like a quick reply. |

## Measurements

With a driver that replies at once; 40 million accounts, 3 s, one run each, on 32 shared vCPUs at a
load average of about 25. "Total" is from the intended send time to the recorded reply.

| Load | Cores | Send lateness p50 / p99 / max | Total p99 |
|---|---|---|---|
| 150,000 transfers/s, mixed batches | 0.12 | 0.05 / 0.15 / 0.30 ms | 0.38 ms |
| 2,000,000 transfers/s | 0.74 | 0.04 / 0.10 / 0.37 ms | 0.18 ms |
| 15,000,000 transfers/s | 3.9 | 0.04 / 0.10 / 1.8 ms | 0.19 ms |
| 150,000 requests/s, 10,000 clients | 3.1 | 0.03 / 0.06 / 0.37 ms | 0.12 ms |

Three cores for the last row is a lot. It is presumably wake-ups, at least two per request; it was
not profiled.

With the real client, on a machine saturated by other jobs (load average 38 to 60), send lateness at
150,000 requests/s reached 0.4 to 7 s at p99. The first guess was that `submit` is too slow for four
sender threads. In the run that was sampled per thread, each sender used only 15 to 20% of a core and
was runnable, the machine was 6% idle, and the emulator was late by as much. So that run measured the
scheduler. The real client at this rate has not been measured on an idle machine; check
`generator_lateness` in the report before believing a figure.

## Surprises

- `toml` reads `[1, 2, 3, 4]` into `[f64; 3]` and drops the fourth item. A test of the error messages
  found it, and the parser now checks the lengths itself.
- The mean batch of the default mix has 305 transfers, but 5% of the batches hold 70% of the transfers.
  The scheduled rate of a 15 s run was 3% off its mean, so `throughput_ratio` divides by what was
  scheduled and not by `transfers_per_s`.
