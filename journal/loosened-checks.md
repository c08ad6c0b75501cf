# Review of loosened checks

An independent reviewer (a model) examined each check that was loosened after a failure. "Justified" means that the old check
demanded something that nothing promises. All runs were on 32 cores with a load average of 200 to 570, so none measures speed.

## Recent changes to fault tests

| Change | Verdict |
|---|---|
| `be4a58a`: the harness creates the marker of a deleted archive | Justified: it is the documented step, and the export is still compared. It also marked an archive of `--archive`, which is not deleted, and could hide a restore that fails to mark one. It no longer does. |
| `ec189d4`: the tests of the rollback tolerance wait for lost links | Justified, but it removed the case in which the primary accepts the change. `rollback_tolerance_that_two_hung_disks_do_not_store_is_not_reported_as_raised` has that case. |
| Every scenario had an `initial_request_count` of 1,024 | Restored to the default. Only a scenario with `kill_with_backlog` has 1,024, because that fault withholds the replies by which the window grows. |
| The ledger's fixture moved from format 2 to 4 | Restored. `other_tests_pass_in_the_second_format` repeats the tests in format 2, except for the simulator and `space::`, which tests format 4. |

## Earlier changes

| Id | Change | Verdict |
|---|---|---|
| J44 | The planted bug `history-unreachable-holder-counts-as-loss` was deleted | Restored. It survived all 38 scripts with `history` in their name. `segment_that_two_sources_lack_is_not_lost_while_the_others_do_not_answer` catches it. |
| J44 | So was `epoch-accepts-earlier-messages`, in `ca8eaca`, without a reason | Restored, with `message_of_an_earlier_epoch_does_not_change_the_view`. |
| J45 | A test that hung turns demotion off | Justified: it expects the quorums of six voters. `cluster_with_a_rollback_tolerance_of_two_restarts_after_a_staggered_shutdown` covers demotion, with 25 intervals. The original hang remains unobserved. |
| J46 | Idling starts after 1 s, because four scripts failed | No check changed. All 372 hazard scripts pass today if idling starts one idle interval after the last news, like the first version, so the cause remains unknown. With idling right after the last action, the four pass and three others fail: two time out in their setup, and one sees no `ApplyStalled` in time. None reports a violation of safety. |
| J47 | Damage was repeated after 15 s | Tightened, because that could hide an accepted message. It is repeated only if the relay saw the damaged connection close. No run of the review took that path. |
| J48 | Commits through a demotion excuse changed voters and an earlier handover | Justified. The check selects its intact quorum from the configured voters, and a handover needs more disks than a commit. A unit test shows that no other view change is excused. |
| J49 | Progress is not required once the last copy is evicted or trimmed | Justified for progress, which is impossible then. Not changed: the expectation is derived from the replicas' disks, so only the safety checkers and scripts can catch a bug that destroys a copy. |
| J50 | A lost synced membership counts as a rollback | Justified. Both of two disks were old copies, and one had `--trust-disk`. Without an injected fault, a lost epoch still fails the run. |
| J51 | Each handover allows two more views under loss | Justified. At most two handovers count, and the planted bug `heartbeats-stay-rare-under-loss` tests the bound. |
| J52 | The model of real replicas misses a boot in the head's view | That is now the planted bug `boot-in-view-of-head`, which a script catches. |
| J52 | It merges states that differ only in timing | Justified for the four bounds of `real_replicas_are_safe`. A temporary check repeated each transition from up to four merged variants of its node. All 157,566 repetitions gave the same node and messages. |
| J52 | It drops forwarded submissions | Not changed: each copy would be a new state, and a request can still enter at any primary. The model therefore says nothing about forwarding, which only the simulator tests. |
| J52 | Random walks miss three removed rules | Justified. They are `one-boot`, `recovery-quorum` and `commit-in-own-view`, at six replicas. 20,000 walks find each at three replicas, and `removing_any_rule_violates_a_property` requires an exhaustive search to find each. |
| J53 | Two planted bugs were left to scripts | Restored as `history-holdings-of-another-history` and `session-outlives-next-registration`. Each script fails with its bug. |
| J54 | Either refusal of a trim passed | Tightened: the order of the two ops selects the expected message. |
| J54 | Jumbo frames are asserted at ten times the rate | Justified: the limit is unchanged, and the first large message of a path precedes its probe. |
| J54 | The restart test waits for transfers | Justified: it inspects a log that a transfer empties. |
| J54 | Size bounds exempt one control entry; unreadable blocks of a freed segment are ignored | Justified: one entry cannot be split, and an unreadable block is no copy. |
| J55 | The short audit had five times the heartbeat and suspicion times | Restored. 25 of 25 runs with the default times passed, 12 of them on two shared cores. The earlier failures resemble the expected failure `idle_cluster_commits_over_slow_links_with_deep_queues`, and predate the emulator's 12 threads. |
| J55 | Its demotion waits for five replicas | Justified: overlapping faults need never leave all six up. |
| J56 | A stricter check of the superblock was withdrawn | Justified: recovery writes the state that it rejected. |
| J56 | No misdirected write during `open` | Added `misdirected_writes_of_open_never_yield_a_wrong_entry_or_a_failed_open`. It found nothing. |
| J57 | A missing sync would pass the audits | `files_are_written_through_descriptors_with_o_dsync` checks the flag. A drive's cache, a suspended machine, the old kernel's `EINVAL` and the resend rule on real links remain untested here. |

The planted bugs were checked in one build with a switch for each, not with `run.sh`.

## Scenarios

**`backlog_view_change` reported a gap of 10 ms beside a p99 of 200 ms.** Any reply ended a gap, and entry points answer the backlog without a primary, so those
replies can hide the whole failover. That is inferred from the protocol, and the 10 ms were not reproduced. The gap now also runs from the kill to the first reply with an
op after the backlog, so it includes the backlog's commit. Test: `replies_to_the_backlog_do_not_end_the_gap_of_a_failover`.

**`far_behind` has no checkpoint during its transfer.** In `one_transfer_suffices_while_checkpoints_replace_every_chunk`, the test releases the receiver's writes step by
step, while the peers replace every chunk and trim their logs four times. It fails if the peers do not retain the pinned chunks.

**`restart_during_zone_loss`** is the expected failure `replies_resume_after_a_restart_of_the_primary_during_the_loss_of_a_zone`.

**`zone_after_zone` misses its gap** if the returned zone has not yet synced the log that it missed. Two voters remain, so a commit needs both demoted ones. One run at
50,000 transfers/s had a gap of 2,123 ms:

| Seconds after the second kill, about | Event |
|--:|---|
| -5.7 | Replicas 2 and 3 start, 2,500 ops behind |
| 0.1 | All four enter view 8 |
| 0.2 | View 8 starts |
| 1.5 | Replica 3 has the log, and is verified |
| 2.2 | Replica 2 too. Replies resume, and both are promoted |

