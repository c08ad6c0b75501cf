# A failed handshake counted as a stopped replica

- **Found by:** an independent tester (a model).
- **Symptom:** `force-new-cluster` with outdated certificates created a second cluster.
- **Cause:** Only a status reply counted as an answer.
- **Fix:** Each address gets a QUIC version negotiation, which needs no certificate. Any answer counts as running.
- **Test:** `replica_whose_handshake_fails_counts_as_running`.
- **Cost:** A replica of another cluster at an old address also blocks the command.
