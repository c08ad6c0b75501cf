# A deletion that a full replica had adopted counted toward the quorum

- **Found by:** A model, which read the cost that [an earlier fix](blocked-checkpoint-before-a-trim.md) had recorded. It was not reproduced on real processes.
- **Symptom:** A full replica follows one peer's deletion to make room for its checkpoint. If that peer had diverged unnoticed, the two were a quorum of three, which deleted the segments
  from the archive and from any other full replica.
- **Cause:** A heartbeat did not distinguish a deletion that the sender had computed from one that it had only repeated.
- **Fix:** The inventory stores the stamp up to which the replica has adopted deletions. Until its own checkpoint deletes as much, a flag in its heartbeat keeps it out of that quorum,
  and no peer follows it. Release 0.2.0 ignores both the stamp and the flag.
- **Test:** `adopted_deletion_counts_only_once_the_own_checkpoint_has_all_of_it`.
- **Cost:** The archive's objects are deleted one checkpoint later in that state.

## The full replica's own copy

- **Symptom:** The full replica still lost its own copy. Its executor waits behind the checkpoint that needs the space, so it cannot check the deletion first.
- **Fix:** It follows a single peer only if the state machine has fixed or verified logic, as the plain log and the ledger do. Any other needs a replication quorum.
- **Test:** `full_backup_follows_the_deletion_of_a_single_peer_only_with_verified_logic`.
- **Cost:** With your own state machine, a replica whose checkpoint does not fit stays full until a quorum has saved the deletion, a transfer fits, or an operator frees space.
