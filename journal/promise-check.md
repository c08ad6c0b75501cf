# A check of the promises against what clients see

An independent tester (a model) wrote new clients and checkers from the brief and the manual. No checked record shows a lost write or a wrong answer, and no
replica stopped by itself. The check found one outage, which is fixed, and two open problems.

## Promises

A number is a section of `docs/guarantees.md`.

| Promise | Check |
|---|---|
| One order (1) | The final logs or exports of all replicas are equal. |
| A reply is durable (2, 5, 11) | Every confirmed write is in that log once, unchanged, at the position in its reply. |
| At most once, and in order (3) | A batch is atomic, a session's writes ascend, and nothing is stored that was not sent or was reported as `NotExecuted`. |
| Linearizable reads on every replica (3, 5) | An answer equals the log at its op, and that op includes all that any client had seen before the call. |
| The ledger's rules | A separate model decides each exported transfer again, with limits, chains and balancing. A repeated id gets its first outcome. |
| Holds | Exactly one post, void or expiry ends a hold, with the right amounts. None expires early, and none with a timeout remains. |
| Unique references | One transfer succeeds per reference, and a lookup names it. |
| Statements, past balances, trial balances and live exports (11) | They equal the final export, with running totals and across pages. |
| The fenced writer | The log has a prefix of its appends, directly after its previous position, with no other record between them and none that began after it was fenced. |
| Appends on an expected position | The stored record directly follows that position. |
| Consumer offsets | Each is a linearizable register. |
| Subscriptions, `read_records` and watches | They have no gap and no duplicate. |
| Timers | Each fires once, not early, and without a further request. |
| Any one of three or two of six may fail (7) | Every client completes a new call within 20 s while the faults last. |
| A process restart costs no vote (7) | The same holds while only a quorum runs and its processes restart. |
| Recovery is unattended (5, 7), and members can be replaced | Every replica is ready within 20 s after the faults end. |
| Damaged messages are not applied (6) | Datagrams are corrupted, duplicated and reordered during all of the above. `verify` passes on each final directory. |
| The replay check stops no healthy replica (13) | No replica exits by itself. |

These promises were not checked: the brief's rate and latency, 40 million accounts, 50,000 uncommitted ops and a lag of 20 million ops; wrong clocks (4);
damaged disks (6); memory bounds and full disks (8); restores, archives and backups (9, 12); the time limits of readiness (10); changed binaries (13);
and deletions, account controls, the expiry of references, roles and certificates.

## Method

Unchanged release binaries ran as three or six processes in three zones, 2 ms apart. Each had its own network namespace and its own tmpfs or ext4, and a router applied faults per link.
Three client processes recorded each call with its times and outcome. They sent batches of up to 8,000 transfers, a quarter of them with repeated ids, or
records of up to 1 MB. A small typed state machine on the public API served the timers and watches. Most runs had shorter checkpoint intervals and a memory limit, and all had a shorter log retention.

Besides random overlapping faults, schedules aimed at the link that carries a client's copy of a body, at restarts during replays, and at overload with two kills of all replicas.
Another committed on a bare quorum, erased or rolled back one of its disks, and stopped the others. A power loss deleted the restart record, and on ext4 also
the unflushed journal. It dropped no completed direct write, so a missing sync could pass.

To show that the checkers can fail, 43 errors were planted in passing records, such as a lost write, a stale read, an early expiry and an append of a fenced writer. All are detected.
One was missed at first, because the timer checker did not call the check of session order. The ledger checker's only false alarm was to count expiries in the summary, which the manual excludes.

## Counts

| Commit | Runs | Records checked | Violations | Runs with a recovery above 20 s |
|---|---|---|---|---|
| `c4f46dc2` | 35 | 33 | 0 | 14 |
| `a340cef5`, with the fix | 17 | 17 | 0 | 1 |
| `334aa97a` | 10 | 9 | 0 | 1, and the run that lost a client |

Two runs ended without a check because a replica was still behind after 90 s. In a third, SIGHUP killed a paused client, probably because the tester's shell ended. One repetition of that seed passed, and is not counted.

| Subject | Counts |
|---|---|
| Processes | 616 kills of one replica, 231 of several, 435 during a start, 229 shutdowns, 108 power losses and 408 pauses; 2,990 views |
| Disks and members | 69 rollbacks, 43 erasures, 97 hung or slow disks and 33 replacements |
| Links and load | 1,221 link faults, 327 requested handovers and 179 bursts of overload |
| Ledger, 39 runs | 326 million exported transfers, 34,813 confirmed full batches, 36 million repeated ids, 1.7 million holds, 860,000 expiries, 274,000 duplicate references and 233,000 reads, of which 6,124 were statements |
| Plain log, 13 runs | 577,000 records, 497 writers with 5,714 confirmed appends, 4,103 appends on an expected position and 23,104 stored offsets |
| Timers, 10 runs | 275,000 timers and 7.7 million watched events |