So the view change is not the cause, and a shorter gap needs a faster repair or fewer copies. With the second kill 19 s later, after the catch-up, the gap was 114 ms.
The run with 281 ms left no logs, so its cause is inferred.

## Tests that failed now and then

**`planted_gap_is_found_and_its_logs_outlive_a_run_that_passes`** stopped the writers for a fixed 3 s, but a gap counts only while status samples show a quorum. With three runs on one busy
core, none did, and 8 of 8 runs failed. The fault now lasts until the checker has seen 2 s of it; 3 of 3 such runs and 11 others passed. An excerpt
could also lack its last lines if the sizes of the logs were sampled late.

**`member_with_a_full_disk_is_replaced`** failed in 19 of 30 runs, twelve at a time on one busy core. One exceeded the 120 s of its setup, and 18 met [a bug of `member replace`](bugs/replace-1-timeout-during-history-copy.md).
No output of its first failure was kept. The test is unchanged. With the fix, 11 of 12 such runs passed, in 7 minutes each. In the other, the standby was not ready at the
instant of a timeout, and that refusal does not restart it.

**`cluster_resumes_by_itself_when_another_program_frees_the_space`** took any refusal of 3 s as final. But a checkpoint frees the log, and a replica is full and has
space again several times before it stays full. With ten runs on one busy core, checkpoints took longer than that, and 7 of 65 runs failed. The test now appends until
the replica is full with a checkpoint of its head, both before and after the `status` command whose error it checks. 130 of 130 such runs passed.

**`damaged_object_is_replaced_before_the_last_local_copy_is_freed`** assumed that 4 MiB of requests make at least three segments, and damaged the first three objects.
But a primary postpones a checkpoint while it saves the previous one. With two segments, the third object was the archive's marker, whose content no replica reads or repairs.
The test failed once in CI. With each sync of a history file delayed by 400 ms, it failed in 3 of 3 runs on both stores, and only the marker differed.
It now waits for a checkpoint after each MiB, and for three segments in the archive. The comparison is the same. `damage_to_the_only_copy_is_reported_and_never_read` and
`backup_has_the_archived_history_and_neither_cluster_can_harm_the_other` also select objects by index, and now create those segments in the same way.
The three pass with the delayed syncs. The first fails on both stores if replicas free segment 2 without reading its object.

**Two tests of `pending_import::`** failed once at a load average of 490, because a write exceeded the 4 s after which the command must give up a damaged entry.
They now repeat the command after exactly that error, and expect the same results. A reviewer (a model) showed that this also matched a later step of a deletion, which is now excluded.

## Regression tests of the clients

Each of these failed with its fix reverted.

| Reverted | Test |
|---|---|
| consumers-4 | `isolated_replica_does_not_report_an_idle_log` |
| polls-2 | `subscription_times_out_at_a_replica_that_lacks_a_committed_op` |
| polls-1, in the core | `stale_reads_take_capacity_and_subscriptions_do_not` |
| polls-1 or polls-3, in the poller | `idle_subscriptions_beyond_the_limit_fail_and_delay_no_producer`, which is new |
| The poller's check of `OpNotReached` against the commits that it has seen | `op_not_reached_is_no_idle_log_if_the_client_has_seen_the_commit`, which is new |

## The conformance check

`check_conformance` failed every call that succeeded after an error of the store. It now accepts one that has read a part of each range of the failed read again.
The fix of [refusals-4](bugs/refusals-4-cache-load-needs-lost-block.md) needs that, because an error that is passed on blocks the executor until the block is repaired.
A reviewer (a model) who did not write the change judged it justified: a call that ignores the error still fails, and one that rereads too little gives another state, which the check compares.

## Weaker checks of 0.2.0

Testers and a reviewer (models) who did not write these changes judged them, by reading unless a row gives a result. None of these is repaired.

| Check | What it no longer covers |
|---|---|
| The simulator's `overload.rs` | It budgets 1,008 bytes per heartbeat, which measured 430 to 478. With the measured size, `primary_queues_no_burst_beside_other_entry_points` fails. |
| The simulator's `bandwidth.rs` (`f2467191`) | It charges a heartbeat's encoded size. That is accurate, but tests with fixed slow links have more spare bandwidth. |
| Seeds | Two in three disable the check of replays, and none combines it with nondeterminism. 450 to 1,050 seeds each caught only 4 of 12 planted resumption bugs, and none in the rules for required peers or epochs. Scripts catch all 12. |
| The simulator's liveness check | It excuses up to four disputes after any nondeterminism, and treats `Resumed` as `Unverified` outside one phase. |
| `has_deviant_snapshot` | An unsaved snapshot also counts as a deviation. |
| The model of resumption | It lost the rules `RecordBeforeSend` and `SecondRound`. |
| One test in `stalled_quorums`, three regressions and three divergence tests | They inject `Nondeterminism::State` instead of `Replies`. |
| `PinnedClient` in `cluster/entry_points.rs` | It sends only retries, and no first attempt. |
| `TestCluster`, simulated first boots, `hazards/clocks.rs` and `hazards/sessions.rs` | They set `membership_check_ms = 0`. |
| `every_voter_is_replaced_under_load_without_a_timeout` (`5b4751f9`) | An extra commit keeps the promotion from overtaking the standby's heartbeat. |
| `transfer_keeps_the_log_of_a_segment_whose_damage_is_undetected` (`48c2ca68`) | Replica A has 120 s more for its repair. The test was an expected failure, and now also checks B. |
| The scenarios' corruption fault (`1fc58193`) | It leaves one copy of the superblock intact. Justified: a replica without one refuses to start. |
| `validation.rs` (`d4efa039`) | Two unit tests were deleted, so none checks that a refusal is not used twice. |
| `new_variant_without_a_new_version_is_refused_while_a_replica_lacks_it` | It requires no refusal while the only old replica is stopped. |
| `serialized_hash_map_is_reported_and_the_cluster_keeps_working` (`b402c057`) | It disables idle checkpoints, and so avoids a real fault of the default configuration: two replicas agree by chance and outvote the third. The README lists that fault. |
| The other cluster tests of `b402c057`, and three of `a6f8553e` | Their assertions are unchanged, but they run without idle checkpoints, including those of disk faults, clones, backups and restores. |
| `submit_requests` in `cluster/survivors.rs` (`0bdd4e8d`) | It also waits until each replica knows the commit, so its callers no longer stop a backup that has only synced those requests. |
| `ids_of_a_clock_take_the_same_space_as_in_the_fifth_format` (`cb621ccd`) | It compares each chunk's key and size, which is stricter. But it omits the whole manifest and the value, where only the root's digests had to be excluded. |
| `earlier_type_drops_only_empty_fields` (`dd9bd50a`) | It lost the omitted field in another struct. That state is now refused, and the new unit test covers only an omitted field in the same struct. |
| Two tests of `record_file` (`dac87f04`) | They require the removal of a stale record only beyond the newest 256. Justified: that is the fix. |
| `recovery-2` (`29e52a84`, `e4836132`) | Its workload changed after a timeout whose cause is only inferred: replica 1 has the default rates, so the copy can end between the new check of `status` and `member replace`. It fails with `--allow-history-loss`, but no run with the original bug is recorded. |

