# clients1-3: an open client cannot write after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, every write of an open client timed out for 700 s, while reads and new clients worked.
- **Cause:** `replica/ingress/evaluation.rs` drops a request after a gap, and each retry keeps the session alive. If the lost history had a higher
  view, the client also ignores `SessionExpired` as stale.
- **Fix:** The primary ends a session whose client acknowledges a request that the log lacks. It does so with an `Expire` entry and not with a rejection,
  because a deposed primary sees the same, and cannot commit. The client adopts the view of the answer that [confirms its session](clients1-1-foreign-reply-after-rollback.md).
- **Cost:** The first request after such a rollback fails with `SessionExpired`.
- **Tests:** `open_client_writes_again_after_its_requests_and_views_were_discarded`, and the reproduction `clients1-3`.
