# break-storage-4: a start waits for other programs' writes

- **Found by:** an independent tester (a model).
- **Symptom:** Another program had written 1 GiB to the replica's file system, on a device of 100 MiB/s. A restart took 14 s, against 2.2 s with
  release 0.2.0.
- **Cause:** `vsrlog-storage/src/open.rs` calls `syncfs` at each start, which writes the dirty pages of all programs.
- **Fix:** None yet.
- **Test:** The reproduction `break-storage-4`, `caveats/start_waits_for_other_programs.py`.
