# storage-10, record-2: full backups stopped a primary that could commit without them

- **Found by:** an independent tester (a model).
- **Symptom:** six replicas refused all requests with two full and one down, or with one full and the primary cut off from a
  zone. Killing the full backups ended that.
- **Cause:** the primary required a view-change quorum among the linked voters with space, so a silent voter counted as a
  full one.
- **Fix:** it refuses only if it cannot commit without a full backup, or if more voters report a full disk than may be down.
- **Tests:** `primary_commits_with_two_backups_while_two_are_full_and_one_is_down`,
  `primary_commits_with_two_backups_while_one_is_full_and_a_zone_is_cut_off`.
- **Cost:** in those states the full backups fall further behind, so a membership change waits for the silent voters or for
  space.