**`a50320e3` hides no state of the model of real replicas.** `view_unsynced_since` matters only once time passes. `sync_waiters` adds an acknowledgement only for an entry point
other than the primary, or for a range of at least 32 KiB. The model has none of these, and must stop ignoring the field if it gains one.

The five adapted scripts in `reproductions/protocol` differ from their originals only in formatting. Like its original, `protocol-3` accepted a double payment
while the correct replica kept running. It has failed on one since [that was fixed](bugs/caveats-2-restored-replica-pays-twice.md).

## Changes with admission by credit, and deleted checks

A reviewer (a model) who wrote none of these changes judged them. "Reverted" and "removed" name runs; the other verdicts are from reading.

| Change | Verdict |
|---|---|
| `fe3b7219`: `SETTLING_TIME` is 5.5 s instead of 6 s | Justified. A client's second probe round may start at 6 s, and the fixture asserts that none runs. Reverted, three tests fail in that assertion, and without it no bound on a failover or a return is missed. The constant is also the deadline of a return, which became stricter. |
| `fe3b7219`: `lagging_replica_fetches_the_checkpoint_that_its_peers_have_restored` drains the network before the restart | Justified. The simulator can deliver a heartbeat of a stopped process to a later one, which a QUIC connection cannot. Reverted, the replica stops with `ReplayMismatch`, as guarantee 13 requires beside a running peer. |
| `fe3b7219`: the overload script of the entry points was split | Restored. The original workload keeps its assertions, but now causes no exclusion. The new workload causes one only by chance: it has none with a settling time of 6 s, and passes with the rule that limits exclusions to a minority removed. `third_slow_entry_point_of_six_is_not_excluded` fails with that rule removed, and if excluded replicas do not count. |
| `fe3b7219`: `large_requests_are_all_resent_only_after_a_confirmed_loss` expects two requests at once | Justified: a timeout no longer shrinks the window. The assertions that nothing is resent early are unchanged. |
| `fe3b7219`: `overload_pauses_and_shrinks_the_window` has requests of 40 KiB instead of 1 byte | Justified: a refusal shrinks the window to 32 KiB, and no longer to the admitted bytes. The test fails with that reduction removed. |
| `fe3b7219`: two unit tests of the window's rules on delay were deleted | Those rules are gone. `limit_follows_the_rate_of_answers` and `longer_commit_path_does_not_reduce_the_throughput` test what replaced them. |
| `0ea83277`: three scripts hide the digests of checkpoints | Justified: they test the transfer of a state whose divergence is not yet known. New scripts test the dispute. |
| `bdd524b5`: in `added_field_in_upgrade.py`, the old binary refuses a checkpoint with the new field | Justified: dropping the field [lost its value](bugs/downgrade-resets-empty-field.md). The rolling upgrades require the refusal for exactly those checkpoints, and the case `omitted` still downgrades in place. Two cases with a changed state accept either outcome and may erase the directory, so only `protocol-5` and `replay::` show that the old binary starts after a failed replay. |
| `a263057b`: its case `state-value-majority` expects a dispute | The reviewer wrote this change, so it has no independent check. The case had required commits beside differing states, which `0ea83277` forbids. Both majority cases now assert refused requests and reads, and every acknowledged job after `keep-state`. |
| `ee27043c`: five planted bugs of tokens and witnesses were deleted | Those mechanisms are gone. |
| `ee27043c`: so was `resume-ignores-record-id` | A restart record is now matched by its admissions instead of its id. `resume-with-old-admissions` and `resume-ignores-stored-admission` replace it. |

The reviewer also adapted two reproductions, which have no independent check. `deploy-3` now runs `deploy/vsrlog@.service`, and fails with the binary of `da86d9a9` and a start limit.
`storage-11` now tolerates a repair that begins while it still deletes the directories, and fails with the binary of `a31b98e`.

## Changes after release 0.2.0

Independent testers (models) judged these checks weaker than before, by reading.

| Check | What it no longer covers |
|---|---|
| `stored_value_with_a_nan_is_compared_by_its_serialization` (`309b4e2b`) | Two values with a NaN had to be restored to equal bytes, as a state and as a reply. Such a state is now refused by design. The test did not assert that, and an answer only had to decode. `579deb3e` restores both checks. |
| `nan_is_storable_beside_the_iterator_*`, now `answer_may_have_a_nan_*` (`309b4e2b`) | It guarded a correct state against stopping the replicas, which now happens (break-restore-3). Its checks of the answer are as strict. |
| `opening_takes_as_many_disk_calls_*` (`e490c7e1`) | It failed if an ordinary start called `sync_all_files`. `MemoryDisk` now counts that as one call, so it passes despite break-storage-4. |
| `extract_releases` | It skipped a missing fixture of the oldest releases silently. `5ec66869` requires them again. |
| The simulator's consent to a replay (`11b094e2`) | A revert after an accepted change has unlimited consent, and `UncheckedReplay` is tolerated on any host with another executable id. No random seed exercises these refusals and waits. |
| `clients-3` (`aadbff65`) | Any exit of a replica during `submit` or `read` now passes, whatever its reason. `default=0` lets an old checkpoint count as new if one `status` reaches no replica. |
| `datapath-1` (`e273f2c3`) | The required run has 100 Mbit/s instead of 3. Only `datapath-1b` runs at 3 Mbit/s, and it may fail, so no required script needs fetches to shrink. |
| `clients-20`, `deploy-6` and `scale-3` (`9257ce73`) | They failed under load and became `manual`, so CI omits them. No run on an idle machine shows that load was the cause. |
| `break-restore-2` | It passes without testing `490e88b7`, because the new binary now runs the restored ledger. A tester's variant that starts release 0.2.0 first passed 6 of 6 runs. |

The test of an adopted deletion checks only the summary. It would pass if `history_upkeep.rs` and `disk_space.rs` used `deleted_end` again.

The script of `break-import-6` now repeats the import a third time, because the fix refuses the second run. The tester who wrote it made that change, and it still fails without the fix.

## Repairs

These repairs outdate the rows above that name the same check. The sections after this one say what is still weaker.

