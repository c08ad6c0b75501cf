# Stored verdicts on a divergence

[Result digests](result-digests.md) have replaced this design.

## Problem

Replicas compared their results, but kept the conclusion in memory and refused nothing without a majority. Three reproductions on real
processes showed an outvoted state replacing five correct ones, two restarted replicas stopping the correct third, and three different
answers to one linearizable read (`bugs/protocol-2` to `protocol-4`). The options below were argued, and not built, unless a number is given.

## What the verdict forbids

| Option | Result |
|---|---|
| An outvoted directory never starts | One start with a wrong build would cost the whole directory, although its log and checkpoint are intact. |
| Store nothing unless a checkpoint is wrong | After a restart of all replicas the checksum is reset, so the same wrong build would answer again. |
| **Store the majority's checksum, and require it of the replay** | Chosen. It needs no peer. Only a checkpoint at or after the verdict's op is refused at once. |

## Who may outvote

Requiring every member of the majority to have restored no later than the replica would make most replicas immune after a rolling
restart. One such member suffices: if it agrees with those that restored later, the restore did not cause their result.

The replica with the earliest restore is still immune, so its wrong reply stops the cluster. A replaced disk that replays the log from
op 1 would always be that replica, and a new encoding of an old reply would stop a correct cluster. So a state that has never matched
a majority since its restore refuses clients itself, and stops no majority.

If only its checkpoint differs, the cause can be a map whose order depends on its history. Stopping the cluster would punish an encoding,
and a mere report would let a replica answer that used to be stopped. It refuses reads, and the others continue.

## How a dispute ends

The first idea was that any later agreement ends it. But after a kill, the only correct replica replays without its cache like the others,
and all agree on the wrong state. A dispute therefore stores the earliest restored op of its parties, and needs a state from that op or before.

Only the differing replica knows whether restored peers count against it, because that depends on the checkpoints that it went through. An
outvoted replica therefore announces its verdict for one suspicion timeout before it exits. If every such heartbeat is lost, and the majority is
unconfirmed, an operator has to end the dispute.

| Way to choose a state | Result |
|---|---|
| `force-new-cluster` from one directory | It exists, but changes the cluster's id and certificates. It remains for a lost quorum. |
| Mark the others as outvoted | Erasing two of three disks loses the quorum. |
| **A state transfer from the chosen replica** | Chosen. The logs and votes stay. A choice is ordered by its checkpoint's op, because a counter that the others forgot in a restart could let an old choice replace a new one. |

## What failed

Seeds 1198 and 2726 outvoted a replica for a checkpoint that it had already replaced with a correct one, from late reports. That was harmless
while the verdict ended with the process. Only the saved checkpoint is judged now.

## Cost

A heartbeat has 64 more bytes, of which 40 are zero in a correct cluster, and the superblock 40. Each request and read checks the 15 verdicts of the
peers in memory. Nothing is written or awaited on the commit path.
