# A second voter in one of three zones makes that zone necessary

- **Found by:** a model, during the work on other bugs.
- **Symptom:** the change from 1 + 1 + 1 to 1 + 1 + 2 voters needs no flag, and the loss of the third zone then stops
  commits.
- **Cause:** `check_fault_tolerance` refuses a zone with a majority, but not one with half of the voters.
- **Open:** a refusal of such a change was implemented and undone. It made the released, documented `member add` fail on every default cluster of
  three, although each growth in single steps passes through that membership. It also stopped the reproduction of recovery-6 in its setup.
  Two standbys that are promoted together avoid the bug. A quorum rule that uses the two zones of each commit was not attempted.
- **Test:** `second_voter_in_one_of_three_zones_keeps_the_tolerance_of_a_zone_loss` is expected to fail.
