# break2-storage-1: an open hold keeps a full ledger full

- **Found by:** an independent tester (a model). The first fix of [break-time-1](break-time-1-hold-expires-while-disks-are-full.md) caused it.
- **Symptom:** On a full primary with an open hold, `delete-history --before-time` refused a past time as future, and `--shorten-id-window` never freed
  the latest transfers.
- **Cause:** A deletion needs a `TimeStep` after an outage, but every step required space on the primary's own disk. The test of that fix had no deletion.
- **Fix:** A deletion gets its step wherever it would be admitted itself, so not if the log is full, or if it is a duplicate. It gets one even if the last
  timestamp is recent, so that a second deletion can also name the current time.
- **Test:** `deletion_on_full_disks_gets_the_current_time`, and the reproduction `break2-storage-1`.
- **Cost:** Up to two more small entries in the reserve for each deletion.
