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
- **Trimmed logs** are rejected for now. An acknowledgement holds the op number and timestamp, and the
  replay never sees the log, so only the matching step has to change. It will also need the op numbers
  of unacknowledged requests in the trimmed prefix, for example from `lookup_transfers`.
- **All balances are compared through the replicas' digest**, and a sample account by account. Reading
  40 million accounts from six replicas would move 15 GB. If a replica's digest and stored balances
  diverge, only results, reads and the sample show it.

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

Reusing id tables was not measured by itself. The replay is one thread; regeneration and comparison
run beside it on up to six.
