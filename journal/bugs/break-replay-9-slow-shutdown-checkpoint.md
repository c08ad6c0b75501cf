# break-replay-9: a slow final checkpoint blocks an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** A shutdown whose checkpoint took over 8 s exited with 0 and named no missed checkpoint. The rebuilt executable was then refused, with
  the advice to shut down in the same way.
- **Cause:** `shutdown_checkpoint.rs` gives up after `MAX_DELAY`.
- **Fix:** A final shutdown waits one more second for each 8 MiB of its checkpoint, for at most 50 s in all, so a large state no longer meets the limit.
  The script stalls a small checkpoint for 12 s. Nothing distinguishes that from a hung disk, after which `replay::shutdown_ends_without_a_quorum_and_with_a_hung_disk` requires an exit within 9 s.
  That shutdown now fails with `ShutdownCheckpointTimeout`, which names the steps before an upgrade. It still writes its marker.
- **Test:** `replay_evidence::final_shutdown_waits_longer_for_the_checkpoint_of_a_large_state`. The reproduction `break-replay-9` follows the steps of that error.
- **Cost:** A supervisor that kills after 10 s can now prevent the shutdown marker of a large state. A shutdown without a quorum, or with a full or stalled disk, attempts no checkpoint, and exits with 0.
