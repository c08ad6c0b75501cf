# Another program's write error failed the next start

- **Found by:** An independent tester (a model), in the fix for [a copy over the same files](copied-directory-history-not-synced.md#a-copy-over-the-same-files).
- **Symptom:** A start on a healthy disk exited with "cannot sync the file system". The second start worked.
- **Cause:** Linux reports a writeback error of any file to the first later `syncfs` of that file system.
- **Fix:** After such an error, each file and directory of the replica is synced by itself, and only an error of those fails the start.
- **Rejected:** Repeating `syncfs` would also hide a failed writeback of a copied history.
- **Test:** The reproduction `power-6`.
- **Cost:** That one start takes a sync for each segment of the history.
