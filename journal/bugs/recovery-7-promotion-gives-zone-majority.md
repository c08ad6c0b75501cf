# Automatic promotion gave one zone a majority

- **Found by:** an independent tester (a model).
- **Symptom:** Three voters were added to a demoted zone. After its return it had 5 of 9 voters.
- **Cause:** The check ignored demoted voters, and their promotion is not checked.
- **Fix:** The check also counts each zone with its own demoted voters.
- **Test:** `zone_majority_includes_the_demoted_voters`.
- **Cost:** Such an addition needs the removal of the demoted voters, or `--allow-single-point-of-failure`.
