# A superseded standby confirms an old epoch

- **Found by:** reading.
- **Symptom:** A restarted sole voter took the heartbeat of a replaced standby process as proof that the cluster had not grown.
- **Cause:** `record_sender_epoch` ran before any check of the sender's boot.
- **Fix:** It skips a verified or empty sender whose admission the voter knows to be replaced.
- **Test:** `superseded_standby_confirms_no_epoch` in `crates/vsrlog-core/tests/sole_voter.rs`.
- **Limits:** A voter whose disk is older than the replacement cannot tell.
