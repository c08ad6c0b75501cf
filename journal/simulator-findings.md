# Bugs that the simulator found

Each but number 19 has a script in `crates/vsrlog-sim/tests/`, in `regressions.rs` or `hazards/`, which fails without
the fix. The seeds are those of the driver at the time, and no longer reproduce the schedules.

## 1. A transient read error stopped the cluster for ever

Seeds 1,197 and 27,736; no progress.

One failed read marked an entry as damaged, and only a copy from a peer could clear the mark. The
entry was in the selected log and had no other copy, so every view change waited for it,
although the disk had long been able to read it again.

Fix: `replica/salvage.rs` reads unrepaired entries again once per timeout, and rewrites them if that
succeeds. Findings 6 and 7 are the same mistake in two other places.

Test: `entries_are_read_again_after_a_transient_error_on_every_replica`.

## 2. An intact copy older than the view history was refused

Seed 4,621; no progress.

The primary had a damaged, committed op 5 from a view that had left its history. The only other
replica held op 5 but had commit number 4. An entry was accepted by its viewstamp or by its sender's
commit number, so the primary refused the copy. The stale replica could not raise its commit number
either, because it needed op 5 from the primary for that.

Options: a longer history only moves the limit. Letting the stale replica verify its suffix against
the next entry fails when the suffix ends in a divergent entry. The choice: the damaged replica reads
the `parent_checksum` of the entry after the damage, and accepts the entry with that checksum from
anyone. That goes backwards at about one op per timeout, and runs only when normal repair is stuck.

Test: `entries_older_than_the_view_history_are_repaired_from_a_stale_replica`.

## 3. Late heartbeats let one wrong clock move the log's time

Seed 2,727; a timestamp 894 s ahead, which every later entry inherits.

The median ignores clocks that are behind the head's timestamp, so that a slow clock cannot hold it
back. A late heartbeat carries an old reading and looked like such a clock. With the peers ignored,
the primary's own wrong clock was the median.

Options: requiring fresh heartbeats would stop the log's time on links whose round trip exceeds
`max_clock_offset_ms`. The choice: a clock is ignored only if it is behind even after adding the
longest time that its heartbeat can have been in transit, which the echo gives. A late reading now
stays in the median, where it can only make a timestamp earlier.

That bound relies on monotonic clocks. A wrong wall clock together with a wrong monotonic clock is two
wrong clocks, so the checker no longer bounds timestamps in such seeds.

Test: `late_heartbeats_do_not_leave_a_wrong_clock_alone`.

## 4. Retries resonated with a loss whose period is the heartbeat interval

Found by two scripts in `tests/hazards/progress.rs`, not by the driver; no progress in 60 s.

The repair timeout had jitter, but every timer expires at a tick, and ticks were exactly 5 ms apart.
A loss during the same three quarters of every 5 ms thus met every `RequestRange` retry and every
`StartView`, which has no jitter of its own. A real machine's timers drift, so this needs a precise
one, but progress should not depend on that.

Fix: each tick comes after 90 to 100% of the heartbeat interval, which moves the phase of all timers
at once and costs 5% more heartbeats. It also ends the lockstep of the simulated replicas, on which the
setup of `late_heartbeats_do_not_leave_a_wrong_clock_alone` had relied: it now waits between its two
restarts.

Tests: `p11_repair_does_not_resonate_with_periodic_loss` and
`p11_control_messages_do_not_resonate_with_periodic_loss`.

## 5. A state transfer never began, because views changed faster than its timeout

Seed 2,645; no progress.

Two of five replicas were empty, and one entry before the checkpoint was damaged on the other three.
The empty ones needed the checkpoint, and fall back to it after waiting 16 timeouts for an entry. A
commit needed four replicas, so every primary resigned after one timeout, and each new view restarted
the wait.

Fix: the waiting time belongs to the op and not to the view. It accumulates only while the op is
needed and a peer is linked, so a replica that returns from a partition still tries the log first.

Test: `state_transfer_begins_although_views_change_faster_than_its_timeout`.

## 6. A transient read error deleted a chunk

