# The failing seeds

Seeds 0 to 999,999 last ran in full at commit `a31b98e`, where 52 failed. No replica applied different entries at one op, and no checker reported a lost
committed entry, but a run ends at its first violation. Any change of the schedules moves the seeds, so each cause has a script.

## Later runs

| Code | Seeds | Failures |
|---|---|---|
| `be4a58ad` | 0 to 99,999 | 50449 |
| `be4a58ad` | The 52 earlier failures, most of which have other schedules now | 50449, 303049, 598949 |
| With the fix of seed 47699 | 2,000,000 to 2,019,999 | None |
| `9fe35852` | 0 to 74,999 | 50449 |
| `a2f0cc42` | 0 to 7,999 | None |
| `99513d60` | 8,000 to 19,999 | 11549 |
| `bc29c52c` | 20,000 to 39,999 | None |
| `cd81937b` | 0 to 47,799 | 12, of which 9 are fixed |
| `f81bcf89` | 47,800 to 158,099 | 7, of which 1 is fixed |
| With the fix of seed 91567 | 158,100 to 279,299 | 14 |
| With the fix of seed 218840 | 0 to 11,999 | None |
| `99c59471` | The 22 open seeds below, and 7044237, which failed at `da86d9a9` | 15, each with its listed symptom. 7044237, 635179, 760199, 11549, 310599, 990265, 29300 and 228814 pass, with other schedules. |
| `a56fe2f7` | 6,673 from 9,000,000 on | 9001649 |

## Fixed

