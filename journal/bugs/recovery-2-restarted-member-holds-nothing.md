# `member replace` removed the last copies from a member that had just restarted

- **Found by:** An independent tester (a model).
- **Symptom:** After the removal, 19 segments had no copy, and `export` gave 0 of 8,000 transfers.
- **Cause:** Until its first report, a replica sends the default summary. The check read that as "holds nothing".
- **Fix:** That of `operator-1`: only the reports of the remaining voters permit a removal.
- **Test:** `restarted_member_is_not_removed_before_it_reports_its_inventory`.
- **Cost:** None beyond `operator-1`.