Found by reading, while defining what counts as an intact copy. The seeds had excused it: the chunk
was really gone afterwards, so waiting looked correct.

The store freed any chunk that it failed to read. With one replica, or with errors on every holder,
that destroyed the only copy of a checkpoint whose log was already trimmed.

Fix: a chunk with a wrong checksum is still freed, but one with a medium error keeps its blocks and is
only reported as missing. While no peer supplies a chunk, the replica reads it again once per timeout.

Test: `only_copy_of_a_chunk_survives_a_transient_read_error`.

## 7. A transient read error during the boot hid entries until the next boot

Known from finding 1, and excused in the same way: the simulator asked the running storage what it
could read. It now asks a fresh scan of the disk too.

The scan left a gap in the index, so reading again never reached the disk. Options: more attempts at
boot only move the limit, and failing the boot turns permanent damage into a crash loop. The choice
(`rescan.rs`): storage remembers the unreadable blocks and retries one per step of its scrubber. When
one succeeds, it scans the log as of the boot again and rewrites the entries that fill the gaps.

Not covered: a superblock or a page of the chunk index whose every copy fails at boot counts as lost,
and is overwritten.

Test: `only_copy_of_an_entry_survives_a_transient_read_error_during_the_boot`.

## 8. A wrong replica and its copy stopped the correct one

Found by reading, when the checker had to say which replica may stop. The planted bug
`checkpoint-copy-outvotes-correct-replica` is the old behavior.

Of three replicas, B has a wrong state, and C fetches B's checkpoint. From then on B and C agree, and A
stopped with the advice to erase its disk: the only correct one. Ignoring the transferred manifest was
not enough, because C's replies and its next checkpoint repeat B's error.

Options: fetching only a checkpoint that a majority announces would end transfers for a state machine
that serializes a `HashMap`. Storing the origin of a checkpoint in the superblock would keep the vote
of a restarted replica, at the price of a format field. The choice: a restored state counts towards a
majority only after its manifest has equalled those of an independent majority, or of all replicas,
which normally takes one heartbeat. The cost: if a divergence arises while a replica is down, and the
majority depends on that replica, the divergence is reported and nobody stops.

The first version of the fix treated two equal reports without dissent as agreement. Seed 10,551
showed that this hid the third, different report for the same op.

Test: `wrong_replica_and_its_copy_do_not_outvote_the_correct_one`.

## 9. A lost entry before the checkpoint blocked the repair of later ones

Found by reading. Damaged entries that were already applied were repaired lowest first. One before the
checkpoint, which nobody needs, may have no copy left; entries after the checkpoint, which a restart
needs, then stayed damaged until the next checkpoint.

Fix: entries after the checkpoint come first.

Test: `lost_entry_before_the_checkpoint_does_not_delay_the_repair_of_later_ones`.

## 10. Backups with a full log refused the `ViewStart` entry

Found by `p14_view_starts_with_every_log_full` in `tests/hazards/progress.rs`; no read in 60 s.

A backup with a full log takes no entries while its checkpoint is being written, which bounds its log.
That included the `ViewStart` of a new view. With every log full and the checkpoints slow or blocked by
a full disk, a failover thus ended in a view that never committed, and reads stopped as well as requests.

Fix: a backup that holds every committed entry takes the rest of the log up to `ViewStart` regardless
of space, which is at most one pipeline. Exempting everything before `ViewStart` would let a lagging
backup fetch any amount, so a backup that lacks committed entries still waits for its checkpoint.

## 11. A new checkpoint relied on a damaged copy of a chunk that it had just computed

Seed 22,716; no progress.

One chunk was damaged on all five replicas. One of them lost its superblock, applied the log from op 1
and computed that chunk again. The store skipped the write because it listed a chunk of that name, so
the only correct bytes in the cluster were dropped. Garbage is not scrubbed, so the same can happen to
any chunk that returns to a checkpoint.

Fix: `write_chunk` reads an existing copy before it relies on it. A chunk that a snapshot leaves alone
still costs nothing.

Test: `recomputed_checkpoint_replaces_a_damaged_copy_of_its_chunk`.

