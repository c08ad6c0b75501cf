# A replica never adopted a kept state whose history had a lost segment

- **Symptom:** In seed 91567, a replica waited with `KeptState` after `keep-state`, and began no state transfer.
- **Cause:** A replica does not fetch another checkpoint at the op of its own from a peer that lacks a segment, because its own state
  may still be repaired. All replicas save their checkpoints at the same ops, and every peer had lost a segment.
- **Fix:** That rule does not protect a state that the operator has discarded.
- **Test:** `kept_state_is_adopted_although_its_history_has_a_lost_segment`.
