# Tests that discard unsynced writes

**Problem.** The fault tests on real processes killed replicas, which keeps the page cache and every completed direct write. A missing sync could pass them all, and
the segments of the history are no longer written with `O_DSYNC`.

| Option | Result |
|---|---|
| Shut down ext4 or XFS on a loop device | Any sync commits the whole journal, so a missing sync of a name passes |
| Check the order of system calls in a trace | Repeats the code's own idea of what needs a sync |
| **A FUSE file system that keeps only what POSIX promises** | Chosen. An independent tester (a model) wrote it, and found three bugs with it |

`power-4` cuts the power at chosen calls under load, and compares every replica with the acknowledged records. `power-5` cuts it after each operator command, and requires that no file changes.

**Do they catch a removed sync?** A preloaded library made one kind of `fsync` return success without doing anything.

| Removed | Result |
|---|---|
| The sync of a new segment's content | `power-4` fails at its third power loss, with damaged segments |
| The sync of that segment's directory | The same |
| Nothing, on the build before [these](bugs/power-3-existing-directory-not-synced.md) [fixes](bugs/power-1-pruned-files-return.md) | `power-5` fails after `init`. `power-4` passes, so it does not reliably show [the order of a deletion](bugs/power-2-freed-segment-reported-as-damaged.md), which has its own script |

**Limits.** FUSE forwards `syncfs` only to a mount with a block device, which only `power-9` uses. Both scripts use the plain log, whose storage the ledger shares, and neither has an embedded store or a membership change.
