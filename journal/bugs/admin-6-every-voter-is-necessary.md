# `member add` in a second zone made every voter necessary

- **Found by:** an independent tester (a model).
- **Symptom:** The replication quorum went from 2 of 3 to 4 of 4 without an option, and one stopped backup ended all commits.
- **Cause:** A single zone already has a majority, so no check applied.
- **Fix:** The primary refuses a change after which the replication quorum is all voters, unless it is so already.
- **Test:** `single_voter_in_a_second_zone_is_refused`.
- **Cost:** A cluster spreads to other zones with two promotions in one step, or with `--allow-single-point-of-failure`.
