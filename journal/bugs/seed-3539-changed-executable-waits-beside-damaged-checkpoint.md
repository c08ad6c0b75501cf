# Seed 3539: a changed executable waits instead of stopping beside a later, damaged checkpoint

[Result digests](../result-digests.md) have replaced the mechanism. The rest of this note describes the earlier one.

- **Found by:** The simulator, with `accept_waiting_executable` limited to groups with an absent member.
- **Symptom:** Two voters and two standbys all run. One voter has a checkpoint at op 44 with a damaged chunk. The others have one at op 23, and check their replay without end. None answers or stops.
- **Cause:** It is inferred from the code, and not traced. `UncheckedReplay` needs the reports of a replication quorum about their logs, and a report counts only at the same checkpoint.
- **Not fixed, because:** No fix was attempted. The consent ends the wait.
- **Test:** `changed_executable_does_not_wait_beside_a_later_damaged_checkpoint` in `tests/seeds.rs`, which is expected to fail. It runs the seed, because a script with two voters and a damaged checkpoint did not hang,
  and neither did 24 scripted combinations of lagging checkpoints, erased disks and executables.
