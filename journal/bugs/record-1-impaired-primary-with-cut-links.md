# record-1: a primary with a hung or full disk and some cut links was never replaced

- **Found by:** an independent tester (a model).
- **Symptom:** no view change and no commit, although the backups were healthy and linked to each other.
- **Cause:** a handover required a quorum of votes linked to the old primary, but the successor collects the votes.
- **Fix:** each replica reports `has_fast_vote_quorum` in its heartbeats, and the primary uses the successor's value. That
  also applies to `handover` and to a shutdown.
- **Tests:** `primary_with_a_hung_disk_hands_over_although_it_is_not_linked_to_the_votes`.
- **Cost:** 8 bytes per heartbeat.
