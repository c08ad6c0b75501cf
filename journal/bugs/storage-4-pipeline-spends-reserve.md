# storage-4: admitted requests spent the reserve

- **Found by:** an independent tester (a model).
- **Symptom:** slow disks filled under load. `trim` succeeded, but no checkpoint fitted on any replica.
- **Cause:** the reserve covers the synced log and a margin of 64 MiB, but the primary admitted 256 MiB beyond that. A
  segment from the reserve could take the whole margin.
- **Fix:** the entries that are not both committed and synced by the primary are limited to a quarter of the smallest margin
  among the linked voters, and so are the unsynced entries of a backup. The reserve may be late by a quarter of the margin
  instead of half, and a segment from it has an eighth.
- **Test:** `deletion_frees_slow_disks_that_fill_during_a_burst`.
- **Cost:** at most 16 MiB commit per round trip with the default segment size, and 2 MiB with segments of 8 MiB or less. A
  primary whose own disk stalls commits only that much until it hands over. A heartbeat has 8 more bytes.
