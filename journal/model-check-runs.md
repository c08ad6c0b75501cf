# Searches of the model check

The bounds that were searched, and the counterexample for each removed rule. [The manual](../docs/model-check.md) describes the models.

## Levels of detail

Each level allows every schedule of the one before it, and reaches larger bounds. All use the real
quorum arithmetic (`Membership`) and start from a newly created cluster.

| `--detail` | What runs | Reductions added |
|---|---|---|
| `real` | The real `Replica`, one message per step | Messages are never consumed. A message for a quorum arrives right after its sender's boot records. Writes sync at once. Time stands still, so there is one nonce per view. A rollback restores the initial disk. Reads are not checked. |
| `stepwise` | An abstract replica. Each vote, nonce, confirmation, selection, fetch and synced entry is a step. | A log is its head in a tree of entries. Replicas are interchangeable, and any may lead a view. Messages that can have no effect are dropped. Acknowledgements and recovery answers are delivered as early as possible, each on its own. |
| `merged` | The same, with a view change as one step | Votes and confirmations commute with other replicas' steps. |
| `coarse` | Replicas with more freedom than they have | A restart that keeps the disk is ignored, because it only removes choices. Any log that outranks the votes may be selected. Recovery answers are shared among probes. |

The reason why each reduction loses no violation is beside its code. These arguments are not
machine-checked; the levels overlap in their bounds, and `merged` and `coarse` both detect the removed rules.

## Results

Every view adds a `ViewStart` entry, which is replicated and committed like a request, so a bound of
0 requests still has commits to lose. Every row is a complete search. Times are with 3 or 4 threads (6 for `real`) on a
shared AMD EPYC machine under load; a dash marks a row that takes seconds.

| Detail | Replicas | Views | Requests | Faults | States | Time |
|---|--:|--:|--:|--:|--:|--:|
| real | 2 | 2 | 1 | 2 | 17,655,711 | 204 s |
| real | 3 | 1 | 1 | 2 | 44,763,648 | 290 s |
| real | 3 | 2 | 1 | 0 | 133,614 | 6 s |
| real | 4 | 1 | 1 | 1 | 7,047,286 | 148 s |
| real | **6** | 1 | 0 | 0 | 3,545,594 | 120 s |
| stepwise, `--trust-disk` | 2 | 2 | 1 | unlimited | 35,679 | - |
| stepwise | 3 | 2 | 1 | unlimited | 1,544,590 | 6 s |
| stepwise | 4 | 2 | 1 | 2 | 3,683,293 | 10 s |
| stepwise | **6** | 1 | 1 | 3 | 296,321 | - |
| stepwise | **6** | 2 | 0 | 2 | 37,077,117 | 176 s |
| merged | 1 | 3 | 1 | unlimited, no rollback | 262 | - |
| merged, `--trust-disk` | 3 | 2 | 2 | unlimited | 3,951,604 | 28 s |
| merged | **6** | 2 | 1 | 2 | 9,506,838 | 65 s |
| coarse | 3 | 4 | 1 | unlimited | 967,413 | 7 s |
| coarse | 4 | 3 | 1 | unlimited | 577,031 | 4 s |
| coarse, `--zones 2` (R = 3) | 4 | 3 | 1 | unlimited | 571,896 | 16 s |
| stepwise, `--zones 2` (R = 3) | 4 | 2 | 1 | 2 | 5,062,209 | 57 s |
| coarse | 5 | 3 | 0 | unlimited | 3,554,256 | 25 s |
| coarse | **6** | 2 | 2 | unlimited | 14,037,552 | 119 s |
| coarse | **6** | 3 | 0 | unlimited | 13,025,511 | 128 s |
| coarse | **6** | 3 | 1 | 2 | 41,901,593 | 282 s (5 threads) |
| coarse | 7 | 2 | 0 | unlimited | 1,470,597 | 14 s |
| coarse | 8 | 2 | 0 | unlimited | 3,117,938 | 36 s |

