# break3-keys-1: `force-new-cluster` counted a removed replica at a reused address

- **Found by:** An independent tester (a model).
- **Symptom:** The id, the address and the zone of a removed replica were reused, and the log had trimmed the removal. Given its directory and that of a
  lagging voter, the command needed no `--accept-loss-after-op`, and omitted a record.
- **Cause:** The fix of operator2-5 looked for the removal only in superblocks and logs.
- **Fix:** It also reads `replica-keys` of all directories, whose revocations name an epoch without the id.
- **Test:** The reproduction `break3-keys-1`.
- **Cost:** If one of those files is unreadable, a directory that is two or more epochs behind does not count.
- **Limit:** No directory has the revocation if release 0.2.0 ran the removed replica, or if that replica never reached a quorum.
  [break3-keys-1b](break3-keys-1b-replica-removed-by-earlier-release-counts.md) replaced this fix with one that needs no revocation.
