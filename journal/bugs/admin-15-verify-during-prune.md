# `backup verify` reported damage while `prune` ran

**Found by.** An independent tester (a model).

**How it showed.** It named missing files, and the next run passed.

**Cause.** It checked the catalog that it had read before the prune.

**Fix.** If it finds damage and the catalog has changed, it verifies the new one.

**Test.** `verification_reports_no_file_that_a_concurrent_prune_has_deleted`.
