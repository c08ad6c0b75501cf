# Seed 1782: a changed executable waited for ever beside its unchanged peers

- **Found by:** The simulator, once its seeds changed executables and gave no consent in advance.
- **Symptom:** After a crash of all replicas, every member ran, but the changed replica never became ready, and its peers waited for it.
- **Cause:** A majority of the members confirms a checkpoint, but a restarted replica discarded that stored confirmation unless a replication quorum could have the checkpoint.
  With uneven zones, or with a standby in that majority, every replication quorum can include the changed replica. Its checkpoint was older, and it saves none on its way to theirs.
- **Fix:** The directories refute a confirmation only if neither a replication quorum nor a majority of the members can have the checkpoint. The changed replica then fetches it.
- **Test:** `replay::changed_executable_with_an_older_checkpoint_does_not_block_its_unchanged_peers`, and the seed, now that the driver gives no consent while a peer answers.
- **Cost and limits:** None was measured. In seed 2178, the other two voters were erased, and the changed replica waited for the consent instead of stopping with `UncheckedReplay`,
  because a report about a boot's log counts only at the same checkpoint. That remains. The consent or the previous executable is needed either way.
