# clients1-1: an append gets another client's reply after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, a new client got the session id of an open one. Both appended equal bytes with one request number. Five
  appends were acknowledged, and four were stored.
- **Cause:** A session id is an op, which a rollback reuses. `replica/ingress/evaluation.rs` checks the certificate's identity but not the
  registration's nonce, and the client checks only the body's checksum.
- **Fix:** None yet.
- **Test:** The reproduction `clients1-1`, `writer/append_gets_foreign_reply_after_rollback.py`.
