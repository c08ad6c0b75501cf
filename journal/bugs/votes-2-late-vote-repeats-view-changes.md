# votes-2: a late vote repeats view changes beside full disks (open)

- **Found by:** an independent tester (a model).
- **Symptom:** with two of five disks full, the restart of a voter whose writes took 40 ms cost 3.5 to 6 s and about 15 view numbers, against 0.6 s with a fast disk.
- **Cause:** the fix of [consumers-6](consumers-6-restart-beside-full-replica.md) ends the view so that a view change verifies the voter, but `collect_votes` starts the next one without its vote.
- **Fix:** none was attempted.
- **Test:** none.
