# A rolling restart stopped the only correct replica

- **Found by:** an independent tester (a model).
- **Symptom:** A restore did not rebuild a cache. After two of three replicas had restarted, a payment executed twice, and the third was told to erase its directory.
- **Cause:** Restored states counted as independent, although they all lack whatever a restore omits.
- **Fix:** A majority outvotes a replica only if one of its members restored no later. Otherwise the difference is a dispute.
- **Test:** `restored_majority_does_not_outvote_a_replica_that_ran_through_its_checkpoint`.
- **Cost and limits:** A wrong reply of the replica with the earliest restore stops the cluster, and not only that replica.
