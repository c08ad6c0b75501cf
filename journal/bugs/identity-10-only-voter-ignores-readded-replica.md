# identity-10: an only voter's old directory ignored members in its file

**Found by** an independent tester (a model).

**Symptom.** Two standbys were removed, added again and promoted. A snapshot of the first replica from between committed alone.

**Cause.** The fix of boots-3 took a file without `added_after_epoch` as proof that a removed replica had not returned.

**Fix.** That fix and its key are removed. An only voter waits for every replica that its file lists without `is_removed`.

**Test.** `only_voter_waits_for_a_removed_replica_that_may_have_been_added_again`.

**Cost.** boots-3 is open again.
