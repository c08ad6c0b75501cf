# Erased disks hid the previous executable

- **Found by:** the fix of [break-final-1](break-final-1-restart-forgets-changed-voter.md), which left this case open.
- **Symptom:** After a crash, a changed executable replayed confirmed requests without consent, if every disk that recorded the previous one was erased before any replica was ready.
- **Cause:** If all voters were unchanged or erased, nothing showed that another executable had run.
- **Fix:** An erased replica gets its log only from peers that it hears. So a replica stores that it has heard a voter whose directory records another executable than its own. The mark names the running executable, and peers that run the same one inherit it.
  It then needs an unchanged majority, a finished peer or the consent. A finished replica keeps the mark only while its executable is that of a minority.
- **Tests:** `replay_evidence::changed_executable_needs_consent_after_every_record_of_the_previous_one_is_erased`, and `replay_evidence::previous_executable_needs_no_consent_after_every_disk_is_erased` for the correct cluster.
- **Cost:** Up to two more writes of the superblock per replica in an upgrade. If half of the voters are erased after a crash in an upgrade, the rest may need the consent.
- **Second fix:** The mark names only the running executable, so one that first started after the erasures was still accepted. During the check, a heartbeat now has the low 32 bits of the recorded executable.
  An erased replica stores those of the voters in its own record, or a value that matches nothing if they differ, and reports them in turn. Beside erased voters, an executable without an unchanged majority, a finished peer or the consent must match all of them.
  Both fields were constant before, and release 0.2.0 ignores them.
- **Its tests:** `replay_evidence::executable_that_first_starts_after_every_disk_is_erased_needs_consent`, `replay_evidence::changed_executable_needs_consent_after_the_disks_are_erased_beside_a_ready_voter` and `replay_evidence::unchanged_voter_needs_consent_for_the_requests_of_another_executable_beside_erased_disks`.
- **Its cost and limits:** An erased replica writes its superblock once or twice more. If the voters recorded different executables and all their disks are erased, every executable needs the consent.
  Release 0.2.0 names no executable, so a voter that runs it counts as such a difference (`..._beside_an_unnamed_executable`).
- **Failed attempt:** A mark that named no executable. In seeds 1148 and 3413, a refused start marked the voters, which then never accepted their original executable.
