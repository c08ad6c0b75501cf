# Readiness

**Problem.** `/ready` and `status` called a replica ready whose disk hung, whose state machine had stopped, or which was 716,000 ops behind.
The command-line crate decided readiness once, when the replica had applied its first backlog, while the summary line, the test cluster and
`wait_until_caught_up` each had a rule of their own. An operator who trusted it stopped a second replica and lost the quorum.

**Choice.** Ready means that the core has no `WaitReason`. Everything else reads that field.

| Question | Options | Choice |
|---|---|---|
| How far is behind? | A number of ops; the placement rating; time | Time. A number of ops fits one load only. The rating compares with the best peer, starts at zero after a boot, and stands still during a pause. |
| Behind what? | The commit number; the primary's applied op | The commit number for the log, and the primary's applied op for the state machine. A saturated cluster keeps a whole pipeline between commit and apply, and all replicas would leave a load balancer together. |
| As of when? | The heartbeat's arrival; its echo of the receiver's clock | The echo, which is a lower bound of the sending time. Heartbeats that waited in a socket during a pause are then as old as they really are. One measurement covers a boot, a pause, a partition and a slow replica. |
| A hung disk without requests | A probe file; a `statfs`; saving the unchanged state | Saving the state once a second. It takes the real writer thread, file and sync, and needed no new storage operation. |
| A stuck query | A flag around each call; a probe command | The probe, which the simulator runs too. |
| The timeout | A new key; `lag_timeout_ms`; five times that | Five times, 2 s. At 400 ms an ordinary stall of a shared disk would count. |

**What the checker found.** Its first 500 seeds failed in two ways that no script had. A replica stayed ready for 2 s after a state transfer had
set its applied op back to 0. And a replaced primary, which had measured itself against itself, was ready as a backup with 11 ops missing. A
reached target now lapses when the replica's op falls below it, and with every view.

**Under load.** Six ledger replicas on one shared machine, with `/ready` of each polled about 20 times a second. At 1,000,000 transfers/s no answer
was 503. After a burst of ten times that, with a load average of 64 on 32 cores and a p99 of 10 s, 283 of 5,046 answers were, in two unbroken periods,
all but one for a replica that was behind.
