# Loading repeated ids before their batch is ordered

## Problem

A batch that repeats ids older than the cache reads them from disk. The primary did that on its apply thread before it ordered the batch, and
each backup on its own after the commit. Every reply behind it waited. At 1,000,000 transfers/s, one batch in a thousand is a repetition. Timers around the
state machine's calls showed 45 such reads above 1.5 ms in 20 s, the longest 45 ms, and they overlapped 13% of the slowest 2% of the transfers.

## Options

| Option | Result |
|---|---|
| Each replica starts the read when the entry arrives | Not built. That is about 2 ms before the commit, and later ops cannot be applied first. |
| The primary sends the records with the entry | Not built. It changes the log's format, and a backup would trust what it can check. |
| **The primary holds the request until all replicas have loaded its data** | Chosen. |

The job only fills a cache, and the former reads remain as the fallback. So damaged data, lost messages and hung disks need no new rule.
A backup that misses its timeout is not awaited until it answers again.

The existing cache of warmed ids outlives a checkpoint, which is safe because a request removes the ids that it names. A job's answer can arrive after
that request: "the checkpoint lacks this id" would then survive the checkpoint that stores it, and the transfer would execute twice. A job's answers
therefore have their own cache, which belongs to one checkpoint.

## Measurements

`million.toml` on an idle 32-vCPU machine, with the jobs on and off in alternate periods of 250 ms for 36 s: the median was 6.6 ms in both, and p99
was 12.7 ms with them and 11.8 ms without. **No gain was shown at p99**, because the stalls are too rare, and a gain at p99.9 was not measured by itself.
A job took 1.2 ms at the median and 45 ms at most.

The repeated batch itself waits for one more round trip between the zones, and its body crosses them twice.

## Removing the fallbacks

Eight sessions that repeated scattered old batches raised everyone's p99 to 3 to 10 s. The reads returned to the apply thread in five ways, and the held requests
stalled the others in two more.

| Cause | Change |
|---|---|
| A job took over 1 s. | The timeout is deleted. A primary whose job alone is late, compared with all its backups, hands over. |
| A backup took 20 ms longer than twice the primary's time. | Entry points are awaited for three times that time plus the health timeout. Other backups are not awaited. |
| A checkpoint dropped the answers, or freed chunks under a job. | Answers outlast checkpoints. A job keeps each step of 2,000 ids, and is repeated if a checkpoint was adopted meanwhile. |
| One request removed an id that another still needed, or 56,000 ids cleared the cache. | Answers belong to their request. |
| The id cache evicted a record while the job ran. | The job's answers include a copy. |
| Held requests filled their entry point's credit and forwarding window. | The primary reports them with `ForwardedHold`, and they count against neither. |
| 1 MiB of unfinished jobs stopped every check. | Large requests leave room for smaller ones. |

The two caches became one list of loads that nothing updates. A record never changes. The answer that a checkpoint lacks an id holds while memory still has every record since the
read, so each load stores the number of the next record. The first idea, to remove such an answer when a request names its id, needed a map that the apply thread fills and rehashes.

The client's `prefetch_transfers` steps, with their thread, backlog and reservations, are deleted, because they only divided the stall.

**Not built:** answering a wholly decided batch at the entry point. It would save five of six replicas' reads. But a reply names an op and takes a request number, so the session
would still need an entry. The apply thread still reads after a failed job, for ids outside the window, on a backup whose cache lacks what the primary's has, and in a replay.
The primary also still searches the filter on its apply thread for a batch of late ids.

Two runs of `old_retries_delay_others.sh` on a host with a load average near 100 had a regular p99 of 171 and 77 ms, beside controls of 78 and 68 ms. The changes were not measured separately.
The cost: under the first [read budget](read-budget.md), none of the eight batches finished within the 8 s, where the cluster had served 20,000 ids/s.
A third run, with the final budget at a load average of 146, had a p99 of 667 ms between controls of 164 and 68, and served 2,000 ids/s. Whether the host or the reads caused that is not known.

## Spacing the jobs

On an idle 32-vCPU machine, eight such sessions raised the regular p99 from 4.6 to 67 ms in memory, at 129,000 ids/s. On its disk they raised it from 5.1 to 33 ms, at 12,000 ids/s.
A profile showed two causes. Jobs that share the disk end together, so their requests reached the apply thread without a gap. And a third of that thread's time for them went to the search of each id in memory, one cache miss after another.
Two jobs of scattered ids now run at a time, and the search overlaps its misses.

With these changes and [the new read budget](read-budget.md#fast-reads-raise-the-limit), the p99 was 30 ms at 213,000 ids/s in memory, and 36 ms at 28,000 ids/s on the disk. One job at a time gave 41 ms at 231,000 ids/s.
Each is one run. The remaining delay was not isolated. Each such batch still takes several passes on the apply thread.

## Three more causes

On a busy host, eight such sessions stopped all replies for up to 5.6 s. A log of each read on an apply thread, and the code, showed these causes.

| Cause | Change |
|---|---|
| The primary no longer awaited a backup that had once been missing from the recommended entry points, although its clients stayed. | The set is evaluated when a query could end, and includes each backup that has just forwarded a submission. |
| A record that was unsaved at the start of the job was saved and evicted before its request was applied. | The job's answers include a copy of those too. |
| One query held up to 1 MiB of requests, which were then applied without a gap. | Requests share a query only up to 16 KiB. |

On the idle machine, in memory, the regular p99 went from 40 and 60 ms to 35 and 27, and the p50 rose from 6.1 and 5.3 ms to 7.3 and 7.0. The old ids were served at 209,000 to 230,000/s either way. The changes were not
measured separately, and the run on a busy host was not repeated with the first two.

**What stands in the way.** The apply thread is 84% busy with 29 such batches and the regular load per second, against 75% before the further copy. Applying one batch takes 10 to 13 ms, and a typical regular request waits 5 to 6 ms for that thread.
The profile is spread over `check_ids`, `find_record_numbers` and the table of fetched records. Each scattered id searches the time ranges of each generation, in the pass that creates the job, in the check, and twice when it is applied. The bound of 5 ms
needs those searches on the workers that prepare requests, or a wholly decided batch answered as a read.
