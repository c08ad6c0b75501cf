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
| `hazards::far_region`, 15 scripts with a round trip of 70 ms | The bound across restarts, detaching, both modes of a failover, the lease, lost sessions, a late and an erased standby, rejoining, switching back, a second failover, and exactly one copy on the link |
| Its random script | Restarts and partitions before a failover. It runs 12 seeds, or `VSRLOG_FAR_SEED_COUNT`; 400 passed. |
| The simulator's checkers | The bound of each request, and that no op is lost which a far standby has committed. They rewind to the kept op at a failover. |
| `far-*.patch` | Five planted bugs, each of which fails its test |
| `cluster::membership`, three tests | A running client across a failover, a consumer of a lost op, rejoining, switching back and detaching, over QUIC |
| `binary::far_region` of `fernhollow` | The commands and the listing, with processes |

## What remains, in order

1. Run the whole CI. Besides the tests above, only these have run: the simulator's tests without the fixed seeds, 500 seeds, the tests of `vsrlog-format`,
   `vsrlog-core` and `vsrlog-client-core`, and those of membership, commands, backups and old formats. Six older planted bugs were regenerated, and not run again.
2. **Nothing is measured with real processes:** the p99 at 150,000 transfers/s, the link's bytes, the time of a failover, and `mission`. The harness has only three zones and
   six voters, and needs standbys and a `failover` fault. The peers' median round trip enters every timeout, so a far region with half of the members raises them.
   Heartbeats are not relayed. Repairs and state transfers do not prefer the own region.
3. Check a backup location and an archive that both sites have written. The cluster id is the same, and the logs fork. Use a new backup location after a failover until then.
4. A consumer of a lost op gets `RolledBack`, whose text does not name a failover. A bare op, as in `read_at`, gets a second meaning. While the old site is down, a subscription
   to a trimmed op times out, because `Trimmed` needs an answer from every member.
5. Add far regions to the simulator's random driver, with six voters, demotions and disk faults, and to the model check.
6. Show the far region and its lag in the `status` table and the metrics. A standby that waits for its far peers after a restart reports that it is catching up.
7. Groups of a deployment are untested. Their catalog does not know of a far region, and a sleeping group has no lease.
8. Python, Go and Java get the client's behavior from the shared core, untested, and have no calls to attach or fail over.
9. Allow changes of members and versions while attached. One command could replace the three that list the lost transfers.
