# break-time-1: a hold expires while the disks are full

- **Found by:** an independent tester (a model).
- **Symptom:** Full disks refused every post for longer than a hold's timeout. The hold had then expired, after a few seconds of service.
- **Cause:** `LogTime::track_outage` saw a stall only without a clock quorum, or with an uncommitted entry. A primary that refuses requests appends
  nothing.
- **Fix:** A refusal for lack of space is a stall. During it, the primary appends a `TimeStep` only for a deletion, which needs a current timestamp,
  and for a reset of log time. The plain log is exempt: it has no timers, and setting its retention by age again is a documented way to free full disks.
- **First attempt:** It was a stall only while a timer was pending, to spare that retention. The time then counted toward the age of a unique reference,
  which could be paid twice. That attempt also had the bugs [break2-storage-1](break2-storage-1-open-hold-keeps-ledger-full.md) and
  [break2-storage-3](break2-storage-3-commits-end-the-outage-of-full-disks.md).
- **Rejected:** A step for each refused request would use up the reserve.
- **Test:** `time_with_full_disks_counts_toward_ages_only_if_the_state_machine_selects_that`,
  `time_with_a_full_disk_counts_toward_a_retention_by_age`, and the reproduction `break-time-1`. That script filled the disks once, and often failed
  in its setup because the replicas freed space. It now keeps them full.
- **Cost:** Except in the plain log, the time with full disks counts toward `get_age` only after the grace period.
- **Checks:** An independent tester (a model) found that a simulator test of timers passed without the fix, so it is deleted. The reproduction passed without the fix
  if a view change ended the outage, so it now repeats its scenario after one.
