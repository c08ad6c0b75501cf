# Replicas with differing states kept executing requests

- **Symptom:** If only checkpoints differed and no majority outvoted a replica, requests continued, and so did the reads of an untyped state machine.
- **Cause:** A differing digest could result from the encoding, so it began no dispute.
- **Fix:** [One digest and one rule](../state-comparison.md).
- **Tests:** `untyped_states_without_a_majority_stop_all_answers_until_one_is_kept`, `two_differing_states_refuse_clients_until_the_third_replica_decides`, `restart_before_the_comparison_does_not_let_a_restored_majority_outvote_a_checkpoint`.
