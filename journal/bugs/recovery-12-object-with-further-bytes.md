# An archived object with further bytes stopped all backups

**Found by.** An independent tester (a model).

**How it showed.** `backup create` said to try again, and `status` showed nothing.

**Cause.** Replicas read a range of an object, and backups required its exact size.

**Fix.** Backups read the same bytes as replicas, and verify those.

**Test.** `object_with_further_bytes_is_backed_up`.
