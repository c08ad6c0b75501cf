# One page per account lookup, on other threads

## Problem

With 40 million accounts, a batch of 8,000 uniform transfers occupied the apply thread for 3.3 ms, so one batch in 16
queued behind another (`large-request-latency.md`). At 2,000,000 transfers/s that thread was also the limit. The targets
were 1 ms per full batch, 0.25 ms from commit to reply, and 120 ns per transfer on that thread within 300 ns for the
whole ledger, in no more memory.

**Alone on a machine, the ledger now meets the first two about half of the time, in 0.55 GiB less. With six replicas on
8 vCPUs it does not, its total CPU time did not fall, and the workers make client latency worse there.** No quiet
machine with enough cores was available for `mission.toml` and `peak.toml` at their full size.

## What a random access costs

Two C programs access 16,000 random addresses in 2.5 GiB, of which `smaps_rollup` reports all as huge pages. *Cold*
is after 20 to 25 ms of sleep, as between two batches at 150,000 transfers/s. Medians, on two AMD EPYC virtual machines:

| Access, ns per address | Hot, in 512 MiB | Cold |
|---|---|---|
| Plain loads | 21, 20 | 47, 36 |
| Prefetches in bursts of 128 | 8.4, 9.2 | 43, 34 |
| In bursts of 32 | 19, 18 | 46, 36 |
| 32 addresses ahead | 7.6, 7.6 | 38, 34 |
| Bursts of 128, and a second line of the same 4 KiB page | 9.1, 17 | 38, 28 |
| Sorted addresses | 32, 29 | 48, 34 |

Prefetches are not dropped, and their hint does not matter. **The unit of cost is the 4 KiB page, not the cache
line.** The explanation that fits is that the host maps guest memory in small pages, whose table entries leave the cache
while a replica sleeps. The index, the fields and the totals were three such pages per account.

A cold lookup of tags and then a row took 59 ns in bursts and 43 ns with a fixed distance. With 100 more instructions
per lookup it took 72 and 158 ns, so a fixed distance suits only a very short loop. Lookups use bursts, and postings are
first collected in a list and then added with a fixed distance.

## Options

| Option | Result |
|---|---|
| Fields and totals in one 44-byte row, in its page of the hash table; one thread | 400 to 450 ns per transfer under `perf`: no gain. The commit "Store each account in one page of a hash table" has it. |
| Fields in a 32-byte row in that page, totals in a dense column of 8 bytes each; workers (**chosen**) | 100 to 120 ns on the apply thread. |
| Workers that also post the totals | Not built. It would take 40 ns more off the apply thread, and every read would have to wait for them. |
| Posting during the lookup, and undoing failures | Not built: a read between preview and commit would see it. |
| Previews from 4 KiB instead of 16 | Not built. It would move a quarter of the transfers of `peak.toml` to the workers, for 2,000 more wake-ups per second. |

The wrong guess behind the first option was that posting would find the page still warm. A full batch touches 16,000
pages, four times what the TLB holds, and posting cost 105 to 145 ns per transfer. It also made rows mutable, which
excludes other threads. In the second, workers read only immutable rows under a read lock, and the totals are 640 MB.

The table must stay dense, since an empty slot now costs 34 bytes instead of 8. Plain linear hashing leaves split pages
half as full as the others, so it grows by partial expansions, at 73% full. The price is that a row moves 5.5 times on
average: **creating 8,000 accounts takes 1.9 ms instead of 0.5.** It took 3.9 ms while `Arc::make_mut` ran for each
account, presumably because its atomic operation waits for the store to the row, and 2.2 to 2.6 ms before that row and
the moved pages were prefetched.

## Measurements

`apply_benchmark --ids 8000 --batches 150 --max-speedup 3 --filter uniform,zipf`, 40 million accounts, alone on 8 vCPUs,
three alternated rounds. "Before" is commit `65a2dfd`. "After" also has that day's changes to the id history, which
took about 5 ns off an insertion, and temporary timers.

