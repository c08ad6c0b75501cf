# The voter with the only copy of the history "can be stopped safely"

- **Found by:** An independent tester (a model).
- **Symptom:** A ledger grew from one voter to three. After the first one stopped, a repeated id blocked both others.
- **Cause:** Neither the promotion nor `stoppable_voter_count` looked at the history.
- **Fix:** An operator's change of the voters needs R copies among the new ones, and `stoppable_voter_count` leaves one.
  Automatic demotion and promotion are not checked: they only follow failures of the voters that an operator chose.
- **Test:** `promotion_waits_until_a_quorum_of_the_new_voters_has_the_history`,
  `voters_without_the_whole_history_allow_no_stop_and_no_removal`.
- **Cost:** A promotion that raises R above the number of copies waits for the copy.
