# clients1-3: an open client cannot write after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, every write of an open client timed out for 700 s, while reads and new clients worked.
- **Cause:** `replica/ingress/evaluation.rs` drops a request after a gap, and each retry keeps the session alive. If the lost history had a higher
  view, the client also ignores `SessionExpired` as stale.
- **Fix:** None yet. The tester's suggestion: A request whose `acknowledged` exceeds the session's `last_request` proves the rollback, so it can be
  refused.
- **Test:** The reproduction `clients1-3`, `writer/open_client_cannot_write_after_rollback.py`.
