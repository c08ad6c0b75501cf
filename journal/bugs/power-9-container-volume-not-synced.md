# power-9: the name of a container's new volume is not synced (open)

- **Found by:** An independent tester (a model), as the remainder of [break-storage-3](break-storage-3-bind-mount-source-not-synced.md).
- **Symptom:** The host creates a directory and mounts it into a container. On a file system with strict POSIX semantics, a power loss removes it with an acknowledged append.
- **Cause:** Its name is durable only once its parent is synced, and the container has no path to that parent.
- **Test:** The reproduction `power-9` is expected to fail.

## The attempt

`..` leaves a mount at its root, and `open_by_handle_at` needs a capability that containers lack. That leaves `syncfs` as the only call that can reach the parent.
The script makes that call inside the container if `SYNCFS=1` is set.

| File system | Call | Result of one run |
|---|---|---|
| ext4, XFS | None | The volume survives |
| The strict one, on FUSE | None | It is lost |
| The strict one, on FUSE | `syncfs` | It is lost, because the kernel does not forward the call |
| The strict one, on FUSE | `fsync` of the parent, on the host | It survives |

So `syncfs` changes no result, and it would make each first start in a container wait for the writes of all other programs. A refusal would stop every Docker and
Kubernetes volume, because a process cannot tell whether the name is durable. Only the host can sync it, by running `sync` after it has created the directory.
