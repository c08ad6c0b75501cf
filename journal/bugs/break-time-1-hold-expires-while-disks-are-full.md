# break-time-1: a hold expires while the disks are full

- **Found by:** an independent tester (a model).
- **Symptom:** Full disks refused every post for longer than a hold's timeout. The hold had then expired, after a few seconds of service.
- **Cause:** `LogTime::track_outage` saw a stall only without a clock quorum, or with an uncommitted entry. A primary that refuses requests appends
  nothing.
- **Fix:** A refusal for lack of space is a stall while a timer is pending. During it, the primary appends a `TimeStep` only for a deletion, which
  needs a current timestamp, and for a reset of log time.
- **Rejected:** A stall without a pending timer, because a lower `--max-age` would then not count the time with full disks, and might free nothing. A
  step for each refused request would use up the reserve.
- **Test:** `time_with_full_disks_does_not_count_toward_a_timer`, and the reproduction `break-time-1`.
- **Still open:** Any commit ends the stall, so closing sessions let a hold expire. A full primary also appends no step for a deletion, which is a regression.
- **Cost:** With a pending timer, the time with full disks counts toward ages only after the grace period. Without one, it still counts toward the age
  of a unique reference.