## 12. A transfer tried only the latest checkpoint

Seed 8,034; no progress.

One chunk of the latest checkpoint was lost on all of its holders. Two replicas still had the previous
checkpoint but had reset their logs, and a third had the log after that checkpoint but no state. Together
they held everything, yet the third pinned the latest checkpoint again after each failure.

Fix: after a failure, the announced checkpoints take turns in descending order until a newer one
appears. A replica still never goes back before a reset of its log.

Test: `transfer_falls_back_to_an_earlier_checkpoint_if_the_latest_has_lost_a_chunk`.

## 13. An abandoned segment counted as its used blocks only

Seed 269,485; the WAL on disk was one block above its bound.

A boot that finds no superblock, or a short last segment, continues the log in a new segment. The
previous one was added to the log's size with the blocks that it had used, although its whole file stays
on disk until it is trimmed. Each such boot could hide up to one segment from `max_log_size` until the
next boot, whose scan counts whole files.

Fix: the writer asks the disk for the size of that file.

Test: `segment_that_ends_at_the_loss_of_the_superblock_counts_towards_the_log_size`.

## 14. The progress checker relied on entries that a replica may trim

Seeds 182,403 and 508,785; no progress. This was an error in the checker.

Some chunks of the only checkpoint were damaged on every healed replica. One replica still retained the
entries before that checkpoint, so the checker expected a lagging replica to compute it again. But the
holder's log reached `max_log_size`, and it trimmed those entries before they were fetched. Guarantee 2
allows that, and afterwards no intact copy existed.

Options: never counting entries before their holder's checkpoint would excuse every failure to use them.
Suspending the trim while a chunk is known to be damaged would have kept the entries in 508,785, but does
not cover latent damage, and leaves a full log full. The choice: at the deadline, the checker repeats its
original decision without the entries that a replica has trimmed up to the checkpoint that it had then.
Only if that changes the result does it compute a new expectation. A reset of a log excuses nothing.

Not done: in both seeds two replicas had the state in memory. A snapshot that rewrites every chunk could
recover such a cluster, but needs a checkpoint without a commit. Guarantee 6 now states the limit.

Test: `expectation_changes_when_the_entries_before_a_damaged_checkpoint_are_trimmed` in
`src/driver/expectation.rs`.

## 15. A reset discarded the entries that could compute a lost chunk

Seeds 182,026, 390,441, 483,521, 580,811 and 626,727; no progress.

A lagging replica pinned a checkpoint and reset its log at once. One chunk of that checkpoint was damaged
on all of its holders, and the discarded entries were the only way to compute it again.

Fix: the reset waits until every chunk is fetched, or until a replication quorum of peers applies an
entry that committed after the pin.

Test: `old_log_recomputes_a_pinned_checkpoint_that_has_lost_a_chunk`.

## 16. A replica held the only copy of an entry and could not match it

Seed 164,343; no progress.

A backup's last entries preceded the view history of its target, so it had matched its log only up to its
commit number. Its peer had trimmed the next op, and the peer's checkpoint had lost a chunk.

Fix: while the extension is stalled, the replica requests a peer's first retained entry if that is at most
one op after its own head. An authentic entry that is in its log or continues it advances `matched_op`.

A log that diverges exactly at that entry is the subject of finding 35.

Test: `unmatched_entries_before_the_view_history_are_matched_by_their_successor`.

## 17. A stale commit number caused a premature reset

Seed 609,206; no progress. It looked like the documented limit of a reset, but the checker was right.

A replica pinned a checkpoint while its only peer was stale, at commit 213. The other peers had applied op
215 before the pin and were blocked by a lost chunk. When it met them, it took op 215 for an entry that
had committed after the pin, and reset the log with which it could have computed the chunk.

Fix: the threshold includes the first commit number that each peer announces after the pin.

Test: `entries_committed_before_the_pin_do_not_cause_a_reset`.

## 18. A later boot reported repaired entries as damaged

Seed 708,135; no progress. No read had failed.

