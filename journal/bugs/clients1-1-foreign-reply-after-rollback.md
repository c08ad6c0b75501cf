# clients1-1: an append gets another client's reply after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, a new client got the session id of an open one. Both appended equal bytes with one request number. Five
  appends were acknowledged, and four were stored.
- **Cause:** A session id is an op, which a rollback reuses. `replica/ingress/evaluation.rs` checks the certificate's identity but not the
  registration's nonce, and the client checks only the body's checksum.
- **Fix:** A rollback restarts every replica, so it ends every connection. Before a client names its session on a newer connection, it repeats its
  registration there. The primary answers with the session of that nonce. If that is another one, the client closes it and registers again.
  A reply confirms all connections that preceded its request, so a failover to the spare connection usually needs no such step. It also works with replicas of 0.2.0.
- **Rejected:** Random session ids would also protect clients of 0.2.0, but replicas of 0.2.0 apply the same log during an upgrade, and would derive other ids.
  A nonce in every request needs a new wire version in four messages. Starting a new session on each new connection would leak the old one, and lose the requests in flight.
- **Cost:** One round trip to the primary before the first request on a new connection, and before a close. If the session has expired, two more entries.
- **Not covered:** Clients of release 0.2.0. A registration that is in flight during the rollback can end another client's session, whose request then fails with `SessionExpired`.
- **Tests:** `open_client_does_not_use_the_session_that_a_new_client_has_got`, `session_that_a_new_connection_does_not_confirm_is_never_named_again`, and the reproduction `clients1-1`.
