# Checking a replay

[Result digests](result-digests.md) have replaced this design.

## The problem

A restart applies the requests after the checkpoint again. With other logic, that rewrote a balance of 100 to 93 on every replica
([protocol-5](bugs/protocol-5-changed-logic-rewrites-state.md)). Three facts constrain a fix. The replies may be empty. A state can be
read only through `capture`, which every replica must call at the same op. And a compatible release may encode equal results as other bytes.

## Options

| Option | Result |
|---|---|
| A stored checksum of the replies | Kept, but it misses empty replies. It costs one or two writes of the superblock per second under load, at random times. |
| That checksum in the log | Not built. One wrong primary would stop every later replay, and so would a new encoding on a lagging replica. |
| A digest of the state without a checkpoint | Not built. It costs the same encoding, and an incremental `capture` cannot be called outside the agreed ops. |
| A checkpoint at every shutdown | Only up to 8 MiB. Under load, requests follow it anyway, so a large one would only double the checkpoints of a rolling restart. |
| A checkpoint at the shutdown that ends the quorum | Kept for any size, with admission paused, for at most 8 s. |
| Comparing a checkpoint with running peers | Kept. It precedes the save, because the previous binary would otherwise restore the wrong state. It costs at most one checkpoint per restart, for which the replica is not ready. |
| Stopping at every difference | Rejected: a lagging replica of a compatible release differs from the checkpoint that its peers restored. It fetches that one. |
| Fetching at every difference | Rejected: it would copy the state of a single wrong peer, and hide the changed logic. |

Idle checkpoints are spaced by the size of the last one, at 64 KiB/s, and not by its duration, which is noisy and unknown after a start.
A state of 100 MiB is thus rewritten at most every 27 minutes. Each checkpoint of a history leaves a segment, so that counts as 16 MiB, or 256 s.
The plain log is exempt, because the log's format selects its logic.

A plain limit of 100,000 ops would give 150,000 single transfers per second a checkpoint every 0.7 s. The count therefore applies only a
minute after the previous checkpoint, which that load never reaches.

A rolling upgrade of three replicas with 10 million accounts, under 150,000 transfers/s, took 13.6 s with a longest gap of 51 ms and no failed request.
That is one run of a development build on a saturated machine, without a baseline.

## A new cluster

After `restore` or `force-new-cluster` no peer has the earlier state, and a stored checksum covers only replies, and only up to its op.