| Check | Repair |
|---|---|
| Seeds | Every seed below 10^12 checks replays and takes idle checkpoints, also with nondeterminism, overload and full disks. 3,400 further fixed seeds run as the plain log. Changed logic and nondeterminism remain in separate seeds, because peers that differ prove nothing about a replay. |
| The simulator's consent | A revert has no consent in advance, and `UncheckedReplay` is tolerated only if the directory records another executable. A third of the seeds also change to compatible executables. That found [a hang](bugs/seed-1782-changed-executable-blocks-peers.md), which is fixed. |
| Progress beside erased disks | One new exemption follows guarantee 13. If at most half of all voters run with an unchanged executable, and an absent or erased one may have run another, they may wait for the consent. Seed 2503 met that. Progress is required after the consent. |
| The simulator's `overload.rs` | The links have room for 500 bytes per heartbeat, and the largest had 487. Three of its four expected failures were errors of the check, and a second test limits the fourth. |
| An eviction ended the check of an abandoned session | It still does, but the fixed seeds must now reach a real expiry. |
| `hazards/replay.rs` ignored a first read | The exemption is removed. |
| Cluster tests without idle checkpoints | Those of nine files have the default again. They also passed with intervals of 1, 40 and 300 ms. Six tests of `required_log.rs` and `survivors.rs` construct directories whose log or checkpoint must be at a certain op, and keep the setting. Two of them fail at 1 ms. |
| `one_way_partition_adds_no_running_time` | The test that it replaced is back beside it, with both directions and both bounds, and so is the case of paused backups. |
| `PinnedClient` | It sends a first attempt before its retries. |
| `restored_executable.rs`, `disk_format.rs` | The first also crashes directly after the accepted start, and the second also reads balances before `import-log`. |
| `validation.rs` | `refusal_for_lost_data_is_not_used_twice` |
| `sole_member_refuses_no_request_for_a_longer_transient_read_error` | `sole_member_refuses_no_request_during_a_long_read_error` submits a request to a simulated replica. |
| The planted bug `silent-member-counts-as-lacking-data` | Each of its two mutations is also a planted bug by itself. |
| The unit test of `rollback_check` | It also splits the items over two and four replies. |
| `opening_takes_as_many_disk_calls_*`, `power-6` | A start must sync the history, so the first cannot forbid that again. Unit tests of `directories.rs` count the calls on both sides of 4,096 files. `power-6` has enough files for `syncfs`, which `strace` showed to fail. |
| `clients-3`, `break-time-5` | The first checks why a replica stopped. The second checks the exit codes and all three limits. |
| `datapath-1` | `datapath-1c` requires a third of the rate at 3 Mbit/s, and tolerates only the known failure of up to two consumers. |
| `recovery-2` | Both replicas have the low rates again, and the command may take 600 s. The release with the original bug cannot run this script, because its `member replace` does not wait for the history. |
| `caveats-5` (`68f8806b`) | It selected `Exact`, and so passed without the fix. It now also compiles the original snapshot, and fails if that succeeds, as it does with the bound of `write_value` removed. |
| `replies_without_a_majority_*` (`9917c117`) | It had accepted a reply after `keep_state`, and used another session afterwards. It has its original assertions again. A lock delays two replicas' checksums until the reply has arrived, which removes the race. It passed 40 of 40 runs under load. |
| `unchanged_executable_needs_no_consent_after_every_disk_is_erased` (`0437f644`) | Its replacement erased the disks under another executable. The original is back in `hazards/replaced_disks.rs`, and fails with `is_only_executable` disabled. |
| The fix of break3-replay-3 had no test | The reproduction `break3-replay-3` fails in both commands without it. |
| The pending timer of break3-disks-1 had no test | `pending_timer_keeps_the_time_with_full_disks_from_counting_in_any_state_machine` fails without that condition. |
| The remainder of stress-2 had no test | `closing_of_holds_does_not_enlarge_the_state` is expected to fail. |
| `import_files.rs` | It has the case `1234,5600` again. |

These checks are unchanged:

- `submit_requests` still waits for the commit. Without that wait, one of two stopped backups had recorded the commit in 50 of 50 attempts, so a test hardly reaches that window.
  `unconfirmed_entries_of_a_lone_survivor_get_new_ops` and `check_unrecorded_commits` construct that state.
- `replica_that_is_several_checkpoints_behind_uses_helper_threads` delays a write by 2 s, and has its original assertions. A checkpoint whose hashing starts before the monitor has seen the stall gets no helpers, which only costs time.
- `accept-answer-to-earlier-probe` removes three guards, because the checksum of the boot records refuses the response without the check of `boot_id`.
- `TestCluster` sets `membership_check_ms = 0`, because each start of one or two replicas in a user's test would otherwise take 2 s longer. The seeds have that wait at every restart.
- The liveness check still excuses four disputes after nondeterminism, and treats `Resumed` as `Unverified` outside one phase.

**`saturated_connection_with_fragments_*`** took from 7 to over 60 s, all of it in its setup. Fragments begin after 2 s without congestion or two unanswered probes, and on a busy host a saturated path has
one of those more often. With six runs on one busy core, the first setup saw up to 106 late probes, and the test took 24 to 46 s. The setup now waits on an idle path, and six such runs took 10 s each.

## Narrowed exemptions of the simulator

Two independent readers (models) judged four exemptions wider than guarantee 13. After the first narrowing, only seed 1782 of the fixed seeds failed, whose
[bug](bugs/seed-1782-changed-executable-blocks-peers.md) is fixed. The second reader still found the first three too wide, so they were narrowed again. No reader has judged that second change.

| Exemption | It no longer applies | What still passes |
|---|---|---|
| `has_given_wrong_replies` | To changed logic, or after an erasure, unless an image of the disk is restored later. | A false `ReplayMismatch` on a host that was nondeterministic earlier, if a checkpoint or the loss of the superblock has removed that checksum. A consent that the driver has given also outlasts an erasure. |
| `accept_waiting_executable` | While any recovered replica answers, or while all members run with checkpoints at the same op. | Any hang that the consent and a restart of the changed replica end, if a member is absent or the checkpoints are at different ops. The latter is wider than guarantee 13. |
| `needs_consent`, for `UncheckedReplay` | If no request follows the checkpoint, or unless the replica and the peers that reported an unfinished check during its boot are a replication quorum. That excludes a rolling upgrade. | A false stop beside a running peer, if such a quorum has restarted, or if the replica is a quorum by itself. |
| `accept_unproven_executable` | If any recovered replica has finished its check, is still comparing its replies, has the consent, or reports that most voters ran its executable. A start with changed logic counts as another executable only if it is reported as unchanged. Not counting it at all was too strict: in seed 3575, it ran on an initial directory, and all disks were then erased. | See the next section. |

Requiring an absent member for `accept_waiting_executable` was tried. Of the first 5,000 seeds, only 3539 then failed, on a [real hang](bugs/seed-3539-changed-executable-waits-beside-damaged-checkpoint.md).
The exemption therefore keeps the condition of that known issue, and its comment names it.

## Checks that remain weaker

The second reader compared the checks with those of release 0.2.0 and of `80677673`, by reading only. Apart from the exemptions above, these are weaker.
The current guarantees allow each of them, but those of 0.2.0 did not allow the first, the fourth or the fifth.

