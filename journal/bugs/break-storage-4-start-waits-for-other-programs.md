# break-storage-4: a start waits for other programs' writes

- **Found by:** an independent tester (a model).
- **Symptom:** Another program had written 1 GiB to the replica's file system, on a device of 100 MiB/s. A restart took 14 s, against 2.2 s with
  release 0.2.0.
- **Cause:** `vsrlog-storage/src/open.rs` calls `syncfs` at each start, which writes the dirty pages of all programs.
- **Fix:** A start calls `fsync` on each of the replica's own files and directories. Above 4,096 of them it still calls `syncfs`, so that its time does not grow with the history.
- **Rejected:** Selecting files by their change time depends on the wall clock, and needs a marker that a running replica updates. `sync_file_range` makes no metadata durable.
  A sync in the background leaves the window that a copied directory has.
- **Cost:** Up to 4,096 calls for a start, each of which may flush the device. A replica with more segments still waits for the writes of other programs.
- **Test:** The reproduction `break-storage-4`, `caveats/start_waits_for_other_programs.py`.
