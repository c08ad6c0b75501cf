# The state of each reproduced bug

Independent testers (models) reproduced these on real processes. Each open one has a script in `reproductions/` or a test that is expected to fail.
`docs/known-issues.md` also lists the bugs that were only found by reading.

| Id | Class | Reproduction | State |
|---|---|---|---|
| backup-1 | loss | `unmounted_archive_gets_only_copy` | [Fixed](bugs/backup-1-unmounted-archive.md) |
| backup-2 | loss | `repair_skips_damaged_log_piece` | [Fixed](bugs/backup-2-repair-skips-log.md) |
| backup-3 | wrong | `forced_cluster_reuses_acknowledged_ops` | [Fixed](bugs/backup-3-position-gets-other-record.md) |
| backup-4 | loss | `backup_trusts_deposed_primary` | [Fixed](bugs/backup-4-deposed-primary.md) |
| backup-5 | hang | `forced_cluster_fails_after_trim_with_archive` | [Fixed](bugs/backup-5-outdated-checkpoint-selected.md) |
| backup-6 | hang | `added_archive_leaves_full_ledger_stopped` | [Fixed](bugs/backup-6-added-archive-frees-nothing.md) |
| backup-7 | wrong | `archive_moved_to_other_endpoint_is_not_verified` | [Fixed](bugs/backup-7-archive-endpoint.md) |
| backup-8 | loss | `delayed_catalog_write_undoes_backup` | [Fixed](bugs/backup-8-late-catalog-write.md) |
| backup-9 | wrong | `lost_segment_report_outlives_archive_move` | [Fixed](bugs/backup-9-stale-loss-report.md) |
| backup-10 | other | `killed_upload_keeps_deleted_history` | [Fixed](bugs/backup-10-staged-files.md) |
| backup-11 | hang | `unreadable_backup_file_is_not_repaired` | [Fixed](bugs/backup-11-unreadable-file.md) |
| backup-12 | wrong | `verify_misses_damaged_backup_configuration` | [Fixed](bugs/backup-12-unchecked-metadata.md) |
| backup-13 | wrong | `forced_cluster_beside_serving_cluster` | [Fixed](bugs/backup-13-failed-handshake-taken-as-stopped.md) |
| backup-14 | loss | `member_remove_drops_unarchived_history` | [Fixed](bugs/backup-14-unarchived-history-is-not-copied.md) |
| backup-15 | loss | `intact_checkpoint_is_not_restorable` | [Fixed](bugs/backup-15-spanning-piece.md) |
| backup-16 | wrong | `restore_invalidates_request_positions` | [Fixed](bugs/backup-16-subscriber-positions-trimmed.md) |
| backup-17 | other | `pruned_backup_keeps_trimmed_records` | [Fixed](bugs/backup-17-trimmed-records-kept.md) |
| backup-18 | wrong | `deletion_at_restore_point_removes_balance` | [Fixed](bugs/backup-18-deletion-at-restore-point.md) |
| clients-1 | loss | `moved_field_is_silently_reset` | [Fixed](bugs/clients-1-moved-field-is-reset.md) |
| clients-2 | loss | `retyped_field_is_silently_converted` | [Fixed](bugs/clients-2-retyped-field-is-converted.md) |
| clients-3 | loss | `checkpoint_restores_another_order` | [Fixed](bugs/clients-3-checkpoint-restores-another-order.md) |
| clients-4 | wrong | `append_stores_truncated_record_after_ctrl_c` | [Fixed](bugs/clients-4-partial-record.md) |
| clients-5 | wrong | `operator_command_executes_after_no_effect_error` | [Fixed](bugs/clients-5-command-executes-after-no-effect.md) |
| clients-6 | hang | `slow_stale_read_never_completes` | [Fixed](bugs/clients-6-slow-job-restarts.md) |
| clients-6b | hang | `subscription_stalls_on_slow_link` | [Fixed](bugs/clients-6b-slow-link-prints-nothing.md) |
| clients-7 | hang | `added_field_causes_lasting_divergence` | [Fixed](bugs/clients-7-added-field-causes-divergence.md) |
| clients-8 | wrong | `python_subscription_fails_after_cancellation` | [Fixed](bugs/clients-8-cancelled-subscription.md) |
| clients-9 | wrong | `python_subscription_skips_record_after_ctrl_c` | [Fixed](bugs/clients-9-interrupted-subscription.md) |
| clients-10 | loss | `python_trim_executes_after_later_append` | [Fixed](bugs/clients-10-trim-order.md) |
| clients-11 | hang | `pipelined_large_replies_are_lost` | [Fixed](bugs/clients-11-large-replies-lost.md) |
| clients-12 | other | `coalesced_call_times_out_early` | [Fixed](bugs/clients-12-coalesced-call-timeout.md) |
| clients-13 | other | `ledger_backlog_ignores_timeout_and_capacity` | [Fixed](bugs/clients-13-ledger-backlog.md) |
| clients-14 | loss | `reordered_fields_swap_values_after_upgrade` | [Fixed](bugs/clients-14-reordered-fields-swap-values.md) |
| clients-15 | loss | `untagged_request_executes_as_another_variant` | [Fixed](bugs/clients-15-put-executes-as-delete.md) |
| clients-16 | hang | `tagged_struct_stops_replicas` | [Fixed](bugs/clients-16-tagged-struct-stops-replicas.md) |
| clients-17 | security | `malformed_typed_call_aborts_replicas` | [Fixed](bugs/clients-17-query-overflows-stack.md) |
| clients-18 | security | `typed_query_expands_in_memory` | [Fixed](bugs/clients-18-query-expands-in-memory.md) |
| clients-20 | hang | `large_typed_request_causes_view_changes` | [Fixed](bugs/clients-20-large-requests-cause-view-changes.md) |
| clients-21 | loss | `python_append_stores_object_addresses` | [Fixed](bugs/clients-21-object-arrays.md) |
| clients-22 | other | `python_child_cannot_connect_on_inherited_loop` | [Fixed](bugs/clients-22-inherited-event-loop.md) |
| clients-23 | other | `idle_client_fails_after_lower_session_timeout` | [Fixed](bugs/clients-23-lowered-session-timeout.md) |
| datapath-1 | hang | `subscription_collapses_on_narrow_link` | [Fixed](bugs/datapath-1-copies-fill-link.md) |
| datapath-2 | hang | `large_replies_hang_client` | [Fixed](bugs/datapath-2-large-replies-hang-client.md) |
| datapath-3 | hang | `burst_of_large_requests_stops_cluster` | [Fixed](bugs/datapath-3-burst-of-large-requests.md) |
| datapath-4 | hang | `clients_of_one_connector_stay_on_unreachable_replicas` | [Fixed](bugs/datapath-4-clients-stay-on-unreachable-replicas.md) |
| datapath-5 | hang | `vanished_client_machines_stall_other_clients` | [Fixed](bugs/datapath-5-vanished-client-machines.md) |
| datapath-7 | other | `killed_clients_block_large_requests` | [Fixed](bugs/datapath-7-killed-clients-hold-budget.md) |
| ledger-1 | loss | `deleted_id_executes_twice_after_reset` | [Fixed](bugs/ledger-1-deleted-transfer-executes-twice.md) |
| ledger-2 | wrong | `deletion_under_wrong_clocks_refuses_all_ids` | [Fixed](bugs/ledger-2-deletion-refuses-current-ids.md) |
| ledger-3 | loss | `deletion_by_time_removes_newer_transfers` | [Fixed](bugs/ledger-3-deletion-by-time-removes-later-transfers.md) |
| ledger-4 | loss | `deletion_trusts_operator_clock` | [Fixed](bugs/ledger-4-deletion-trusts-operator-clock.md) |
| ledger-5 | hang | `full_disk_stays_full_after_reset` | [Partly fixed](bugs/ledger-5-future-ids-keep-deleted-history.md) |
| ledger-6 | wrong | `export_by_time_fails_for_kept_transfers` | [Fixed](bugs/ledger-6-search-by-time-fails-for-kept-transfers.md) |
| ledger-7 | wrong | `deleted_future_id_is_reported_as_new` | [Fixed](bugs/ledger-7-deleted-future-id-reported-as-new.md) |
| ledger-8 | hang | `old_id_retry_times_out_with_archive_latency` | [Fixed](bugs/ledger-8-old-id-lookup-times-out.md) |
| ledger-9 | wrong | `interrupted_transfer_prints_no_id` | [Fixed](bugs/ledger-9-interrupted-transfer.md) |
| ledger-10 | other | `shortened_window_frees_nothing` | [Fixed](bugs/ledger-10-shortened-window-frees-nothing.md) |
| ledger-11 | hang | `lost_history_block_stops_commits` | [Partly fixed](bugs/ledger-11-lost-block-stops-commits.md) |
| limits-1 | loss | `read_errors_at_boot_truncate_log` | [Fixed](bugs/limits-1-read-errors-truncate-log.md) |
| limits-2 | loss | `read_errors_at_boot_erase_directory` | [Fixed](bugs/limits-2-read-errors-erase-directory.md) |
| limits-3 | security | `slow_subscribers_exhaust_replica_memory` | [Fixed](bugs/limits-3-subscriber-memory.md) |
| limits-4 | loss | `initial_directory_is_started_again` | [Fixed](bugs/limits-4-directory-from-before-growth.md) |
| limits-5 | loss | `damaged_last_write_loses_commit` | [Fixed](bugs/limits-5-damaged-last-write.md) |
| limits-6 | loss | `replaced_process_still_commits` | [Fixed](bugs/limits-6-replaced-process-commits.md) |
| limits-7 | loss | `damaged_chunk_is_not_rewritten_from_memory` | [Fixed](bugs/limits-7-chunk-damaged-everywhere.md) |
| limits-7b | hang | `chunk_damage_during_transfer_blocks_replica` | [Fixed](bugs/limits-7-chunk-damaged-everywhere.md) |
| limits-8 | hang | `misread_entry_is_not_read_again` | [Fixed](bugs/limits-8-misread-entry.md) |
| operator-1 | loss | `short_pause_removes_last_history_copies` | [Fixed](bugs/operator-1-pause-removes-last-history-copies.md) |
| operator-2 | loss | `import_log_skips_unfinished_checkpoint` | [Fixed](bugs/operator-2-import-skips-unfinished-checkpoint.md) |
| operator-3 | hang | `voter_that_missed_replacement_stops_cluster` | [Fixed](bugs/operator-3-voter-missed-replacement.md) |
| operator-4 | wrong | `lookup_misses_imported_transfers` | [Fixed](bugs/operator-4-lookup-misses-imports.md) |
| operator-5 | hang | `concurrent_replace_drops_config_entry` | [Fixed](bugs/operator-5-overlapping-member-commands.md) |
| operator-6 | wrong | `status_reports_outage_of_serving_cluster` | [Fixed](bugs/operator-6-status-reports-outage.md) |
| operator-7 | wrong | `deletion_in_old_ops_breaks_search_by_time` | [Fixed](bugs/operator-7-deletion-in-old-ops-breaks-search.md) |
| operator-8 | hang | `migration_fills_disk_and_trim_does_not_help` | [Fixed](bugs/operator-8-migration-fills-disk.md) |
| operator-9 | hang | `old_backup_with_removed_key_is_not_restored` | [Fixed](bugs/operator-9-removed-key.md) |
| operator-10 | other | `replace_with_address_of_voter_shrinks_cluster` | [Fixed](bugs/operator-10-voter-replaces-voter.md) |
| operator-11 | loss | `import_log_trims_its_own_source` | [Fixed](bugs/operator-11-import-trims-its-source.md) |
| operator-13 | wrong | `stoppable_voter_has_only_copy_of_ids` | [Fixed](bugs/operator-13-stoppable-voter-has-only-copy.md) |
| operator-14 | loss | `import_log_exceeds_request_limit` | [Fixed](bugs/operator-14-import-exceeds-request-limit.md) |
| operator-15 | hang | `zone_demoted_by_old_release_has_no_vote` | [Fixed](bugs/operator-15-old-demotion-has-no-joint-vote.md) |
| operator-16 | wrong | `status_watch_loses_replaced_cluster` | [Fixed](bugs/operator-16-watch-loses-cluster.md) |
| record-1 | hang | `primary_with_bad_disk_and_cut_link_stays` | [Fixed](bugs/record-1-impaired-primary-with-cut-links.md) |
| record-2 | hang | `full_disk_and_cut_link_stop_commits` | [Fixed](bugs/storage-10-full-backups-stop-primary.md) |
| record-4 | hang | `subscription_on_slow_link_never_returns` | [Fixed](bugs/record-4-no-records-and-no-error.md) |
| record-5 | wrong | `rolling_restarts_move_log_time_back` | [Fixed](bugs/record-5-restarts-move-log-time.md) |
| record-6 | other | `large_request_delays_leaving_entry_point` | [Fixed](bugs/record-6-large-request-delays-failover.md) |
| record-7 | hang | `primary_with_degraded_links_stays` | [Fixed](bugs/record-7-primary-with-slow-links.md) |
| recovery-1 | loss | `upgrade_on_small_disk_trims_old_log` | [Fixed](bugs/recovery-1-small-disk-trims-old-log.md) |
| recovery-2 | loss | `restarted_member_loses_last_history_copies` | [Fixed](bugs/recovery-2-restarted-member-holds-nothing.md) |
| recovery-3 | loss | `prune_deletes_last_restorable_backup` | [Fixed](bugs/recovery-3-prune-deletes-restorable.md) |
| recovery-4 | loss | `missing_catalog_reply_discards_backups` | [Fixed](bugs/recovery-4-missing-catalog.md) |
| recovery-5 | loss | `automatic_import_runs_only_once` | [Fixed](bugs/recovery-5-automatic-import-ends-early.md) |
| recovery-6 | wrong | `deposed_primary_confirms_member_removal` | [Fixed](bugs/recovery-6-voter-reported-as-removed.md) |
| recovery-7 | hang | `automatic_promotion_creates_zone_majority` | [Fixed](bugs/recovery-7-promotion-gives-zone-majority.md) |
| recovery-8 | hang | `restore_makes_standbys_voters` | [Fixed](bugs/recovery-8-standbys-become-voters.md) |
| recovery-9 | hang | `version_activates_during_pause_of_standby` | [Fixed](bugs/recovery-9-version-activates-during-pause.md) |
| recovery-10 | loss | `damaged_catalog_loses_all_backups` | [Fixed](bugs/recovery-10-damaged-catalog.md) |
| recovery-11 | other | `deletion_times_out_while_archive_is_down` | [Fixed](bugs/recovery-11-deletion-needs-archive.md) |
| recovery-12 | other | `archive_object_with_extra_bytes_stops_backups` | [Fixed](bugs/recovery-12-object-with-further-bytes.md) |
| recovery-13 | other | `hung_archive_blocks_exit` | [Open, no fix within the process](bugs/recovery-13-hung-archive-blocks-exit.md) |
| recovery-14 | loss | `paused_writer_overwrites_later_backup` | [Fixed](bugs/recovery-14-paused-writer.md) |
| recovery-15 | wrong | `forced_cluster_ignores_added_members` | [Fixed](bugs/recovery-15-added-members-not-asked.md) |
| reports-1 | hang | `stale_nat_entry_stops_cluster` | [Fixed](bugs/reports-1-stale-nat-entry.md) |
| reports-2 | hang | `one_untrusted_replica_ends_subscription` | [Fixed](bugs/reports-2-untrusted-replica-ends-subscription.md) |
| reports-3 | hang | `slow_archive_starves_subscriptions` | [Fixed](bugs/reports-3-slow-archive-starves-subscriptions.md) |
| reports-4 | hang | `connector_forgets_new_members` | [Fixed](bugs/reports-4-connector-forgets-members.md) |
| reports-5 | hang | `python_aborts_at_exit_with_daemon_subscriber` | [Fixed](bugs/reports-5-abort-at-exit.md) |
| reports-6 | other | `retention_by_age_keeps_small_log` | [Fixed](bugs/reports-6-retention-by-age-at-low-rate.md) |
| reports-7 | hang | `bad_name_of_one_replica_blocks_starts` | [Fixed](bugs/reports-7-bad-host-name.md) |
| reports-8 | wrong | `tail_fails_for_retained_records` | [Fixed](bugs/reports-8-tail-trimmed.md) |
| reports-9 | other | `suspended_client_gets_session_error` | [Fixed](bugs/reports-9-suspended-client.md) |
| storage-1 | hang | `xfs_chunk_file_cannot_grow` | [Fixed](bugs/storage-1-chunk-file-cannot-grow-on-xfs.md) |
| storage-2 | loss | `lagging_replica_counts_as_history_copy` | [Fixed](bugs/storage-2-lagging-replica-counts-as-copy.md) |
| storage-3 | hang | `full_ledger_replica_ignores_deletion` | [Fixed](bugs/storage-3-full-backup-ignores-a-deletion.md) |
| storage-4 | hang | `pipeline_spends_reserve_of_full_disks` | [Fixed](bugs/storage-4-pipeline-spends-reserve.md) |
| storage-5 | hang | `transient_read_errors_fill_disk` | [Fixed](bugs/storage-5-repairs-fill-disk.md) |
| storage-6 | other | `history_scrubber_never_ends_pass` | [Fixed](bugs/storage-6-history-scrubber-never-ends-pass.md) |
| storage-7 | hang | `delete_history_keeps_last_checkpoint_interval` | [Fixed](bugs/storage-7-last-checkpoint-interval-stays.md) |
| storage-8 | hang | `sparse_copy_leaves_no_reserve` | [Fixed](bugs/storage-8-sparse-reserve.md) |
| storage-9 | other | `view_change_drops_checkpoint_of_trim` | [Fixed](bugs/storage-9-view-change-drops-checkpoint.md) |
| storage-10 | hang | `full_backups_stop_working_primary` | [Fixed](bugs/storage-10-full-backups-stop-primary.md) |
| storage-11 | wrong | `deleted_history_files_go_unnoticed` | [Fixed](bugs/storage-11-deleted-history-files.md) |
| admin-1 | loss | `late_delete_of_prune_destroys_later_backup` | [Fixed](bugs/admin-1-late-deletion.md) |
| admin-2 | loss | `forced_cluster_discards_unimported_transfers` | [Fixed](bugs/admin-2-unimported-transfers-dropped.md) |
| admin-3 | loss | `import_skips_log_of_stopped_replica` | [Fixed](bugs/admin-3-import-skips-stopped-replica.md) |
| admin-4 | loss | `forced_cluster_drops_intact_entries` | [Fixed](bugs/admin-4-survivors-judged-alone.md) |
| admin-5 | wrong | `partial_archive_outage_is_reported_as_loss` | [Fixed](bugs/admin-5-partial-archive-outage.md) |
| admin-6 | hang | `added_zone_makes_every_voter_necessary` | [Fixed](bugs/admin-6-every-voter-is-necessary.md) |
| admin-7 | hang | `forced_cluster_needs_old_host_names` | [Fixed](bugs/admin-7-old-host-names-needed.md) |
| admin-8 | hang | `damaged_retained_entry_blocks_backups` | [Fixed](bugs/admin-8-damaged-entry-blocks-backups.md) |
| admin-9 | loss | `upload_recreates_missing_archive_root` | [Fixed](bugs/admin-9-recreated-archive-root.md) |
| admin-10 | hang | `import_waits_for_damaged_entry` | [Fixed](bugs/admin-10-import-waits-for-damaged-entry.md) |
| admin-11 | wrong | `removal_with_old_file_reports_failure` | [Fixed](bugs/admin-11-removal-with-outdated-file.md) |
| admin-4b | loss | `forced_cluster_ignores_intact_chunks` | [Fixed](bugs/admin-4-survivors-judged-alone.md) |
| admin-12 | loss | `demotion_leaves_voters_without_history` | [Fixed](bugs/admin-12-voters-without-history.md) |
| admin-13 | loss | `concurrent_retention_commands_lose_a_limit` | [Fixed](bugs/admin-13-concurrent-retention.md) |
| admin-14 | loss | `backup_succeeds_across_unmount` | [Fixed](bugs/admin-14-unmounted-backup.md) |
| admin-15 | wrong | `verify_reports_pruned_files_as_damaged` | [Fixed](bugs/admin-15-verify-during-prune.md) |
| apps-1 | loss | `rust_trim_removes_later_append` | [Fixed](bugs/apps-1-rust-trim-order.md) |
| apps-2 | loss | `flattened_map_hides_renamed_field` | [Fixed](bugs/apps-2-flattened-map-hides-renamed-field.md) |
| apps-3 | hang | `skip_deserializing_stops_replicas` | [Fixed](bugs/apps-3-skip-deserializing-stops-replicas.md) |
| apps-4 | hang | `defaulted_tuple_field_stops_replicas` | [Kept as a documented limit](bugs/apps-4-defaulted-tuple-field.md) |
| apps-5 | hang | `subscription_blocks_wait_for_capacity` | [Fixed](bugs/apps-5-subscription-blocks-capacity.md) |
| apps-6 | wrong | `valid_appends_merge_above_limit` | [Fixed](bugs/apps-6-appends-merged-above-limit.md) |
| apps-7 | other | `accepted_value_cannot_be_read` | [Fixed](bugs/apps-7-deep-value-cannot-be-read.md) |
| apps-8 | wrong | `idle_subscription_times_out` | [Fixed](bugs/apps-8-idle-subscription-times-out.md) |
| apps-9 | wrong | `complete_consumer_gets_trimmed` | [Fixed](bugs/apps-9-complete-consumer-gets-trimmed.md) |
| apps-10 | wrong | `empty_batch_returns_position_of_other_record` | [Fixed](bugs/apps-10-empty-batch-position.md) |
| apps-11 | security | `tagged_request_exceeds_decoded_limit` | [Partly fixed](bugs/apps-11-tagged-request-expands.md) |
| apps-12 | other | `hash_map_reply_stops_replica` | [Partly fixed](bugs/apps-12-hash-map-reply.md) |
| apps-13 | hang | `interrupt_locks_subscription_on_python_314` | [Fixed](bugs/apps-13-interrupt-keeps-lock.md) |
| apps-14 | other | `following_export_ignores_output_error` | [Fixed](bugs/apps-14-export-ignores-output-error.md) |
| apps-15 | other | `deletion_panics_on_failed_error_output` | [Fixed](bugs/apps-15-deletion-panics-on-error-output.md) |
| boots-1 | loss | `restarts_forget_replaced_process` | [Fixed](bugs/boots-1-restarts-forget-replacement.md) |
| boots-2 | loss | `replaced_resumed_process_votes` | [Fixed](bugs/boots-2-replaced-resumed-process-votes.md) |
| boots-3 | hang | `replacement_of_only_voter_does_not_restart` | [Open after a failed attempt](bugs/boots-3-only-voter-waits-for-removed-replica.md) |
| boots-4 | hang | `simultaneous_restarts_are_not_resumed` | [Fixed](bugs/boots-4-simultaneous-restarts.md) |
| callers-1 | wrong | `past_balance_reports_account_as_missing` | [Fixed](bugs/callers-1-past-balance-denies-account.md) |
| callers-2 | wrong | `export_from_future_time_prints_earlier_transfers` | [Fixed](bugs/callers-2-export-from-future-time.md) |
| callers-3 | wrong | `deletion_of_no_transfer_removes_later_balances` | [Fixed](bugs/callers-3-deletion-by-time-removes-later-ops.md) |
| callers-4 | hang | `python_polling_subscription_stays_on_isolated_replica` | [Fixed](bugs/callers-4-polled-subscription.md) |
| callers-5 | hang | `trimmed_error_names_removed_op` | [Fixed](bugs/callers-5-trimmed-names-removed-op.md) |
| callers-6 | other | `export_asks_isolated_replicas_for_every_page` | [Fixed](bugs/callers-6-export-asks-isolated-replicas.md) |
| callers-7 | other | `reads_stay_on_two_isolated_replicas` | [Fixed](bugs/callers-7-reads-stay-on-isolated-replicas.md) |
| callers-8 | other | `paused_client_gets_session_expired` | [Fixed](bugs/callers-8-paused-client.md) |
| callers-9 | other | `python_subscription_blocks_event_loop` | [Fixed](bugs/callers-9-blocked-event-loop.md) |
| callers-10 | wrong | `small_appends_fail_after_lower_request_limit` | [Fixed](bugs/callers-10-lowered-request-limit.md) |
| callers-11 | other | `failed_output_hides_executed_write` | [Fixed](bugs/callers-11-failed-output.md) |
| callers-12 | hang | `nested_state_overflows_stack` | [Fixed](bugs/callers-12-nested-state-overflows-stack.md) |
| callers-13 | wrong | `export_prints_deleted_transfers` | [Fixed](bugs/callers-13-export-prints-deleted-transfers.md) |
| callers-14 | hang | `tail_of_isolated_replica_ignores_timeout` | [Fixed](bugs/callers-14-tail-ignores-timeout.md) |
| callers-15 | wrong | `python_append_stores_utf32_and_pointers` | [Fixed](bugs/callers-15-text-buffers.md) |
| callers-16 | other | `ledger_reads_exceed_request_limit` | [Fixed](bugs/callers-16-queries-exceed-request-limit.md) |
| callers-17 | wrong | `python_past_balance_has_current_timestamp` | [Fixed](bugs/callers-17-past-balance-timestamp.md) |
| callers-18 | other | `window_is_not_shortened_after_reset` | [Fixed](bugs/ledger-10-shortened-window-frees-nothing.md) |
| callers-19 | wrong | `python_read_is_not_retried_until_awaited` | [Fixed](bugs/callers-19-unpolled-read.md) |
| capacity-1 | hang | `large_requests_exceed_reserve` | [Fixed](bugs/capacity-1-large-requests-exceed-reserve.md) |
| capacity-2 | hang | `export_waits_for_crashed_replica` | [Fixed](bugs/capacity-2-export-waits-for-crashed-replica.md) |
| capacity-3 | other | `tail_count_fails_under_retention` | [Fixed](bugs/capacity-3-tail-count-fails.md) |
| core-1 | wrong | `resumed_primary_uses_time_of_its_pause` | [Fixed](bugs/core-1-time-of-a-pause.md) |
| core-2 | hang | `view_changes_prevent_recovery_of_empty_replica` | [Fixed](bugs/core-2-view-changes-prevent-recovery.md) |
| core-3 | hang | `change_without_linked_quorum_stops_cluster` | [Fixed](bugs/core-3-change-without-linked-quorum.md) |
| core-4 | hang | `slow_disks_never_finish_view_change` | [Fixed](bugs/core-4-slow-disks-never-finish-view-change.md) |
| core-5 | other | `membership_change_on_slow_disks_starts_view` | [Fixed](bugs/core-5-membership-change-starts-view.md) |
| disks-1 | hang | `full_disks_block_replacement` | [Fixed](bugs/disks-1-full-disks-block-replacement.md) |
| disks-2 | loss | `pause_hides_missing_archive_object` | [Fixed](bugs/disks-2-pause-hides-missing-object.md) |
| disks-3 | loss | `offline_backup_stops_at_damaged_header` | [Fixed](bugs/live-scan-ends-at-damaged-header.md) |
| disks-4 | loss | `replacement_discards_unimported_transfers` | [Fixed](bugs/disks-4-replacement-discards-unimported-log.md) |
| disks-5 | loss | `read_errors_allow_removal_of_last_copy` | [Fixed](bugs/disks-5-read-errors-remove-last-copy.md) |
| disks-6 | loss | `misread_chunk_index_is_overwritten` | [Fixed](bugs/disks-6-misread-metadata.md) |
| final-1 | loss | `backup_of_short_log_omits_transfers` | [Fixed](bugs/final-1-backup-of-short-log.md) |
| followup-1 | hang | `fixed_hasher_state_stops_replicas` | [Fixed](bugs/followup-1-fixed-hasher-in-a-state.md) |
| followup-2 | loss | `old_log_is_converted_silently` | [Fixed](bugs/followup-2-old-log-is-converted.md) |
| followup-3 | other | `set_tag_diverges_after_upgrade` | [Fixed](bugs/followup-3-set-tag-diverges-after-upgrade.md) |
| followup-4 | hang | `alias_of_skipped_field_stops_replica` | [Fixed](bugs/followup-4-alias-of-skipped-field.md) |
| followup-5 | loss | `flattened_hash_map_hides_sorted_list` | [Fixed](bugs/followup-5-hash-map-hides-sorted-list.md) |
| followup-6 | wrong | `flattened_reply_is_silently_sorted` | [Fixed](bugs/followup-6-flattened-reply-is-sorted.md) |
| history-1 | loss | `backup_ends_silently_at_damage_across_checkpoint` | [Fixed](bugs/history-1-backup-ends-at-damage.md) |
| history-2 | other | `prune_breaks_restore_of_kept_backup` | [Fixed](bugs/history-2-prune-fails-restore.md) |
| history-3 | wrong | `failed_deletion_claims_no_effect` | [Fixed](bugs/history-3-failed-deletion-claims-no-effect.md) |
| history-4 | wrong | `overlapping_deletions_swap_results` | [Partly fixed](bugs/history-4-overlapping-deletions.md) |
| history-5 | other | `prune_keeps_trimmed_records_after_new_catalog` | [Fixed](bugs/history-5-new-catalog-restarts-generations.md) |
| history-6 | loss | `slow_backup_ends_silently_at_checkpoint` | [Fixed](bugs/history-6-slow-backup-ends-early.md) |
| history-7 | loss | `interrupted_conversion_hides_later_backups` | [Fixed](bugs/history-7-interrupted-conversion.md) |
| history-8 | other | `deletion_imports_deleted_transfers` | [Fixed](bugs/history-8-deletion-imports-deleted-transfers.md) |
| identity-1 | loss | `rollbacks_undo_tolerance_after_demotion` | [Fixed](bugs/identity-1-rollbacks-undo-tolerance-after-demotion.md) |
| identity-2 | loss | `rollbacks_undo_configured_tolerance` | [Fixed](bugs/identity-2-rollbacks-undo-configured-tolerance.md) |
| identity-3 | loss | `forced_cluster_drops_disconnected_log` | [Fixed](bugs/identity-3-forced-cluster-drops-required-log.md) |
| identity-4 | loss | `forced_cluster_drops_log_before_damage` | [Fixed](bugs/identity-3-forced-cluster-drops-required-log.md) |
| identity-5 | hang | `restart_beside_lagging_replica_stops_cluster` | [Fixed](bugs/identity-5-7-8-11-postponed-transfer-stops-cluster.md) |
| identity-6 | loss | `restored_cluster_evicts_to_unmounted_archive` | [Fixed](bugs/identity-6-restored-cluster-marks-mount-point.md) |
| identity-7 | hang | `lagging_replica_and_lost_peer_never_commit` | [Fixed](bugs/identity-5-7-8-11-postponed-transfer-stops-cluster.md) |
| identity-8 | hang | `lagging_zone_blocks_upgrade` | [Fixed](bugs/identity-5-7-8-11-postponed-transfer-stops-cluster.md) |
| identity-9 | security | `rotation_renews_replica_removed_elsewhere` | [Fixed](bugs/identity-9-rotation-renews-replica-removed-elsewhere.md) |
| identity-10 | loss | `sole_voter_ignores_readded_replica` | [Fixed](bugs/identity-10-only-voter-ignores-readded-replica.md) |
| identity-11 | hang | `two_lagging_replicas_block_import` | [Fixed](bugs/identity-5-7-8-11-postponed-transfer-stops-cluster.md) |
| links-1 | hang | `slow_zone_links_repeat_handovers` | [Fixed](bugs/links-1-slow-links-repeat-handovers.md) |
| links-2 | hang | `client_stays_on_slow_link` | [Fixed](bugs/links-2-client-stays-on-slow-link.md) |
| links-3 | hang | `successor_with_slow_links_stays` | [Partly fixed](bugs/links-3-successor-with-slow-links.md) |
| record2-1 | loss | `unsynced_archive_object_is_only_copy` | [Fixed](bugs/record2-1-unsynced-archive-object.md) |
| record2-2 | loss | `read_errors_evict_unarchived_segment` | [Fixed](bugs/record2-2-read-errors-evict-unarchived-segment.md) |
| record2-3 | loss | `rollback_undoes_rollback_tolerance` | [Fixed](bugs/record2-3-rollbacks-undo-tolerance.md) |
| record2-4 | hang | `standby_keeps_clients_on_deposed_primary` | [Fixed](bugs/record2-4-standby-keeps-clients.md) |
| record2-5 | wrong | `full_log_of_backup_forces_no_checkpoint` | [Fixed](bugs/record2-5-full-log-of-backup.md) |
| record2-6 | other | `interrupted_addition_leaves_key_without_certificate` | [Fixed](bugs/runbook-6-interrupted-member-add.md) |
| runbook-1 | hang | `forced_cluster_needs_deleted_history` | [Partly fixed](bugs/runbook-1-new-cluster-needs-deleted-history.md) |
| runbook-2 | security | `interrupted_rotation_keeps_old_authority` | [Fixed](bugs/runbook-2-interrupted-rotation.md) |
| runbook-3 | loss | `restore_silently_drops_required_log` | [Fixed](bugs/runbook-3-restore-drops-required-log.md) |
| runbook-4 | wrong | `interrupted_backup_fails_verification` | [Fixed](bugs/runbook-4-interrupted-backup-fails-verification.md) |
| runbook-5 | hang | `archive_verification_blocks_state_transfer` | [Fixed](bugs/runbook-5-archive-verification-blocks-transfer.md) |
| runbook-6 | other | `interrupted_member_add_cannot_continue` | [Fixed](bugs/runbook-6-interrupted-member-add.md) |
| runbook-7 | security | `reused_id_gets_key_of_removed_replica` | [Fixed](bugs/runbook-7-reused-id-keeps-key.md) |
| runbook-8 | loss | `forced_cluster_writes_to_unmounted_archive` | [Fixed](bugs/runbook-8-new-cluster-writes-to-unmounted-archive.md) |
| runbook-9 | wrong | `old_deletion_breaks_export_by_time` | [Fixed](bugs/runbook-9-legacy-deletion-breaks-export-by-time.md) |
| runbook-10 | wrong | `archive_error_outlives_outage` | [Fixed](bugs/runbook-10-archive-error-outlives-outage.md) |
| runbook-11 | wrong | `second_marker_on_empty_mount_point` | [Fixed](bugs/runbook-11-second-archive-marker.md) |
| state-1 | wrong | `log_time_stops_after_demotion_and_restart` | [Fixed](bugs/state-1-log-time-stops-after-demotion.md) |
| state-2 | wrong | `negative_zero_changes_at_restore` | [Fixed](bugs/state-2-negative-zero-changes-at-restore.md) |
| state-3 | loss | `stray_object_allows_second_marker` | [Fixed](bugs/state-3-stray-object-allows-second-marker.md) |
| upgrades-1 | loss | `restore_trims_unimported_log` | [Fixed](bugs/upgrades-1-restore-trims-required-log.md) |
| upgrades-2 | loss | `backup_omits_unimported_transfers` | [Fixed](bugs/upgrades-2-backup-omits-required-log.md) |
| upgrades-3 | loss | `transfer_discards_unimported_log` | [Fixed](bugs/upgrades-3-transfer-discards-unimported-log.md) |
| upgrades-4 | wrong | `forced_cluster_replays_restored_log_from_op_zero` | [Fixed](bugs/upgrades-4-restored-log-attached-to-op-zero.md) |
| upgrades-5 | other | `restore_fails_for_optional_log` | [Fixed](bugs/upgrades-5-restore-fails-for-optional-log.md) |
| upgrades-6 | hang | `full_disk_blocks_deletion_before_import` | [Fixed](bugs/upgrades-6-full-disk-blocks-deletion-before-import.md) |
| upgrades-7 | hang | `full_disk_blocks_export_before_import` | [Fixed](bugs/upgrades-7-full-disk-blocks-export-before-import.md) |
| values-1 | loss | `replay_skips_acknowledged_request` | [Fixed](bugs/values-1-replay-skips-request.md) |
| values-2 | loss | `hashed_pairs_decode_at_random` | [Fixed](bugs/values-2-request-decodes-at-random.md) |
| values-3 | loss | `marker_is_not_written_at_start` | [Fixed](bugs/values-3-late-archive-marker.md) |
| values-4 | loss | `list_of_variants_is_silently_sorted` | [Fixed](bugs/values-4-variants-are-sorted.md) |
| values-5 | hang | `reordered_fields_in_set_stop_replicas` | [Fixed](bugs/values-5-reordered-fields-in-set.md) |
| values-6 | other | `borrowed_cow_is_refused` | [Fixed](bugs/values-6-borrowed-cow-is-refused.md) |
| values-7 | other | `fixed_hasher_is_refused` | [Fixed](bugs/values-7-fixed-hasher-is-refused.md) |
| datapath-1b | other | `subscription_collapses_on_narrow_link` | [Partly fixed](bugs/datapath-1b-low-goodput-on-narrowest-links.md) |
| consumers-1 | wrong | `python_second_task_returns_none` | [Fixed](bugs/consumers-1-second-task-returns-none.md) |
| consumers-2 | wrong | `lookup_returns_partial_chain` | [Fixed](bugs/consumers-2-lookup-mixes-ops.md) |
| consumers-3 | hang | `shared_link_clients_get_no_reply` | [Fixed](bugs/overflow-disconnects-slow-link.md) |
| consumers-4 | hang | `isolated_subscription_reports_idle_log` | [Fixed](bugs/consumers-4-isolated-replica-reports-idle-log.md) |
| consumers-5 | other | `past_balance_ignores_capacity` | [Fixed](bugs/consumers-5-queue-full-after-wait.md) |
| consumers-6 | hang | `restart_beside_full_replica` | [Fixed](bugs/consumers-6-restart-beside-full-replica.md) |
| consumers-7 | wrong | `complete_export_gets_trimmed` | [Fixed](bugs/consumers-7-complete-export-gets-trimmed.md) |
| consumers-8 | other | `many_idle_subscriptions_time_out` | [Fixed](bugs/consumers-8-many-idle-subscriptions-time-out.md) |
| mounts-1 | loss | `remounts_lose_segment` | [Fixed](bugs/mounts-1-file-below-mount-point-counts.md) |
| mounts-2 | loss | `restore_trusts_stray_object` | [Fixed](bugs/mounts-2-restore-trusts-stray-object.md) |
| mounts-3 | security | `forced_renewal_signs_removed_replica` | [Fixed](bugs/mounts-3-forced-renewal-without-client-certificate.md) |
| mounts-4 | loss | `removal_during_reset_drops_required_log` | [Fixed](bugs/mounts-4-removal-during-reset.md) |
| mounts-5 | hang | `full_lagging_replica_blocks_import` | [Fixed](bugs/mounts-5-full-replica-blocks-import.md) |
| mounts-6 | wrong | `verify_ignores_preserved_log` | [Fixed](bugs/mounts-6-verify-ignores-preserved-log.md) |
| mounts-7 | hang | `old_archive_restore_fills_disk` | [Fixed](bugs/mounts-7-warning-names-wrong-marker.md) |
| record3-1 | loss | `two_rollbacks_revive_two_voter_epoch` | [Fixed](bugs/record3-1-two-rollbacks-revive-two-voters.md) |
| record3-2 | hang | `one_slow_clock_stops_ledger_after_demotion` | [Open, no fix is possible](bugs/record3-2-one-slow-clock-after-outage.md) |
| record3-3 | hang | `large_append_on_slow_uplink` | [Fixed](bugs/record3-3-slow-uplink-repeats-request.md) |
| record3-4 | other | `distant_zone_prevents_steady_clock` | [Fixed](bugs/record3-4-distant-clocks-do-not-count.md) |
| record3-5 | wrong | `resumed_primary_uses_stale_clocks` | [Fixed](bugs/record3-5-outdated-readings-after-pause.md) |
| polls-1 | hang | `idle_polls_block_producer` | [Fixed](bugs/polls-1-idle-subscriptions-block-capacity.md) |
| polls-2 | hang | `full_replica_reports_idle_log` | [Fixed](bugs/polls-2-lagging-replica-reports-idle-log.md) |
| polls-3 | other | `subscription_probe` | [Fixed](bugs/polls-1-idle-subscriptions-block-capacity.md) |
| balances-1 | hang | `lookup_at_window_edge` | [Fixed](bugs/balances-1-lookup-repeats.md) |
| balances-2 | hang | `valid_transfers_outgrow_reserve` | [Fixed](bugs/balances-2-valid-transfers-outgrow-reserve.md) |
| balances-3 | other | `future_ids` | [Open, not attempted](bugs/balances-3-future-ids-exceed-local-budget.md) |
| balances-4 | other | `upgrade_export` | [Partly fixed](bugs/balances-4-imported-op-has-no-time.md) |
| markers-1 | loss | `offline_backup_of_lagging_log` | [Fixed](bugs/markers-1-backup-omits-lagging-log.md) |
| markers-2 | loss | `unmount_during_restore` | [Fixed](bugs/markers-2-unmount-during-restore.md) |
| markers-3 | loss | `force_with_overlapping_logs` | [Fixed](bugs/markers-3-overlapping-logs-not-joined.md) |
| markers-4 | loss | `restore_drops_earlier_log` | [Fixed](bugs/markers-4-restore-drops-log-before-gap.md) |
| markers-5 | loss | `forced_cluster_resets_required_log` | [Fixed](bugs/markers-5-second-required-log-discarded.md) |
| markers-6 | loss | `force_drops_unrecorded_commit` | [Fixed](bugs/markers-6-forced-cluster-drops-unrecorded-commit.md) |
| markers-7 | hang | `restore_fills_disk` | [Fixed](bugs/markers-7-restore-without-log-space.md) |
| markers-8 | wrong | `verify_names_stored_ops` | [Fixed](bugs/markers-8-verify-reports-stored-ops.md) |
| markers-9 | hang | `force_on_small_disk` | [Fixed](bugs/markers-9-import-waits-for-checkpoint-space.md) |
| epochs-1 | loss | `accepted_tolerance_covers_all_copies` | [Fixed by a limit of 1](bugs/stored-tolerance-above-limit.md) |
| epochs-2 | loss | `two_rollbacks_revive_three_voter_epoch` | [Fixed](bugs/epochs-1-tolerance-covers-all-copies.md) |
| epochs-3 | loss | `empty_replica_confirms_old_epoch` | [Fixed](bugs/epochs-3-empty-replica-confirms-epoch.md) |
| epochs-4 | other | `two_voters_single_restart` | [Fixed](bugs/epochs-4-one-trusted-disk-of-two.md) |
| epochs-5 | hang | `successive_slow_primaries` | [Fixed](bugs/epochs-5-third-slow-primary-stays.md) |
| epochs-6 | wrong | `pause_timestamps` | [Fixed](bugs/record3-5-outdated-readings-after-pause.md) |
| votes-1 | hang | `membership_change_beside_blocked_append` | [Open after an attempt that was not adopted](bugs/votes-1-membership-change-beside-blocked-append.md) |
| votes-2 | other | `late_voter_repeats_view_changes` | [Fixed](bugs/votes-2-late-vote-repeats-view-changes.md) |
| votes-3 | hang | `restart_beside_full_unverified_primary` | [Fixed](bugs/votes-3-full-primary-blocks-recovery.md) |
| blocks-1 | other | `consecutive_refusals_replace_primary` | [Fixed](bugs/blocks-1-consecutive-refusals-replace-primary.md) |
| blocks-2 | hang | `window_move_skips_history_check` | [Fixed](bugs/blocks-2-window-move-skips-history-check.md) |
| operator4-1 | loss | `renewal_deletes_private_key` | [Fixed](bugs/operator4-1-renewal-deletes-key.md) |
| operator4-2 | loss | `other_program_drops_required_log` | [Fixed](bugs/operator4-2-plain-log-prunes-required-log.md) |
| operator4-3 | hang | `renewal_with_repeated_subject_attribute` | [Fixed](bugs/operator4-3-renewal-signs-invalid-certificates.md) |
| operator4-4 | other | `appended_authority_is_ignored` | [Fixed](bugs/operator4-4-appended-certificate-is-ignored.md) |
| operator4-5 | hang | `prune_on_full_disk` | [Fixed](bugs/operator4-5-prune-fails-on-full-disk.md) |
| operator4-6 | hang | `restore_skips_migration_check` | [Fixed](bugs/operator4-6-restore-skips-migration-check.md) |
| operator4-7 | other | `member_command_rewrites_data_directory` | [Fixed](bugs/operator4-7-absolute-path-becomes-relative.md) |
| operator4-8 | hang | `demotion_refuses_valid_tolerance` | [Kept as the cost of a fix](bugs/epochs-1-tolerance-covers-all-copies.md) |
| clients4-1 | other | `lone_export_gets_queue_full` | [Fixed](bugs/clients4-1-export-gets-queue-full.md) |
| clients4-2 | other | `exit_handler_gets_closed_client` | [Open, not attempted](bugs/clients4-2-exit-handler-gets-closed-client.md) |
| clients4-4 | hang | `fork_during_first_connect_hangs` | [Partly fixed](bugs/clients4-4-fork-during-first-connect.md) |
| clients4-5 | wrong | `time_offset_is_ignored` | [Fixed](bugs/clients4-5-time-offset-is-ignored.md) |
| clients4-6 | hang | `fork_after_connect_checker` | [Open, not attempted](bugs/clients4-4-fork-during-first-connect.md) |
| record4-1 | hang | `short_reads_stay_on_unreachable_entry_point` | [Fixed](bugs/record4-1-short-reads-stay-on-silent-replica.md) |
| record4-2 | other | `second_process_stops_member` | [Open, not attempted](bugs/record4-2-second-process-stops-member.md) |
| record4-3 | hang | `hung_disk_blocks_recovery` | [Fixed](bugs/record4-3-hung-disk-blocks-recovery.md) |
| refusals-1 | other | `many_repairable_blocks` | [Kept as the cost of a fix](bugs/refusals-1-refusal-during-repairs.md) |
| refusals-2 | other | `renewal_regressions comment` | [Fixed](bugs/operator4-1-renewal-deletes-key.md) |
| refusals-3 | other | `renewal_regressions bundle` | [Fixed](bugs/operator4-1-renewal-deletes-key.md) |
| refusals-4 | hang | `intact_block_beside_lost_block` | [Fixed](bugs/refusals-4-cache-load-needs-lost-block.md) |
| admits-2 | hang | `check_copy_restarts` | [Kept as the cost of a fix](bugs/epochs-3-empty-replica-confirms-epoch.md) |
| admits-3 | hang | `check_trusted_resumption` | [Fixed](bugs/admits-3-resumption-undoes-trusted-disk.md) |
| yields-1 | hang | `compare_faults` | [Fixed](bugs/yields-1-slow-disk-and-restart-repeat-view-changes.md) |
| yields-2 | other | `all_links_slow` | [Kept as the cost of a fix](bugs/epochs-5-third-slow-primary-stays.md) |
| yields-3 | wrong | `one_slow_clock_with_distant_voters` | [Fixed](bugs/yields-3-log-time-lags-beside-distant-zone.md) |
| yields-4 | hang | `compare_faults` | [Open, not attempted](bugs/yields-4-two-slow-disks-and-two-restarts.md) |
| yields-5 | hang | `compare_faults` | [Partly fixed](bugs/yields-5-view-change-with-one-slow-disk.md) |