| p50 in ms | Before | After |
|---|---|---|
| 8,000 uniform, commit to reply | 0.42, 0.42, 0.51 | 0.24, 0.21, 0.27 |
| Its whole time on the apply thread | 2.63, 2.76, 3.06 | 1.03, 0.93, 1.13 |
| The p99 of that | 4.4, 3.9, 4.6 | 1.7, 1.6, 2.0 |
| 8,000 Zipf, commit to reply | 0.32, 0.41, 0.44 | 0.22, 0.26, 0.26 |
| Its whole time | 2.09, 2.52, 2.68 | 0.86, 0.98, 1.00 |
| 250 Zipf, not previewed, whole time | 0.091, 0.091, 0.105 | 0.059, 0.064, 0.070 |
| Restore (s) | 1.4, 1.3, 2.0 | 1.5, 1.6, 1.7 |
| Peak resident memory (GiB) | 4.34, 4.38, 4.36 | 3.80, 3.80, 3.80 |

Timers around each step show what each change gains, in ns per uniform transfer on the apply thread:

| Step | First option | Chosen | Change |
|---|---|---|---|
| Decode, look up, check | 195 to 210 | 12, to wake the workers | Workers |
| Copy the request, and compare it at the commit | 5 | 0 | `preview_shared_request` |
| Decide, with its prefetches | 40 to 50 | 12 to 14 | Only linked transfers and those of a limited account that the batch debits |
| Post | 105 to 145 | 47 to 50 | The dense column and the short loop |
| Id history | 50 to 60 | 35 to 41 | |

## Six replicas on 8 vCPUs

The scenarios ran for 18 s with 20 million accounts, `peak.toml` at 300,000 transfers/s, which nearly saturates that
machine. "One thread" is the same binary with the job done inside the preview. The runs alternated.

| | Workers | One thread |
|---|---|---|
| `mission.toml`: ns per transfer on the apply thread, preemption included | 260-310, 220-260, 250-300 | 500-530, 400-460, 380-410 |
| Its p50 (ms) | 10.0, 9.4, 10.1 | 9.6, 9.0, 8.3 |
| Its p99 (ms) | 28, 20, 23 | 21, 17, 20 |
| `peak.toml`: CPU ns per transfer, apply thread + workers | 300 + 130, 300 + 130, 300 + 150 | 420, 400 |
| Its p50 (ms) | 24, 18, 20 | 22, 21 |

**One thread had the lower latency in every round of `mission.toml`.** Twelve workers wake at once on eight cores, beside
the threads that sync and acknowledge the same batch, and they wait three times as long as they run. The workers stay
because a replica normally has its cores to itself, where they halve the apply thread's time; that choice is not
confirmed end to end. At 400,000 transfers/s, the apply thread took 375 to 400 ns of CPU time per transfer before, and
250 plus 125 to 150 on the workers after. Checkpoints add 125 to 225.

With one transfer per request (40,000/s, 24 clients, 10 million accounts), `preview_small_requests` took the apply thread
from 0.165, 0.15 and 0.16 cores to 0.135, 0.125 and 0.135, which is 0.7 µs per request. The requests are decoded once more for it.

## Waiting for a worker

The first version blocked on the worker that had the batch. With six replicas on 8 saturated vCPUs, that wait took 90 to
250 ns per transfer, because the worker was often preempted. Sleeping with a timeout and then repeating the work took
230 to 320: the apply thread then had to wait for a core itself. It now spins for 40 ns per transfer at most, and then
repeats what is missing; that variant was measured only at a lower rate. Workers sleep on a channel when they have no job.

## Validating typed requests

A validation takes as long as the decoding in `apply`: 51 ns for 22 bytes, 0.7 µs for 1 KiB and 0.66 ms for 1 MB. That
does not matter for small requests. A large one is now validated at its preview instead of after its commit. The
validation in the primary's protocol step remains, since its result decides what enters the log.
