# A membership change left voters without a linked quorum

- **Found by:** an independent tester (a model).
- **Symptom:** While two zones had no links to each other, `member remove` demoted the third, and nothing committed.
- **Cause:** The check counted the new voters that were linked to the old primary, which stopped voting.
- **Fix:** The successor must itself be linked to quorums of the old and the new voters. Without one, the change is refused.
- **Test:** `primary_stays_a_voter_unless_a_successor_is_linked_to_both_quorums`.
- **Cost:** Such a change waits for the links.
