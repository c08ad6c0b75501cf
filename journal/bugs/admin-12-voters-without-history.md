# A demotion left the voters without the history

- **Found by:** an independent tester (a model).
- **Symptom:** After `member promote` and `demote` moved a cluster to new machines, `tail` returned 0 of 160,000 records once the standbys stopped.
- **Cause:** Only a removal checked the copies of the history. A later check for changes of the voters was waived by `--allow-single-point-of-failure`.
- **Fix:** Every change of the voters waits until a replication quorum of them has the history. Only `--allow-history-loss` waives that.
- **Test:** `last_source_of_the_history_stays_a_voter_until_its_successor_has_a_copy`.
- **Cost:** Such a change waits for the copy.
