# Requests that wait for stored data

## Problem

The primary reads a request's stored data before it orders the request. The whole queue waited for that read and for any repair, so the wait was limited to 4 s and ended
in a refusal. A primary with a new disk thus reported intact data as damaged ([promises-2](bugs/promises-2-refusal-without-damage.md)).

## Where the request waits

| Option | Result |
|---|---|
| In the queue, with a timeout per block | All writes wait for the sum of the repairs, which was 22 s in [refusals-1](bugs/refusals-1-refusal-during-repairs.md). |
| Beside the queue, until the data arrives | Not built. A fence must wait behind the request, so no lost submission of that entry point would be reported meanwhile. The backups also drop a large body after 2 s. |
| At its client, after a `DataUnavailable` rejection (chosen) | It reuses the path of `Overloaded`, and a timeout names the cause. The client's backoff adds up to 1.5 s. |

Only the first read, which waits for no peer, holds a request beside the queue. Other sessions overtake it then.

## Making the fetch converge

A check ends at the first missing blocks, and the replica caches 1,024 fetched pieces. A batch of 8,000 scattered ids needs far more, so repeated checks evicted their own pieces.
Three changes bound the number of rounds. A read reports up to 256 missing pieces instead of one per thread. The ledger keeps the records of the first 256 ids before it reads the others.
The primary repeats the check between the client's retries, with at most half of the executor's time. A candidate that lacks history also ranks lower.

## Evidence of a loss

`ChunkStore::is_lost` concerns a whole segment, and R holders suffice for it, although a stopped member may have the block. A refusal therefore also needs a `ChunkUnavailable` for that
very piece from every other member, within the last 16 suspicion timeouts. The cost: if a block is lost and a member is down, the session waits until that member returns or is removed.