Six replicas have R = 3 and V = 4, so the quorums overlap in one replica. At the `coarse` level,
only erasures and rollbacks count as faults; restarts are always unlimited. States are compared by
64-bit hashes, so the chance that a collision hid a state in the largest search is about 1 in 21,000.
The counts of `real` change with the fields of `Replica`; these are for the `Replica` of commit `a2f0cc42`.

These searches were stopped before they completed, without a violation: `real` with 6 replicas,
1 view and 1 fault (12 million states); `real` with 3 replicas, 2 views, no request and 1 fault
(35 million); `coarse` with 9 replicas and 2 views (13 million).

**Random walks** with 5 views, 8 requests, unlimited faults and `--trust-disk` found no violation:
30,000 walks for each size from 2 to 9, at both `stepwise` and `merged`, 65 million steps in all. They
are much weaker than the exhaustive search. With 6 replicas, 10,000 `stepwise` walks detect 9 of 12
removed rules, and miss `one-boot`, `recovery-quorum` and `commit-in-own-view`.

## Each rule is necessary

`--without <rule>` removes one rule. The bounds are those of the tests, at the `merged` level unless
noted. "Lost" is the loss of a committed entry.

| Rule | Without it | Replicas, views, requests, faults | Counterexample |
|---|---|---|---|
| `confirmation` | Starts twice | 6, 1, 0, 1 | The primary is rolled back and counts the same votes again. |
| `confirmation`, with no rollback | Lost | 3, 2, 1, 1, stepwise | A voter is erased, recovers into the old view and acknowledges; its vote then arrives. |
| `new-nonce` | Lost | 3, 2, 0, 2, stepwise | A confirmation counts together with a later vote of a rolled-back replica. |
| `one-boot` | Starts twice | 6, 1, 0, 1 | Voters that have not seen `StartView` confirm to the rolled-back primary. |
| `larger-quorum` | Lost | 6, 1, 0, 1 | One of three holders is rolled back and votes with the other three. |
| `recovery-quorum` | Lost | 6, 2, 0, 1 | An erased holder recovers from the two replicas that missed the view change. |
| `primary-answer` | Lost | 6, 1, 1, 1 | An erased holder becomes verified below the op that it acknowledged. |
| `listed-in-start-view` | Lost | 6, 1, 1, 1 | The same, through a `StartView` from before the erasure. |
| `empty-never-votes` | Lost | 6, 1, 0, 2 | One holder is erased, another is rolled back, and five vote. |
| `vote-above-stored-view` | Starts twice | 6, 1, 0, 1 | After a power loss, all vote in the started view again. |
| `commit-in-own-view` | Lost | 3, 3, 1, 0 | An entry of view 1 reaches R replicas in view 3, and a log of view 2 outranks it. |
| `highest-viewstamp` | Lost | 6, 2, 2, 0 | The replaced primary has the longest log. |
| `view-change-quorum`, `replication-quorum` | Lost | 6, 1, 1, 0 | The quorums no longer intersect. |
| `verified-read-quorum` | Stale read | 6, 2, 0, 1 | A rolled-back replica confirms the replaced view. |
| `rollback-limit` (an assumption) | Lost | 6, 1, 0, 2 | Two of three holders are rolled back at the same time. |

Each line of a counterexample has a step and then every replica's view, log head (view.op) and
standing (verified, unverified, trusted or empty):

```text
A starts view 1 after 0.0 with ABCDE     A:v1,0.0,U B:v1,0.0,U C:v1,0.0,U ...
B syncs log 1.1 in view 1                A:v1,0.0,U B:v1,1.1,V C:v1,0.0,U ...
A syncs log 1.1 in view 1                A:v1,1.1,V B:v1,1.1,V C:v1,0.0,U ...
A is rolled back to log 0.0              A:v0,0.0,U B:v1,1.1,V C:v1,0.0,U ...
A starts view 1 after 0.0 with ACDEF     A:v1,0.0,U B:v1,1.1,V C:v1,0.0,U ...
```

A `coarse` counterexample may be impossible for real replicas. Confirm it at another level.

## Membership changes

