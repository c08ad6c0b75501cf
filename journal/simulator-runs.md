# Runs of the simulator

Counts change with every change to the driver or the protocol. The first two sections are from release 0.3.0, and the others from various commits before release 0.2.0.

## Seeds at 5d386a57

An independent tester (a model) planned seeds 0 to 99,999, on spare cores of a busy machine. **Only about a third ran,** at 9 to 17 seeds/s.
No seed violated safety. [Five hang, and two miss a goodput.](failing-seeds.md#at-5d386a57)

| Commit | Seeds | Failures |
|---|---|---|
| `5d386a57` | 0 to 29,999 | 18955, 18999, 21364, 24609, 27807, 29199 |
| `5d386a57` | 2,831 from 30,000 on | 32518 |
| `3314edf8` | 5,563 from 30,000 on | 32518 |

No random seed has a far region or a sleeping group. The catalog's two random tests passed 3,000 seeds each, with `CATALOG_SEED_COUNT`.

## Planted bugs at 5d386a57

All 265 patches ran, and **253 were caught as `run.sh` requires:** 133 by seeds, and 120 by the test that they name. Of the 133, 126 needed at most 647 seeds, and the slowest 3,531.
A parallel variant of `run.sh` ran them, and built the named tests without optimization, except for the catalog's. Without a patch, the named scripts and catalog tests pass, as do seeds 0 to 9,999.
That control did not finish for the other named tests, which are part of CI.

Six patches were not caught by the test that they name:

| Patch | Cause | State |
|---|---|---|
| `loaded-absence-outlives-the-cache` | A missing test, of a guard against a double payment. The named test applied its request before the checkpoint, which evicts the load. | Repaired in `3e95415a`. The new test fails with the patch. |
| `late-call-is-sent` | `c6f56833` renamed its test, so `run.sh` without arguments exited before the first patch. | `deadlines::clients_with_small_requests_get_the_capacity_within_their_timeouts` and two other scripts catch it. The patch now names it. |
| `catalog-placement-is-repeated`, `catalog-extra-standby-stays` | Too few seeds. Both are harmful, and pass all tests of the catalog. | Seed 487 of the named test catches each, and it ran 200. It now runs 500. |
| `checkpoint-copy-outvotes-correct-replica` | A missing test. In the named script, the erased replica now copies the correct checkpoint. The patch also passed 101 related scripts, and 6,000 seeds of the plain log. | Open |
| `catch-up-chunks-wait-for-log` | It passes all nine scripts of `catch_up`. It can only delay a transfer, and whether it still does was not established. | Open |

Six others are undecided, because the run ended long before the limit of 50,000 seeds. Earlier runs needed up to 7,134.

| Patch | Seeds that passed | A script that fails with it |
|---|--:|---|
| `history-claims-uncopied-segments` | 3,709 | `loss_of_any_released_segment_hides_no_other_from_a_replacement` |
| `transfer-discards-acknowledged-entries` | 3,948 | `only_source_of_entries_learns_of_their_commit_from_the_new_primary` |
| `transfer-uses-reports-of-replaced-state` | 3,614 | `new_primary_fetches_entries_whose_only_source_has_missed_their_commit` |
| `confirm-vote-of-earlier-boot` | 3,461 | None of 89 that were tried |
| `count-acknowledgement-of-earlier-view` | 3,634 | None of 80 |
| `time-monotonic-jump-trusted` | 3,604 | None of 44 |

The last three needed only 214, 218 and 677 seeds in the [earlier table](#seeds-until-a-planted-bug-is-caught), and `read-at-commit-number` now needs 3,531 instead of 58.
So the seeds seem to reach those schedules less often than before. The cause was not traced.

## Seeds

Of seeds 0 to 999,999, which take about 30 core-hours, 52 fail at commit `a31b98e`. Of seeds 0 to 39,999, divided among three commits up to `bc29c52c`, one fails.
`journal/failing-seeds.md` has each cause and its script; six causes are open. Every change to the protocol gives them other
schedules, and a few in a million may then reach a limit of [guarantee 6](../docs/guarantees.md#6-damage-is-detected-and-repaired)
that the progress check does not excuse.

The average seed has 25,000 events, 133 committed ops and 5.8 views, and takes about 50 ms of one core on a
saturated machine.

| Final state of seeds 0 to 6,999 | Share |
|---|---|
| Converged | 87.0% |
| Waiting, because too many replicas are empty or rolled back | 7.9% |
| Waiting, because an entry, a chunk or a segment has no intact copy | 5.0% |

## Seeds until a planted bug is caught

| Patch | Bug | Seeds |
|---|---|---|
| `accept-answer-to-earlier-probe` | An answer to an earlier boot's probe counts | 10 |
| `accept-earlier-read-round` | The confirmation of an earlier round of reads counts | 957 |
| `acknowledge-before-sync` | A backup acknowledges entries that it has not synced | 1 |
| `boot-in-view-of-head` | A replica boots in the view of its last entry, not in the stored view | A test |
| `commit-beyond-common-prefix` | Outside a started view, a replica takes a peer's commit number without comparing their logs | 24 |
| `commit-old-view-by-counting` | An entry of an earlier view commits by its number of copies | 1 |
| `confirm-to-any-primary-boot` | A voter confirms to a second boot of the primary | 17 |
| `confirm-vote-of-earlier-boot` | A voter confirms a vote that an earlier boot cast | 214 |
| `count-acknowledgement-of-earlier-view` | A PrepareOk of an earlier view counts in the current one | 218 |
| `count-write-across-truncation` | A write that completes after its truncation counts as synced | 1,285 |
| `empty-replica-votes` | An empty replica votes | 6 |
| `heartbeats-stay-rare-under-loss` | Heartbeats keep their idle interval while they are being lost | 3,693 |
| `keep-nonce` | The nonce stays the same when the set of votes changes | 643 |
| `keep-read-confirmations` | Confirmations of reads outlive their view | 3,542 |
| `never-resign` | A primary without a quorum never resigns | 10 |
| `no-larger-quorum` | Unverified voters do not enlarge the quorum | 1 |
| `overload-admits-without-window` | The primary admits entries however many its links have not drained | 150 |
| `overload-catches-up-from-primary` | A backup that catches up prefers the primary's link | 150 |
| `overload-client-ignores-backlog` | An entry point does not report its backlog, so its clients resend and move | 3,500 |
| `overload-client-resends-queued-request` | A client resends a large request at each timeout | 150 |
| `overload-fence-overtakes-entries` | The fence of a transfer takes another lane than its entries | 800 |
| `overload-fetches-queued-entries` | A backup fetches the entries that a heartbeat shows, although the primary has queued them | 150 |
| `overload-restarts-slow-transfer` | A transfer whose entries are late is given up without a fence | 800 |
| `overload-streams-to-lagging-backup` | The primary queues new entries for a backup however far its link trails | 800 |
| `packed-entries-unverified` | The checksum of the last packed entry is not compared | 1 |
| `poll-before-verification` | A restarted replica serves stale reads and subscribers before it has caught up | 1 |
| `poll-ignores-min-op` | A stale read is answered when its op is committed, although the executor lacks it | 2 |
| `poll-returns-uncommitted-entries` | A subscriber receives cached entries beyond the commit number | 1 |
| `read-at-commit-number` | The read index is the primary's commit number, although a backup may have replied beyond it | 58 |
| `read-index-ignores-silent-replicas` | A replica that has not confirmed a round counts as holding nothing | 1 |
| `read-quorum-too-small` | A round of reads ends with one confirmation too few | 1 |
| `read-without-confirming` | The primary answers reads without confirming its view | 1 |
| `ready-before-applying` | A replica is ready whatever it has applied | 3 |
| `ready-once-caught-up` | A replica that has caught up once stays ready | 20 |
| `ready-with-hung-idle-disk` | An idle disk is not probed | 78 |
| `ready-with-stuck-idle-executor` | An idle executor is not probed | 194 |
| `serving-without-commits` | A primary is serving although its entries do not commit | 20 |
| `recover-to-synced-op` | The primary answers a probe with its synced op instead of its head | 22 |
| `recovery-quorum-too-small` | Recovery ends with one answer too few | 1 |
| `resume-admitted-before-peers-are-heard` | Evidence of the previous epoch survives an admission by replicas that cannot refute it | A test |
| `resume-evidence-never-expires` | Evidence from before the previous epoch counts like that of the previous one | A test |
| `resume-ignores-later-admission` | A replica stays resumed although a peer knows a later boot | A test |
| `resume-ignores-stored-admission` | Evidence counts although a later boot has run on the disk | A test |
| `resume-marker-names-no-peer` | A shutdown marker names no peer, although the total weight is odd | A test |
| `resume-trust-ignores-marker` | A boot with `--trust-disk` ignores the required peer of its shutdown marker | A test |
| `resume-record-drops-required-peer` | A boot from a shutdown marker forgets its required peer | A test |
| `resume-record-not-updated` | The restart record is saved only when its evidence changes | A test |
| `resume-unverified-has-evidence` | An unverified replica leaves evidence for its next boot | A test |
| `resume-with-old-admissions` | A disk matches a restart record although it lacks an admission | A test |
| `resume-with-old-log` | A disk matches a restart record although its log is behind | A test |
| `resume-with-old-view` | A disk matches a restart record although its view is behind | A test |
| `resume-without-previous-quorum` | Evidence of the previous epoch needs no quorum of that epoch | A test |
| `replication-quorum-too-small` | One copy fewer than the replication quorum commits an entry | 1 |
| `select-longest-log` | The new primary selects the longest log instead of the highest viewstamp | 81 |
| `session-idle-time-ends-with-view` | A new primary starts every idle time at zero | 28 |
| `session-ignores-chain` | A dropped reply counts as an execution, whoever sent the request | 177 |
| `session-outlives-next-registration` | A registration does not end the client's previous session | A test |
| `session-takes-reply-of-clone` | A client takes a reply whatever request it names | 25 |
| `session-tick-counts-time-before-request` | The whole tick after a session's last entry counts as idle time | 732 |
| `skip-confirmation` | The new primary counts votes that are not confirmed | 1 |
| `skip-deduplication` | A repeated request enters the log again | 1 |
| `time-advanced-without-quorum` | The primary's steady clock alone advances log time | 2,294 |
| `time-follows-fast-monotonic-clocks` | A quorum of steady clocks advances log time beyond all wall clocks | 1,832 |
| `time-grace-period-lost-in-restore` | A restored checkpoint has no jumps to withhold | 1 |
| `time-ignores-clocks-behind-log` | Wall clocks that are behind the log are left out, and the others count as a majority | 752 |
| `time-jump-adopted-at-once` | A jump of the wall clocks is adopted without the delay | 98 |
| `time-jump-not-marked` | Log time jumps without a `TimeStep` entry | 66 |
| `time-monotonic-jump-trusted` | A jump of the monotonic clock alone moves the steady clock | 677 |
| `time-outage-counts-as-running` | The jump at the start of a view counts toward ages at once | 36 |
| `time-reset-ignored-by-backups` | Backups keep their steady clocks after a reset | 824 |
| `time-reset-keeps-timestamp` | A reset does not set log time back | 10 |
| `time-starts-from-jumped-clocks` | A steady clock starts from wall clocks that have jumped since the boot | 98 |
| `store-trusted-without-marker` | A restore trusts an embedded store that holds another state | test |
| `store-written-before-save` | The changes of a checkpoint enter the embedded store before it is saved | test |
| `timer-counts-jump` | An outage or a jump of the clocks counts toward timers | 24 |
| `timer-fires-unreached` | A `Timer` entry fires a deadline that it has not reached | 4 |
| `writer-not-fenced` | The plain log appends for a writer that another has replaced | test |
| `writer-skips-batch` | The plain log appends a batch whose predecessor was lost | test |
| `treat-corruption-as-torn-write` | Recovery discards the log from the first damaged record on | 23 |
| `truncate-to-commit` | A replica replaces everything after its commit number when it joins a view | 7 |
| `trust-restarted-disk` | Every restarted replica votes as if an operator had vouched for its disk | 60 |
| `unbounded-apply-queue` | The queue of the executor has no bound | 46 |
| `use-own-clock` | Timestamps follow the primary's clock alone | 31 |
| `use-read-across-truncation` | A disk read that was issued before a truncation is used after it | 99 |
| `verify-any-boot-of-voter` | StartView verifies a later boot of a listed voter | 1 |
| `view-change-quorum-too-small` | A view starts with one verified vote too few | 1 |
| `vote-before-sync` | A replica votes before it has synced the view number | 1 |
| `yield-without-a-reason` | The primary hands over every other timeout, although no backup is better | 7 |

In checkpoints and state transfer:

| Patch | Bug | Seeds |
|---|---|---|
| `checkpoint-captured-before-previous-is-finished` | A capture does not wait for the previous checkpoint | 1 |
| `checkpoint-captured-during-collection` | A checkpoint is written while a collection is queued, which then frees its chunks | 1 |
| `checkpoint-chunks-never-freed` | Chunks of earlier checkpoints are never freed | 1 |
| `checkpoint-copy-outvotes-correct-replica` | A restored state counts in the comparison of results, although it may copy a wrong one | 1,812 |
| `checkpoint-divergence-ignored` | An outvoted replica continues | 60 |
| `divergence-verdict-not-stored` | A restart forgets the verdict on the state | A test |
| `divergence-replay-not-checked` | Any replay clears an outvoted replica | A test |
| `divergence-outvoted-source` | A state transfer selects an outvoted peer | A test |
| `divergence-restored-majority-outvotes` | Replicas that restored a checkpoint outvote one that ran through it | A test |
| `divergence-disputed-read-answered` | A disputed replica answers reads | A test |
| `divergence-checkpoint-origin-not-stored` | A checkpoint that is compared after a restart counts as restored last | A test |
| `divergence-restart-loses-defense` | A replica that restarts during a dispute counts as restored last | A test |
| `checkpoint-installed-before-chunks-are-synced` | A transfer ends without syncing the fetched chunks | 63 |
| `checkpoint-saved-before-chunks-are-synced` | The superblock names a checkpoint whose chunks are not synced | 10 |
| `checkpoint-trims-one-op-too-many` | Trimming removes the op after the checkpoint | 1 |
| `checkpoint-without-sessions` | A restore drops the retained replies and sessions of the checkpoint | 1 |
| `transfer-acknowledges-without-checkpoint` | A replica acknowledges the live log before it has saved the checkpoint | 2 |
| `transfer-discards-acknowledged-entries` | A transfer resets a log that extends beyond the checkpoint | 1,303 |
| `transfer-frees-saved-checkpoint` | The collection of a transfer keeps only the checkpoint that is being fetched | 1 |
| `transfer-keeps-divergent-log` | A transfer keeps a log that has another entry at the op of the checkpoint | 5 |
| `transfer-uses-reports-of-replaced-state` | The executor's reports from before a restore count after it | 1,498 |
| `transfer-verifies-without-checkpoint` | A replica becomes verified before it has saved the checkpoint | 1 |
| `history-archive-read-unverified` | Blocks from the archive are not checked | 39 |
| `history-claims-uncopied-segments` | A replica reports the end of its newest segments as the end of its complete prefix | 602 |
| `history-damage-never-repaired` | A damaged segment is forgotten | 127 |
| `history-deletes-one-object-too-many` | A deletion also removes the object of the first remaining segment | 3 |
| `history-evicts-resident-segments` | The budget also applies to the resident segments | 1 |
| `history-evicts-without-verifying` | A replica frees its copy because the primary has once read the object back | 3 |
| `history-files-never-freed` | Evicted and deleted segments keep their files | 3 |
| `history-holdings-of-another-history` | The holdings are kept although the adopted checkpoint does not continue their history | A test |
| `history-insert-reads-released-node` | An insertion descends into a node that may be only in the archive | 81 |
| `history-marker-not-checked-after-upload` | An object counts as archived although its store has lost the marker | A test |
| `history-request-reads-archive` | A read of the resident history falls back to the archive | 1 |
| `history-segment-name-not-synced` | The file of a segment can vanish in a power loss | 1 |
| `history-transfer-skips-unreplicated-segments` | A transfer leaves a segment to the background if any one peer holds it | 60 |
| `history-unreachable-holder-counts-as-loss` | A segment counts as lost as soon as one peer lacks it | A test |
| `history-upload-not-read-back` | An upload counts as verified when it reports success | 3 |

In membership changes:

| Patch | Bug | Seeds |
|---|---|---|
| `continuation-answers-probes` | The primary answers probes before its epoch is confirmed | 1 |
| `continuation-confirmed-before-sync` | A voter confirms an epoch before it has synced it | 1 |
| `continuation-confirmed-by-unverified` | A restarted voter confirms an epoch | 13 |
| `continuation-never-times-out` | A primary waits for the confirmations of its epoch for ever | 1,283 |
| `continuation-quorum-too-small` | A view continues into the next epoch with one confirmation fewer | 1 |
| `continuation-reads-below-previous-commits` | A read index ignores what only the previous voters hold | 255 |
| `continuation-votes-in-started-view` | A replica votes in the view that continues into its epoch | 20 |
| `change-lowers-durability-without-the-option` | An operator's change may lower the copies of a reply without the option | 402 |
| `demotion-leaves-no-tie-breakers` | Demoted voters lose their joint weight | 21 |
| `tie-breaker-acknowledges-alone` | The acknowledgement of one tie-breaker counts for all of them | 37 |
| `tie-breakers-forgotten-by-next-epoch` | The end of an epoch ignores its tie-breakers | 210 |
| `demotion-lowers-durability` | A demotion may lower the copies of a reply | 88 |
| `demotion-needs-more-disks-than-a-commit` | An epoch needs V confirmations | 37 |
| `epoch-accepts-earlier-messages` | Messages of an earlier epoch count in the current one | A test |
| `epoch-activates-version-early` | A voter that is down does not hold a new version back | 187 |
| `epoch-always-needs-previous-voters` | Every view of an epoch needs the previous voters | 26 |
| `epoch-demotes-below-four-voters` | Automatic demotion may leave three voters | 35 |
| `epoch-entered-before-commit` | The primary enters the next epoch when it appends the entry | 1 |
| `epoch-entered-in-same-view` | A backup keeps its view when it enters an epoch | 1 |
| `epoch-never-promotes` | A demoted voter is never promoted | 56 |
| `epoch-not-saved` | A replica enters an epoch without saving its membership | 1 |
| `epoch-promotes-unready-standby` | A standby that has not caught up may be promoted | 1 |
| `epoch-promotes-unsynced-standby` | A verified standby may be promoted, however far its log is behind | 17 |
| `epoch-removes-voter-at-once` | A voter may be removed without becoming a standby first | 1 |
| `epoch-trusts-configuration-file` | An empty replica takes the membership from its configuration | 6 |
| `epoch-trusts-previous-voters` | Unverified previous voters do not enlarge their quorum | 1 |
| `epoch-version-not-restored` | A restored checkpoint forgets the active version | 1 |
| `epoch-without-new-voters` | The first view of an epoch needs only the previous voters | 4 |
| `epoch-without-previous-voters` | The first view of an epoch needs only the new voters | 4 |
| `standby-acknowledges` | A standby acknowledges entries | 1 |
| `standby-answers-probe` | A standby answers recovery probes | 4 |
| `standby-confirms-reads` | A standby confirms rounds of reads | 1 |
