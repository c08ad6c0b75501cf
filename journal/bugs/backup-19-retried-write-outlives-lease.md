# backup-19: a retried write outlives the lease of its backup

- **Found by:** an independent tester (a model), directly after network errors began to be retried.
- **Symptom:** A writer was cut off for 35 s. Another took its lease, and pruned. The first then stored trimmed records again, or its old `cluster.toml`.
- **Cause:** Retries last 90 s and a lease 30 s, and only deletions confirmed the lease before each attempt.
- **Fix:** A write begins only if the lease was renewed in the last 15 s, or can be renewed now. A single attempt that the network delays for longer can still arrive late.
- **Cost:** No request, unless the renewals have stalled.
- **Test:** The reproduction `backup-19`.
