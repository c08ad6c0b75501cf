# A state transfer discarded the only log of 0.1.0

- **Found by:** An independent tester (a model).
- **Symptom:** `import-log` succeeded with 0 of the 40,000 transfers that a lagging replica had.
- **Cause:** Only the transfer of a full disk checked for required ops. A lagging replica also served no entries, and the ledger called
  nothing before a gap in the import complete.
- **Fix:** Heartbeats report the last required op. A replica with the only copy selects no checkpoint that resets its log until a peer no longer requires it,
  and meanwhile serves its committed entries. The importer declares each gap, and the ledger keeps the ranges before it.
- **Test:** `required_log::lagging_replica_commits_and_serves_the_only_required_log_after_its_state_transfer` and `pending_import::import_stops_at_a_damaged_entry_until_it_is_skipped`.
- **Cost:** 8 bytes per heartbeat, and a checkpoint field that exists only after a gap. That replica counts for no commit until the import ends, so a
  cluster that needs it for a quorum waits for another replica. Entries that it does not know to be committed are not imported.
- **Later:** The postponed transfer caused outages, and [a preserved log replaced it](identity-5-7-8-11-postponed-transfer-stops-cluster.md).
