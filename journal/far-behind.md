# Catching up over a narrow link

## Problem

`far_behind.toml` took 96 s to catch up, against a limit of 60, and fetched two checkpoints instead of one.

## The budget

The link carries 56 MiB/s, which is about 56 MB/s of payload. The checkpoint has 1.14 GB, of which the replica lacks
490 MB: the accounts' fixed fields are unchanged. The live log has 150,000 entries/s with bodies of 71 bytes.

| | Bytes per entry | Live log (MB/s) | Left (MB/s) | Least time for 490 MB and a gap of 5 s (s) |
|---|---|---|---|---|
| Plain headers | 167 | 25 | 31 | 20 |
| Packed headers | 80 | 12 | 44 | 12.5 |

So the link alone never needed 96 s. Every second of the transfer also adds 150,000 entries to the replay, and at 3 µs
each that gains only 183,000 entries/s on the live log. A second of waste therefore costs 1.8 s.

## Causes

1. **Headers.** 96 of an entry's 167 bytes were its header, and all but about 9 follow from the previous entry and the
   body. `message/packed.rs` omits them. The receiver computed the checksums before too, to verify them.
2. **Duplicates.** A request for entries timed out after 30 to 60 ms, and one range of 512 KiB takes 17 ms on an idle
   remainder of that link. Each timeout made another source send the window of 2 MiB again, which caused the next one, and
   any progress reset the backoff. Chunks did the same with 240 ms and 4 MiB. An answer that arrives after its timeout now
   raises the timeout for the rest of the fetch. Loss causes no late answer, so its retries are as fast as before.
3. **The second transfer.** 16 suspicion timeouts, about 1 s, without a stored chunk or a repaired entry discarded the
   pinned checkpoint, although its sources still had everything. The duplicates and the low priority of the chunk threads
   make such a pause likely. The limit is now 128 timeouts unless a source has refused the data.

The logs of the failed runs were not kept, so the third cause is inferred. Two scripts reproduce it: with a pause of the
chunks or of the entries, the old code made 2 and 3 transfers. The first guess was a full log, but its limit is 64 GiB.

## Measurements

The scenario at a third of its rates and a quarter of its times, one run each, on 14 cores beside builds:

| | Transfer (s) | Timeouts of ranges | Catch-up (s) |
|---|---|---|---|
| Before | 8.2 | 25 | 15.1 |
| Packed headers | 5.6 | 17 | 9.2 |
| Also the timeouts | 3.6 | 3 | 7.6 |
| Also the ledger's prefetch for small requests, and other changes | 3.5 | 1 | 5.9 |

In the last run, the p99 of each second was 93 to 106 ms during the transfer, and 42 to 201 ms before and after it. That
shows no cost of the transfer, but the machine was too loaded to show one of a few milliseconds.

In the simulator, a link that delivers one range per two timeouts carried 969 ranges for 50 entries, and now 62.

At full size with 16 clients, one transfer took 15.5 s, and its chunks arrived at 40 MB/s. That run had 14 cores on an
overloaded machine. It replayed only 200,000 entries/s, and the cluster fell behind its load before the replica had caught up.
A second run there, at two thirds of the size, was overloaded from its start and gave no figure.

## After a short outage

A zone of two replicas was down for 25 s, with 40 million accounts and 150,000 transfers/s in batches. One run, beside builds:

| Phase | Time (s) |
|---|---|
| Start of the process and scan of the log | 2.1 |
| Restore of the checkpoint | 8.3 |
| Fetch of the missed entries, during the restore | 1.7 |
| Replay of 24,000 entries since the checkpoint | 4.2 |
| Catch-up | 14.6 |

The protocol adds nothing: the replicas were verified after 3.8 s, and then acknowledged entries. The replay follows the age
of the checkpoint more than the outage, so a lower `checkpoint_interval_mib` shortens it.

## Not done

- Packing the log on disk would save as much there, and needs a new disk format.
- The 71 bytes of a body could shrink to about 45 with a dictionary across entries. That is the ledger's encoding, and
  would gain about 1 s.
