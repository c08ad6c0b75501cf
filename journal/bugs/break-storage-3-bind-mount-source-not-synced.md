# break-storage-3: the source of a bind mount is not synced

- **Found by:** an independent tester (a model).
- **Symptom:** The data directory was below a bind mount of a new directory. On a file system with strict POSIX semantics, a power loss removed an
  acknowledged append.
- **Cause:** `directories.rs` follows `..` out of the mount, and never reaches the source's parent. `open.rs` calls `syncfs` only if a chunk file
  exists.
- **Fix:** None yet. The tester's suggestion: Call `syncfs` at the first start too.
- **Test:** The reproduction `power-8`, `power/bind_mounted_directory_is_not_synced.py`.
