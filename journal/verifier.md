# The verifier

## Problem

A run has up to 40 million accounts and 120 million transfers (7.7 GB), or 36 million requests. Every
answer must be checked in about a minute, by code that cannot share a mistake with the ledger.

## Decisions

- **The reference ledger was written from `docs/ledger.md` alone**, without reading the ledger's
  source. It decodes log bodies itself, so the typed client's encoding is checked too.
- **No search for a linearization.** Replies carry op numbers, so the order is given, and real time is
  one running maximum of send times along the log.
- **Histories hold descriptions, and batches are regenerated.** Storing them costs 64 bytes per
  transfer. Storing a hash would be cheaper still, but an error could not name the transfer, and a
  trimmed log could not be replaced by the history.
- **Requests with unknown outcomes are matched by content**, at most once each. Two such requests can
  be equal (a batch that another client repeats). They are then matched in order of send time and are
  exempt from the submission-order check, because a wrong pairing would report a false violation.
- **Trimmed ops are replayed from the acknowledgements**; see below.
- **All balances are compared through the replicas' digest**, and a sample account by account. Reading
  40 million accounts from six replicas would move 15 GB. If a replica's digest and stored balances
  diverge, only results, reads and the sample show it.

## Trimmed logs

With checkpoints, a replica keeps about the last 0.5 to 1 GiB of its log: a minute of `soak.toml`, and a few
seconds of `peak.toml`. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Keep the whole log on one replica | That replica never recycles, serves a lagging peer without a state transfer, and needs 10 GB more. It changes what is measured. |
| Stream the log out during the run | Adds a reader or a copy to the commit path, and follows a replica that faults may erase. |
| Start the replay from a replica's checkpoint | Trusts the code under test for most of the run, and needs the ledger's chunk format. |
| Replay the acknowledged writes by op number | Chosen. |

The ledger's summary makes this strict. Balances alone miss a request that executes twice, because its ids
are remembered; `batch_count` and `transfer_count` do not. Neither shows a write that executed at another
op than its reply says, or a wrong id history after a restore, so each replica is also asked for up to
1,000 ids. `tests/trimmed.rs` plants a fault for each check.

A request with an unknown outcome could be located with `lookup_transfers`, but not if it repeats another
batch, and its timestamp would stay unknown. It fails the run anyway, so the verifier only says that it may
be the cause of a mismatch.

`dropped_ops` needs the view of each op at the kill, which is 20 s and about 600 MB before the end of
`backlog_view_change.toml`. The superblock's view history has it, however far the log is trimmed.

## Speed

`cargo run --release -p vsrlog-harness --example measure_verifier -- ACCOUNTS BATCHES BATCH_SIZE`, with
uniform account access. Single runs on a shared 32-vCPU virtual machine at load averages of 10 to 35,
so small differences mean nothing. The log is generated in memory, so no disk read is included.

| Change | Workload | Before | After |
|---|---|---|---|
| Prefetch 64 transfers at a time instead of a whole batch | 10M accounts, 8M transfers | 14.6 s | 6.7 s |
| `mimalloc` (huge pages) | the same | 6.7 s | 6.8 s |
| Prefetch instruction instead of plain loads | 4M accounts, 12M transfers | 6.0, 7.7 s | 5.0 s |
| All of these, and reusing forgotten id tables | 40M accounts, 120M transfers | 226 s, 4.6 GiB | 41.5 s, 5.0 GiB |
| The same | 40M accounts, 36M requests of one transfer | 61 s, 6.9 GiB | 41.6 s, 7.6 GiB |

Wrong guesses:

- That prefetching a whole batch works because its 1.5 MB fits the cache. It was slower than no
  prefetching (14.6 against 11.9 s, the latter including generation), presumably because 40,000 pages
  do not fit the TLB.
- That plain loads through `black_box` are as good as a prefetch and avoid `unsafe`. With them and huge
  pages, the full workload was stopped unfinished after 84 s.
- That huge pages help by themselves. On short runs, 40% of the time is the first touch of memory.

Reusing id tables was not measured by itself, and was removed when the id budget grew to a full day and no
run forgot ids any more.

### Two replay threads

Whether an id is new does not depend on any result, only the answer to a repeated id does. So one thread
classifies ids, and the next one moves money and keeps one flag per id. Batches are generated on up to
eight threads, and acknowledgements are ordered by indexing an array with the op number instead of sorting.
The example now treats the whole log as trimmed, so these figures are not comparable with those above.

All runs were on 14 vCPUs at load averages of 17 to 55.

| Workload | Generating the history, with both halves on one thread | Verifying |
|---|---|---|
| 40M accounts, 140M transfers | 68 s | 36 s, 8.1 GiB |
| The same with presized tables | 48 s | 36 s, 9.2 GiB |
| 40M accounts, 36M requests of one transfer, presized | 49 s | 23 s, 6.9 GiB |
| 10M accounts, 32M transfers, nine runs | 7.4 to 13.8 s | 4.8 to 12.1 s, median 6.5 s |
| The same with presized tables, three runs | 6.0 to 8.1 s | 4.5 to 5.9 s, median 5.0 s |

The first column is not a clean baseline, because it also pays for the first touch of memory. Presizing
(accounts from the replicas' count, each period from the one before) is within the noise at full size.

A profile shows batch generation at a tenth of the processor time, and the two replay threads at 160 and
220 ns per transfer, mostly in cache and TLB misses despite the prefetching. The next step would be to resolve
account ids to indexes on the generating threads, and to shard the id window by hash. It was not built,
because the reference ledger would then no longer read like `ledger.md`.
