# On full disks, `member add` and `replace` waited for ever

- **Found by:** An independent tester (a model).
- **Symptom:** The new replica caught up, and the command kept reporting that the primary cannot commit requests.
- **Cause:** `wait_until_caught_up` waited for readiness, which needs a primary that accepts requests.
- **Fix:** It also returns once the replica has synced the committed log and waits only for such a primary.
- **Test:** `member_with_a_full_disk_is_replaced`.
- **Cost:** None. The primary still checks each promotion.