| Seeds | Cause | Script |
|---|---|---|
| 421087, 508570, 631897, 999476 | [Rolled-back witnesses resumed an old disk](bugs/A2-restart-record-witnesses.md) | `rolled_back_witness_among_four_voters`, `witnesses_that_are_rolled_back_in_turn` |
| 304032, 425307, 451009, 642681, 716398, 741554, 753800, 866831, 897406, 970051 | A delayed probe revoked a token | `delayed_probe_of_an_earlier_boot` |
| 109853, 510465 | A delayed heartbeat hid a witness | `delayed_heartbeat_of_an_earlier_boot_of_a_witness` |
| 105609 | The checker kept a promise after `ResetLog` | `log_reset_to_another_branch_ends_a_promise` |
| 185455, 421347, 893175 | [A transfer overwrote saved segments](bugs/J4-transfer-overwrites-saved-segments.md) | `transfer_of_a_diverged_checkpoint_keeps` |
| 207566, 618844, 735708, 753359, 954546 | [The checker refused the upload of a lost segment](bugs/seeds-upload-of-lost-segment.md) | `standby_repairs_the_segment_and_the_object` |
| 146028 | [A fast primary extrapolated a clock](bugs/seed-146028-fast-primary-extrapolates-clock.md) | `fast_primary_does_not_advance_log_time` |
| 725196 | [A reset kept a lead](bugs/seed-725196-reset-keeps-lead.md) | `reset_removes_a_lead_of_any_size` |
| 217931 | [A transfer's only source did not repair its manifest](bugs/seed-217931-source-does-not-repair-chunk.md) | `only_source_of_a_transfer_repairs` |
| 534785 | [A transfer forgot a lost segment](bugs/seed-534785-transfer-forgets-lost-segment.md) | `transfer_omits_a_lost_segment` |
| 318325, 498125 | [A full disk blocked reads](bugs/full-disk-blocks-transfer.md) | `backup_whose_checkpoint_does_not_fit` |
| 168768, 553889, 693466, 791540 | [Files below the saved bound stayed](bugs/segment-files-below-saved-bound.md) | `file_below_the_deleted_segments_is_recorded`, in `vsrlog-core` |
| 47699, 140799, 199799, 328449 | [Headers inflated the primary's window](bugs/seed-47699-headers-inflate-window.md) | `acknowledged_headers_do_not_let_the_primary_queue` |
| 182799, 232349, 533649, 559249, 586949 | [The clients' first windows filled the links into their entry points](credit.md) | `first_windows_of_the_clients_do_not_lower_the_goodput` |
| 288, 6856, 11133, 20833, 42797 | [A stale candidate was evicted](bugs/seed-288-stale-eviction-candidate.md) | `session_is_not_evicted_after_the_end_of_an_older_one` |
| 9106, 17113, 33706, 38094 | The check waited for the `Expire` entry of a session that a `Register` entry had evicted | None |
| 91567 | [A kept state with a lost segment was never adopted](bugs/seed-91567-kept-state-with-lost-segment.md) | `kept_state_is_adopted_although` |
| 218840 | [A replay ended before a committed request](bugs/seed-218840-replay-ends-early.md) | `request_that_a_verified_replica_does_not_know` |
| 55739; inferred from their final states: 155162, 163868, 202913, 217916, 233600 | [No peer relayed the need for a checkpoint](bugs/seed-55739-checkpoint-request-not-relayed.md) | `restarted_replica_without_a_link_to_the_primary` |
| 224680 | [A sole voter never received its membership](bugs/seed-224680-sole-voter-lacks-membership.md) | `restarted_sole_voter_learns_its_epoch` |
| 270622 | [Giving up the log of a required peer voided a vote](bugs/seed-270622-required-peer-excluded.md) | `view_starts_without_the_damaged_entry_of_a_required_peer` |
| 11549 (inferred), 50449, 303049, 575299, 598949, 71949, 272599 | The check: the queue for a slow backup includes the headers of small entries, and its bound did not | `queue_of_small_requests_for_a_slow_backup_is_within_its_bound` |
| 760199 (inferred) | The same check. The seed queued 505,850 bytes, and its bound is 510,614 with the headers, instead of 503,318. No known schedule exceeds that. | `queue_of_an_entry_point_is_within_its_bound` |
| 310599 | The check: a client's probes share its link of 21 KB/s with a sample of the latency. One such sample of five is now ignored. | `latency_on_the_narrow_link_of_a_client_returns_to_normal` |
| 990265, 60229 (both inferred from their description) | The check of commits through a demotion stopped every replica with an intact copy of a chunk, and still required answers | `commits_are_required_only_while_a_running_replica_has_an_intact_chunk` |
| 247299; inferred: 80099, 108749, 142999, 169899 | The check: the links had room for heartbeats of twice their encoded size, so they carried more than the capacity from which the bound on admitted bytes follows. With 500 bytes for each, none of 100 schedules fails, against 43 of 200. | `windows_do_not_admit_a_backlog_at_several_entry_points` |
| 635179 | [A lost write left the file of a deleted segment](bugs/segment-files-below-saved-bound.md) | `file_of_a_deleted_segment_below_the_saved_bound_is_freed` |
| 9010461 | [A transfer never fetched the mirror of a lost node](bugs/seed-9010461-transfer-ignores-mirror-of-node.md) | `transfer_reads_the_copy_of_a_node_whose_loss` |
| 1782 | [A replication quorum refuted the confirmation by a majority](bugs/seed-1782-changed-executable-blocks-peers.md) | `changed_executable_with_an_older_checkpoint_does_not_block_its_unchanged_peers` |

## Open

The scripts are expected to fail.

| Seeds | Cause | Script |
|---|---|---|
| 8020730 of release 0.2.0 | [No replica recomputes a chunk from its whole log](bugs/seed-8020730-transfer-replaces-recomputing-replay.md) | `chunk_without_an_intact_copy_is_recomputed_from_a_whole_log` |
| 9017137 | The check: the only checkpoint is that of a nondeterministic standby, and the three other members have erased disks that compute another one. Nothing shows which is right, so all wait, but the driver requires progress. | `erased_voters_do_not_wait_beside_the_only_checkpoint_if_they_compute_another_one`, with three voters |
| 18999; inferred from their parameters: 29199, 100849, 208399, 228549, 247749, 251199, 9001649 | A grant counts against the entry point's limit for two target latencies while its request is in transit. With 12 to 16 clients whose requests take about 0.3 s on their own links, and exceed two ranges, the goodput is 38% to 58% of those links' rate. By Little's law, such clients together get at most two ranges in each target latency, which is about 10 MB/s with the defaults. Counting a grant for one target latency would lift that, but would also grant more than a shared narrow link carries, which the entry point cannot tell apart. | `credit_saturates_the_narrow_links_of_many_clients`. `credit_uses_half_of_the_narrow_links_of_many_clients` limits the loss. |
| 29300, 228814 | A sole voter beside demoted ones restarts with a clock that is ahead, and starts a view before it hears them. Log time follows that clock, although it is no majority of the configured voters. Guarantee 4 states this limit for a total outage. | `wrong_clocks_of_the_only_restarted_half_do_not_advance_log_time`, with three voters |

## At a48c493f

Of the first 45,000 seeds, six failed, and none on safety. Seeds 18999 and 29199 are listed above. The others are open hangs, and whether earlier commits have them is unknown.

| Seeds | Final state, whose cause was not traced | Test, which is expected to fail |
|---|---|---|
| 10000, 13276, 20913 | The only copy of a chunk of the latest checkpoint is damaged. Other replicas have their whole logs, and wait for a transfer or for their replay check. That resembles 8020730 and 3539. | `voters_with_whole_logs_continue_beside_a_later_damaged_checkpoint` |
| 22984 | All eight members run without damage. Three have a checkpoint at op 5163, and five one at op 5. All wait for their replay check. | `replay_check_ends_if_most_members_have_an_early_checkpoint` |

## Planted bugs

All 204 planted bugs were caught: 153 at `80677673`, and 51 at `a48c493f`. The latter include each one in a file that changed between those commits.
`replay-ignores-peer-checkpoint` survived its test at the first, and has a new one. The slowest needed 5,283, 6,788 and 6,838 seeds.
At `80677673`, one seed with `heartbeats-stay-rare-under-loss` had not ended after 47 minutes of processor time. At `a48c493f`, that bug was caught after 201 seeds.

### An earlier run

Of 195 planted bugs, 191 ran at several commits from `89db5e66` on, with a limit of 2,000 seeds instead of 50,000, and 186 were caught. These five were not:
`accept-answer-to-earlier-probe`, `entry-point-never-left`, `history-claims-uncopied-segments`, `overload-client-resends-queued-request` and
`transfer-discards-acknowledged-entries`.
With more seeds, the last three were caught after 2,489, 3,950 and 7,134.
The first two now name a script. The first had become harmless, because the checksum of the boot records also refuses a response to an
earlier boot, so its patch now removes that check too. The second only delays a client, and its script bounds that delay.

## After the last change to the protocol

The first 200,000 seeds ran at `75c72988`, and those below failed. Seed 80099 has the topology and nearly the parameters of 247299, so it is inferred to have that cause.
The other seeds with admitted bytes are attributed to it by their message alone.

| Seed | Failure |
|---|---|
| 18999 | `overload: the goodput is 184889 bytes in 1s, expected 386554` |
| 29199 | `overload: the goodput is 194320 bytes in 1s, expected 450725` |
| 50449 | `overload: replica 0 has queued 332070 bytes for a link, over 330540` |
| 71949 | `overload: replica 0 has queued 530160 bytes for a link, over 528941` |
| 80099 | `overload: 707436 bytes are admitted, over 693030` |
| 100849 | `overload: the goodput is 262380 bytes in 1s, expected 452967` |
| 108749 | `overload: 523216 bytes are admitted, over 517675` |
| 142999 | `overload: 796600 bytes are admitted, over 789087` |
| 169899 | `overload: 577248 bytes are admitted, over 560517` |

## With digests in the log

[Result digests](result-digests.md) replaced the replay check, and with it the waits of seeds 3539, 4798, 8020730, 9017137, 10000, 13276, 20913 and 22984. The scripts of 8020730 and
9017137 pass, and the driver no longer excuses a changed executable that waits. Every schedule has changed, so the other seeds could not be repeated.

| Seed, at the first commit with digests | Final state, whose cause was not traced |
|---|---|
| 5129 | A sole voter lacks a block of its history, and two members are down. A standby that has reset its log cannot finish its transfer, although the driver expects progress. |

Seeds 5,000 to 14,999 ran at `cc51f048`. Two failed, and neither on safety. Seed 5129 passes with its new schedule, so its cause remains unknown.

| Seed | Cause | State |
|---|---|---|
| 9945 | Upgraded replicas refuse to save a checkpoint without a digest, and wait at the next one. The only replica with a later checkpoint waits for their results. | Open. It is [the wait of seed 1553](result-digests.md#what-failed) and of `break-final-4b`. |
| 11748 | Each probe of an idle disk began a generation, whose seal took a block of the log, up to the end of the segment. The digest of the last checkpoint kept those blocks from being trimmed. The log became full, and no checkpoint was due, because a digest does not count toward one. | Fixed: an unchanged state begins no generation (`idle_cluster_does_not_fill_its_logs`). |

A real replica had the second hang after 40 s, with a `max_log_size_mib` of 1 below a `segment_size_mib` of 4, and a probe every 150 ms. With equal sizes it did not.
Such a log can still fill if hundreds of changes of the durable state follow a digest without any entry.

## Three seeds of release 0230f188

These were replayed with that release. None lost an entry or gave a wrong answer.

| Seed | Cause | State |
|---|---|---|
| 65603 | The sole voter has the only copy of the checkpoint at op 74, and its manifest is damaged. Two standbys have applied the whole log, but have saved only op 70, and repeat a transfer of op 74 for ever. | This is the final state of 8020730, whose script passes with digests. |
| 65680 | Two voters restart from a checkpoint at op 93, and their replay checks hold them before the next one, at op 98. The third, which restarted later, waits for its own check at op 216. No data is damaged. | This is the final state of 22984. The replay check no longer exists. |
| 60537 | The check. The histories of two voters differ from segment 7 on, and the only copies of the correct segments 9 to 11 are then damaged. After `keep-state`, both voters report those three as lost, which is right. The driver still required a read of the whole history, because the diverged voter had an intact checkpoint when it formed that expectation. | The check is unchanged. It needs a saved diverged checkpoint, which digests now prevent unless an operator keeps it. |

## At 5d386a57

Of [about 35,000 seeds](simulator-runs.md#seeds-at-5d386a57), seven failed, and none on safety. Seeds 18999 and 29199 are [listed above](#open). The other five are open hangs without a script,
whose causes were not traced. In each, replicas wait for their replay check, and boots select one of three compatible executables. Only 24609 can also have changed logic.
Seeds 18955, 21364, 24609 and 32518 also fail at `3314edf8`, where 27807 did not run.

| Seeds | Final state |
|---|---|
| 18955, 21364 | One member is partitioned. All others have applied the whole log and have the same checkpoint, and all three executables run among them. |
| 27807 | Six of eight voters run. The primary has a checkpoint at op 918, and has trimmed its log. The others have one at op 157, apply nothing after op 192, and start no transfer. |
| 32518 | All five voters run. The only checkpoint at op 136 has a damaged chunk. The other four have their whole logs, and apply nothing after op 135. That resembles 3539 and 10000, which digests were meant to end. |
| 24609 | The sole voter has a checkpoint at op 291, and applies nothing after op 380. Six standbys have one at op 381. The driver ran `keep-state` five times. |

The [planted bugs](simulator-runs.md#planted-bugs-at-5d386a57) ran at the same commit.