| Check | What now passes |
|---|---|
| `accept_unproven_executable` | At most half of the voters run unchanged beside erased or absent ones, and wait for the consent, up to twice in a run. |
| The simulator's `degradation.rs` | Commits stop during a demotion while the primary has a damaged chunk without an intact copy on a running member. Nothing checks that it waits for that chunk, or that it cannot rewrite it from memory. |
| The simulator's `overload.rs` | The queue may be larger by 96 bytes for each request of one second. With `ClientEgress`, one latency sample of five may be arbitrarily slow if a probe overlapped it, and the baseline is the maximum of five samples. Excess admitted bytes pass on links with spare bandwidth. Three expected failures became passing tests through these changes, and not through a fix. |
| `added_field_in_upgrade.py` | A compatible upgrade after a kill of all replicas needs `accepted_executable_op`. Release 0.2.0 started unattended. |
| `unchanged_voter_waits_after_crash.py` (`113ceee6`) | A voter whose log lacks the last committed request does not answer, which it did in 0.2.0. The script's timing was changed after a failure. The case is now a known issue, and `lagging_voter_that_ran_the_executable_of_most_voters_starts_beside_a_changed_one` is expected to fail. |
| `recovery-2` | `member replace` may take 600 s instead of 150 s. |
| A unit test of `executor/state.rs` | A checkpoint without a value may keep the first reply. That is the correct behavior, and an expected failure covers the omission. |

The reader also named these gaps:

- `check_replay_action` excuses `AcceptedUncomparedReplay` with changed logic, so no seed checks that a changed executable needs the consent. Only scripts do.
- `planted-bugs/run.sh` and a default search start at seed 0, so they no longer run the mode of the plain log.
- `resumed_export_skips_rest_of_op.py` resumes with `OP.INDEX`. The finder's command with a bare `OP` still skips the rest of that op, and no script fails for it.

## Promises that are weaker than in release 0.2.0

None of these changes of the [guarantees](../docs/guarantees.md) is a fix.

| Promise | Release 0.2.0 | Now | What is lost |
|---|---|---|---|
| 7 and 13 | Any executable starts after a crash, and the cluster resumes by itself. | A changed executable stops or waits. An unchanged or erased replica can wait for absent voters or the consent, and the owner of an unconfirmed checkpoint waits for its peers. | Availability, for safety |
| 8 and 13 | A dead or slow backup costs no latency. | A restored replica's replies wait for the longest-running peer, for up to 400 ms. | Latency, for safety |
| 3 | A retry beyond `max_retained_reply_bytes` learns that its request executed. | Its outcome is `Unknown`. | Information, for a correct answer |
| 6 | Reads and batches that need a lost block fail or are refused. | They wait while a member is silent or has read errors. | Availability, for safety |
| 13 | A shutdown waits at most 8 s. | It waits up to 50 s, and can fail with `ShutdownCheckpointTimeout`. | A time bound |
| Fault model | A reply with a NaN that decodes differently causes a warning, and is detected when a restored replica disagrees. | The client gets another value than the replica computed. States are no longer affected. | The warning. The row admits a wrong answer. |
| Fault model | After a rollback of all disks, any open subscription or export fails, unless its last item is trimmed. | It fails only if its last item is lost. It can skip items if it has had none, or if its last item is deleted. | Detection. Both skips are open bugs. |
| 13 | After `restore`, a changed executable needs the consent. | The plain log and the ledger are exempt. | A guard. Their verified logic replaces it. |

Four more sentences are weaker only in their wording, because 0.2.0 already behaved that way. An overloaded cluster gives up a tenth of its rate, a full log delays
a view change, unreadable blocks of an interrupted write need an operator, and `--allow-single-point-of-failure` permits fewer copies.

Promise 13 admits the copy of an outvoted state by a replica that is too far behind, and from a checkpoint of 0.2.0. That contradicts the fault model, in which an outvoted
replica stops, so both remain known issues. Promise 5 had lost its bound of 3 ms, which is restored.

## Checks that import jobs have changed

- The finders' cases of split amounts pass the intact file's `--control-sum`, which the command now requires. Release `0230f188` refused the eight that were tried, without a sum.
  With `--no-control-sum`, such a split was paid at first. It is now refused, which six further cases check.
- A later file no longer takes over from a running import. It is refused until `import cancel`, so the checks of files-2, clients2-1, clients3x-3 and break3-clients-4 cancel first, and use only transfers.
- Files of balances no longer share a name, so the checks of break2-clients-3, break3-clients-5 and break6-import-3 give each file its own.
- Removing a failed row is refused, so the check of break6-import-5 passes `--skip-line`. A row that failed with `duplicate_reference` can be neither removed nor skipped.
- `concurrent_limits_before_version_2.py` no longer reaches a refusal, because every entry of 0.3.0 has the rules of version 3. It checks that all changes take effect while a member is absent.

## Checks that the one-stop upgrade and timelines have changed

- `nan_state_is_unusable_after_upgrade.py` no longer returns to the old binary, which refuses format 5. It requires that a new build with a total order serves the state.
- `test_rollback.py` and the tests of positions no longer check a stored `OP.INDEX` with its timestamp, because that check is deleted. Such a position is unchecked, which is a known issue.
- caveats-6 passes because it now resumes from a whole position. A bare op remains unchecked after a rollback of all disks.
- core4-3b and break3-replay-1 pass without reaching their triggers, which need replicas of two releases in one cluster.
- `reply_to_a_cancelled_wait` accepts that the client discards the earlier reply.
- break-import-1, break-import-6, core4-5 and break6-archive-4 are deleted, because they mixed releases. upgrade-1 checks that refusal.

## A check that paced checkpoints have changed

`reserve_holds_the_checkpoint_of_invalid_transfers` now has a disk of 512 MiB, which doubles the reserve's margin. By an independent estimate, it tolerates an
underestimate of 55% instead of 30%. Segments of 8 MiB should restore the margin.

## Seeds whose schedules have changed

- Seed 4798 failed with "no progress" at `e5587975`, undiagnosed, and the test expected that. Longer heartbeats have since changed its schedule, so the whole range must pass again, and that hang has no test.
- Seeds 3539, 20913 and 22984 pass, because their schedules changed. Their bugs are not fixed. The three tests that expected them to fail are deleted, so
  the two bugs beside a later, damaged checkpoint have no test. They need new seeds or cluster tests.

## The other checks that changed after `0230f188`

An independent reader (a model) compared `0b2a73ff` with `0230f188`, by reading only. No test or planted bug was run, so "as strict" describes the assertions and their triggers.

### Weaker