[Another entry](cost-of-safety-fixes.md) has the cost of the fixes in latency.

## Found after release 0.2.0

The ids operator4-1 to operator4-4 also name other bugs in the table above. In `reproductions/list.tsv`, they mean those below.

| Id | Class | Reproduction | State |
|---|---|---|---|
| bindings-1 | wrong | `python_misreads_bytes_of_full_transfers` | [Fixed](bugs/bindings-1-plain-bytes-are-misread.md) |
| bindings-2 | hang | `java_callbacks_deadlock_all_clients` | [Fixed](bugs/bindings-2-java-callbacks-deadlock.md) |
| bindings-3 | hang | `java_client_hangs_after_full_heap` | [Fixed](bugs/bindings-3-full-heap-ends-java-client.md) |
| bindings-4 | wrong | `python_account_export_ends_after_error` | [Fixed](bugs/bindings-4-account-export-ends-after-error.md) |
| bindings-5 | wrong | `summary_has_no_log_time` | [Fixed](bugs/bindings-5-summary-without-log-time.md) |
| bindings-6 | other | `connect_ignores_deadline_during_name_lookup` | [Fixed](bugs/bindings-6-connect-ignores-timeout.md) |
| bindings-7 | other | `java_nested_waits_exhaust_threads` | [Fixed](bugs/bindings-7-waiting-callbacks-exhaust-threads.md) |
| bindings-8 | other | `cancelled_connect_panics` | [Fixed](bugs/bindings-8-cancelled-connect-panics.md) |
| break-final-1 | loss | `restart_forgets_changed_voter` | [Fixed](bugs/break-final-1-restart-forgets-changed-voter.md) |
| break-final-2 | hang | `consent_hides_upgrade` | [Fixed](bugs/break-final-2-consent-hides-upgrade.md) |
| break-final-3 | wrong | `hold_expires_during_replay_check` | [Fixed](bugs/break-final-3-hold-expires-during-replay-check.md) |
| break-final-4 | hang | `compatible_build_hangs_beside_replaced_disk` | [Fixed](bugs/break-final-4-compatible-build-hangs-beside-replaced-disk.md) |
| break-import-1 | wrong | `correction_races_with_old_import` | [Partly fixed](bugs/break-import-1-correction-races-with-old-import.md) |
| break-import-2 | wrong | `significant_columns_are_still_ignored` | [Fixed](bugs/break-import-2-significant-columns.md) |
| break-import-2b | wrong | `status_in_unknown_language_is_ignored` | [Partly fixed, no complete fix is possible](bugs/break-import-2b-unknown-name-and-values.md) |
| break-import-3 | wrong | `split_amount_is_still_paid` | [Partly fixed](bugs/break-import-3-split-amounts.md) |
| break-import-4 | wrong | `closing_balance_is_booked_as_opening_balance` | [Fixed](bugs/break-import-4-closing-balance.md) |
| break-import-5 | wrong | `old_import_reports_unpaid_row_as_imported` | [Fixed](bugs/break-import-5-old-unpaid-row.md) |
| break-import-6 | wrong | `unguarded_import_pays_twice_after_small_reset` | [Fixed](bugs/break-import-6-unguarded-import-after-reset.md) |
| break-import-7 | wrong | `corrected_remainder_is_reported_as_imported` | [Fixed](bugs/break-import-7-corrected-remainder.md) |
| break-import-8 | wrong | `damaged_file_passes_new_checks` | [Fixed](bugs/break-import-8-damage-checks.md) |
| break-import-9 | other | `concurrent_imports_supersede_each_other` | [Fixed](bugs/break-import-9-concurrent-attempts.md) |
| break-import-10 | wrong | `corrected_remainder_is_still_reported_as_imported` | [Partly fixed, no complete fix is possible](bugs/break-import-10-corrected-remainder-still-unpaid.md) |
| break-import-11 | hang | `finished_import_blocks_correction_after_reset` | [Fixed for transfers](bugs/break-import-11-finished-import-blocks-correction.md) |
| break-import-11b | hang | `finished_balances_block_correction_after_reset` | [Open](bugs/break-import-11-finished-import-blocks-correction.md) |
| break-import-12 | wrong | `file_cut_after_quote_passes_control_sum` | [Fixed](bugs/break-import-12-file-cut-after-quote.md) |
| break-late-1 | other | `conditional_append_defeats_backpressure` | [Fixed](bugs/break-late-1-conditional-append-defeats-backpressure.md) |
| break-late-2 | hang | `started_directories_are_displaced` | [Fixed](bugs/break-late-2-started-directories-are-displaced.md) |
| break-replay-1 | hang | `new_field_with_lagging_replica_hangs` | [Fixed](bugs/break-replay-1-2-8-lagging-replica-blocks-upgrade.md) |
| break-replay-2 | hang | `upgrade_with_lagging_replica_hangs` | [Fixed](bugs/break-replay-1-2-8-lagging-replica-blocks-upgrade.md) |
| break-replay-3 | other | `backup_fails_beside_slow_standby` | [Fixed](bugs/break-replay-3-backup-waits-for-standby.md) |
| break-replay-4 | hang | `unchanged_voter_waits_after_crash` | Open again: [result digests](result-digests.md) have replaced [its fix](bugs/break-replay-4-unchanged-voter-waits-after-crash.md) |
| break-replay-5 | loss | `returning_zone_rewrites_state` | [Fixed](bugs/break-replay-5-6-7-unchanged-minority-accepts-replay.md) |
| break-replay-6 | loss | `upgraded_standbys_rewrite_state` | [Fixed](bugs/break-replay-5-6-7-unchanged-minority-accepts-replay.md) |
| break-replay-7 | loss | `replaced_disk_rewrites_state` | [Fixed](bugs/break-replay-5-6-7-unchanged-minority-accepts-replay.md) |
| break-replay-8 | hang | `lagging_replica_never_becomes_ready` | [Fixed](bugs/break-replay-1-2-8-lagging-replica-blocks-upgrade.md) |
| break-replay-9 | other | `slow_shutdown_checkpoint_blocks_upgrade` | [Fixed](bugs/break-replay-9-slow-shutdown-checkpoint.md) |
| break-replay-10 | wrong | `wrong_minority_answers_after_timeout` | [Fixed](bugs/break-replay-10-wrong-minority-answers-after-timeout.md) |
| break-restore-1 | loss | `nan_in_table_value_loses_data` | [Fixed](bugs/break-restore-1-nan-in-table-value.md) |
| break-restore-2 | hang | `restored_ledger_starts_with_no_binary` | [Fixed](bugs/writer-1-restore-drops-conditional-append.md) |
| break-restore-3 | hang | `nan_stops_correct_service` | [Open](bugs/break-restore-3-nan-stops-correct-state.md) |
| break-restore-4 | hang | `wrapper_diverges_in_upgrade` | [Open](bugs/break-restore-4-wrapper-diverges-in-upgrade.md) |
| break-restore-5 | hang | `store_of_another_owner_does_not_start` | [Fixed](bugs/store-5-store-is-world-readable.md) |
| break-restore-6 | loss | `forced_cluster_omits_recomputable_segment` | [Fixed](bugs/break-restore-6-forced-cluster-omits-recomputable-segment.md) |
| break-restore-7 | loss | `ledger_removes_chunk_of_wrapper` | [Fixed](bugs/break-restore-7-ledger-removes-chunk-of-wrapper.md) |
| break-restore-8 | wrong | `nan_loses_end_of_range` | [Fixed](bugs/break-restore-8-nan-hides-omitted-flag.md) |
| break-storage-4 | other | `start_waits_for_other_programs` | [Fixed](bugs/break-storage-4-start-waits-for-other-programs.md) |
| break-storage-5 | loss | `unfinished_header_write_destroys_store` | [Fixed](bugs/break-storage-5-torn-header-destroys-store.md) |
| break-time-1 | wrong | `hold_expires_while_disks_are_full` | [Fixed](bugs/break-time-1-hold-expires-while-disks-are-full.md) |
| break-time-2 | wrong | `future_time_is_final_after_reset` | [Fixed](bugs/break-time-2-future-time-is-final-after-reset.md) |
| break-time-3 | hang | `period_close_needs_primary` | [Fixed](bugs/break-time-3-period-close-needs-primary.md) |
| break-time-4 | wrong | `hold_expires_during_replay` | [Fixed](bugs/break-time-4-hold-expires-during-replay.md) |
| break-time-5 | wrong | `concurrent_limits_before_version_2` | [Fixed](bugs/break-time-5-concurrent-limits-before-version-2.md) |
| break-time-6 | other | `max_age_stops_with_small_clock_steps` | [Fixed](bugs/break-time-6-max-age-stops-with-clock-steps.md) |
| break-time-7 | security | `restore_leaves_archive_readable` | [Fixed](bugs/break-time-7-restore-leaves-archive-readable.md) |
| caveats-1 | wrong | `backup_revives_outvoted_state` | [Fixed](bugs/caveats-1-backup-revives-outvoted-state.md) |
| caveats-2 | wrong | `repeated_payment_is_acknowledged_twice` | [Fixed](bugs/caveats-2-restored-replica-pays-twice.md) |
| caveats-3 | loss | `changed_binary_after_crash_rewrites_state` | [Fixed](bugs/caveats-3-changed-binary-after-crash.md) |
| caveats-4 | loss | `nan_lets_checkpoint_lose_data` | [Fixed](bugs/caveats-4-nan-lets-checkpoint-lose-data.md) |
| caveats-5 | wrong | `states_in_another_order_are_not_detected` | [Fixed](bugs/caveats-5-untyped-order-is-not-compared.md) |
| caveats-6 | wrong | `resumed_consumer_skips_items_after_rollback` | [Open](bugs/caveats-6-resumed-consumer-skips-items.md) |
| caveats-7 | loss | `dropped_last_write_loses_commit` | [Fixed](bugs/caveats-7-dropped-last-write.md) |
| caveats-8 | hang | `unacknowledged_write_stops_cluster` | [Fixed](bugs/caveats-8-unfinished-write-stops-cluster.md) |
| caveats-10 | loss | `former_sole_voter_commits_alone` | [Partly fixed](bugs/caveats-10-former-sole-voter-commits-alone.md) |
| caveats-9 | wrong | `wrong_minority_checkpoint_spreads` | [Fixed](bugs/caveats-9-minority-checkpoint-spreads.md) |
| caveats-11 | hang | `paused_old_replica_stops_in_upgrade` | [Open](bugs/caveats-11-paused-old-replica-stops-in-upgrade.md) |
| caveats-12 | loss | `allowed_loss_omits_recomputable_segment` | [Fixed](bugs/caveats-12-allowed-loss-omits-recomputable-segment.md) |
| caveats-13 | loss | `old_directories_serve_after_forced_cluster` | [Fixed](bugs/caveats-13-old-directories-serve-after-forced-cluster.md) |
| checker-1 | wrong | `restore_to_listed_op_omits_records` | [Fixed](bugs/checker-1-restore-to-listed-op-omits-records.md) |
| clients1-1 | loss | `append_gets_foreign_reply_after_rollback` | [Fixed](bugs/clients1-1-foreign-reply-after-rollback.md) |
| clients1-2 | wrong | `cancelled_subscription_misses_rollback` | [Fixed](bugs/clients1-2-cancelled-subscription-misses-rollback.md) |
| clients1-3 | hang | `open_client_cannot_write_after_rollback` | [Fixed](bugs/clients1-3-open-client-cannot-write-after-rollback.md) |
| clients1-4 | hang | `follower_is_silent_after_rollback` | [Fixed](bugs/clients1-4-follower-is-silent-after-rollback.md) |
| clients1-5 | loss | `concurrent_limits_commands_undo_each_other` | [Fixed](bugs/clients1-5-concurrent-limits-undo-each-other.md) |
| clients1-6 | wrong | `limits_denies_its_effect` | [Fixed](bugs/clients1-6-limits-denies-its-effect.md) |
| clients1-7 | wrong | `python_writer_continues_after_error` | [Fixed](bugs/clients1-7-python-writer-continues-after-error.md) |
| clients1-8 | hang | `subscription_needs_archive_after_restart` | [Fixed](bugs/clients1-8-subscription-needs-archive.md) |
| clients1-9 | other | `export_position_is_lost_after_idle_wait` | [Fixed](bugs/clients1-9-export-position-passes-restore-point.md) |
| clients1-10 | other | `java_read_reports_past_outage` | [Fixed](bugs/clients1-10-java-read-reports-past-outage.md) |
| clients1-11 | hang | `watch_never_completes_on_slow_link` | [Open](bugs/clients1-11-watch-on-slow-link.md) |
| clients1-12 | wrong | `statement_cursor_survives_rollback` | [Fixed](bugs/clients1-12-statement-cursor-survives-rollback.md) |
| clients1-13 | other | `stopped_export_splits_op` | [Fixed](bugs/clients1-13-stopped-export-splits-op.md) |
| core1-1 | wrong | `refused_append_is_reported_as_executed` | [Fixed](bugs/core1-1-refused-append-reported-as-executed.md) |
| core1-2 | wrong | `intact_history_is_reported_as_lost` | [Fixed](bugs/core1-2-misreads-report-archive-as-lost.md) |
| core1-3 | wrong | `history_of_paused_replica_is_reported_as_lost` | [Fixed](bugs/core1-3-history-of-paused-replica-reported-as-lost.md) |
| core1-4 | wrong | `oversized_reply_discards_earlier_replies` | [Partly fixed](bugs/core1-4-oversized-reply-discards-earlier-replies.md) |
| listed-reply-1 | hang | `reply_with_listed_set_diverges` | [Open](bugs/listed-reply-1-reply-with-listed-set-diverges.md) |
| core1-5 | other | `backup_blocks_restart_of_stored_replica` | [Fixed](bugs/core1-5-backup-blocks-restart.md) |
| core1-6 | other | `restored_cluster_reports_old_version` | [Fixed](bugs/core1-6-restored-cluster-reports-old-version.md) |
| files-1 | wrong | `control_sum_misses_truncated_file` | [Fixed](bugs/files-1-cut-off-last-column.md) |
| files-2 | wrong | `corrected_file_races_with_first_import` | [Fixed](bugs/files-2-correction-races-with-import.md) |
| files-3 | wrong | `omitted_decimals_pays_one_hundredth` | [Fixed](bugs/files-3-omitted-decimals.md) |
| files-4 | wrong | `row_number_is_taken_for_account` | [Fixed](bugs/files-4-row-number-as-account.md) |
| files-5 | wrong | `rows_above_header_are_dropped` | [Fixed](bugs/files-5-rows-above-header.md) |
| files-6 | wrong | `data_row_is_taken_for_header` | [Fixed](bugs/files-6-data-row-as-header.md) |
| files-7 | wrong | `repetition_in_idle_ledger_is_out_of_order` | [Fixed](bugs/files-7-idle-ledger-out-of-order.md) |
| files-8 | hang | `fast_client_clock_blocks_import_name` | [Fixed](bugs/files-8-fast-client-clock.md) |
| files-9 | hang | `import_panics_if_stderr_fails` | [Fixed](bugs/files-9-closed-error-output.md) |
| files-10 | other | `declined_rows_after_100_are_not_reported` | [Fixed](bugs/files-10-unreported-declined-rows.md) |
| files-11 | other | `undocumented_alias_refuses_documented_columns` | [Fixed](bugs/files-11-alias-refuses-documented-columns.md) |
| files-12 | other | `imported_account_loses_overdraft_limit` | [Fixed](bugs/files-12-lost-overdraft-limit.md) |
| files-15 | wrong | `import_pays_rows_after_reported_stop` | [Fixed](bugs/files-15-payments-after-reported-stop.md) |
| files-16 | wrong | `corrected_row_executes_at_equal_rows_line` | [Fixed](bugs/files-16-corrected-row-at-wrong-line.md) |
| files-17 | wrong | `unpaid_row_is_reported_as_imported` | [Fixed](bugs/files-17-unpaid-row-reported-as-imported.md) |
| files-18 | wrong | `damaged_file_pays_wrong_amounts` | [Fixed](bugs/files-18-damaged-file.md) |
| files-19 | wrong | `repeated_import_pays_edited_row_again` | [Fixed](bugs/files-19-edited-row-paid-again.md) |
| files-20 | wrong | `unknown_columns_change_payments` | [Fixed](bugs/files-20-unknown-columns.md) |
| files-21 | wrong | `default_export_gives_wrong_amounts` | [Fixed](bugs/files-21-rounded-json-numbers.md) |
| files-22 | wrong | `repetition_pays_duplicate_reference` | [Fixed](bugs/files-22-expired-duplicate-reference.md) |
| files-23 | wrong | `concurrent_imports_pay_twice_after_reset` | [Fixed](bugs/files-23-concurrent-imports-after-reset.md) |
| files-24 | wrong | `repetition_pays_deleted_success_again` | [Fixed](bugs/files-24-deleted-success-paid-again.md) |
| holds-1 | wrong | `hold_expires_during_quorum_loss` | [Fixed](bugs/holds-1-hold-expires-during-quorum-loss.md) |
| holds-2 | wrong | `closing_balance_changes_later` | [Fixed](bugs/holds-2-closing-balance-changes.md) |
| holds-3 | wrong | `statement_includes_rows_after_to_time` | [Fixed](bugs/holds-3-statement-has-rows-after-to-time.md) |
| holds-4 | wrong | `past_balance_has_old_controls` | [Fixed](bugs/holds-4-past-balance-has-old-controls.md) |
| holds-5 | hang | `expired_holds_exceed_memory_limit` | [Fixed](bugs/holds-5-expired-holds-exceed-memory-limit.md) |
| holds-6 | other | `statement_from_deletion_time_is_trimmed` | Fixed |
| operator1-1 | security | `archive_and_backups_are_world_readable` | [Fixed](bugs/operator1-1-archive-is-world-readable.md) |
| operator1-2 | hang | `archive_exceeds_memory_limit` | [Fixed](bugs/operator1-2-archive-exceeds-memory-limit.md) |
| operator1-3b | hang | `disk_replacement_fills_disks_of_store` | [Fixed](bugs/operator1-3-copy-fills-disks-of-store.md) |
| operator1-3 | hang | `slow_backup_fills_disk_of_store` | [Fixed](bugs/operator1-3-copy-fills-disks-of-store.md) |
| operator1-4 | hang | `hung_archive_exhausts_threads` | [Fixed](bugs/operator1-4-hung-archive-exhausts-threads.md) |
| operator1-5 | hang | `hung_disk_fills_disks_of_store` | [Fixed](bugs/operator1-5-hung-disk-fills-disks-of-store.md) |
| operator1-6 | other | `read_only_store_is_reported_as_lost` | [Fixed](bugs/operator1-6-read-only-store-reported-as-lost.md) |
| peers-1 | wrong | `slow_watch_fails_waiting_watch` | [Fixed](bugs/peers-1-late-watch-fails-idle-watches.md) |
| peers-2 | wrong | `watch_cannot_resume_after_restore` | [Fixed](bugs/peers-2-watch-cannot-resume-after-restore.md) |
| peers-3 | other | `alerts_miss_deleted_pods` | [Fixed](bugs/peers-3-alerts-miss-deleted-pods.md) |
| peers-4 | other | `alerts_miss_outvoted_replica` | [Fixed](bugs/peers-4-alerts-miss-outvoted-replica.md) |
| peers-5 | other | `failing_uploads_are_not_reported` | [Fixed](bugs/peers-5-reads-hide-failing-uploads.md) |
| power-1 | other | `pruned_records_return_after_power_loss` | [Fixed](bugs/power-1-pruned-files-return.md) |
| power-2 | other | `verify_reports_evicted_segment_as_damaged` | [Fixed](bugs/power-2-freed-segment-reported-as-damaged.md) |
| power-3 | loss | `existing_directory_is_not_synced` | [Fixed](bugs/power-3-existing-directory-not-synced.md) |
| power-6 | other | `foreign_write_error_fails_start` | [Fixed](bugs/power-6-foreign-write-error-fails-start.md) |
| power-7 | hang | `unreadable_unfinished_write_stops_replica` | [Fixed](bugs/break-storage-2-unreadable-unfinished-write.md) |
| power-8 | loss | `bind_mounted_directory_is_not_synced` | [Fixed](bugs/break-storage-3-bind-mount-source-not-synced.md) |
| quorum-1 | hang | `restored_cluster_never_starts_in_place` | [Fixed](bugs/quorum-1-restored-cluster-never-starts-in-place.md) |
| quorum-2 | hang | `failed_sync_breaks_formation` | [Fixed](bugs/quorum-2-failed-sync-breaks-formation.md) |
| quorum-3 | other | `read_error_stops_start_without_cluster_id` | [Fixed](bugs/quorum-3-read-error-stops-start-without-cluster-id.md) |
| restore-2 | wrong | `last_position_is_wrong_after_upgrade` | [Fixed](bugs/restore-2-last-position-after-upgrade.md) |
| restore-3 | wrong | `restore_after_disk_replacement_replays_with_wrong_executable` | [Fixed](bugs/restore-3-executable-credited-with-fetched-state.md) |
| restore-4 | wrong | `restore_after_rollback_replays_with_wrong_executable` | [Fixed](bugs/restore-4-executable-ranges-merged-across-rollback.md) |
| restore-5 | other | `restore_to_old_op_is_refused_after_upgrade` | [Fixed](bugs/restore-5-unrecorded-executable.md) |
| store-1 | hang | `renamed_field_stops_both_binaries` | [Fixed](bugs/store-1-renamed-field-stops-both-binaries.md) |
| store-2 | wrong | `small_clock_jump_fires_timer_early` | [Fixed](bugs/store-2-small-clock-step-fires-timer.md) |
| store-3 | wrong | `idle_watch_misses_rollback` | [Fixed](bugs/store-3-idle-watch-misses-rollback.md) |
| store-4 | hang | `compatible_type_change_stops_replicas` | [Open](bugs/store-4-compatible-change-of-table-diverges.md) |
| store-5 | security | `store_file_is_world_readable` | [Fixed](bugs/store-5-store-is-world-readable.md) |
| store-6 | other | `damage_found_by_backup_is_not_reported` | [Fixed](bugs/store-6-damage-found-by-backup-is-not-reported.md) |
| store-7 | loss | `store_removes_chunks_of_wrapper` | [Fixed](bugs/store-7-store-removes-chunks-of-wrapper.md) |
| stress-1 | hang | `expired_holds_exceed_memory_limit` | Fixed |
| stress-2 | hang | `overdue_holds_keep_disk_full` | [Fixed](bugs/stress-2-overdue-holds-keep-disk-full.md) |
| writer-1 | loss | `restore_drops_conditional_append` | [Fixed](bugs/writer-1-restore-drops-conditional-append.md) |
| writer-3 | wrong | `read_reports_lost_position_as_trimmed` | [Fixed](bugs/writer-3-lost-position-reported-as-trimmed.md) |
| writer-4 | other | `read_of_large_batch_fails` | [Fixed](bugs/writer-4-read-of-large-batch-fails.md) |
| writer-5 | other | `interrupted_append_leaves_log_fenced` | [Fixed](bugs/writer-5-interrupted-append-leaves-log-fenced.md) |
| break-restore-3b | hang | `nan_ends_upgrade_at_first_replica` | Fixed |
| caveats-1b | wrong | `new_cluster_takes_unconfirmed_checkpoint` | Fixed |
| J25 | other | `cloud_enables_tls_provider` | [Open](bugs/J25-cloud-enables-tls-provider.md) |
| core2-1 | hang | `half_upgraded_primary_stops_committing` | [Fixed](bugs/core2-1-half-upgraded-primary-stops-committing.md) |
| operator2-1 | hang | `upgrade_locks_peers_out_of_archive` | [Fixed](bugs/operator2-1-shared-archive-loses-its-users.md) |
| operator2-2 | hang | `restore_by_root_hides_history_from_replicas` | [Fixed](bugs/operator2-2-restore-by-root-hides-history.md) |
| operator2-3 | other | `member_command_changes_group_of_configuration` | [Fixed](bugs/operator2-3-command-changes-group-of-configuration.md) |
| J18 | security | `error_quotes_secret_argument` | [Fixed](bugs/J18-error-quotes-secret-argument.md) |
| clients2-1 | wrong | `finished_file_does_not_stop_running_import` | [Fixed](bugs/clients2-1-finished-file-does-not-take-over.md) |
| clients2-2 | wrong | `grouped_split_amount_is_paid` | [Fixed](bugs/clients2-2-grouped-amount-loses-fraction.md) |
| clients2-3 | wrong | `stray_quote_hides_row_after_quoted_comma` | [Fixed](bugs/clients2-3-stray-quotes-hide-row.md) |
| clients2-4 | wrong | `short_row_pays_invoice_number` | [Fixed](bugs/clients2-4-short-row-pays-next-column.md) |
| clients2-5 | other | `first_lost_record_is_reported_as_rollback` | [Fixed](bugs/clients2-5-first-lost-record-reported-as-rollback.md) |
| clients2-6 | hang | `old_deletion_blocks_later_corrections` | [Fixed for transfers](bugs/clients2-6-old-deletion-blocks-corrections.md) |
| clients2-6b | hang | `old_deletion_blocks_corrected_balances` | [Open](bugs/clients2-6-old-deletion-blocks-corrections.md) |
| operator2-4 | loss | `previous_release_serves_retired_directories` | [Fixed](bugs/operator2-4-previous-release-serves-retired-directories.md) |
| operator2-5 | loss | `forced_cluster_counts_removed_replica_as_voter` | [Fixed](bugs/operator2-5-removed-replica-counts-as-voter.md) |
| break-final-4b | hang | `unconfirmed_checkpoint_hangs_beside_replaced_disk` | Open |
| break-replay-3b | other | `backup_fails_beside_slow_voter` | Open |
| break-replay-3c | other | `backup_of_stopped_replica_fails` | Fixed |
| break2-replay-1 | wrong | `new_cluster_takes_minority_checkpoint_of_release` | [Fixed](bugs/break2-replay-1-unrecorded-checkpoint-counts-as-confirmed.md) |
| break2-replay-2 | wrong | `new_cluster_selects_executable_of_minority` | [Fixed](bugs/break2-replay-2-new-cluster-selects-minority-executable.md) |
| break2-replay-3 | hang | `upgrade_from_release_hangs_beside_replaced_disk` | [Fixed](bugs/break2-replay-3-upgrade-hangs-beside-replaced-disk.md) |
| break2-storage-1 | hang | `open_hold_keeps_ledger_full` | [Fixed](bugs/break2-storage-1-open-hold-keeps-ledger-full.md) |
| break2-storage-2 | hang | `unreadable_header_copy_stops_replica` | [Fixed](bugs/break2-storage-2-unreadable-header-copy.md) |
| break2-storage-3 | wrong | `closed_sessions_expire_hold_on_full_disks` | [Fixed](bugs/break2-storage-3-commits-end-the-outage-of-full-disks.md) |
| core1-4b | wrong | `oversized_untyped_reply_discards_earlier_replies` | Fixed |
| datapath-1c | hang | `subscriptions_share_narrow_link` | Fixed |
| break2-clients-1 | hang | `java_slow_callbacks_delay_all_results` | [Fixed](bugs/break2-clients-1-blocking-java-callbacks-delay-results.md) |
| break2-clients-2 | other | `three_decimals_are_refused` | [Fixed](bugs/break2-clients-2-three-decimals-are-refused.md) |
| break2-clients-3 | other | `finished_balances_stop_other_file` | [Open](bugs/break2-clients-3-finished-balances-stop-other-file.md) |
| break2-clients-4 | wrong | `short_row_still_pays_invoice_number` | [Fixed](bugs/break2-clients-4-short-row-pays-invoice-number.md) |
| break2-clients-5 | wrong | `split_amount_variants_are_booked` | [Fixed](bugs/break2-clients-5-split-amount-variants.md) |
| break2-clients-6 | wrong | `stray_quote_before_accounts_hides_row` | [Fixed](bugs/break2-clients-6-stray-quote-hides-row.md) |
| break2-clients-7 | wrong | `java_polling_subscriber_misses_outage` | [Fixed](bugs/break2-clients-7-polling-subscriber-misses-outage.md) |
| break2-sessions-1 | hang | `python_trim_waits_behind_refused_append` | [Fixed](bugs/break2-sessions-1-trim-waits-behind-refused-append.md) |
| break2-sessions-2 | wrong | `python_stream_fails_after_ctrl_c_and_trim` | [Fixed](bugs/break2-sessions-2-false-trimmed-error-in-export.md) |
| clients3x-1 | loss | `old_import_is_paid_again_beside_other_sessions` | [Fixed](bugs/clients3x-1-old-import-is-paid-again-beside-other-sessions.md) |
| clients3x-2 | wrong | `follower_without_item_skips_after_rollback` | [Open](bugs/clients3x-2-follower-without-item-skips-after-rollback.md) |
| clients3x-3 | wrong | `zeroed_balances_do_not_stop_running_import` | [Fixed](bugs/clients3x-3-zeroed-balances-do-not-stop-running-import.md) |
| clients3x-4 | wrong | `control_sum_accepts_shifted_accounts` | [Fixed](bugs/clients3x-4-control-sum-accepts-shifted-accounts.md) |
| clients3x-5 | other | `resumed_export_fails_after_deletion` | [Partly fixed](bugs/clients3x-5-resumed-export-fails-after-deletion.md) |
| clients3x-6 | wrong | `go_polling_subscriber_misses_outage` | [Fixed](bugs/clients3x-6-go-subscriber-misses-outage.md) |
| break2-keys-1 | loss | `former_sole_voter_refuses_current_members` | [Fixed](bugs/break2-keys-1-former-sole-voter-refuses-members.md) |
| break2-keys-2 | hang | `voter_refuses_member_with_reused_id` | [Fixed](bugs/break2-keys-2-voter-refuses-reused-id.md) |
| break2-keys-3 | other | `added_replica_gets_revoked_key` | [Fixed](bugs/break2-keys-3-member-add-reuses-revoked-key.md) |
| break2-keys-3b | other | `added_replica_gets_revoked_key_of_earlier_release` | [Fixed](bugs/break2-keys-3b-revoked-key-without-comment.md) |
| break2-keys-4 | hang | `mark_archive_takes_archive_from_replicas` | [Fixed](bugs/break2-keys-4-mark-archive-changes-group.md) |
| break2-keys-5 | hang | `upgrade_stops_voter_added_during_downgrade` | [Fixed](bugs/break2-keys-5-revocation-outlives-downgrade.md) |
| break3-keys-1 | loss | `forced_cluster_counts_removed_replica_at_reused_address` | [Fixed](bugs/break3-keys-1-removed-replica-counts-at-reused-address.md) |
| break3-keys-1b | loss | `forced_cluster_counts_replica_removed_by_earlier_release` | [Fixed](bugs/break3-keys-1b-replica-removed-by-earlier-release-counts.md) |
| break3-keys-2 | other | `renewal_after_member_add_mismatches_deployed_key` | [Fixed](bugs/break3-keys-2-member-add-replaces-issued-key.md) |
| break3-keys-3 | hang | `upgrade_reinstates_replaced_key` | [Fixed](bugs/break3-keys-3-upgrade-reinstates-replaced-key.md) |
| break3-keys-4 | other | `mark_archive_writes_unreadable_marker` | [Fixed](bugs/break3-keys-4-mark-archive-writes-unreadable-marker.md) |
| power-9 | loss | `container_volume_is_not_synced` | [Fixed](bugs/power-9-container-volume-not-synced.md) |
| clients3x-7 | wrong | `import_suspended_before_first_row_takes_over` | [Fixed](bugs/clients3x-7-suspended-import-takes-over.md) |
| clients3x-7b | wrong | `import_suspended_before_finished_repetition_pays` | [Open](bugs/clients3x-7-suspended-import-takes-over.md) |
| operator3-1 | hang | `smaller_replacement_exceeds_memory_limit` | [Open](bugs/operator3-1-smaller-replacement-exceeds-memory-limit.md) |
| operator3-2 | hang | `automatic_import_exceeds_memory_limit` | [Fixed](bugs/operator3-2-automatic-import-exceeds-memory-limit.md) |
| operator3-3 | other | `backup_in_container_kills_replica` | [Fixed](bugs/operator3-3-backup-in-container-kills-replica.md) |
| operator3-4 | hang | `archive_outage_blocks_local_reads` | [Fixed](bugs/operator3-4-archive-outage-blocks-local-reads.md) |
| operator3-5 | hang | `smaller_replacement_refuses_accounts` | [Fixed](bugs/operator3-5-long-replay-refuses-accounts.md) |
| break3-clients-1 | wrong | `python_export_skips_after_ctrl_c_and_rollback` | [Fixed](bugs/break3-clients-1-python-export-skips-after-rollback.md) |
| break3-clients-2 | hang | `java_locked_callbacks_exhaust_threads` | [Fixed](bugs/break3-clients-2-java-pool-exhausts-threads.md) |
| break3-clients-3 | wrong | `split_lakh_amount_is_paid` | [Fixed](bugs/break3-clients-3-split-lakh-amount-is-paid.md) |
| break3-clients-4 | wrong | `reverted_balances_do_not_stop_running_import` | [Fixed](bugs/break3-clients-4-reverted-balances-do-not-take-over.md) |
| break3-clients-5 | other | `finished_balances_with_zero_stop_other_file` | [Open](bugs/break3-clients-5-finished-balances-with-zero-stop-other-file.md) |
| break3-clients-6 | other | `round_numbers_after_amounts_are_refused` | [Fixed](bugs/break3-clients-6-round-numbers-after-amounts-are-refused.md) |
| break3-clients-7 | other | `java_read_reports_second_past_outage` | [Fixed](bugs/break3-clients-7-java-read-reports-second-past-outage.md) |
| break3-disks-1 | hang | `wrapped_log_retention_keeps_disk_full` | [Fixed](bugs/break3-disks-1-wrapped-log-stays-full.md) |
| break3-disks-2 | hang | `queued_deletion_appends_time_steps` | [Fixed](bugs/break3-disks-2-queued-deletion-appends-time-steps.md) |
| break3-disks-3 | other | `statement_after_empty_deletion_is_trimmed` | [Partly fixed](bugs/break3-disks-3-statement-after-empty-deletion-is-trimmed.md) |
| break3-keys-5 | hang | `offline_backup_by_root_blocks_upgrade_of_store` | [Fixed](bugs/break3-keys-5-offline-backup-by-root-blocks-upgrade.md) |
| break3-replay-2 | hang | `attachment_stops_replica_of_release` | [Fixed](bugs/break3-replay-2-attachment-stops-replica-of-release.md) |
| break3-replay-3 | other | `directory_without_checkpoint_counts_as_unconfirmed` | [Fixed](bugs/break3-replay-3-initial-checkpoint-counts-as-unconfirmed.md) |
| break3-replay-4 | hang | `reply_shapes_diverge` | [Open](bugs/break3-replay-4-reply-shapes-diverge.md) |
| break3-replay-1 | wrong | `online_backup_takes_unconfirmed_checkpoint_of_release` | [Fixed](bugs/break3-replay-1-online-backup-takes-unconfirmed-checkpoint.md) |
| break3-replay-5 | hang | `reply_digest_causes_panics` | [Fixed](bugs/break3-replay-5-reply-digest-causes-panics.md) |
| break3-replay-6 | hang | `seeded_reply_diverges_in_upgrade` | [Fixed](bugs/break3-replay-6-seeded-reply-diverges-in-upgrade.md) |
| break3-replay-7 | other | `large_reply_stalls_executor` | [Fixed](bugs/break3-replay-7-large-reply-stalls-executor.md) |
| break4-ledger-1 | hang | `backup_under_memory_limit_misses_checkpoints` | [Fixed](bugs/break4-ledger-1-backup-under-memory-limit-misses-checkpoints.md) |
| break4-repairs-1 | hang | `root_replica_without_chown_cannot_open_store` | [Fixed](bugs/break4-repairs-1-root-replica-without-chown.md) |
| break4-repairs-2 | wrong | `split_amount_with_two_commas_is_paid` | [Fixed](bugs/break4-repairs-2-split-amount-with-two-commas.md) |
| break4-repairs-3 | other | `two_numeric_columns_are_refused` | [Open, no fix is possible](bugs/break4-repairs-3-two-numeric-columns-are-refused.md) |
| break4-repairs-4 | hang | `member_add_replaces_key_issued_for_entry` | [Fixed](bugs/break4-repairs-4-member-add-replaces-key-issued-for-entry.md) |
| break4-repairs-5 | wrong | `python_export_skips_after_rollback_and_deletion` | [Partly fixed](bugs/break4-repairs-5-python-export-skips-after-rollback-and-deletion.md) |
| break4-ledger-2 | hang | `slow_archive_starves_consumers` | [Open](bugs/break4-ledger-2-slow-archive-starves-consumers.md) |
| break5-1 | wrong | `split_amount_before_fee_column_is_paid` | [Fixed](bugs/break5-1-split-amount-before-fee-column.md) |
| break5-2 | other | `cost_centre_and_tax_are_refused` | [Fixed](bugs/break5-2-cost-centre-and-tax-are-refused.md) |
| break5-3 | hang | `offline_backup_without_chown_blocks_upgrade` | [Fixed](bugs/break5-3-backup-without-chown-blocks-upgrade.md) |
| core4-1 | hang | `removal_never_finishes_under_load` | [Fixed](bugs/core4-1-removal-never-finishes-under-load.md) |
| core4-2 | loss | `backup_of_replacement_omits_executable` | [Fixed](bugs/core4-2-backup-of-replacement-omits-executable.md) |
| core4-2b | hang | `backup_of_replacement_needs_consent` | [Open](bugs/core4-2-backup-of-replacement-omits-executable.md) |
| core4-4 | loss | `downgrade_after_crash_rewrites_state` | [Fixed](bugs/core4-4-undone-upgrade-rewrites-state.md) |
| core4-6 | loss | `old_disk_waives_consent_for_replay` | [Partly fixed](bugs/core4-6-old-disk-waives-consent.md) |
| core4-8 | loss | `old_disk_lets_previous_executable_replay` | [Open](bugs/core4-6-old-disk-waives-consent.md) |
| core4-3 | loss | `backup_of_upgraded_replica_credits_old_executable` | [Partly fixed](bugs/core4-3-backup-credits-previous-executable.md) |
| break6-streams-1 | hang | `idle_subscription_repeats_anchor_download` | [Fixed](bugs/break6-streams-1-idle-subscription-repeats-download.md) |
| break6-streams-2 | other | `connect_crashes_after_native_fork` | [Fixed](bugs/break6-streams-2-connect-crashes-after-native-fork.md) |
| break6-streams-3 | hang | `idle_export_needs_damaged_entry` | [Fixed](bugs/break6-streams-3-idle-export-needs-damaged-entry.md) |
| break6-streams-4 | hang | `many_idle_subscriptions_time_out_after_restart` | [Fixed](bugs/break6-streams-4-idle-streams-stall-after-restart.md) |
| clients5-5 | other | `period_close_timeout_has_no_class` | [Fixed](bugs/clients5-5-period-close-timeout-has-no-class.md) |
| clients5-1 | wrong | `resumed_export_skips_rest_of_op` | [Fixed](bugs/clients5-1-resumed-export-skips-rest-of-op.md) |
| clients5-2 | wrong | `go_writer_continues_after_ended_context` | [Fixed](bugs/clients5-2-go-writer-continues-after-ended-context.md) |
| operator4-1 | loss | `emptied_archive_counts_as_copy` | [Fixed](bugs/operator4-1-emptied-archive-counts-as-copy.md) |
| operator4-1b | wrong | `emptied_archive_is_not_refilled` | [Fixed](bugs/operator4-1-emptied-archive-counts-as-copy.md) |
| operator4-2 | wrong | `restore_reports_op_that_it_renumbers` | [Fixed](bugs/operator4-2-restore-reports-skipped-op.md) |
| operator4-3 | loss | `backup_omits_requests_after_rollback` | [Fixed](bugs/operator4-3-backup-omits-requests-after-rollback.md) |
| operator4-3b | loss | `backup_with_gap_omits_requests_after_rollback` | [Fixed](bugs/operator4-3-backup-omits-requests-after-rollback.md) |
| operator4-3c | loss | `offline_backup_omits_requests_after_rollback` | [Open](bugs/operator4-3-backup-omits-requests-after-rollback.md) |
| operator4-4 | other | `full_backup_volume_cannot_be_pruned` | [Fixed](bugs/operator4-4-full-backup-volume-cannot-be-pruned.md) |
| ledger-11b | hang | `lost_history_block_stops_replay` | [Open](bugs/ledger-11-lost-block-stops-commits.md) |
| clients3x-2b | wrong | `export_follower_without_item_skips_after_rollback` | [Open](bugs/clients3x-2-follower-without-item-skips-after-rollback.md) |
| clients3x-5b | other | `resumed_export_fails_after_deletion_of_retry` | [Open](bugs/clients3x-5-resumed-export-fails-after-deletion.md) |
| break3-clients-8 | other | `archive_exceeds_small_memory_limit` | [Open](bugs/break3-clients-8-archive-exceeds-small-memory-limit.md) |
| break4-repairs-5b | wrong | `python_export_skips_passed_ops_after_rollback_and_deletion` | [Open](bugs/break4-repairs-5-python-export-skips-after-rollback-and-deletion.md) |
| clients5-3 | wrong | `formatted_unique_reference_is_paid_again` | [Fixed](bugs/clients5-3-formatted-unique-reference.md) |
| clients5-4 | wrong | `row_names_shift_columns` | [Fixed](bugs/clients5-4-row-names-shift-columns.md) |
| core4-5 | other | `upgraded_client_cannot_read_past_time` | [Open](bugs/core4-5-upgraded-client-cannot-close-period.md) |
| core4-7 | other | `shutdown_error_names_missing_command` | [Fixed](bugs/core4-7-shutdown-error-names-no-command.md) |
| break6-import-1 | other | `import_reads_piped_configuration_twice` | [Fixed](bugs/break6-import-1-piped-configuration.md) |
| break6-import-2 | other | `country_column_is_taken_for_currency` | [Fixed](bugs/break6-import-2-country-taken-for-currency.md) |
| break6-import-3 | hang | `retried_parallel_imports_never_finish` | [Open](bugs/break6-import-3-parallel-imports-livelock.md) |
| break6-import-4 | other | `cost_centre_with_one_text_cell_is_refused` | [Open](bugs/break6-import-4-cost-centre-with-text.md) |
| break6-import-5 | other | `correction_with_unique_references_is_refused` | [Fixed](bugs/break6-import-5-correction-with-unique-references.md) |
| break6-import-6 | wrong | `lowercase_currency_column_is_ignored` | [Open](bugs/break6-import-6-lowercase-currencies.md) |
| break6-import-7 | hang | `old_deletion_blocks_correction_with_duplicate_reference` | [Open](bugs/break6-import-7-duplicate-reference-after-deletion.md) |
| core4-3b | loss | `first_start_after_release_credits_old_executable` | [Open](bugs/core4-3-backup-credits-previous-executable.md) |
| break6-archive-1 | hang | `replaced_archive_gets_no_uploads` | [Open](bugs/break6-archive-1-replaced-archive-gets-no-uploads.md) |
| break6-archive-2 | hang | `outdated_archive_hint_blocks_removal` | [Fixed](bugs/break6-archive-2-outdated-hint.md) |
| break6-archive-3 | other | `marker_read_error_replaces_marker` | [Fixed](bugs/break6-archive-3-read-error-replaces-marker.md) |
| break6-keys-1 | hang | `forced_cluster_does_not_count_absent_voter` | [Open](bugs/break6-keys-1-absent-voter-is-not-counted.md) |
| break6-keys-2 | hang | `backup_of_restarted_replica_needs_consent` | [Open](bugs/break6-keys-2-backup-of-restarted-replica-needs-consent.md) |
| break6-replay-1 | hang | `interrupted_upgrade_refuses_every_executable` | [Open](bugs/break6-replay-1-interrupted-upgrade-needs-consent.md) |
| break6-replay-2 | loss | `lagging_previous_executable_waives_consent` | [Open](bugs/break6-replay-2-lagging-previous-executable.md) |
| break6-streams-5 | hang | `polled_export_stalls_after_deletion` | [Open](bugs/break6-streams-5-polled-export-stalls.md) |
| power-9b | loss | `container_volume_without_syncfs_is_not_synced` | [Open](bugs/power-9b-volume-without-syncfs.md) |
| promises2-1 | wrong | `verify_skips_store` | [Open](bugs/promises2-1-verify-skips-store.md) |
| promises2-2 | other | `library_trim_frees_nothing` | [Open](bugs/promises2-2-library-trim-frees-nothing.md) |
| promises2-3 | other | `health_waits_for_address` | [Open](bugs/promises2-3-health-waits-for-address.md) |
| promises2-4 | wrong | `silent_replica_causes_trimmed_error` | [Open](bugs/promises2-4-trimmed-beside-silent-replica.md) |
| promises2-5 | hang | `unreadable_write_needs_operator` | [Open](bugs/promises2-5-unreadable-write-needs-operator.md) |
| break6-archive-4 | hang | `marked_archive_is_not_counted_in_upgrade` | [Open](bugs/break6-archive-4-marked-archive-in-upgrade.md) |
| break6-archive-5 | wrong | `advice_for_formatted_reference_pays_twice` | [Fixed](bugs/break6-archive-5-advice-pays-twice.md) |
| break6-replay-3 | hang | `replaced_disk_fetches_older_checkpoint_and_waits` | [Open](bugs/break6-replay-3-replaced-disk-fetches-older-checkpoint.md) |
| break6-replay-4 | other | `orderly_shutdown_needs_consent_beside_replaced_disk` | [Open](bugs/break6-replay-4-orderly-shutdown-needs-consent.md) |
| break6-replay-5 | other | `interrupted_upgrade_removes_executable_from_backup` | [Open](bugs/break6-replay-5-interrupted-upgrade-removes-executable.md) |
