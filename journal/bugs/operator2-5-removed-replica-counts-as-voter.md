# operator2-5: `force-new-cluster` counted a removed replica's directory as a voter's

- **Found by:** An independent tester (a model).
- **Symptom:** The id of a removed replica was reused. Given its directory and that of a lagging voter, the command printed "No acknowledged request
  is lost", and omitted a record.
- **Cause:** It weighed directories by their replica id alone.
- **Fix:** A directory does not count if the latest membership gives its id another address or zone than its own does, or if any directory or log has
  a membership between the two that lacks the id.
- **Test:** `directory_of_a_removed_replica_does_not_count_for_the_member_with_its_id`, and the reproduction `operator2-5`.
- **Cost:** None.
- **Limit:** If the address and the zone were reused too, and no log retains the removal, the directory equals that of a member which was down meanwhile.
  See break3-keys-1.
