# A second voter in one of three zones made that zone necessary

- **Found by:** a model, during the work on other bugs.
- **Symptom:** the change from 1 + 1 + 1 to 1 + 1 + 2 voters needed no flag, and the loss of the third zone then stopped
  commits.
- **Cause:** `check_fault_tolerance` refused a zone with a majority, but not one with half of the voters.
- **Fix:** a change of the voters is refused if it gives a zone half of the configured voters, and none had that before.
- **Tests:** `second_voter_in_one_of_three_zones_keeps_the_tolerance_of_a_zone_loss`, `demoted_zone_is_removed_without_a_waiver`.
- **Cost:** a growth from three to five voters in three zones promotes two standbys together, or needs the flag. So does the reverse.
