# A replica that differed from all others kept answering

- **Found by:** an independent tester (a model).
- **Symptom:** in 11 of 78 random restart schedules with one wrong build, that replica answered linearizable reads with 93, where the others had 100.
- **Cause:** a majority that had restarted or copied a state after the difference did not count at all. Checkpoints at shutdown and when idle made that common.
- **Fix:** a replica whose checkpoint differs from the one that any majority has captured refuses reads and backups. If the majority has only restored theirs, it first asks for a new checkpoint: counting those made a correct replica with an unsorted map refuse reads after a peer's transfer. The conditions for outvoting it are unchanged.
- **Test:** `divergence::replica_that_restored_another_checkpoint_than_the_majority_refuses_reads`.
