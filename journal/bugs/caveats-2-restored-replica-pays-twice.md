# A restored replica acknowledged a payment twice

- **Found by:** an independent tester (a model).
- **Symptom:** A restore did not rebuild a cache of paid ids. One restarted replica of three replied `true` to a repeated payment, beside two correct peers, and was outvoted only afterwards.
- **Cause:** Replies left the executor before any comparison. Checkpoints cannot show the omission, because no replica writes the cache.
- **Fix:** While a peer has run since an earlier checkpoint, the executor passes its replies and answers to the replica, with the checksum after each entry. They are sent once a peer with the earliest restore reports the same checksum. Both sides send that heartbeat at once instead of at the next tick.
- **Test:** `replay::incompletely_restored_replica_sends_nothing_that_the_longest_running_one_contradicts`, whose last case turns the check off and gets the wrong reply. `protocol-3` now fails on a double payment.
- **Cost and limits:** Replies of a restored replica wait for a round trip to that peer and for its apply, for as long as it runs. A slow peer delays each by up to 400 ms, after which it is sent unconfirmed, because one paused replica must not stop the cluster. The ledger and the plain log are exempt. Nothing detects the omission if every running replica has restored since, or if only a query reads the cache.
- **Rejected:** Withholding only until the first agreed checkpoint: that checkpoint agrees although the cache is missing, so the next repetition pays again. Asking any peer: two restored replicas confirm each other. Comparing at the ticks: it adds up to 10 ms to each request.
