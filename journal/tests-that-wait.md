# Scenario tests that wait for their conditions

`id_history_survives_checkpoints` failed when its first checkpoint outlasted the run. The same dependence was
in every test that asserts a trimmed log, a checkpoint transfer, a catch-up time or a lag: the schedule is in
seconds, and what happens in a second depends on the machine.

| Option | Result |
|---|---|
| Longer runs | Tried for that test, from 6 s to 30 s. It moves the limit, and costs time on every machine. |
| Repeat with a longer run until the condition holds | It would also hide a fault that appears only sometimes. |
| Stretch the open-loop schedule | The schedule must depend only on the seed. |
| A closed-loop load after the schedule, and `kill` faults that wait | Chosen: `--complete-faults` and `--wait-for-trimming`. A fast machine spends no extra time. |

The waits also made the tests stricter. A replica used to be killed whether or not a checkpoint existed, so
`all_replicas_restart_from_their_checkpoints` could pass by replaying the whole log.

Reading the runner for this found two races of its own. The final statuses could predate the end of the last
fault, which a 50 ms sleep covered; now each comes from a query that began afterwards. And an interrupted run
could exit before its emulator had, because tasks still held it.
