# Independent audit

The simulator and the benchmark's verifier were written beside the code that they check, and run on one
machine. This audit was done without reading the implementation: its load program, reference ledger and
checker follow only `docs/`, rustdoc and `--help`, and use only the public clients. They are not in the
repository.

**Result.** No wrong answer and no lost write in 66 million transfers: three runs, each repeated on a later
commit. One reply gap exceeded the audit's own limit, under more faults than the guarantees cover; see
[findings](#findings).

## Promises and checks

The numbers are those of [guarantees.md](../docs/guarantees.md).

| Promise | Check on the recorded history |
|---|---|
| One order (1) | No two requests share an op. Every result equals a replay in op order on the reference ledger. |
| No acknowledged write is lost (2) | At the end, each replica finds every acknowledged request at the op of its reply. |
| At most once (3) | The batch and transfer counters of every summary equal the replay's. Ids that another client repeats get `exists`, `exists_with_different_fields` or `id_already_failed`. |
| Session order (3) | Ops increase in submission order, also for calls that timed out. |
| Linearizable writes and reads (3) | No call takes effect before one that ended before it began. Every read equals the replay at its op. |
| `NotExecuted` is true (3) | No replica knows such a request at the end. |
| Clocks affect only speed (4) | Timestamps never decrease, and all other checks hold with a wrong clock. |
| An old, empty or damaged replica never answers wrongly (5, 6) | Each replica is sent its own reads throughout, also while it is isolated, paused or recovering. |
| Replicas agree; money is conserved | Each replica returns every account at the end. They equal the replay, and debits equal credits. No replica reports divergence. |
| The cluster continues or resumes (7) | No 3 s pass without a reply while four verified replicas, or five with their disks, report links to each other. |

The checker rejected all 15 violations that were planted, one at a time, in a passing history: a lost
write, a false `NotExecuted`, two requests at one op, a swap in a session, a write before its call, a
stale read, a read from the future, a second execution, created money, a wrong result, a decreasing
timestamp, a wrong account, a wrong transfer lookup, a replica without final answers, and a 4 s gap.

## Method

Six virtual machines with two cores each ran the replicas, in three zones 2 ms apart, with an MTU of
1,500. A seventh ran the clients. Checkpoints came every 4 MiB, so that trimming and state transfer were
frequent. Each run began with a new ledger of 200,000 accounts, seven eighths of which cannot overdraw.
Accounts were drawn with a Zipf-like skew; a quarter to a third of the results were `exceeds_credits`.

Twenty writers submitted 1,200 pipelined requests/s of up to 4,000 new transfers, in an open loop. Six had
timeouts of 3 ms to 1 s, and two repeatedly closed their sessions with calls pending. One request in
twenty also repeated the ids of an earlier one. The first id of each request was unique, so a final
lookup gave the op of every request whose outcome was unknown. Seven readers, one per replica and one
with the default routing, read summaries, accounts, and recent and old transfer ids.

- **Run A, scripted part.** The primary is killed, paused, restored from an old copy, erased, and has 100
  blocks overwritten. Power fails in each zone, twice in the primary's, and twice on all six; once only
  five return. Each zone is partitioned, both ways and one way; then three against three, all zones from
  each other, and the replies from the clients. The primary is killed under 30% packet loss.
- **Run A, random part (180 s).** Every 3 s, a kill, pause, shutdown or disk fault hits the primary or a random
  replica. A disk fault requires six verified replicas. An independent schedule overlaps these with power
  losses of one or all machines, partitions, and 20% packet loss with duplication and reordering.
- **Run B.** Sessions expire after 3 s, during partitions of the clients. One clock is a year ahead, then a
  year behind, across restarts and the loss of a zone. A disk is erased during a total power loss,
  twice. Both disks of a zone are erased. A zone's disks are limited to 20 operations/s, once while
  another zone is killed.
- **Run C.** After a total power loss five replicas return, one of them with an old copy of its disk. Then
  300 s of random faults as in run A, with another seed.

## Counts

| | A | B | C | A, repeat | B, repeat | C, repeat |
|---|---|---|---|---|---|---|
| Commit | 21a06af | 21a06af | 21a06af | fb9df60 | fb9df60 | fb9df60 |
| Log retention, MiB | 4 | 64 | 16 | 4 | 64 | 16 |
| Duration, s | 438 | 190 | 348 | 440 | 190 | 337 |
| Transfers executed | 15,214,592 | 6,032,797 | 12,045,542 | 15,288,877 | 6,224,445 | 11,516,381 |
| Requests acknowledged | 464,490 | 190,941 | 370,876 | 473,924 | 191,292 | 362,769 |
| `Unknown`, executed | 57,116 | 21,679 | 45,245 | 52,940 | 22,108 | 39,753 |
| `Unknown`, not executed | 703 | 9,548 | 712 | 642 | 9,657 | 522 |
| `NotExecuted` | 2,439 | 6,300 | 1,460 | 1,057 | 4,960 | 804 |
| Reads answered | 193,362 | 82,325 | 153,672 | 195,242 | 83,091 | 150,588 |
| Restarts observed | 94 | 28 | 78 | 94 | 29 | 82 |
| Total power losses | 5 | 2 | 1 | 5 | 2 | 1 |
| Erased, old or overwritten disks | 15 | 5 | 12 | 14 | 6 | 19 |
| State transfers observed | 42 | 4 | 8 | 38 | 4 | 14 |
| Replicas that stopped by themselves | 0 | 0 | 0 | 0 | 0 | 0 |
| Safety violations | 0 | 0 | 0 | 0 | 0 | 0 |
| Gaps over the 3 s limit | 0 | 1 | 0 | 0 | 0 | 0 |

With five or six disks, replies resumed 1.5 to 2.4 s after a total power loss, including about 1 s
without processes.

## Findings

These describe commit 21a06af.

1. **A replica that lagged in applying became the primary (run B, the gap of 3.6 s).** Two replicas had
   slow disks when the primary's zone was killed, so four were impaired, which promise 7 does not cover.
   The slow disks explain 2.5 s. The view then started on a replica that was four checkpoints behind in
   applying, although two others were current, and it answered nothing until its handover 1 s later.
2. **A replica that was partitioned for longer than the log retention counts as down** until its state
   transfer ends, although its standing is `verified`. The documents said this only of restarted
   replicas. With two such replicas among four, replies stopped for 1.35 s, and the primary was replaced
   right after the transfers without a further fault.
3. **A burst of load can replace a healthy primary** on two cores: once when the load began, and twice
   when all clients returned from a partition. No such gap reached 0.5 s.
4. **Misleading text.** A completed state transfer was logged as "stopped fetching a checkpoint".
   `guarantees.md` said that the log is not trimmed. `ledger.md` gave the id budget as both 40 million and
   13 billion.

## The repeat

The repeat used the same schedules and network fault seeds. The random process and disk faults are seeded
by the time, so they differed. The clients kept the library of 21a06af; only the replicas ran fb9df60.

- Finding 1 was not exercised again, so it remains open: the primary was outside the killed zone. That
  gap was 1.3 s. Its causes were fixed later, and a script reproduces it; see
  `failure-detection-and-placement.md`.
- Finding 3 recurred: the primary changed without a replica fault at the start of run B's load, and twice when
  the clients returned from the first partition.
- The texts of findings 2 and 4 have been corrected.

## What this does not show

- Commits after fb9df60 were not audited, nor changes to the client after 21a06af.
- These machines lose unsynced buffered writes in a power loss, but keep `O_DIRECT` writes and tear no
  block. So a missing sync of the log would probably have passed.
- The availability check uses the replicas' own reports of standing and links.
- The bounds of promise 8, full disks, damaged packets and other cluster sizes were not tested, nor was latency.
