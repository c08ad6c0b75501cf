# Promises that the manual had weakened or dropped

Between releases `a31b98e` and 0.2.0, 35 promises became weaker or left the manual. Nobody had checked whether the system or only the text had changed.
A model compared each with the code, the tests and, where those did not settle it, a short run.

The rule was to restore a promise only if a test or a run shows it, and otherwise to list it in [the known issues](../docs/known-issues.md).
Restoring them all on the strength of the old manual was rejected, because several had been withdrawn after a tester broke them.

The named tests were read for what they assert, and were not run again for this entry. The runs used release builds of commit `c17fd0d4`, on a machine with 32 cores
and a load average of 60 to 200. Such a machine can confirm a time bound, but cannot refute one.

| Old promise | Outcome | Evidence |
|---|---|---|
| With `rollback_tolerance` 2, two rolled-back disks lose no commit. | Known issue | `rollback_tolerance_above_one_is_refused`. Testers [lost a commit](bugs/epochs-1-tolerance-covers-all-copies.md) with that value. |
| A replica whose files are deleted or moved stops within about 100 ms. | Restored | `FILE_CHECK_INTERVAL` is 100 ms. In three runs, an idle replica exited 60, 108 and 84 ms after its directory was moved. |
| Commits continue after a block of the history is lost everywhere. | Known issue | The reproduction `ledger-11b` stops all replies with an entry that is already in the log. |
| Five of six replicas resume unattended after a total outage. | Known issue for unreadable blocks | `unfinished_write_with_a_random_or_unreadable_block_is_discarded` shows the part that the manual already promises. A write that may have been acknowledged needs an operator, as in `discarding_an_unreadable_tail_keeps_all_earlier_records`. |
| A crash of the primary pauses replies for about 80 ms, or 105 to 165 ms with 50,000 uncommitted ops. | Restored as a measurement | `client_of_a_silent_primary_is_served_within_the_budget` asserts 100 ms in the simulator. The [benchmarks](../docs/benchmarks.md) have 78 and 150 ms, from before release 0.2.0. The demo paused for 135 ms on two contended cores. |
| A client leaves a failed entry point within about 80 ms, or a second if only that client cannot reach it. | Restored with the tested bounds | In the simulator, `client_leaves_a_failed_entry_point_within_the_budget_and_returns_later` asserts 100 ms for six faults. `client_finds_another_replica_when_its_entry_point_and_its_spare_are_cut_off` asserts 1.2 s. No test bounds the case of one client's cut link. |
| A crash of the receiver costs at most 64 MiB of a state transfer. | Restored | The checkpoint worker syncs every 64 MiB. In a run, a replica was killed with 102 of 127 MiB, and had 67 MiB at 0.4 s after its restart. The run had no power loss. |
| The cluster sustains 150,000 transfers/s at up to 60% packet loss. | Known issue, as an unconfirmed goal | `loss_30.toml` with a probability of 0.6, 100,000 accounts and 10 s reached 22,411 transfers/s, with correct answers. All cores were busy, and the emulator was 16 ms late at the p99, so the cause is unknown. |
| A slow backup costs the primary no latency. | Known issue for slow zones | `p12_dead_or_slow_backup_does_not_delay_or_burden_the_primary` shows what the manual still promises. `admission_slows_for_healthy_voters_of_two_zones` shows the exception. |
| A full log never prevents a view change. | Known issue | `new_view_answers_reads_although_it_needs_a_lagging_backup_with_a_full_log` is expected to fail. |
| A load above the links' capacity does not lower the throughput. | Known issue | The simulator asserts a goodput of 90%, but the scenario `sustained_overload_links` misses its rate, and `credit_saturates_the_narrow_links_of_many_clients` is expected to fail. |
| A blocked standard output or error stalls neither `start` nor `cluster`. | Restored | Both tests in `blocked_output.rs` fill the pipe of both outputs. |
| View changes and membership changes work on full disks. | View changes restored, the rest a known issue | `full_cluster_restarts_changes_its_view_and_is_freed_by_a_trim` covers the former. `backup_whose_append_has_no_space_answers_a_recovery_after_a_membership_change` is expected to fail. |
| A minority of wrong wall clocks never moves log time ahead. | Known issue | `wrong_clocks_of_the_only_restarted_half_do_not_advance_log_time` is expected to fail. |
| One wrong clock stops no commit at any cluster size. | Known issue after a restart | `one_wrong_clock_neither_stops_nor_moves_log_time_at_any_size` covers running replicas. `one_of_two_clocks_that_is_behind_at_boot_does_not_hide_an_outage` is expected to fail, and the ledger then refuses new ids. |
| `/health` answers during a long start, and beside idle connections. | Restored, with a known issue | `health_check_is_answered_before_the_idle_connections_that_preceded_it_time_out`. In a run, it returned 200 while `/ready` said "opening its log". `run_process` starts the endpoint only after `wait_for_addresses`. |
| A limited account never has more debits than credits. | Known issue | `limited_account_sees_earlier_transfers_of_its_batch` shows the limit. The execution skips it for a transfer with `allow_overdraft`, which needs no role. The manual now names both exceptions beside the flag. |
| Reads of the history give the same answers after a restore. | Restored | `export_equals_the_acknowledgements_after_kills_a_restore_and_an_erased_disk`. In a run, an export of 320,000 transfers, 100 lookups and 100 past balances were identical before and after. |
| An account takes about 70 bytes of memory, and a transfer 25 bytes of disk. | Known issue, as a missed goal | Not measured again. A checkpoint has [26 bytes for each transfer](segment-syncs.md), and the [index of statements](statements.md) adds about 7. The manual's sizing rule has 128 bytes for each account. |
| A retention keeps at most 2% above its limit. | Restored for a size, a known issue for an age | `state_stays_small_and_retention_stays_precise_in_a_long_log` asserts 2%, and `retention_keeps_at_least_its_limit` 512 KiB. `checkpoint_applies_the_retention_by_age` is expected to fail. |
| No subscription gets `Trimmed` while a slow or restarting replica has its position. | Known issue | `trimmed_error_names_the_first_op_at_the_end_of_the_wait` gets that error once a stopped replica has been silent for the client's timeout. |
| A deletion frees space on an idle cluster too. | Restored for the commands, a known issue for the libraries | `trim_frees_the_archive_and_the_disks_of_an_idle_cluster`. `trim`, `retention` and `delete-history` call `request_checkpoint`, and the clients' methods do not. |
| The usual `serde` attributes work. | Restored for the six that are tested | `serde_attributes_round_trip`. The known issues already had the values that stop replicas. |
| The length of the history adds nothing to checkpoints, restarts, memory or the time of a replacement. | Known issue for memory and replacements | The manual still promises the first two. The ledger's filter grows to 60 million ids or more, and a removal waits for the history's copies, as in `last_source_of_the_history_stays_a_voter_until_its_successor_has_a_copy`. |
| In Python, Ctrl-C raises within 50 ms. | Restored | `SIGNAL_CHECK_INTERVAL` is 50 ms. In a run, 20 interrupts of a blocked append took 0 to 48 ms. |
| The children of a `fork` generate distinct ids. | Restored | `test_forked_children_draw_other_transfer_ids` |
| The previous binary can return until a version is activated. | Known issue for a new field | A type refuses a stored value that it cannot represent exactly, so the previous binary [stops at such a checkpoint](../docs/state-machines.md#change-a-type). The manual still promises the return otherwise. |
| `status` reports an object of the archive that no replica can upload again. | Restored | In a run, the object of a freed segment was deleted. At 18 s after a restart, `status` printed "1 objects in the archive are missing or damaged", and named the segment. |
| Deleted history leaves the archive. | Restored | `trim_frees_the_archive_and_the_disks_of_an_idle_cluster`. The known issues already had the cases in which a deletion frees nothing. |
| The demo takes under a minute on 2 cores and 8 GiB. | Restored without the memory | It passed in 24 s under `taskset` with two cores. Its memory was neither limited nor measured. |
| An error is one `error:` line, Ctrl-C gives 130, and a closed pipe 141. | Restored | `check_error` asserts the line and the exit code 1 for each expected error of `vsrlog`. The manual had already regained the codes, which `records.rs` tests. |
| No replica outlives `cluster`. | Restored | `cluster_command_survives_a_replica_and_leaves_no_process_behind` covers SIGTERM and SIGKILL. |
| `verify` fails on any damage. | Known issue for embedded stores | `verify_finds_planted_damage_and_neither_command_writes` covers the log, the chunks and the history. For one damaged copy of the metadata, it prints a note and succeeds. It does not read `store/`. |
| An error in the configuration names the file, the key and the value. | Restored | `errors_name_the_file_the_key_and_the_value` has 27 cases. A key that a release has removed is ignored with a warning, so that old files load. |
| Configuration files with CRLF or in UTF-16 load. | Restored | `byte_order_marks_and_crlf_are_accepted` |

Most of the restored promises had a test all along, and only their sentence was missing. One wrong guess cost a run: a requested checkpoint took 8 s on the
overloaded machine, so the first attempt to delete an object found the archive empty.
