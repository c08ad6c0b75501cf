# break-final-1: a second restart lets changed logic rewrite confirmed state

- **Found by:** an independent tester (a model).
- **Symptom:** One voter of three had changed logic and lagged, and another had an empty disk. They waited correctly, but after another restart in which the third voter started 3 s later, they served 186 instead of the confirmed 200. Release 0.2.0 passes this script.
- **Cause:** The evidence of the changed voter is only in memory, so `has_unchanged_majority` holds while that voter is not heard.
- **Fix:** None yet. The tester suggests waiting for every voter while one has an unknown executable.
- **Test:** The reproduction `break-final-1`, `caveats/restart_forgets_changed_voter.py`.
