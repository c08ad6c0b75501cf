# power-9: the name of a container's new volume was not synced

- **Found by:** An independent tester (a model), as the remainder of [break-storage-3](break-storage-3-bind-mount-source-not-synced.md).
- **Symptom:** The host creates a directory and mounts it into a container. On a file system with strict POSIX semantics, a power loss removed it with an acknowledged append.
- **Cause:** Its name is durable only once its parent is synced, and the container has no path to that parent.
- **Fix:** If no mount shows the root of a directory's file system, `sync_ancestors` calls `syncfs`. An extended attribute of the directory records the mount's
  source path and inode, so a restart does not repeat the call, and a copy or a move to another volume does. That covers data directories, backups and archives.
- **Tests:** `source_is_hidden_unless_a_mount_shows_the_root_of_its_device`, `hidden_source_is_synced_once_for_each_mount`, and the reproduction `power-9`.
- **Cost:** The first use of a directory in a container's volume or a Btrfs subvolume waits for the writes of other programs. So does every start if the
  file system has no extended attributes. Two consecutive errors of `syncfs` fail that start.
- **Limit:** The kernel reports success for `syncfs` on a FUSE mount without a block device, and does not forward the call. `..` leaves a mount at its root, and
  `open_by_handle_at` needs a capability that containers lack, so no call from the container reaches the parent there.

## The first attempt was judged with a wrong test

It concluded that `syncfs` changes nothing, because the emulated file system lost the volume with that call too. That file system never received the call.
Since Linux 6.18, a FUSE mount with a block device does. The script now uses such a mount, and first checks that the call arrives.

| File system | Call | Result |
|---|---|---|
| ext4, XFS | None | The volume survives |
| The strict one, without a block device | None, or `syncfs` | It is lost |
| The strict one, with a block device | None, with the build before this fix | It is lost |
| The same | `sync --file-system` in the container, with that build | It survives |
| The same | None, with this fix | It survives |

## Rejected

| Design | Why not |
|---|---|
| `syncfs` at every start | Every restart in a container would [wait for other programs](break-storage-4-start-waits-for-other-programs.md). |
| `syncfs` only for an empty directory | The files from `init` or `restore` are often copied into the new volume. |
| A refusal | It would stop every Docker volume, because a process cannot tell whether the name is durable. |
