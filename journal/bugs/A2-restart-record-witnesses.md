# A2: the restart record resumed old disks, and missed current ones

**Found by** the simulator, in 17 of a million seeds.

| Symptom and seeds | Cause | Fix | Script in `hazards/resumption.rs` |
|---|---|---|---|
| Resumed below a promise, with a tolerance of 2: 421087, 508570, 631897, 999476 | An unverified witness did not enlarge the quorum of four voters, and witnesses could be rolled back in turn | Above a tolerance of 1, an unverified peer is no witness ([boots-4](boots-4-simultaneous-restarts.md) refines that). A larger quorum fixed only the first cause. | `rolled_back_witness_among_four_voters`, `witnesses_that_are_rolled_back_in_turn` |
| Not resumed: 304032 and nine others | A delayed probe revoked a token | Only the probe of the admitted boot revokes, and only until that boot is heard as verified or resumed | `delayed_probe_of_an_earlier_boot` |
| Not resumed: 109853, 510465 | A delayed heartbeat hid a witness for as long as probes waited | They wait two timeouts | `delayed_heartbeat_of_an_earlier_boot_of_a_witness` |
| A false report: 105609 | The checker did not end a promise at `ResetLog` | It does | The checker's test `log_reset_to_another_branch_ends_a_promise` |

**Cost.** With the record, a process that cannot be resumed probes one suspicion timeout later.

**Not fixed.** A snapshot of a machine with its memory restores the record too, and can lose a commit. The record therefore stays off by default, and a restart costs a vote (A3).
Since [boots-2](boots-2-replaced-resumed-process-votes.md), a snapshot is detected if a witness knows of a later boot. No rule detects one of the running boot: if C is restored and the other
holders of its later commit are down, every running replica has the same state as if C had only restarted. Resuming C there loses the commit, and not resuming it is A3.
`restored_memory_snapshot_of_a_running_process_is_not_resumed` and `two_of_three_continue_after_a_restart_with_default_settings` are expected to fail.
