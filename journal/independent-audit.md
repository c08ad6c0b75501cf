# Independent audit

The simulator and the benchmark's verifier were written beside the code that they check, and run on one
machine. This audit was done without reading the implementation: its load program, reference ledger and
checker follow only `docs/`, rustdoc and `--help`, and use only the public clients. They were later rewritten
as the crate `fernhollow-audit`; see [streaming-audit.md](streaming-audit.md).

**Result.** No wrong answer and no lost write in 66 million transfers at 21a06af and fb9df60, nor in 51 million at
6d2705d, which adds exports, handovers and reconfiguration. Availability did not pass. After an overload, one
total power loss stopped commits for 21 s, and repeated faults stopped replies for 52 s. One further run lost its
quorum for good after a demotion had left two voters. The first finding is open; see
[the second audit](#the-second-audit). The first audit had one gap over its limit; see [its findings](#findings).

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

## The second audit

Replicas and clients ran commit 6d2705d. Since fb9df60 it had gained protocol steps on network threads, cut-through
forwarding, replies from backups, the reworked ledger, subscriptions, client relay, handover and reconfiguration.

### Further promises and checks

The earlier checks still apply, with an op and an item index as the position of a call.

| Promise | Check on the recorded history |
|---|---|
| Coalesced calls keep their order and results | The calls of an op are of one session, and their `first_item_index` ranges have no gap or overlap. The final lookup returns the same index. |
| A chain is atomic, and ends with its call | The reference ledger implements chains. A quarter of the calls have linked transfers, also open and repeated chains. |
| An export has each decided id once, in order | Two exports equal the replay in op, timestamp, and a digest of ids, indexes, accounts, amounts, flags and results. One uses any replica; the other resumes on a random one every 0.7 s. Only `Trimmed` may skip ops. |
| A subscription has no gap or duplicate; a cancelled call loses nothing | Its transfer requests equal the replay in op, timestamp and item count. Calls of all three consumers are cancelled after 2 to 500 ms, and each consumer must reach the last op. |
| `lookup_accounts_at` is exact; `read_at` includes its op | Each equals the replay at its op, and `read_at` reports no earlier op than requested. |
| Relay, handover and membership changes preserve all promises | All checks hold while clients reach one zone only, and across these changes. Every final member answers the final reads. |

The checker rejected all 26 planted violations: the earlier 15, a gap, a duplicate and a wrong value in an export, a
gap, a duplicate and a swap in a subscription, a consumer that ends early, a wrong item index, a `read_at` below its
op, a past balance of another op, and a partly executed chain.

### Runs

Six virtual machines with four cores each ran the replicas, about 2 ms apart. Every 3 s, a kill, pause, shutdown or disk
fault hit the primary or a random replica, and an operator command followed each pause of 0.5 to 5 s. An independent schedule
added power losses, partitions of replicas and of clients, and in runs D and E packet loss. Calls had 1 to 8,000 transfers.

- **Run D:** 1,200 calls/s, and handovers.
- **Run E:** 8,000 calls/s, with 64,000 for 4 s of every 20, which is an overload. Up to 35,000 ops/s committed.
- **Runs F and G:** 1,200 and 8,000 calls/s. Voters were also demoted and promoted, by command and automatically after
  3 s, and three were replaced.

| | D | E | F | G |
|---|---|---|---|---|
| Checkpoint interval / log retention, MiB | 4 / 8 | 16 / 48 | 4 / 8 | 16 / 48 |
| Duration, s | 249 | 267 | 195 | 176 |
| Transfers executed | 10,386,511 | 20,449,082 | 8,219,270 | 12,388,388 |
| Calls acknowledged | 272,880 | 1,761,041 | 211,929 | 1,256,780 |
| Calls that joined another's op | 27,853 | 707,967 | 21,240 | 199,737 |
| Requests of 96 KiB or more | 1,234 | 1,456 | 1,000 | 859 |
| Reads answered | 111,317 | 43,364 | 87,121 | 78,812 |
| Restarts observed | 79 | 62 | 30 | 45 |
| Total power losses | 4 | 2 | 1 | 1 |
| Erased, old or overwritten disks | 23 | 17 | 13 | 12 |
| Epochs entered | 0 | 0 | 67 | 48 |
| Replicas that stopped by themselves, other than removed ones | 0 | 0 | 0 | 0 |
| Wrong answers or lost writes | 0 | 0 | 0 | 0 |
| Replicas whose final reads timed out after 30 s | 0 | **2** | 0 | 0 |
| Gaps over the 3 s limit | 0 | **6** | 0 | 0 |

Runs F and G each had one gap, of 3.7 s and 5.1 s, while a zone was partitioned and a third voter was paused or erased.
Promise 7 does not cover that. The two replicas of run E had the same commit number as the others afterwards, but their
final state was not compared with the replay.

### Findings of the second audit

5. **Open: after an overload, replay is so slow that the cluster stalls (run E).** No request committed for 36 s, and none was
   acknowledged for 52 s, although views started promptly. New primaries were still applying their backlog, it seems, when the next
   fault or handover came. One fault reproduces it: under the same load, a total power loss after a burst stopped commits for 21 s.
   The view started within 2 s, but the replicas then replayed 39,000 ops at 1,000 to 2,500 ops/s, which they had
   applied at over 20,000 ops/s before. Half a minute later the cluster committed only about 2,500 ops/s.

   The probable cause, which was not profiled, is the cost that [ledger.md](../docs/ledger.md) states for an id that is not above
   the stored ones after a restart: two rounds of disk reads, here for each small op in turn. Queues in the clients
   reorder id times during an overload, and the apply threads were mostly waiting. Without the bursts, in run G, replies resumed 2 s after a total power loss.
   `late-ids.md` reproduces this and describes its fix.
6. **`member demote` could leave two voters without a warning.** In a first attempt at run F, two voters had been demoted
   automatically 2 to 3 s before the command demoted two more. The primary's disk was then erased. As documented for two
   replicas, the cluster stopped for good, although the five other members held the log. That history has no final reads, so it could not be
   checked, and it is not counted above. The schedule had left the fault model; runs F and G demote only while four voters remain.
   Commands reported "no view after view 0 started" meanwhile, in view 412. Such a change now needs a flag, and the error gives the
   replica's view and what it waits for.
7. **Exports lag under overload.** The two exports of run E failed 50 times with `Trimmed`, and the subscription never did.
8. **A consumer can be slow to find a reachable replica.** With two zones unreachable for the clients, an export and the
   subscription waited 6 s in run D, while writes had no gap of 0.5 s. One of the two reachable replicas was down for most of that time.

## What this does not show

- Commits after 6d2705d were not audited. They include changes to the protocol.
- The second audit did not repeat the wrong clocks, slow disks and session expiry of run B, so finding 1 remains open. It did not
  cover the plain log, the Python client, backups, rolling upgrades, or polling on eight cores or more.
- These machines lose unsynced buffered writes in a power loss, but keep `O_DIRECT` writes and tear no
  block. So a missing sync of the log would probably have passed.
- The availability check uses the replicas' own reports of standing and links, and assumes six voters.
- The bounds of promise 8, full disks, damaged packets and other initial cluster sizes were not tested, nor was latency.
