# callers-1: a past balance said that an account does not exist

- **Found by:** an independent tester (a model).
- **How it showed:** With one backup cut off, `balance --at-op` sometimes denied an acknowledged account.
- **Cause:** The existence of an account came from any replica that had the past op.
- **Fix:** The client confirms a missing account with a linearizable read.
- **Test:** `isolated_replica_does_not_deny_an_account_that_the_quorum_has_created`.
- **Cost:** A past balance of an unknown account needs a quorum.
