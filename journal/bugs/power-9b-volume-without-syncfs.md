# power-9b: a container's volume is not synced on a file system without `syncfs`

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** The original script of power-9 still loses the new data directory, with an acknowledged record.
- **Cause:** Its FUSE mount never receives `syncfs`, and the kernel reports success. The script of power-9 now uses a mount that does, so it is weaker than the original, which this one keeps.
- **Not fixed, because:** The container cannot open the parent directory, and `syncfs` is the only other call that covers it.
- **Test:** The reproduction `power-9b`, which is expected to fail.