After a missing record, the scan keeps a repair only if a commit or the view history proves its entries.
These were repaired before they were known to be committed, and their view later left the history. The
scan dropped the only copy, although it was intact.

Fix (`scan.rs`): the head that the repair record states is proof too. Up to the last op of its view in the
final log, the two logs are equal.

Test: `s5_repair_survives_the_removal_of_its_view_from_the_history` in `vsrlog-storage`.

## 19. A late collection reported damage to a superseded checkpoint

Seed 92,105; no convergence.

A collection that began during a state transfer found the old checkpoint's manifest damaged, and reported that after
the new checkpoint had been adopted. The replica served correctly, but asked its peers for that chunk until the next
checkpoint, and they had freed it. Such a report now counts only while the same checkpoint is the saved one.

Test: `late_collection_does_not_report_damage_of_a_superseded_checkpoint`.

## 20. A confirmation for an earlier boot lowered a read index

Seeds 2,489, 3,615, 4,279, 4,768 and 5,221; a stale read. The change that caused it had not been merged.

To let reads pass a request that cannot commit, the primary keeps each backup's latest confirmation, with its
round number and the op that the backup holds. The argument was that round numbers never repeat within a boot, and
that a view has one boot of its primary. But a restarted primary is still in its stored view, where it accepted
late confirmations of its previous boot. Their high round numbers then counted for the first rounds of its next view.

Fix: the confirmations are dropped with the reads when a view ends.

Test: `read_confirmation_for_an_earlier_boot_does_not_lower_a_read_index`.

## 21. The log of a standby counted as a vote for the start of its epoch

Seed 11,750; no progress, and a rising view number.

Only a standby held an entry of the new epoch. A candidate counts the votes within reach from heartbeats, and took
that head as proof that the previous voters were no longer needed. The standby casts no vote, so each view that the
candidate proposed timed out. The cluster had to wait in any case, and the progress checker made the same mistake.

Fix: both count only the voters and the previous voters.

Test: `log_of_a_standby_does_not_make_voters_propose_views_that_cannot_start`.

## 22. Standbys that were down hid a divergence

Seed 52,906. Two voters gave different replies and served clients. Their two standbys were down, and results were
compared only once a majority of all members had reported them.

Fix: reports from a view-change quorum of the voters suffice to report a divergence. Stopping a replica still takes a
majority of the members.

Test: `voters_report_a_divergence_although_most_members_are_down`.

## 23. The bound on views under loss ignored handovers

Seeds 35,105 and 60,728. This was an error in a new check, which allowed two views in 20 timeouts of 30% loss. With
`handover_interval_ms` as short as one timeout, primaries still yielded for their distance and for earlier faults, and
one of those view changes timed out. Each offered handover now allows two more views. The planted bug
`heartbeats-stay-rare-under-loss` shows that the check can still fail.

## 24. A late heartbeat of an earlier boot made the primary resign

23 of the seeds 0 to 999,999 at commit 4f2000b, among them 124,754, 160,373 and 975,854; three or four views during
the loss of messages.

The first guess was false suspicions or handovers. There were none: the views followed offers to resign, and before all 88
of those the primary's last heartbeat from some peer was of an earlier boot, delayed since the phase with faults.
Heartbeats were ordered only within a boot, so it replaced the current one. It described a replica that was unverified or
heard nobody, and an idle primary then counted too few supporters. Loss only delayed the correction.

Fix (`peers.rs`): while a boot is heard, another boot replaces it only with an echo that is no earlier than the last
arrival. A lower view does not identify a late heartbeat, because two boots can share a view. A list of replaced boots
would miss a boot that was never heard. The check is unchanged.

With the fix enabled only from the start of the loss, so that each seed reaches the same state, none of the 23 starts a view in
the period that had failed. The planted bug `heartbeats-stay-rare-under-loss` is still found, by seed 176.

Cost: a peer that restarts within one timeout counts only once it has received a heartbeat. After an instant restart of
the primary, the next view starts in 12 to 27 ms instead of 7 to 11 ms (20 simulated runs each). The timeout after a crash is the same.

