# A second voter in one of three zones makes that zone necessary

- **Found by:** a model, during the work on other bugs.
- **Symptom:** the change from 1 + 1 + 1 to 1 + 1 + 2 voters needs no flag, and the loss of the third zone then stops
  commits.
- **Cause:** `check_fault_tolerance` refuses a zone with a majority, but not one with half of the voters.
- **Fix:** the primary refuses an operator's change after which the voters outside some zone are no quorum, if they were one for every zone
  before. That also covers the removal of a whole zone. Automatic demotions are exempt.
- **Rejected:** another quorum rule. Four voters need three for a view change, and a commit in two zones needs three as well.
- **Cost:** `member add` on three voters in three zones leaves a standby and fails, unless it has `--allow-single-point-of-failure`. A first version of
  this refusal was undone for that reason, but the command silently gave up the fault tolerance that the manual says a change keeps.
- **Tests:** `second_voter_in_one_of_three_zones_keeps_the_tolerance_of_a_zone_loss`, which failed before, and `removal_of_one_of_three_zones_is_refused`.
