# An automatic demotion disabled the check for a necessary zone

- **Found by:** an independent tester (a model).
- **Symptom:** With two of six voters stopped and demoted, `member remove` removed both without `--allow-single-point-of-failure`. The loss of one zone then stopped the cluster.
- **Cause:** The check compared only the current voters, and the four that remained after the demotion already needed a zone.
- **Fix:** It also compares the memberships as they would be after the return of the demoted voters.
- **Test:** `removal_of_demoted_voters_is_refused_if_it_makes_a_zone_necessary`.