`model epochs` checks the [rules for a change of epoch](../docs/membership-protocol.md) in a separate model. A view change is
one step there, and the primary is no particular replica. Erasures are unlimited, and so are rollbacks, one
at a time and into any earlier epoch. Besides the commits and reads above, it checks that no quorum could
start a view in an earlier epoch than a started one, or with a number up to its. With `--continuations`, a view
may also continue into the next epoch that many times, with one step per confirmation.

```sh
model epochs --voters ABCDEF,ABCDEG --views 2
model epochs --voters ABCDEF,ABCD --views 2 --continuations 1
model epochs --voters ABC,CDE,CDE --without previous-quorum
```

| Voters of each epoch | Views | Requests | States |
|---|--:|--:|--:|
| ABC, ABD | 3 | 1 | 16,472,536 |
| ABC, ABCDE | 3 | 0 | 4,638,188 |
| ABC, DEF | 3 | 0 | 14,822,065 |
| ABC, ABCD, BCD | 3 | 0 | 1,432,257 |
| A, ABC, C | 4 | 0 | 399,578 |
| ABCDEF, ABCDEG | 2 | 0 | 3,078,120 |
| ABCDEF, ABCD | 2 | 0 | 815,118 |
| ABCD, ABCDEF | 2 | 0 | 181,761 |
| ABCDEF, ABDE, `--zones 3` (the demotion of a zone) | 2 | 0 | 7,786,469 |
| ABDE, ABCDEF, `--zones 3` | 2 | 0 | 3,406,591 |
| ABCD, ABCD, `--zones 2` | 3 | 0 | 585,742 |
| ABCDEF, ABCD, `--zones 2` | 2 | 0 | 1,768,050 |
| ABCD, ABCDEF, `--zones 2` | 2 | 0 | 386,043 |

None has a violation, and the largest takes 205 s on 3 threads. These were stopped without a violation:
AB, BC, CD with 4 views (19 million states); ABCDEF, ABCD with 2 views and 1 request (9 million); ABCDEF,
ABCD, ABCDEF with 3 views (21 million).

