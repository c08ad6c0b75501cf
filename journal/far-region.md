# A far region

## Problem

Each standby in another region got its own copy of the log. After the main region was lost, `force-new-cluster` gave the cluster a new id and new
certificates. The old voters could still commit, so both sites paid out the same balance, and nothing bounded the ops that the standbys lacked.

## What is impossible

The aim was that a partitioned old site and the new one never both pay, that no clock decides this, and that commits do not wait for the far region.
No protocol has all three.

- If the old site confirms a payment before the far region has it, and the link then fails, the far region cannot tell that run from one without the payment.
  It either never serves, or can pay the same balance again. No lease or fence helps, because the first payment precedes the failover.
- An idle old site that may run N ops ahead cannot tell whether a failover has happened. Without a clock, it can confirm those ops at any later time.
- With two sites, nothing excludes that one operator detaches while another fails over. That needs a witness in a third region.

So the bound is a setting without a default, and both of its cases are built.

## The promise during a partition

| | `max_lag_ops` = 0 | `max_lag_ops` = N | Needs a clock |
|---|---|---|---|
| Requests that the old site ever confirms and the new one lacks | None | At most N ops | No |
| Both sites pay out one balance | Never | Only within those ops | No |
| A far standby shows an op that is later lost | Never | Never | No |
| The old site admits a request or begins a linearizable read after the new one serves | No | No | Yes: a lease of 2 s, a delay of 3 s |
| Cost for a commit | One far round trip | None below the bound | |