| Wait | Count | Median | Longest |
|---|---|---|---|
| A new call of every client, under tolerated faults | 78 | 1.0 s | 8.9 s |
| The same after restarts of a bare quorum | 129 | 1.1 s | 5.0 s |
| The same and every replica ready, after the faults | 425 | 2.4 s | Over 90 s |

Other work kept the 32 cores at a load average of 55 to 190, so these times are no measurements of the product.

## Results

1. **An outage of about a minute after a kill of all replicas.** [A replay and its checkpoint waited for each other](bugs/replay-waits-for-memory-and-checksum.md).
   Three runs took 62, 65 and about 80 s, and two with the fix took 2.5 and 5.2 s. All of them lowered the memory limit at the restart. Nine runs with an unchanged limit did not show it, although the code allowed it.
   So it is the probable cause of an earlier report of 70 s after two kills under overload, but not the proven one.
2. **The checkpoint thread starves on oversubscribed processors.** Twenty-two direct repetitions of that report gave outages of up to 29 s. In one of 20 s, the thread ran for 0.9 s and
   waited 14 s for a core. In alternating periods of 8 s, an overloaded cluster committed 482, 213 and 133 ops with its nice value of 10, and 736, 364 and 450 with 0. The value stays,
   because its effect on the p99 of an idle machine was not measured. The threads also mostly waited for a core in the five slow recoveries that were inspected.
3. **A false warning.** Replicas logged "found damaged chunks" 35 times without injected damage, each 2 to 64 s after a state transfer. The cause was not examined.

A cut, lossy, slow, narrow or corrupting link from a client to the primary delayed its appends of 376 kB to at most 121 ms, against 89 ms without a fault.

## Leads that were not followed

- Once, a replica that was fetching a checkpoint became the primary for a second, although two current ones ran without a link fault.
- Once, a series of short-lived clients completed no append for 24 s while the others did. Their own short timeouts and the fenced writers may explain that.
- After a state transfer, one replica applied only about 30 ops in 5 s. Repeated ids may have needed history that it had not copied yet.
- Once, a replica found its restart record still locked 60 ms after its killed predecessor had exited, and ran without one. The record's memory mapping also
  holds the lock, and may have outlived the process.

## The latest fixes

A second independent tester (a model) tested the release binaries of `8b0664c9`.

| Subject | Runs | Result |
|---|---|---|
| The parallel statement index | Two runs of 240 s on three replicas with 1.4 to 2.4 million accounts had 16 erased disks, 10 kills, 7 restores and 6 periods with a low limit on threads. | All 2,367 statements, 83 exports of accounts and 28 trial balances were right, and no replica diverged. |
| Statements and totals by time | Three runs of 120 s had 47 periods with clocks that were ahead, and deletions. | All 6,599 answers matched the true times of the transfers. |
| CSV imports | 21 cases | Quotes after a space, and a notation that only a repetition had introduced, could pay a row twice. An unquoted decimal comma in every row, or a truncated quoted amount, paid too little. `d6fc4b26` fixed these. |

## Changed fault tests

The same tester read the changes from `c4f46dc2` to `e07ad90e`, and ran none of these tests.

| Commit | Verdict |
|---|---|
| `88090c67`, `296ef737`, `096ba884` | As strict. In the checkers, the driver and the reproductions, no operator or constant changed its meaning; only names and text changed. |
| `89db5e66`, `f81bcf89` | They only add tests. The second one expects the failure of an open issue. |
| `a263057b` | Justified, and stricter otherwise. The manual promises refusals until `keep-state`, and both cases now check those and every acknowledged job. |
| `2849ee9b` | Justified. An evicted session cannot expire, and the entry must name that session. The coverage mark of expiries now counts evictions too. |
| `3b15ca10` | As strict as the original script: the address is 8 s late, and the limit is 20 s. |
| `9b8e3a6e` | As strict: it keeps the limit of 10 s, and requires the same files back instead of their count. It sets a checkpoint interval instead of a small disk. |
| `e07ad90e` | Its assertions are unchanged. It no longer crashes between the first read and the write that records the executable, after which a replica asks for consent again. |

## The repetition after the last fixes

A third independent tester (a model) ran the same checkers on `eccb2409`, with the new seeds 700 to 739: 24 ledgers, 8 plain logs and 8 timer services, half of each on six replicas.
All 40 records were checked, and none shows a loss or a wrong answer. 36 runs passed wholly.

The runs had 381 kills of one replica, 142 of several, 299 during a start, 76 power losses, 251 pauses, 49 rollbacks, 29 erasures, 28 replacements and 133 bursts of overload.
The records have 200 million exported transfers, 423,000 log records and 227,000 timers. The median of 280 recoveries was 1.5 s.

