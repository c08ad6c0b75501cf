# break-time-1: a hold expires while the disks are full

- **Found by:** an independent tester (a model).
- **Symptom:** Full disks refused every post for longer than a hold's timeout. The hold had then expired, after a few seconds of service.
- **Cause:** `LogTime::track_outage` sees a stall only without a clock quorum, or with an uncommitted entry. A primary that refuses requests appends
  nothing.
- **Fix:** None yet.
- **Test:** The reproduction `break-time-1`, `holds/hold_expires_while_disks_are_full.py`.
