# break-time-4: a hold expires during the replay after a restart

- **Found by:** an independent tester (a model).
- **Symptom:** All replicas of a ledger with 3.6 million accounts crashed and restarted. A hold of 3 s, which was 0.2 s old at the crash, had expired
  before the first request was admitted.
- **Cause:** `ViewStart` commits before the replay, and no request is admitted until the sessions are loaded. As in break-time-1, `track_outage` sees
  no stall.
- **Fix:** A primary that has not loaded its sessions is stalled, and that time is omitted whole. The same rule for full disks would freeze the timestamps that a deletion by time needs, so break-time-1 stays open.
- **Test:** `replay_after_a_restart_of_all_replicas_does_not_count_toward_a_timer`, and the reproduction `break-time-4`, `holds/hold_expires_during_replay.py`.
