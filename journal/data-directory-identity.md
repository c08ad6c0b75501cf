# Whose data directory it is

## Deleted files

With each directory deleted in turn, three replicas stayed ready and acknowledged a record, and a restart found nothing.

| Option | Result |
|---|---|
| `inotify` | Asynchronous, so an acknowledgement can overtake it, and silent about a moved parent or a mount on top. |
| `fstat` for a link count of 0 | Misses a move, a replacement by a copy and a lazy unmount. |
| A periodic check alone | Leaves a window in which acknowledged writes go to a deleted file. |
| `statx` of the path after each write, and of all files every 100 ms | Chosen. |

In three runs of 2,000 synced 4 KiB writes from a C loop, on a 32-vCPU machine at a load average of 32, the median `statx` took 2.1, 2.5 and 3.0 µs
(p99 7 to 12 µs) after a write of 117, 130 and 135 µs. That is once per group commit.

It asks only for the inode and its creation time. ext4 reuses inode numbers at once, so the number alone is not enough.

## The state machine's name

`vsrlog start` opened a ledger's directory, and its next checkpoint made that unreadable for the ledger. `type_name` changes with a
refactoring, and with the compiler, so it would lock users out of their data. My first version made the name optional, to break no program. Then two
programs with default settings could still open each other's directory. A name in the configuration does not help, because the wrong program
reads the same file, and the executable's name changes with packaging. So the name is required, which costs one line at the upgrade. A plain
`Client` has no type from which to take a name, and tools use it for any state machine, so it checks only after `with_state_machine`.

The transport's greeting
carries it, because a check at registration would already write to the log and would not cover reads. The client checks per handle and not
per connection, because Python builds a log client and a ledger client on one session.

A directory of 0.1.0 has no name, so its content decides: the checkpoint, or else a third of the first 1,000 requests. "Any request" lets
the plain log take a ledger that once got a stray `vsrlog append`, and "most requests" locks a young ledger out of its own directory after two.
The default test restores the checkpoint. Accepting everything would let a wrong program put its name on the directory and lock the owner out.

A directory without entries takes any name, so a wrong start on an empty one does no harm. My first rule stopped every replica that had
*started* empty when it met another name. A test in which two replicas were replaced in turn then stopped the correct one. Now only a replica
that has neither data nor a matching peer stops.

## Clones

An acceptor replaced a peer's connection with any newer one, so a copy of a directory on another machine took over the original's links.

| Option | Result |
|---|---|
| A boot id, and a wait until the old connection is silent | Every restart after `kill -9` pays the wait. At 60 ms, a stall of the original hands the link to the clone. |
| Accept at once, and detect the original's return | The clone can become verified meanwhile, while the original still acknowledges. |
| The directory's inode as proof of a restart | Equal in two copies of a virtual machine, and different after a disk is erased. |
| The kernel's boot id, network namespace and bound address as proof | Chosen. Only one process can hold those, so a restart waits for nothing, and everything else can afford 500 ms. |

The holder of the link wins, not the older process: an original that returns after a long pause has missed what its replacement
acknowledged. The highest replica dials nobody, so its clone would never be seen. A replica therefore dials its own address once.

## The rollback tolerance

Only the next primary's file counted. Storing the value at `init` does not work, because users edit the file afterwards, and an epoch
at the first start of every cluster would be noise. So the membership has no value until one is needed: heartbeats carry the configured
value, everybody uses the highest, and the primary stores it unless it is the default.

## A rolled-back replica that restarts

Finding 25 in `simulator-findings.md` left one case: the only correct replica takes a checkpoint after the op at which copies of a wrong
state had all agreed, restarts, and is outvoted. Ignoring such agreements for every restarted replica would fix it, but after one total restart
nothing could then stop a replica whose `restore` is wrong. So the superblock stores the op up to which the state was shared. It is written only
when it passes a peer's `unanimous_op`, which is once per total restart and not once per checkpoint.
