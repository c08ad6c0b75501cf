# Staged apply

## Problem

A saturated replica's apply thread took 115 ns for each plain transfer, and 460 to 700 ns with 20% holds and 30% references. About half of
that followed the reply, and no later decision depended on it. A backlog also lowered the capacity, because its ids are late.

## Design

| Thread | Owns |
|---|---|
| Apply | The id index, holds, references, and the totals and statuses of accounts with a debit or credit limit |
| Record stage | The records |
| Posting stage | The totals and statuses of all other accounts, the counters' sums and the samples |

| Question | Chosen | Not chosen |
|---|---|---|
| How does a reader know that it must wait? | `ApplyStage` moves the state to its worker, and every accessor takes it back and runs the remaining updates. Only the totals are shared, as relaxed atomics. | A prototype wrote through raw pointers, and each caller had to remember a barrier. It also covered only plain, valid batches below a sum of 2^64. |
| What does `StateMachine` need? | `prepare` shows that requests wait, and `finish_request` is where work is queued. Any application can use `ApplyStage`. The optional `prepare_batch` shows the next 64 requests at once, which replaced the ledger's own queue of small batches. | A method that applies a slice of requests would hold back the first reply until the last, and each application would have to respect the sessions and timers between them. |
| When do the stages run? | While a prepared request waits, with at least six cores. Otherwise the apply thread does their work, as before. | With four cores, they would share one with the checkpoint. |
| A result that depends on an unlimited account | A balancing transfer, a frozen account and a repeated id complete the stage first. | Moving such accounts to the apply thread needs a table of owners. |

At most 64,000 transfers are queued. The memory budget lags by their statuses, at most 38 MB.

The test `staging` compares replies, reads and checkpoint bytes with a ledger that never uses the workers, and with the reference ledger.
`peak_benchmark` printed the same digests of replies and checkpoints before and after each change below.

## Measurements

`peak_benchmark` with 40 million accounts, on 8 cores of a dedicated 32-vCPU machine without AVX-512, three benchmarks at a time. Each figure is one run, in ns for each transfer.
"After" has the stages and the [parallel encoders](parallel-checkpoints.md#the-remaining-serial-parts), and not the two changes of the next section.

| Load | Apply thread | Stages | Workers | Checkpoint, elapsed | Checkpoint, CPU | Total CPU |
|---|---|---|---|---|---|---|
| Plain, before | 86 | | 122 | 119 | 246 | 453 |
| Plain, after | **90** | 49 | 149 | 81 | 232 | **520** |
| Ids up to 10 s late, before | 114 | | 154 | 112 | 240 | 508 |
| Ids up to 10 s late, after | **122** | 50 | 179 | 91 | 264 | **614** |
| Holds and references, before | 462 | | 147 | 136 | 300 | 908 |
| Holds and references, after | 297 | 190 | 150 | 99 | 285 | 922 |

**The stages alone gained nothing for plain transfers there,** although apply fell from 92 to 68 ns on a machine with newer cores. The decision now also posted the credits of limited
accounts, and prefetched their items, accounts and totals for a whole batch at once, which probably exceeded that processor's cache. The workers got slower too, probably because
three other cores now have the lines of each buffer.

Three replicas on 8 cores each ran `peak` with their files in memory and an MTU of 9,000, once each. All three runs were verified.

| Build | Offered | First two seconds | With a backlog | Apply (ns) | Total CPU (ns) | Bytes written |
|---|---|---|---|---|---|---|
| Before | 8,000,000/s | 7,050,000 | 5,200,000 | 172 to 186 | 840 to 1,040 | 80 |
| After, under `perf` | 8,000,000/s | 7,700,000 | 5,300,000 | 160 to 167 | 980 to 1,030 | 80 |
| After, with checkpoints every 1 GiB | 10,000,000/s | 7,550,000 | 5,950,000 | 154 to 157 | 880 to 910 | 86 to 90 |

Every p99 was over 12 s. The decision took 68 ns of the apply thread, and the insertion of ids 24.

## Late ids, and the decision

A generation of the id index started a new range only above its latest id time. All ids of a backlog therefore shared its first range: one large index, with a cold bucket for each
search and page splits for the insertions. A generation now has an index for each millisecond, within a bound of one for 384 ids, and a batch searches no generation that lacks its time.

A worker now also lists the transfers with a limited account in 24 bytes each, and the decision prefetches one group of them ahead.

These are from `perf` on a busy machine with 10 million accounts, both builds at the same time, once each. The first row has the gain of the list, and the second that of both changes.

| Search of ids and decision (ns) | Before | After |
|---|---|---|
| Current ids | 27 | 22 |
| 40 clients that are up to 10 s late | 50 | 21 |

The whole apply thread took 136 ns before and 96 after for the late ids.

## Holds and references

Beside the stages, the holds of one deadline share a list instead of each having an entry in a B-tree, groups of 128 transfers are prefetched instead of 64, and a posted credit
loads no status. These were not timed separately.

A profile then had a third of the decision on one instruction, which loaded two bytes as a word just after they were stored, and so waited for all earlier stores. A search of a table
also missed the second cache line of its control bytes, and a post the status bits of its accounts. Without these three stalls, the apply thread took 431 ns instead of 480, side by side on an overloaded machine.
A batch without computed amounts now also skips the pass that looks for them, which was not timed.

A run of three replicas at 4,000,000/s with holds and references has no result, because the benchmark's timeout ended it. The final build has no run on a dedicated machine.

## What did not help

| Attempt | Result |
|---|---|
| AVX-512 for the packing of rows | 24 to 26 ns for a row of the journal without it, and 21 to 26 with it. A row of an index took 2 ns instead of 3. Removed. |
| Packing the journal one column at a time | 19 to 21 ns. It needs 40 more lines for 2% of a checkpoint, so it was not kept. |
| Checkpoints every 1 GiB | More bytes in a short run, as in the table above, and 2 GiB more memory. The interval stays fixed. |

## What remains

- **Processor time.** At about 900 ns, 8,000,000 transfers/s need more than seven of eight cores on that machine. The checkpoint takes 270 ns against a roofline of 40, with a flat profile, and account lookups take 90.
  Only fewer indexes, or requests that name rows instead of account ids, would remove much of either.
- **Holds and references** need 250 ns for 4,000,000/s. The apply thread still has about 2.7 cache misses for each transfer. Workers could search the references, if a stage inserted them and the apply thread kept the latest ones.
- **Bytes.** The log and the journal take 65 bytes by themselves, so a goal of 60 needs smaller requests.
- The retention of the log does not follow the rate.
