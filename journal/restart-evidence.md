# A restart costs no vote

## Problem

By default every restarted replica needed one more vote, because its disk might be an old copy. With one of three replicas down, a clean
restart of another committed nothing in 15 s. So did a crash of the primary 2 s after the loss of a zone, and a start of four of six.
The restart record of `resumption.md` avoided that for crashes only, and was off (`resumption-default.md`).

## Options

| Option | Result |
|---|---|
| Turn on the record with its tokens | All ten cases of process restarts committed within 0.4 s. A reboot or a new container still costs a vote, and a container's `/dev/shm` ends with it. |
| The primary vouches for a restarted backup | Unsafe: the backup may have committed in a later view with the stopped replica, and then been rolled back. |
| Demote after 1 s | It cannot help three or five voters. Under short partitions the simulated downtime was 492 s against 491 s. |
| Commit on four replicas, or on one per zone | Three of six could no longer commit. |
| Evidence through a boot, checked against the admissions of `boots.rs` | Chosen. The prototype served after 0.2 s, also after orderly reboots, and needs no tokens or witnesses. |

The cost is that two disks that are rolled back together accept each other's evidence. A rollback tolerance of 2 was already unsound after growth
from three voters, so the limit is now 1. The tolerance 0 stays, because it is the only way for a bare majority to continue after a power loss.
A stored higher value is refused before storage writes anything, so that the previous binary still opens the directory. The consent is a configuration
key and not a flag, because programs that embed a replica need it too.

## Details, and what failed

- **The marker has 72 bytes.** The prototype wrote the whole record to a file. In the superblock, the anchor and the durable state beside the marker
  already describe the log, so only the boot ids and the conditions remain.
- **A crash loop lost the evidence.** Eight boots without a peer evicted the admitted boot from the record. That id is now never evicted.
- **An admission can hide an earlier one.** The prototype's model had no epochs. With them, the voters of a new epoch may not know a boot that the
  previous voters admitted. They admit the rolled-back replica, which overwrites that admission, and a later joint quorum counts its vote in full.
  `model resumption --voters ABC,AD --without heard-before-admission` prints the schedule. Evidence of the previous epoch therefore survives an admission
  only if the replica has first heard a quorum of that epoch. Delaying the entries of a new epoch until the admissions arrive was rejected, because it adds a
  wait to every demotion and promotion.
- **That rule first cost availability.** A primary admits a prober without any quorum, so a replica lost its evidence before its other links were up. It now
  probes only if a recovery quorum seems reachable. A peer that died within the last suspicion timeout still seems so.
- **The first view of a cluster admits its voters like any other,** which costs each of them one more superblock write.
- **Dropping a `Replica` writes no marker.** Its threads stop in any order, and the marker must follow the last step.
