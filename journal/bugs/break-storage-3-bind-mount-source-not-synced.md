# break-storage-3: the source of a bind mount is not synced

- **Found by:** an independent tester (a model).
- **Symptom:** The data directory was below a bind mount of a new directory. On a file system with strict POSIX semantics, a power loss removed an
  acknowledged append.
- **Cause:** `directories.rs` follows `..` out of the mount, and never reaches the source's parent. `open.rs` calls `syncfs` only if a chunk file
  exists.
- **Fix:** `sync_ancestors` finds the other mounts of the device in `/proc/self/mountinfo`, and syncs the ancestors of the source through them.
- **Not covered:** In a container, no mount shows the source's parent. That is [power-9](power-9-container-volume-not-synced.md).
- **Cost:** One read of that file, and an `fsync` for each further ancestor.
- **Test:** `source_of_a_bind_mount_is_found_through_another_mount_of_its_device`, and the reproduction `power-8`.
