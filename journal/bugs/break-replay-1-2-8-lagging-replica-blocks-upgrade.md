# A lagging replica blocked an orderly upgrade of a bare majority

- **Found by:** an independent tester (a model).
- **Symptom:** With a minority absent, a majority that included a lagging replica never answered after an upgrade or a rebuild (1 and 2). After the first fix its peers answered, but the lagging replica stayed unready and every online backup failed (8).
- **Cause:** The lagging replica could not fetch, because no known quorum had the checkpoint. Its changed executable could not save its own earlier checkpoint without consent. Its peers waited for it to confirm theirs.
- **Fix:** After an upgrade, the peers wait for at most 10 s. A changed executable then fetches, if more than half of the running replicas answer clients and have a covering checkpoint, and the absent members could complete a quorum.
- **Test:** `replay::bare_majority_with_a_lagging_replica_answers_after_an_orderly_upgrade` and `replay::lagging_replica_of_a_bare_majority_becomes_ready_after_an_orderly_upgrade`.
- **Cost and limits:** Such a start took 10 s, and with two of three voters the lagging one stayed unready. [Stored confirmations](break-final-2-consent-hides-upgrade.md) have replaced this fix.
- **Rejected:** Fetching from a single serving peer, which lets one wrong replica of three replace the only other running copy. Pausing admission after the exit of a peer, against a suspected hang after a shutdown under load: over 100 such shutdowns showed no hang without it.
