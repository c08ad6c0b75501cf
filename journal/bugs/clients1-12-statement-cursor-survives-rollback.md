# clients1-12: a statement cursor gives wrong balances after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, a continued statement showed the debits 98 and 100 instead of 1 and 3, without an error.
- **Cause:** `continue_statement` trusts the cursor's totals, and the cursor has no timestamp with which to detect a rollback.
- **Fix:** Half of the cursor's checksum is now a hash of the op and the timestamp of the account's latest transfer in the cursor's ops. Each continuation reads that
  transfer again. The cursor keeps its size, which is part of the C interface, and cursors of 0.2.0 stay valid, without this check.
- **Rejected:** The last returned row comes for free, but in an ascending statement it says nothing about the later rows, which could then pass the statement's end time.
- **Cost:** One more concurrent read for each continuation, and one more consecutive read for the first page of an ascending statement that has further pages.
  Damage to a cursor is detected with 31 bits instead of 64. A client of 0.2.0 refuses a new cursor as damaged.
- **Tests:** `test_resumed_export_and_statement_fail_after_a_rollback`, and the reproduction `clients1-12`.