| Check | What it no longer covers |
|---|---|
| `import_fault_checker.py`, deleted | It ran concurrent imports and holds while replicas were killed and paused, and detected rows out of order. `import_model.rs` has one replica, which it never kills, and no holds. `jobs.rs` has no processes, and one other test kills all replicas once. **No random check combines imports with a failover.** The script was not in `list.tsv`. |
| `import_history_checker.py`, deleted | `import_model.rs` has its corrections, clocks and deletions, but no freezes. |
| `old_import_is_paid_again_after_reset.py`, deleted | `import_that_release_0_2_0_began_pays_nothing_twice` has the reset, but computes the old ids itself instead of running 0.2.0. The script was not in `list.tsv`. Two other scripts still run that release's import, without a reset. |
| files-15, deleted | Its replacement reaches the memory limit during the upload, and no longer while rows execute. That suffices only as long as a committed job cannot reach the limit, which was not verified. |
| break3-replay-6 and break-restore-4 | They pass without their triggers, which need two releases in one cluster. Both stop the old release in order, so the new one replays none of its requests. The second was a known issue, and does not read the limit that 0.2.0 set. |
| break3-replay-2 | Three of its five cases mixed releases, and are gone. `transfer` no longer mixes them, and `restart` is new. Justified, because such a cluster is refused. |
| `has_handed_over` in the simulator's `degradation.rs` | It also excuses a view change for `PrimaryDegraded`. Justified like J48: that handover counts as `YieldedForDistance`, which was excused already. |
| `request_is_ordered_although_every_prefetch_hangs` | Its replacement requires the opposite: the request waits while the reads of all replicas hang. It adds that other sessions commit, and that a primary hands over if only its own reads hang. |
| The load and checker in `reproductions/checker/` | No transfer may overdraw a credit limit any more, because only accounts with a debit limit have `accepts_overdraft`. The refusal without consent is new. Timelines are removed before recording, so no run checks them. |

### As strict

