# break-time-3: closing a period needs a connection to the primary

- **Found by:** an independent tester (a model).
- **Symptom:** A client reached two of three replicas, but not the primary. `statement --to-time` and `trial-balance --at-time` failed on an idle
  ledger, while transfers worked. Release 0.2.0 passes.
- **Cause:** `Client::confirm_time_passed` needs the primary's own status, and sends `MarkTime` only to it. Entry points forward neither.
- **Fix:** While it waits for the primary's status, the client also sends `MarkTime` to a backup, which forwards it. A committed entry in any replica's status
  is proof enough. The backup uses a `ForwardingFence` with a token that it never assigns, so a primary of release 0.2.0 answers harmlessly.
- **Rejected:** A new command, or a new field, needs a new wire version: release 0.2.0 refuses unknown commands and nonzero padding.
- **Test:** `backup_forwards_the_request_for_a_time_mark`, and the reproduction `break-time-3`.
- **Cost:** None. Without the primary, a future time or full disks still give `NoQuorum` instead of their own errors.