| Voters of each epoch | Views | Continuations | Requests | States |
|---|--:|--:|--:|--:|
| ABC, ABD | 3 | 1 | 0 | 18,568,931 |
| ABC, ABD | 2 | 1 | 1 | 5,108,673 |
| ABC, ABCD, BCD | 2 | 2 | 0 | 4,915,108 |
| A, ABC, C | 3 | 2 | 0 | 1,732,143 |
| ABCD, ABC | 2 | 1 | 1 | 2,695,124 |
| ABCDEF, ABCDE | 2 | 1 | 0 | 12,951,800 |
| ABCDEF, ABCD | 2 | 1 | 0 | 22,911,925 |
| ABCD, ABCDEF | 2 | 1 | 0 | 7,993,391 |
| ABCD, ABCDEF, `--zones 2` | 2 | 1 | 0 | 10,643,089 |
| ABCDEF, ABDE, `--zones 3` | 1 | 1 | 1 | 15,299,427 |
| ABCDEF, ABDE, ABCDEF, `--zones 3` (a zone's demotion and promotion) | 1 | 2 | 0 | 3,514,275 |

None of these has a violation either. With 2 views, these were stopped after four minutes without one: ABCDEF, ABDE
and ABDE, ABCDEF in three zones (55 and 51 million states); ABCDEF, ABCD in two zones (25 million); ABC, CDE, CDE
with 2 continuations (21 million).

A lower-case letter is a demoted voter. With `--zones 3`, e and f are [tie-breakers](../docs/membership-protocol.md#terms).

| Voters of each epoch | Views | Continuations | States |
|---|--:|--:|--:|
| ABCDef | 2 | 0 | 1,465,904 |
| ABCDEF, ABCDef | 2 | 0 | 862,316 |
| ABCDef, ABCDEF | 2 | 0 | 1,535,297 |
| ABCDef, ABCD | 2 | 0 | 1,526,198 |
| ABCDEF, ABCDef, ABCDEF | 1 | 2 | 753,877 |

None has a violation. These were stopped without one: ABCDef with 3 views (19 million states) and with 2 views and 1 request (12 million);
ABCDef, ABCDEF with 2 views and 1 continuation (20 million). Without `joint-weight`, one tie-breaker commits with two voters, and the other
starts a view with the other two. Without `total-weight`, three voters suffice although one is rolled back and has forgotten a view that the tie-breakers helped to start.

| Rule | Without it | Counterexample for ABC, CDE, CDE |
|---|---|---|
| `previous-quorum` | Lost | The new voters that hold nothing are a quorum. |
| `new-quorum` | Lost | The previous voters start a second view of the new epoch without its commits. |
| `larger-previous-quorum` | Lost | A rolled-back holder counts in full among the previous voters. |
| `head-in-epoch` | Lost | The new epoch's first view has started, but no voter of the next one holds its log. |
| `higher-view` | Out of order | One view number starts in two epochs. |
| `committed-reconfigure` | Lost | An epoch is skipped before its voters hold the log. |
| `voters-acknowledge` | Lost | An entry commits on standbys. |
| `voters-answer-probes` | Stale read | A rolled-back voter recovers into a replaced view through standbys. |
| `rollback-limit` (an assumption) | Out of order | Two rolled-back voters return to an earlier view. |

| Rule of a continued view | Counterexample for ABC, ABD; each lets views start out of order |
|---|---|
| `confirmation-quorum` | The voters that have not confirmed are a quorum of the old epoch. |
| `verified-confirmation` | A voter of a later view of the old epoch is rolled back and confirms. |
| `primary-leaves-first` | A voter confirms, is erased, and recovers into the old epoch. |
| `probes-wait-for-epoch` | A voter of a later view is erased, and recovers into the continued view through the new voters. |

## Resumption

`model resumption` checks that no view depends on the full vote of a [resumed replica](../docs/protocol.md#resumption) that has forgotten a promise.
Each replica has two machines and one snapshot. A restart may change the machine, lose the record, restore the snapshot, erase the disk or pass `--trust-disk` for a current one. The next
epoch may start at any time, and an admission may reach only one peer. A confirmed view change is one step, and so are a write and its record.

```sh
model resumption --voters ABCD,ABC --restarts 3
model resumption --voters ABC --without required-peer
model resumption --voters ABCDEF,ABcDEf,ABCDEF --zones 3 --restarting 6 --restarts 6 --walks 100000
```

| Voters of each epoch | Replicas that restart | Restarts | States |
|---|--:|--:|--:|
| `ABC` | 1 | 5 | 866,227 |
| `ABCDE` | 1 | 2 | 133,812 |
| `ABCDEF` in three zones | 1 | 4 | 445,541 |
| `ABCDEF` in three zones | 2 | 2 | 315,285 |
| `ABC,ADE` | 1 | 2 | 510,459 |
| `ABCD,ABC` | 1 | 3 | 1,689,999 |
| `ABCD,ABC,ABCD` | 1 | 2 | 255,414 |

None has a violation, and neither have the random walks of the last command, which demote and promote a zone.

| Rule | Counterexample; the vote of A counts in full without its promise |
|---|---|
| `disk-holds-record` | A is rolled back between two starts. |
| `latest-admission` | A promises on another machine, and returns to its old disk and record. |
| `record-covers-admissions` | The only peer that knows the later boot is rolled back first, and is resumed. |
| `marker-needs-evidence` | A is rolled back, and is shut down before it has caught up. |
| `required-peer` | Two copies of one marker start views with different peers. |
| `marker-replaces-record`, `record-keeps-required-peer` | The same with a marker and a record. |
| `previous-quorum` | The same with a marker of four voters, after they have become three. |
| `heard-before-admission` | New voters admit A, which overwrites the admission that the previous ones know. |
| `evidence-expires` | Only voters of the epoch before the previous one know the later boot. |
| `trust-keeps-conditions` | A trusted boot starts a view without the required peer, which then accepts a copy of the marker. |
| `trust-without-other-record` (an assumption) | A is trusted on another machine, and returns to its old disk and record. |
| `rollback-limit` (an assumption) | A and B return to their old disks and records together. |
