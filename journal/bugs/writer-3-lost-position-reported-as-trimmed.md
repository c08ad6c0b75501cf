# `read_records` reported a lost position as trimmed

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A consumer returned after a restore and a trim, got `Trimmed`, and never learned that it had to undo records.
- **Cause:** The position was checked against the cluster's history only after a successful read.
- **Fix:** It is also checked after `Trimmed`.
- **Test:** `read_reports_a_lost_position_although_later_records_are_trimmed`.
- **Cost:** One round trip before that error.