| Option | Result |
|---|---|
| `backup create` requests a checkpoint and ends at it | Not built. It costs every replica a checkpoint per backup, and helps neither `--to-op`, `--offline` nor `force-new-cluster`. |
| A second executor in `restore`, which replays to the next evidence | Not built. It needs the state machine and space for checkpoints, and the last ops of a log have no later evidence. |
| Consent for every replay | Rejected: a restore with an unchanged binary could not run unattended. |
| Consent for another executable | Kept. The superblock records the executable's checksum once its replay is accepted, and the catalog keeps it with a range of ops. A mere rebuild needs consent too. |
| `accepted_replay_op` as that consent | Rejected: it would also turn off the comparison of the replies. |
| The same consent after every crash | Rejected at first, and [adopted later](#a-changed-executable-after-a-crash): it would stop each compatible upgrade after a kill, including the fix for the crash, until an operator edits every configuration. The operator would have no more evidence than the replica. |

The replica checks, and not the command, because the generic `vsrlog` restores any state machine. Data of earlier releases gets only a warning,
because no executable could satisfy the check.

## A changed executable after a crash

The consent above is now [required after a crash](bugs/caveats-3-changed-binary-after-crash.md) too. The difficulty is to refuse no ordinary upgrade.
The rejected options were examined by reasoning.

| Option | Result |
|---|---|
| Refuse at the start, as after a restore | It refuses a rolling upgrade, whose peers can confirm the replay. |
| Refuse wherever the replay was accepted unconfirmed | It refuses a rolling upgrade whose peers are slow for 400 ms. The replica now waits while any peer has finished its own check. |
| Refuse whenever requests follow the checkpoint | The last replicas of an orderly shutdown can append requests that they cannot commit. Each replica therefore reports whether its log had any at the boot, and fewer than a replication quorum prove that none was executed. |
| Record the orderly shutdown in the superblock | Release 0.2.0 has written no such record, and a replica that stopped early knows nothing of later requests. |
| Let every unchanged replica accept its replay | One that was upgraded first, and then was down, would confirm requests that the old binary executed. Beside a changed voter, more than half of all voters must be unchanged. Counting only the heard replicas let two of five decide, and let one standby block a sole voter. |
| Let an unchanged voter accept the requests that its own log held at the boot | It would start a cluster with one unchanged, one changed and one absent voter. But if the absent one is changed too, the logic of the one upgraded replica replaces what the other two confirmed. The running two cannot distinguish these cases. |
| Consent only up to the op in the error | Clients' requests commit during a refused start, so each start would name a higher op. The consent covers the whole replay from a checkpoint before that op. |
| No exception for the ledger | Its upgrade after a crash would need the old release first, although tests replay the logs of every release. |

## One invariant

The fixes above were patched case by case. They kept their knowledge in memory, took a silent voter for an unchanged one, and ended one wait after 10 s.
Testers found a loss, a wrong answer and four hangs in them. One rule has replaced those cases:

**A replica answers from a state, saves it or lets it replace another only with evidence from the disks of a quorum, or with the operator's consent.
A silent or erased peer is no evidence, and a timeout ends only the wait for a comparison.**

| Part of the state | Evidence |
|---|---|
| The stored checkpoint | A quorum has a checkpoint there or later, and the digests are compared. Or a replica has stored that a quorum had it, and the heard directories do not refute that. |
| The requests after it | A peer has an equal later checkpoint. Or the executable is unchanged, and so are those of most voters, or of all that have a record while it [has not heard of another](bugs/erased-disks-hide-previous-executable.md). Or the replica has stored that most voters ran its executable while its log received those requests. Or a peer that answers had such evidence. Or too few logs held them for a commit. |

The confirmed op, the op of the majority and the executable use fields of the verdict's record that are zero without a verdict, so neither the format nor the wire version changes.

| Option | Result |
|---|---|
| Store which peers were changed | Not built. The first start may end before it hears them. |
| A flag for the majority's executable, without an op | Rejected: the others can roll back while this replica is down, and its next start fetches their requests into its log. |
| Trust every checkpoint of 0.2.0, which recorded no confirmation | Rejected: a wrong one would spread if a member is late. One equal peer confirms it, and the ledger's needs none. |
| Take the shutdown marker of 0.2.0 as its confirmation | Failed: replicas that stop together write no marker. |
| Wait for the confirmation only from linked peers at a shutdown | Failed in 3 of 24 shutdowns at a load average of 300, probably because a paused peer was unlinked. A peer now counts for a second. |
| Let an erased replica save nothing before a peer answers | Failed in seed 2420: the owner of an unconfirmed checkpoint waited for the erased ones. They may now save on their way to it. |

Four exceptions remain, because the alternative stops a correct cluster:

- If all peers that could confirm a checkpoint have full disks, its owner answers with verified logic or the consent. Nothing else could receive the deletion that frees them.
- A checkpoint of 0.2.0 is [presumed to be confirmed](bugs/break2-replay-3-upgrade-hangs-beside-replaced-disk.md) if the only peers that could have compared it are erased.
- A replica whose log cannot reach any checkpoint fetches an unconfirmed one [if no running peer has another](bugs/lagging-replica-copies-minority-checkpoint.md), and its copy then counts toward the quorum.
- The [output check](bugs/caveats-2-restored-replica-pays-twice.md) releases a reply after 400 ms. Its reference can be a single replica, whose failure the cluster must survive.

## What failed

- The first draft accepted a replay as soon as no peer had run longer. A lagging replica then answered before it reached its peers' checkpoint.
- 48 more bytes in each heartbeat filled a simulated link of 250 KB/s. Heartbeats now omit their zero words.
- A requested checkpoint was skipped directly after an idle one, so a caller that waited for a new one hung. It is now always taken.
- With checkpoints of small states, two of three replicas would agree on the order of a small `HashMap` by chance. Format 6 sorts it.
- The fetch of a peer's checkpoint first waited 30 s for the replay to save its own, which it never does.
- Two tests restarted with a state machine that gave other replies, and were refused.

## What remains

Guarantee 13 states the window. A release that changes its own encoding of replies is refused after a kill, because bytes cannot show that
the results are equal; typed values are [compared by digest](comparing-two-releases.md). A correct replica stops if its only running peer has a wrong state that nobody has noticed.