| Seeds | Failure |
|---|---|
| 712 | `verify` found three damaged segments of the history on one of six replicas, although no damage was injected. That replica had had power losses and a rollback. It had logged repairs, and its export equalled the others'. The rollback had left [its history unsynced](bugs/copied-directory-history-not-synced.md), which is fixed. |
| 705, 708, 720 | Four recoveries took over 20 s, and at most 37 s. Every client made progress, but backups were behind. Their threads mostly waited for a core, at a load average of up to about 170. |

Two runs of `fernhollow bench --answers-only` tested `f14aa7cc` with six replicas, 3 ms of jitter, a million accounts, 100,000 transfers/s and directories in memory.
Each erased a backup and then the primary, and both verified every answer and the whole history. The erased replicas caught up in 13 and 3 s. With 100 Mbit/s per replica,
they took 36 and 13 s, the p99 was 4.2 s, and a backlog had formed before the first fault. `af86c2ce` and `66965c50` were only read, and showed no defect.

## A short repetition on `99c59471`

Another independent tester (a model) ran the same checkers on 5 ledgers and 4 plain logs. No record shows a loss or a wrong answer. The runs had 159 kills, 17 power losses, 12 rollbacks
and 6 erasures, with 39 million exported transfers, 203,000 holds, 746 statements and 251,000 log records. The longest of 63 recoveries took 16.4 s, on oversubscribed processors.
Seeds 800 to 803, 807, 811 and 813 passed wholly. Seeds 901 and 906 formed a plain log in place, with two concurrent `bootstrap` commands and a kill. Both failed the check for unexpected errors
with `LostHistoryError`, and were not repeated. The load draws start positions from op 1, and such a cluster refuses those below its random first op, as documented. So their reads from random past positions were not checked.
Timers, watches, the embedded store and a ledger formed in place were not covered.

## The check of release 0.2.0

Another independent tester (a model) ran the checkers on 49 ledgers and 8 plain logs, about half of each on six replicas. No record shows a loss or a wrong answer,
no replica stopped by itself, and `verify` passed on every directory.

| Commit | Records checked | Violations | Runs with a recovery above 20 s |
|---|---|---|---|
| `27259247` and `75c72988` | 40 | 0 | 12, of which four had a replica that was still not ready after 90 s |
| `0d027c23` | 17 | 0 | 0; the longest of 105 recoveries took 15.8 s |

In those 12 runs, the checkpoint threads waited for a core 5 to 71 times as long as they ran, at a load average of up to 310. That is the known issue of oversubscribed processors.

The runs had 531 kills, 130 further kills of several replicas, 293 during a start, 73 reboots, 48 power losses, 350 pauses, 45 rollbacks, 27 erasures, 24 replacements and 113 bursts of overload.
The records have 285 million exported transfers, 1.8 million holds, 2 million answered reads and 423,000 log records. New schedules aimed at the latest changes.

| Change | Check |
|---|---|
| Overlapping read rounds | Clients kept up to 250 reads in flight on chosen replicas. The primary was isolated 252 times, messages to reading backups were delayed 180 times, and 105 members were demoted and promoted. With a planted bug, in which an answer also finishes later rounds, one short run showed three stale reads. |
| Replies before all accounts change | Besides the model of holds, a seventh of the accounts on each replica was compared with the export. |
| The pipelined restore | Some ledgers had 1.5 million accounts, and 20 starts followed random damage to the file of chunks. |
| Larger repair reads and the choice of their source | In 22 catch-ups, one or two backups lagged, while possible sources restarted or had link faults. |
| The Bloom filter of crowded ids | Two runs stored 36 million ids of seven milliseconds under 768 MiB, with kills and erasures. All 108,000 repeated ids were recognized and found. |
| The check for a necessary zone | All five sequences of changes were refused. `member remove` of both demoted voters of a zone removes the first before it refuses the second, and says that it may have executed in part. |
| Outdated memberships | A former one of at most two voters was erased or rolled back, and isolated with a removed replica. In all 16 runs it answered no read, and recovered when the links did. |

A removed replica does not store its removal. After its restart, an erased voter that reaches no member therefore still adopts its outdated membership, until it reaches one. No harm from that was found.

Four later runs passed too, and are not in these counts: one on `0d027c23`, and shorter ones of two plain logs and a ledger on `74fcacdb`.
Timers, watches, the embedded store, wrong clocks, full disks, archives, backups and clusters formed in place were not covered.

The tester read the changes of a test in `06b4ff6e` and `e73d0fc7`, and did not run it. It is as strict: its assertions are unchanged, and the count of ten prefetches still proves that the old ids are on disk.