Tests: `late_heartbeat_of_an_earlier_boot_does_not_make_the_primary_resign` and
`restart_of_the_primary_is_detected_before_the_timeout`.

## 25. A wrong state and its copy outvoted a member that was added later

Seed 680,175; a correct replica stopped.

A, whose replies were wrong, became the only member. C was added and restored A's checkpoint, which then equalled those
of all members, so C counted as independent. B was added again with its old disk, computed the correct state, and was
outvoted. The agreement of all members says nothing about a replica that was not one of them.

Fix: the addition of a member, or a skipped epoch, discards the confirmation of a restored state and all reports. The
three then report a divergence. The same happened to a member that took part in the agreement and whose disk was then
rolled back to before the error. So heartbeats now carry the op of the agreement of all members on which a confirmation
rests, and it does not count against a replica whose state starts before that op. One case is left: that replica
reports the divergence, takes a checkpoint after the op and restarts. It then stopped, because no disk recorded where a
state came from. The superblock now does; see `data-directory-identity.md`.

Tests: `copies_that_agreed_before_a_member_was_added_do_not_outvote_it` and
`copies_that_agreed_with_a_member_do_not_outvote_its_old_disk`.

## 26. Sessions expired before their registration committed

Seed 181,332; no progress under 30% loss, with a replication quorum of all eight replicas and a session timeout of three
suspicion timeouts.

Commits took longer than the session timeout. The primary expired each session while its `Register` entry was
uncommitted, and the client registered again. Those entries were lost in turn, and kept the commits slow.

Fix: a session is not idle while its last entry is not applied. The seed passes if the fix is enabled only in its last
view, which leaves the earlier events unchanged.

Not changed: a lost `RequestRange`, or a lost answer to it, costs a whole transfer timeout, which doubles up to 16
suspicion timeouts. At 30% loss half of the attempts fail, so commits are slow when they need every replica.

Test: `session_does_not_expire_while_its_entry_waits_for_a_commit`.

## 27. A damaged repair hid the intact original

Seed 855,226; no progress until a restart.

After a transient read error, the scrubber wrote the only copy of an entry again. A misdirected write then destroyed the
new record. The index knew only that one, although a scan would have found the original. The first guess was that the
repair itself had been misdirected; reading each repair back did not help, and was dropped.

Fix (`index.rs`, `scrubber.rs`): the index keeps replaced extents until their ops are trimmed. When the scrubber finds an
entry damaged, it has an intact earlier copy written again.

Test: `earlier_copy_replaces_a_damaged_repair`.

## 28. The progress check queued more requests than its deadline allowed

Seeds 209,956, 345,413 and 527,838. This was an error in the check: the cluster committed requests throughout.

A replica was down while it was removed and added again. At each boot, a peer that was still in the epoch between told it
of its removal, and it stopped, as documented. The check restarted it at once and submitted one more request each time,
up to 337,000 in under a second. It then required an answer to the last one within 1,000 timeouts.

A delay of one timeout before each restart fixed these seeds. But in another, the replica applied its removal from
its own log before any peer answered, and the check restarted it without end.

