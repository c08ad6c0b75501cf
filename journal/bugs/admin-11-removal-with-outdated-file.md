# `member remove` left an outdated file without members

- **Found by:** an independent tester (a model).
- **Symptom:** The removal executed, the command failed with "a cluster has 1 to 9 voters, not 0", and the file named no member.
- **Cause:** Only an addition copied the members that the file lacked.
- **Fix:** A removal merges the membership into the file before and after its changes.
- **Test:** `removal_through_an_outdated_file_adds_the_remaining_members`.
- **Cost:** None.
