# Bootstrap in place

## Problem

`init` wrote every initial data directory on one machine, and the operator had to move each one and keep no copy. In Kubernetes that took an
init container and `tar` through `kubectl exec`. An initial directory is dangerous because it votes as a replica that has acknowledged nothing. Any
design that creates one on the replica must therefore create it at most once for a cluster id, also if every volume is later unmounted.

## Options

| Option | Result |
|---|---|
| A local `format` command or a start flag | Rejected. A script that runs it at each start formats a replaced volume as a voter. |
| Empty replicas form the configured id when all of them agree | Rejected. Unmounted volumes look the same, and the old disks and clients would then match the new, empty cluster. |
| Keep the id from `init`, and add a formation id beside it | Rejected. The superblock, the hello, archive prefixes, backups and clients would all need the second id, and a client with only the first could not be refused. |
| A state of the consensus protocol | Rejected. Every message, file and link has the cluster id from its creation, and the model check would grow for something that happens once. |
| No id until the formation, which runs before `Replica::start` | Chosen. Every existing check of the cluster id applies unchanged. The cost is that clients get their file only afterwards. |

A replica's file is often read-only, so it may stay without the id: the replica takes it from its directory, or from its peers. One peer must not be
enough, because one old disk would then turn all waiting replicas into replacements of its cluster. Half of the configured replicas are needed, which
is no more than a replacement needs to recover.

## The commit

The command stores nothing. It reads all states, prepares a new id on each replica in ascending order, and commits the first replica.

- A repeated command does not reuse a prepared id. "Prepared, empty, empty" may mean that the other two have served and lost their volumes.
- Ascending order alone does not serialize two commands: a delayed prepare of the loser could replace the winner's on a later replica. So a prepare
  names the state that its sender read before it began.
- A prepared replica commits by itself when a peer or its configuration has that id, so a command that dies after the decision leaves nobody waiting.

## Positions

A new cluster id does not refuse a stored position, which is a bare op number. A formation therefore writes the
[restore](positions-after-restore.md) of an empty log, whose first op is derived from the cluster id. As for two restores, the first ops of about one in
16,000 pairs of formations are so close that a consumer waits instead of failing. That directory has several files, so it is staged in a
subdirectory, and one rename commits it.

## The channel

The HTTP endpoint is not authenticated and listens on loopback, so the requests use the replica's UDP port and mutual TLS, through `quinn`. A running
replica needs no code for this: it refuses the hello with the id zero, and its close frame has its own id.

## Other features on a formed cluster

147 existing tests of typed state machines, watches, the embedded store, the plain log, the ledger, membership and backups ran once with `init` patched to
write such directories, and 135 passed. The other twelve assume ops that start at 1, a first epoch of 0, or the entries of a cluster from `init`.
