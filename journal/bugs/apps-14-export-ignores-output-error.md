# apps-14: `export --follow` kept running after its output had failed

**Found by.** An independent tester (a model).

**How it showed.** With a full output disk and an idle ledger, it printed no error and did not exit.

**Cause.** It noticed the end of its writer thread only at the next batch.

**Fix.** It waits for the next batch or the end of that thread.

**Test.** `export_that_follows_an_idle_ledger_ends_if_its_output_fails`, which hangs without the fix.
