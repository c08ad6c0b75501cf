# break-replay-9: a slow final checkpoint blocks an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** A shutdown whose checkpoint took over 8 s exited with 0 and named no missed checkpoint. The rebuilt executable was then refused, with
  the advice to shut down in the same way.
- **Cause:** `shutdown_checkpoint.rs` gives up after `MAX_DELAY`.
- **Fix:** None yet.
- **Test:** The reproduction `break-replay-9`, `caveats/slow_shutdown_checkpoint_blocks_upgrade.py`.