All of it assumes that nobody detaches the far region during the same partition. With N above 0, an entry that was admitted within the lease can commit after
it. The old site answers stale reads and subscriptions until it meets the new one. [The manual](../docs/far-region.md) has the commands, and
[the protocol](../docs/membership-protocol.md#a-far-region) the rules.

## Design

| Question | Options | Choice |
|---|---|---|
| The unit of the bound | The first proposal was a duration, which makes the loss depend on clocks. Bytes would need a count across views. | Ops. The lease remains, and only narrows the time in which the old site can use them. |
| Where it applies | A limit on commits also stops `ViewStart` and the entry that detaches. | Admission, so the commit rule is unchanged. Only N = 0 limits commits, and a request to detach lifts that for one health timeout, without admissions. |
| Standbys with different logs | A fence, and then a log that the command selects. A standby that misses it may have applied lost ops, and its commit number and checkpoints would mislead the others. | A far standby commits only what a majority of them has. The failover is then an ordinary view change, without a fence or a merge, and a late standby just truncates. |
| Who defines the new membership | If the command names the voters, two commands can define one epoch differently. | A function of the attachment. The price is that members and version cannot change while attached. |
| Ordering the two sites | A site number in every message and in the superblock. | The top 8 bits of the epoch and of the view. No header or comparison changes. It allows 255 failovers, and 2^24 views between two. |
| Sessions | An op gap, as after a restore, would need a rewrite of the log. | The client ends its session, and replicas drop the requests of the earlier generation. Timelines tell consumers. |
| The old site | Truncating its log would need an undo of applied ops. | It stops and keeps its directory. `backup create --offline`, `restore` and `export --missing-from` list its transfers by id. It rejoins empty. |

## What failed

- **Trimming can stop the far region for good.** A far standby must not fetch a checkpoint beyond the kept op, so it needs the log. Delaying the checkpoint's
  `Digest` entry until the checkpoint is kept did not suffice: the plain log has no digests, and a checkpoint is also saved after a timeout. The far majority now
  holds the existing lease on the log without expiry. That lease has a size limit, and a restart of the voters forgets it. Beyond it, only a detachment helps.
- **New fields in `MembershipRecord` broke the backup catalog,** which used its `serde` form with `postcard`. The catalog now has a fixed tuple of the old fields.
- A primary that waited for the far region counted as stalled, and handed over again and again. That wait no longer counts.
- A refused detachment left N = 0 unenforced for the rest of the view.

## Tests

| Test | Covers |
|---|---|
| `hazards::far_region`, 19 scripts with a round trip of 70 ms | The bound across restarts, detaching, both modes of a failover, the lease, lost sessions, a late and an erased standby, rejoining, switching back, a second failover, and exactly one copy on the link |
| Its random script | Restarts and partitions before a failover. It runs 12 seeds, or `VSRLOG_FAR_SEED_COUNT`; 400 passed. |
| The simulator's checkers | The bound of each request, and that no op is lost which a far standby has committed. They rewind to the kept op at a failover. |
| `far-*.patch` | Five planted bugs, each of which fails its test |
| `cluster::membership`, three tests | A running client across a failover, a consumer of a lost op, rejoining, switching back and detaching, over QUIC |
| `binary::far_region` of `fernhollow` | The commands, the listing, `status`, and the refusal to combine both sites, with processes |
| `test_far_region.py` | A running Python client, and a consumer of a lost transfer |
| `reproductions/region/`, tag `manual` | The scenario below |

## What both sites share

| Shared | Danger | Rule |
|---|---|---|
| A backup location | The hash chain shows a fork only without a gap, and under load most backups have one. The old site's checkpoint could become the latest. | A location has one generation. Continuing it when its head was kept would need a proof across the gap, and was not built. |
| The objects of an archive | None. A segment's name hashes all earlier segments, so the forks have different names. | |
| A deletion in an archive | It goes by segment number, so a deletion that the failover loses would delete the new site's history. A far standby with a full disk would also adopt it. | It waits for a majority of the far region. |
| `force-new-cluster` | Chains do not mix, but the old site's records of `keep-state` and of memberships would count. | It refuses directories of both sites. |

A bare op still gets a second meaning. Filling the lost range with empty entries would end that, but the membership after a failover must not depend on the bound,
which can change while attached, and a view change would have to know where the range ends. The manual states the limit.

## With real processes

`reproductions/region/failover.py` runs six voters and three standbys 70 ms apart, with three Python clients at 150,000 transfers/s in batches of 8,000, 100,000 accounts and a bound of 20 ops.
It compares the export and every account's totals with what the clients sent. These are single runs, on 32 cores with a load average of 70 to 300.

| | The voters are killed | The regions are partitioned, and clients reach both |
|---|---|---|
| `failover` | 4.4 s | 3.5 s |
| From the fault to a new confirmed batch | 4.9 and 5.0 s | 6.2 s |
| Lost | Verified only at 24,000 transfers/s: nothing | 12 of 2,700 batches. The list has exactly their 96,000 transfers. |
| Rejoining and switching back | 67 s | 97 s, without a loss |

The partition showed two faults that no test had, because the tests stop the old site or cut the clients off from it:

- `failover` timed out although it had succeeded. The operator's client accepted any primary that a quorum confirms, and the old site's answers arrive first.
- A client kept only its entry point and its spare, which can both be in the old site, and it kept that site's primary and entry points. It now stays connected to one far standby, and forgets both at a failover.

**The link misses the aim of 1.3 copies.** The figure has both directions, the clients' packets, and IP and UDP headers, and is divided by the encoded requests, 6.4 MB/s.

| Heartbeats across the link | Bytes per byte of requests |
|---|---|
| At every tick | Not run with these requests. They alone were 2.7 MB/s, which would give about 1.5. |
| Every 20 ms, except on the primary's links | 1.34, 1.36, 1.48 |
| Also on those, unless they are urgent | 1.45 |

In one run, full packets were 1.1 copies, and 3,100 small packets per second were 0.25. On a loaded machine some heartbeat is always overdue, so the last change could gain nothing there. Its gain on an
idle machine is an estimate: 1,800 instead of 2,700 heartbeats per second, or about 1.27 copies. Relaying the heartbeats would remove most of the rest.

**The p99 rose by 4.8%,** from 5.83 to 6.11 ms, in [one pair of runs](../docs/benchmarks.md#a-far-region) of 40 s in memory on an idle machine. `latency.py` runs `mission` alternately without and with the far region. The far region's round trip is in no voter's timeout, which takes the median of the voters only.

## What remains

1. Far regions in the simulator's random driver, with six voters, demotions and disk faults, and in the model check.
2. Catching up across the link has a window of 2 MiB, and reached 13 MB/s for each replica. Repairs and state transfers do not prefer the own region.
3. A standby that waits for its far peers after a restart reports that it is catching up. `Trimmed` needs an answer from every member.
4. Groups of a deployment refuse a far region. Their catalog does not know of one, and a sleeping group has no lease.
5. Go and Java get the client's behavior from the shared core, untested.
6. Allow changes of members and versions while attached. One command could replace the three that list the lost transfers.

## What a tester found

[The report](final-check.md#a-far-region) has four finds, of which three broke the promise for a bound of 0. All three were in the commands, which the simulator does not run.

| Find | Cause | Fix |
|---|---|---|
| Old transfers were lost (`region-5`). | The bound counts ops, and the history is copied separately. | The primary refuses an attachment until a majority of the standbys has the history. |
| A lower bound was reported before it held (`region-4`). | The entry commits under the old bound. | The command waits until that majority has committed the entry. |
| `detach` acted on the old site after a failover (`region-3`). | The nearer site confirmed its primary first. | Each command also asks a majority of the far standbys, for up to a second. |
| A restarted standby cannot vote in a failover (`region-6`). | Restart evidence is valid for one further epoch. | None. Accepting it needs a safety argument. |