| Check | Why |
|---|---|
| The 14 files of the simulator's `checker/` | Only imports and one constructor call changed, and two expected messages gained a checksum. |
| The other 16 files of `driver/` | Imports, one comment, the classes of four new messages, and the new fault `CrashNotice`. That fault changes the [schedules](#seeds-whose-schedules-have-changed). |
| Planted bugs | None is deleted, and 42 are new. The changed patches make the same mistakes in moved code, and all apply. |
| The deleted scripts and tests for refused or accepted files | `import_files.rs` has cases under the bugs' ids, and also requires that a refusal writes nothing. The cases for intact files now pass `--ignore-column` and a control sum, as the command requires. |
| `split_amount_corpus.py`, deleted | It only compared two builds. `damaged_file_is_refused_or_has_the_same_rows` needs no second build. |
| The deleted scripts and tests for repetitions | `import_repetitions.rs`, `import_model.rs` and `import.rs` have their triggers, with the [exceptions above](#checks-that-import-jobs-have-changed). files-9 now also requires that every valid row is paid. |
| The changed scripts of `files/` and `restore/` | They pass the new options. Three also check more: an exit code, the payment of the unpaid row, and the advice `--literal-references`. The two corrections after a reset begin with the command of `0230f188`, as they did then. |
| The three changed scripts of `writer/`, and those of `clients/`, `ledger/` and `backup/` | They resume from a whole position or omit the new field, with the same assertions. So does `lookup_misses_imported_transfers.py`. |
| `reply_shapes_diverge.py`, `states_in_another_order_are_not_detected.py` | A parameter and a crate's name changed. |
| break-restore-2 | Release 0.2.0 must now refuse the restored cluster, and the balance is compared. |
| break-restore-3, operator2-1, break2-keys-2, break2-keys-5, break3-keys-3 | They upgrade in one stop, with the same final assertions. Whether the original bugs would still fail them was not established. |
| Tests of scattered old ids, duplicate chunks, client copies, upgrades of the ledger's model, the reply before an oversized one, fixed bytes, and floods | They are renamed or rewritten for the new mechanism. The first two now allow no read and no duplicate, and the expected failure for a checkpoint without a value is a passing case. |
| `op_of_another_restore_is_refused_although_the_random_gaps_are_close` | It was an expected failure. `positions/histories.rs` has the case. |
| The tests of `rollback_check.rs`, `affinity.rs` and `may_contain_expected_position` | Their code is deleted. Timelines and thread placement have their own tests. |

### Not reached

- Tests that kept their names while their bodies or helpers changed, outside the simulator's `checker/`, `driver/` and `seeds.rs`. Only the 55 test names that disappeared were traced.
- The Python, Go, Java and C tests.
- A comparison of each input. 65 scripts of `files/` are deleted, of which five were read whole. The others were matched with their replacements by bug id or name.

## The last changed checks

An independent reader (a model) compared these three commits with their parents, by reading only.

| Commit | Verdict | Why |
|---|---|---|
| `8a454879`, the verifier's running time | Stricter in the retained log, **weaker in the trimmed log** | In the retained log, a post has one correct result, and an expiry that counts an outage is rejected. In the trimmed log, the time across any op other than a write or an expiry may be a jump, even in a run without faults. A post that succeeds after its deadline by less than that time is now accepted. Early refusals and early expiries are rejected as before. Justified, because the old check rejected correct posts and the jumps are not recorded. |
| `26ded7a2`, the checkpoint before the backup in `operator4-1b` | As strict | The trigger, the assertions and the timeouts are unchanged. The wait only establishes that the backup has the segments that the replicas free. A new setup check requires a segment that only the replicas can upload. Whether the original bug still fails the script was not established. |
| `0ff2f1d8`, the fixed range of seeds | Stricter | The ranges and the checks of coverage are unchanged, and no seed may fail. The hang of seed 4798 is [not fixed, and has no test](#seeds-whose-schedules-have-changed) any more. |

Other independent readers gave these verdicts:

- `78ffcacd`, `5a95dfaf`, `bfa74bbd` and `fbe63612` are as strict, and `fab8eabb` is stricter.
- The fragment policy's unit test is slightly weaker. The pause of 2 s is checked only at the minimum backoff, and silence during plain fragments is untested.
- The fair queue's unit tests are slightly weaker. They check no expiry after `CONTENTION_TIMEOUT`, and check alternation only by totals.
- No test names the legacy operation `PrefetchTransfers` any more.

## Checks that result digests have changed

A replica that cannot confirm its replay now keeps running and answers nothing, and a checkpoint without a digest is saved only after a minute.

An independent reader (a model) gave these verdicts from the diffs.

| Check | Verdict | Why |
|---|---|---|
| `core4-2`, `core4-3` | Slightly weaker | A wrong answer still fails. One read timeout without progress counts as a refusal, so a hang in `replay_check` passes, as does a later wrong answer. [Both are restored.](#restored-checks-and-changed-setups) |
| `restore-3`, `restore-4` | As strict | The assertion is unchanged. It has always accepted a refusal of the executing build too, which `7fe46f48` briefly did not. |
| `protocol-5-restarts` | Slightly weaker | A refusal is observed for 5 s per replica, and an unreachable replica fails that test, so it falls back to the old check. A wrong answer after that time is missed. |
| `caveats-1`, `caveats-1b`, `break-final-3`, `break-final-4b`, `break6-replay-3` | As strict | Only the setup's timeout grew. |
| `protocol-added-field` | As strict for the reply, slightly weaker after a kill | The consent kept the comparison of replies on. `keep-state` waives it, and the test replaces it with one look at `status` after 2 s. |
| `break-replay-4` | **Expected to fail** | A version that ran `keep-state` no longer tested its bug, so the script is unchanged, and is a known issue. |
| `break6-replay-1` | **Weaker** | It lost `known-issue`, but its second attempt now starts both builds. The original demand, one build without consent, is still not met. |
| `renamed_field_stops_both_binaries` | Slightly weaker | It runs `keep-state` whenever the cluster is not ready, which also accepts other replies and other causes. |
| `protocol-3b`, `dispute_outlasts_*` | **Weaker** | A dispute no longer has to survive a restart of the correct replica. That is a real loss of protection, which the journal's limits state. A dispute now outlasts that replica's silence, also across restarts of the others. |
| `new_cluster_takes_minority_checkpoint_of_release` | Stricter | One accepted outcome is gone. |
| `consent_hides_upgrade` | Obsolete | Its key is ignored, so the trigger and the control are the same. |
| `releases.rs` | Weaker in effect | Killed clusters of earlier releases now start without consent. No fixture has a stored checksum before the first request, which `digests-2` now covers. |
| `forced_replay.rs`, `restored_executable.rs` | As strict, except for the bound of a consent, which no longer exists | A reported refusal replaces the exit. `digests-3` covers a second directory after `--to-op`. |
| `determinism.rs`, `typed_divergence.rs`, `logging.rs` | Mostly stricter | No reply and no saved checkpoint may precede agreement. The op range of a divergence is no longer asserted, nor is `force-new-cluster` beside an outvoted directory. |
| Simulator: three `regressions.rs` tests and `copy_of_a_wrong_state_*` | **Weaker** | They assert only that the correct replica keeps running, not that the divergence is reported. A wrong state that serves unnoticed passes. The last asserts more for applications. |
| Simulator: `three_against_three_*` (new), `assert_outvoted`, `outvoted_replica_with_an_earlier_checkpoint_*` | Slightly weaker | Each accepts two outcomes. The first skips its dispute if any replica has stopped. |
| Simulator: the deleted tests | Weaker where the behavior remains | Those of executable records are obsolete. `restored_checkpoints_that_differ_are_disputed`, `erased_replica_is_compared_with_the_unchanged_majority_after_a_crash` and `request_that_a_verified_replica_does_not_know_as_committed_*` have no direct successor. |
| Simulator: `checkpoint_is_certified_without_slow_standbys`, `uncertified_checkpoint_beside_full_disks_*` | Expectation reversed | One voter now certifies beside two slow standbys, and a checkpoint without a digest answers beside full disks. Both follow the documented rule for blocked replicas. |
| Simulator: `overload_leaves_a_majority_*` | **Weaker** in one assertion | One exclusion in eight seeds suffices, where the fixed seed had to exclude. Its other assertions now run on eight seeds. |
| Simulator: `full_backup_follows_the_deletion_*` | Workload changed | Its 800 requests are now concurrent, which logs fewer digests. The assertions are unchanged. |
| Simulator: four removed `should_panic`, and the new tests of holding and saving | Stricter | |
| `client.rs`, `deferred_reads.rs`, `embedding.rs`, `fatal_errors.rs`, `space.rs`, `message.rs` | As strict | Only ops and fields moved. |

## A trusted vote that is withdrawn

In seed 1000000003148, a replica started with `--trust-disk`, announced its boot, and lost power before its first write. Its next boot was trusted too, until a peer named the earlier one, as rule 26 requires.
The driver had counted that vote 2 ms before, and demanded progress. It now computes its expectation again. **That is weaker:** a seed no longer notices a trusted vote that is withdrawn without cause.

## Checks that prewrites, sleeping groups and linked segments have changed

An independent reader (a model) gave these verdicts from the diffs.

| Commit | Changed check | Verdict |
|---|---|---|
| 7a870bef | `vsrlog-sim/src/disk.rs`, which faults excuse a loss | **As strict.** A lost or misdirected prewrite sets only `is_last_record_damaged`, so an intact marker still forbids the loss. A misdirected prewrite is excused only if it changes both the last record and its marker. A misdirected record's write was excused unconditionally before. `written_bytes` has the intended content. |
| 7a870bef | `checker/protocol.rs`, storage `model.rs` | **As strict.** A prewrite adds no synced op. The old model tests run without prewrites and with the same random numbers, and a new one runs with them. |
| 5c7adfef | Test disks, `fuzz/src/plain_log.rs` | **As strict.** Only `count_links` and an ignored new field. |
| ad94f05d | `replaced_boots.rs` | **As strict.** Only a new field of an event. |
| 2153396f, 259e6ee7 | Additions only | **Stricter.** |
| c6f56833 | `deadlines.rs` | Same thresholds, and more seeds and cases. The factor 10 moved from seed 1 (the default) to seed 2, so that old case no longer runs, which is **weaker** by one case for each test. The test of small requests moved from seed 1 to 0. `(1, 10)` has since been added to both lists, and passes. |
| c6f56833 | `credit/tests.rs`, `short_timeouts_limit_the_grants_...` | **Changed with the behavior.** The old test required the limit without a late request, which was the bug overload-10. The assertions are the same after a late request, and a new test covers the idle case. The planted bug `credit-ignores-timeouts` is equivalent. |
| 93bbb35a | `driver/overload.rs`, bound on queues | **Stricter:** it removes the allowance for headers. The commit's title says the opposite. |
| 2431a3c0 | `checker/health.rs` | **As strict without `sleeps_when_idle`,** where both new terms are zero. That covers every earlier test and all random seeds. **Weaker than promise 10 with it** (only `hazards/sleep.rs`): the extra 24 s of silence and 96 s of a stall apply even while the group is awake, so nothing checks that a busy group of a deployment reports a stall within its health timeout. No random seed sets `sleeps_when_idle`, although every group of a deployment does. |
| 9f1f28fb | Deleted `catalog-move-to-unconfirmed-tombstone` | **Weaker, in coverage only.** The reason in `journal/catalog-recovery.md` is plausible, because `Action::Delete` now compares the stored epoch. But the guards remain (`catalog.rs:495`, `placement.rs:250`), `lib.rs:18` still states the rule as an invariant, and I found no test of it. Add a unit test that such a move is refused, and name it in the restored patch. The deletion is in a commit about handovers, whose message omits it. The patch is now restored, and `move_to_a_node_with_an_unconfirmed_tombstone_is_refused` catches it. |

An independent reader (a model) found these later changes **weaker**: the simulator driver's `has_lost_trusted_vote`, which checks neither the group nor the cause, `groups-2`, `storage-2`,
`break2-replay-2`, the gates of `break-replay-4` and `protocol-added-field`, and `checker.py`, which ignores the deadline of a hold. The others are as strict. The next section restores `groups-2`, `storage-2` and `checker.py`.

- `break2-replay-2` runs `keep-state` before it expects the majority's balance, which is **weaker**.
- `storage-2` checks only that the copy of a linked segment exists, which is **weaker** than comparing its bytes.
- `break2-storage-2`, `read_priority.rs` and `local_reads.rs` count the `Digest` entry, and `clients5-2` waits until its replica has stopped.
- The two cases of `protocol-added-field` with an upgraded majority are now the known issue `digests-5`, because one failed once under load. `011a0865` fixed that, and the script must pass again.
- `groups-2` failed once in its setup, for an unconfirmed reason. It now waits 60 s instead of 20 for its move, continues if that has already ended, and then misses its trigger, which is **weaker**.

## Restored checks, and changed setups

The author of the changes wrote this table. [Reproductions in CI](reproductions-in-ci.md#scripts-that-failed-now-and-then) has the causes.

| Check | Change |
|---|---|
| `storage-2` | **Restored.** It composes a linked segment from its map and log files, and compares all bytes. |
| `groups-2` | **Restored.** The restart happens only while the move waits for the paused node. The weaker version had missed its trigger in half of its runs. |
| `core4-2`, `core4-3` | **Restored.** A refusal must last for the original 50 s without a wrong answer. The executable that logged the requests must then return the acknowledged value, which excludes a hang. |
| `payments-6` | Replaced. It required a median lag of 0, although a primary may have committed an op that it has not applied. Each of 9 reports now needs a later commit at the distant replica, and exactly the primary's own lag. It reads the JSON instead of the table. |
| `break3-disks-1` | `max_clock_offset_ms` is 10 s instead of 0.5 s, so that pauses of the host do not hide the age of the records. The verdict is unchanged. |
| `records_and_backups_of_the_first_release_*` | It waits until the archive has all bytes that the checkpoint must cover, 5,034 KiB. It asserted 5,120 KiB, which depends on the checkpoint's position. |
| `operator-1`, `operator-2`, `recovery-5`, `datapath-8`, `storage-2`, `break-final-3`, `core1-2` | A timeout of the setup grew, as in the scripts that wait a minute for a checkpoint without a digest. |
| `events_are_logged_and_repeated_ones_are_limited` | It waits until all replicas have the kept state, before it stops the only source of that state. Under load, 9 of 150 runs hung before, and none of 190 after. |
| `checker.py` | **Restored.** A hold must have no expiry time without a timeout, and otherwise none before its deadline. |
| 18 scripts | They are repeated after a missed trigger, which was a setup error, and still is after four attempts. An independent reader (a model) found five ways in which a repetition could discard a failure or its log, in `digests-4`, `check_cases`, `break2-sessions-2`, `break2-storage-3`, `break-time-1` and the runner. All are closed. |

Still weaker are `has_lost_trusted_vote`, whose change needs a run of all fixed seeds, and the checks above that follow the design of result digests, such as `break2-replay-2`.

## The checks that changed after `cc51f048`

An independent reader (a model) compared `3314edf8` with `cc51f048`, by reading. No test was deleted, and `scenarios/` is unchanged. The reader also
[ran all planted bugs](simulator-runs.md#planted-bugs-at-5d386a57), which showed that some older checks no longer fail with their bugs.

| Check | Verdict | Why |
|---|---|---|
| The repetition after `trigger missed` | **Weaker** | A missed trigger never counts as a pass, and exit code 1 or a timeout is never repeated. At first, `digests-4` took a wrong answer for a missed trigger, `break2-storage-3` ignored an expired hold after a view change, and three scripts discarded the failure of an earlier case. `584b342e` corrects all that, and keeps each log. An occasional slow recovery (`holds-1`, `break-time-1`, `break2-storage-3`), a needless view change (`record-1`, `storage-10`) or a wrong report of the history's copy (`promises-2`, `recovery-2`) is still repeated, and failed CI before. |
| `digests-6`, which is new and `manual` | Has that flaw | It takes a dispute that is never reported for a missed trigger, although that is a failure of the product. |
| The tag `low-load` | As strict, except for two scripts | No limit changed, and seven formerly exclusive scripts now have more load. For `protocol-3c` and `break3-disks-1` it is **weaker**: both failed under load because of bugs of the product, which are known issues, and the tag makes CI less likely to show them. |
| `break3-disks-1` | **Weaker** | `max_clock_offset_ms` changed after a failure, from the default to 20 times that. The assertion is the same, but the script no longer tests the default configuration, in which the bug remains. |
| `move_primary` | As strict for each script's bug | Most callers had ignored a failed `handover`, or skipped it, and now have their precondition. It pins the primary only against a nearer replica, so the handovers that `record-1` and its siblings test are unaffected. The scripts that required one `handover` to succeed now accept failures for 60 s, which is slightly weaker. |
| `storage-2` | Restored | It compares the bytes again, and also fails without any segment. `member replace` may take 300 s instead of 100 s. |
| `groups-2` | Restored | The restart needs a waiting move. The group no longer shares its nodes with the catalog, so that combination is not covered. No run with the original bug is recorded for this layout. |
| `core4-2`, `core4-3` | Restored, and stricter | The original executable must answer after a refusal. As before, any exit of a replica counts as a refusal by the changed one. |
| `checker.py` | Partly restored | It rejects an expiry time before the deadline, and accepts any later one. After a reset of log time, any nonzero value passes. |
| `payments-6` | As strict | It needs nine reports with the trigger, and compares exact values. It no longer reads the printed table, and it derives the expected lag from the same report. |
| `core1-1` | Slightly weaker in its setup | It repeats `store_offset` after any error, and not only after a dropped reply. The verdict is unchanged. |
| `records_and_backups_of_the_first_release_*` | Slightly weaker, justified | The archive must have 5,034 KiB instead of 5,120 KiB. The records are still compared. |
| `events_are_logged_and_repeated_ones_are_limited` | As strict for logging | The wait avoids a hang: `keep_state` returns before the other replicas have the state, and they then depend on the chosen one. That hang has no test. |
| Longer timeouts of setups, such as 240 s for a checkpoint that is due after 60 s | As strict for each verdict | An import, a removal or a checkpoint that takes three to five times as long now passes. |
| The simulator's checkers | As strict without a failover | Each new exemption needs a failover epoch or a far standby, which no random seed has. After a failover, the old site's commit numbers, applied entries and checkpoints are unchecked, and only its executed requests are. Only scripts test far regions. |
| The catalog's `world.rs` | As strict by reading | It follows the product's new rule for saving records. Two planted bugs now need more than its 200 seeds. |
| `digests-5`, `password_in_place_of_a_path_is_not_quoted`, `deadlines.rs`, four scripts of `overload/` | Stricter | The first two must now pass, and have more cases. The third has its lost case again. The scripts allow 5 ms instead of 20 or 50 ms, but are `manual` known issues. |
| `quorum-2`, `allocate_ports`, `volatile_fs.cc`, `prepare`, `--tests` in CI, seven renewed planted bugs | As strict | They change only output, ports, an optional link count and builds. No script uses the omitted wheel, and each of those patches is caught. |
