# break3-keys-2: `member add` replaced a key that was issued in advance

- **Found by:** An independent tester (a model).
- **Symptom:** A machine had its files from `certificate issue`, and joined with them. After a renewal, its certificate did not match its key.
- **Cause:** The fix of break2-keys-3 replaced all files without its comment, which only `member add` wrote.
- **Fix:** Files without a comment are kept if their id has no entry, and then get the comment. The certificates of a new cluster have a comment too,
  and a renewal keeps it, so the key of a former member is still replaced.
- **Test:** `key_that_was_issued_in_advance_is_kept_until_its_removal`, and the reproductions `break3-keys-2` and `break2-keys-3`.
- **Cost:** A removed replica's files have no comment if an earlier release wrote them, or `certificate issue` did while it was a member. If its entry is
  deleted by hand and the files are not, they are handed out again, and the new replica stops as removed.
  That was [break2-keys-3b](break2-keys-3b-revoked-key-without-comment.md).
- **Rejected:** A comment from `certificate issue` that marks a key as unused is missing in the files of earlier releases, and wrong for a member's new key.
