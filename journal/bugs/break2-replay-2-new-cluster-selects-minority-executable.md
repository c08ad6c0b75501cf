# break2-replay-2: a new cluster selected the executable of a minority

- **Found by:** an independent tester (a model).
- **Symptom:** One of three replicas was upgraded to other logic, and all were killed before the next checkpoint. The forced cluster refused the majority's executable, accepted the minority's, and answered 193 instead of 200.
- **Cause:** Of the executables that had executed the requests, the one that started last was selected.
- **Fix:** A directory's executable counts as unknown if most voters' directories record another one. Without such a majority, as in a backup, the replica's own record decides:
  it stores that a voter runs another executable while its own is not that of most voters. That uses a field of the verdict's record that was zero, so the format is unchanged.
- **Test:** The reproduction `break2-replay-2`, with all directories, with the minority's alone, and with its backup.
- **Cost and limits:** A restore needs the consent if its only backup of the replayed requests came from a minority during a rolling upgrade. A single directory of 0.2.0 has no such record.
- **Rejected:** Requiring the stored op of the majority. It is also zero after a restart with half of the voters down, so a restore with an unchanged executable would need the consent.
