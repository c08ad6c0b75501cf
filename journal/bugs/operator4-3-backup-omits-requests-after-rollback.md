# operator4-3: `backup create` succeeded and stored nothing after a rollback of all disks (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** A sole replica was backed up at op 29, returned to a snapshot of op 4, and acknowledged a record. `backup create` printed "Backed up to op 29", and a restore lacked that record.
- **Cause:** Only the entries that a backup copies were checked against the catalog's hash chain. A source that was not ahead of the catalog passed for a lagging one.
- **Fix:** `history_check.rs` requires that the source has the catalog's last committed entry, or that the catalog has the source's. Different checksums fail with `ConflictingHistory`.
  If the catalog has a gap at the source's op, an online backup fails after its usual retries, because a running replica would have reached the catalog's head by then.
- **Cost:** A backup from a lagging replica reads one more log range. A caller that passes an outdated `BackupOptions::commit` for a stopped replica that is older than all backups gets an error.
- **Tests:** the reproductions `operator4-3` and `operator4-3b`.

## Open: an offline backup whose last op is in a gap of the backups

The two sides have no op in common, so nothing in them tells a rolled back directory from one that stopped long ago. A refusal would also hit the latter, which is in ordinary use: after the
loss of a cluster every surviving directory is backed up, and a lagging one may have the log that awaits an import. The reproduction `operator4-3c` is expected to fail.