Fix: if the replica stops that way after the check has started it, the check erases it, as `docs/membership.md` tells an
operator to do with a removed replica. The conditions and the deadline are unchanged. The product was changed
later, and the check no longer erases it; see [continued-views.md](continued-views.md#smaller-decisions).

## 29. The only holder of an entry did not know of its commit

Seed 906,906 at commit `5741971`; no progress. The first reading, from the final state, was that a transfer had to be
abandoned for the log. The trace shows otherwise: the log is fetched beside a transfer, but the new primary never sent a
`RequestRange`.

It needed op 20, which preceded the view history of the selected log, and the checkpoint at that op had lost a chunk
everywhere. One replica held the entry, with commit number 19. Such an entry is accepted only from a sender that knows of
its commit, and a replica advanced its commit number only within a started view.

Options: the primary could authenticate the entry backwards from the checkpoint's head, as `salvage.rs` does, at one op
per timeout. The choice: a replica without a target log commits what it shares with a peer's committed log or checkpoint.
Both follow from one viewstamp in a heartbeat.

Not covered: a holder that is linked only to the new primary.

Test: `new_primary_fetches_entries_whose_only_source_has_missed_their_commit`.

## 30. Chunks were damaged while their save was stalled

Seed 582,300 at commit `5741971`; no progress. The first reading was that a blocked primary should trigger a new
checkpoint. That would not have helped: a new checkpoint keeps the unchanged chunks, and one of those was lost too.

One replica had written its chunks, and its superblock write then waited 1.2 s behind a stalled log. Meanwhile three chunks
were damaged on every replica. It alone could still compute them, but it saved the checkpoint unchecked, and with that
gave up its previous one.

| Option | Why not |
|---|---|
| Let the checker count a pending save as saved | The data existed, and the replica discarded it |
| Replay the log from op 1 | Needs a state machine in its initial state, and helps only before the first trim |
| Read every checkpoint back after its save | Doubles the I/O of every checkpoint |

The choice: the checkpointer keeps the snapshot until the save has ended. If that took four suspicion timeouts, it writes
the snapshot again, which replaces each damaged chunk (finding 11). A normal checkpoint costs one more message to that
thread and back.

The first version ignored every error of that second write, including a failed sync, which must stop the replica.

Not covered: damage to every copy during a shorter save, or to a chunk that the snapshot does not write.

Tests: `chunks_that_are_damaged_during_a_stalled_save_are_written_again` and
`failed_sync_during_the_rewrite_of_a_checkpoint_stops_the_replica`.

## 31. The progress checker forgot a trim when a later one followed

Seed 766,211 at commit `0a24cf5`, the only failure among seeds 0 to 999,999; no progress. This was an error in the checker.

A chunk of the checkpoint at op 34 had latent damage on all four holders, and every later checkpoint kept it. One replica
retained ops 27 to 34, from which three lagging ones could have computed it. That replica trimmed them before a view
started, which is the limit of finding 14. But it also trimmed up to op 37, after its next checkpoint. The checker applied
the rule of finding 14 only if the log still began at or before op 34, which was its test for "no reset".

No replica knew of the damage at that time. Avoiding the loss would take a read of every kept chunk before each trim, or a
log that is retained for lagging peers without a bound.

Fix: the checker looks for a reset directly. As before, it discounts only entries up to the checkpoint that the replica had
when progress was expected, and none of a replica that has reset its log.

Test: `trimming_beyond_the_damaged_checkpoint_counts_for_the_entries_before_it` in `src/driver/expectation.rs`.

## 32. A replica reset its log while a peer was extending it

Seed 748,300 at commit `d9d4868`; no progress. At `6d25ebd`, seeds 0 to 999,999 had all passed.

An empty replica pinned a checkpoint, and then met a peer that retained the log from op 1. It had fetched 13 of the 23
missing entries when R peers applied a new one, and it reset its log. A chunk of that checkpoint was damaged on every
holder, and no other replica could compute it.

| Option | Why not |
|---|---|
| Reset only with every chunk | Under load the peers trim the live log meanwhile, and the transfer repeats |
| Keep the old log beside the new one | Two logs; see [state-transfer.md](state-transfer.md) |
| Announce damaged checkpoints in heartbeats | The damage was latent at the reset |

The choice: the early reset also needs a stalled extension, and no refusal of a chunk since the last one arrived. A replica
that is behind every peer's log meets both at once, so its transfer is unchanged.

Not covered: damage that no request has met yet, together with entries whose holder is unreachable at the reset.

Tests: `log_is_not_reset_while_a_peer_extends_it` and `log_is_not_reset_for_a_checkpoint_whose_chunk_is_refused`.

## 33. A session outlived the rejection that ended it

Seeds 907,071 at commit `d9d4868` and 46,590 at `355c0ef`; a request executed after a later one of the same client.

The primary rejected a request because of an `Expire` entry that had not committed, and a view change dropped that
entry. The client had reported an unknown outcome and registered again. A copy of the old request, delayed by over 2 s, then
executed in the old session.

Guarantee 3 orders requests per session and allows this; the checker orders them per client. Relaxing the checker was the
other option, but the stricter rule is the useful one, and costs only a retry.

Fix: the primary ignores the requests of a session whose `Expire` entry has not committed.

Test: `c04_request_is_not_rejected_for_an_expiry_that_a_view_change_drops`.

## 34. A collection freed the last copy of a peer's chunk

Seeds 311,674 at commit `d9d4868` and 385,374 at `355c0ef`; no progress. The first reading, from the final state, blamed the
resets as in finding 32. The trace shows that no log could have computed the chunk.

The chunk was in a lagging replica's old checkpoint and, with the same content, in the primary's latest one, where it was
damaged. The replica installed a checkpoint between the two, and freed the chunk. The primary's heartbeats were a lease on
its checkpoint, but a lease protects nothing on a replica that lacks the manifest.

Retaining the replaced checkpoint until the replica has caught up would add one checkpoint to the peak of its disk use. The
choice: only the collection is deferred, while a peer announces a checkpoint beyond the local log. The next transfer then
collects with that manifest. A due capture, a full log or the end of one lease ends the deferral.

That fixed 385,374 only. In 311,674 the whole transfer ended 12 ms after the boot, before the primary's first heartbeat. So
a backup that is not verified defers too.

Not covered: a replica that replays the log through another checkpoint frees the chunks of the one before.

Test: `replaced_checkpoint_supplies_a_chunk_that_a_later_one_has_lost`.

## 35. A log diverged directly after the only copy of an entry

Seed 404,741 at commit `355c0ef`; no progress. This is the case that finding 16 had left.

A replica had commit number 1, the only copy of op 2, and an op 3 that a later view had replaced. Its peers' logs began at
op 3, and their checkpoint had lost a chunk. Neither a viewstamp nor its head could show that op 2 was committed.

Fix: it reads its entry before the divergent one, and compares the checksum with the peer's `parent_checksum`.

Test: `unmatched_entries_are_matched_although_the_log_diverges_at_their_successor`.

Every change gives the seeds other schedules, so a seed that passes afterwards shows little. The four seeds without progress
in findings 32, 34 and 35 were run on their own commits with the fixes enabled only once the faults had stopped, and passed.
Seeds 0 to 999,999 then all passed at `1f47759` and at `5a50bbd`, with unchanged checkers.

## Two wrong checks in the million seeds at `c669478`

**Seed 223,673; a view of epoch 1 started after epoch 2.** Both of two voters got an old copy of their disk, and one then booted with
`--trust-disk`. That copy lacked only the synced membership of epoch 2. The checker compared the view, the checkpoint and the log, so it did
not count a rollback, and allowed a boot that no guarantee covers. It now compares the epoch too. A lost epoch without an injected fault still fails the run.

Test: `loss_of_only_a_synced_membership_counts_as_a_rollback`.

**Seed 299,369; no progress with one replica down and two hanging disks.** The primary offered a handover to a cluster of six healthy replicas.
The check began 11 ms later, and the successor accepted after another 8 ms, before any disk could look slow. A view change needs four disks. The check excused only
offers after its start, and now also one that is completed after it. No protocol can know that a disk is about to hang.

Test: `only_a_handover_of_the_primary_excuses_a_view_change`.

## A transfer between diverged states

Seed 959394 never answered again. Two replicas had diverged without a majority, and both had a damaged copy of their own variant
of one segment. Only the variant of the former primary was in the archive. That replica's repair and its state transfer both begin
after 16 suspicion timeouts, so it repaired its state and then replaced it with the other's, whose segment was lost. A transfer
exempts the numbers of the replica's own segments from the fetch, and so did not notice.

| Option | Verdict |
|---|---|
| Cancel a transfer when the damage is repaired | A slow archive still loses the race. |
| Fetch the differing segments before the installation | They overwrite the replica's own files, which have the same numbers. |
| **Take no checkpoint at the saved op from a peer that lacks a segment** | Chosen. Such a checkpoint exists only after a divergence, so no other transfer changes. |

A peer whose checkpoint is newer, or that has not found its damage yet, is still trusted.
