# An unconfirmed checkpoint was answered from beside full disks

- **Found by:** the design of the [stored confirmations](../replay-check.md#one-invariant), which made this an exception.
- **Symptom:** After a restart of all, the owner of a checkpoint that no peer had compared answered from it if the disks of all running peers were full.
- **Cause:** Only a replica that answers can receive the deletion that frees those disks.
- **Fix:** The exception needs verified logic or `accepted_executable_op`. Otherwise the owner waits until a peer has saved that checkpoint, for which a full disk has its reserve.
- **Test:** `replay_evidence::unconfirmed_checkpoint_beside_full_disks_needs_space_or_consent`.
- **Cost:** If the reserves do not suffice, an application needs more space on one peer, or the consent.

## Still open: a peer that cannot replay

A peer whose log cannot reach the checkpoint fetches it, confirmed or not, and its copy counts toward the quorum. Take three voters: the owner, that peer, and a silent one.
In one run the owner is correct, and the silent voter died for good just before its digest arrived. In the other the owner is wrong. The two running replicas have the same
disks in both runs, except for the bytes of the state, and neither can compute that state again, because the log is gone. A refusal would stop the first cluster, which has one failed voter
and one that is behind. Every state transfer to a far-behind replica has that form while a third is down, so this was not changed. The copy counts in no majority, so the silent voter's return causes a dispute.
