# The only holder of old entries did not learn of their commit (J20)

**Found by** reading, after finding 29 of `simulator-findings.md`.

**Symptom.** No view started if the checkpoint was lost everywhere, and the only holder of its entries had missed their commit and was linked only to the new primary.

**Cause.** The primary accepts entries before its view history only from a replica that knows of their commit, and its own heartbeat did not show that commit.

**Fix.** A heartbeat names the head of the checkpoint that its sender fetches. A replica whose log contains that entry commits it.

**Test.** `only_source_of_entries_learns_of_their_commit_from_the_new_primary`.

**Cost.** 40 bytes per heartbeat.
