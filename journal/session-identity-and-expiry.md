# Shared sessions, and expiry across views

## Two clients in one session

**Problem.** A process used a client, forked twice, and each child connected. Both children were told `ok`, and one
transfer never executed. `rand::random` uses a generator per thread, which `fork` copies, so both drew one nonce and got
one session. The second child's request 1 looked like a retry, and got the first child's reply. The boot id, the cluster id,
the log's salt and quinn's default reset and token keys came from such generators too.

**Choice.** Three layers, because each fails differently.

1. Every identity comes from the operating system when it is needed. The core takes a `RandomSource` instead of a seed,
   so that even a client whose memory is copied registers its next session alone. With a seed, two clones would conflict
   again in every later session.
2. An inherited client refuses every call before it takes a lock. `getpid` for each call would be a system call on the path
   of every coalesced item. `forkguard` counts forks in a `pthread_atfork` handler, so the check is one load.
3. Each answer says which request executed.

| Option for layer 3 | Verdict |
|---|---|
| The primary compares a retry's checksum, and rejects it | Wrong. An answer goes to the session's latest connection, so the rejection can reach the clone whose request did execute. First replies and backups' replies are not covered at all. |
| The reply names the checksum, and the client compares | Chosen. One comparison covers every path. |
| For dropped replies, keep a checksum per unacknowledged request | 65,536 sessions with 16,384 requests of 8 bytes are 8 GiB. Within the reply budget, they would be evicted just when they are needed. |
| For dropped replies, one running checksum per session | Chosen. 8 bytes, and one hash of 8 bytes per request. A client whose own chain differs reports an unknown outcome, because its request may be among those that executed. |

A request that the validator refused was logged as the empty one, so its checksum was lost. Accepting any reply to an empty
request would have given a clone the reply to a real empty request. Such entries now have their own kind, whose body is the checksum.

Two clones that send identical bytes with the same number cannot be told from a retry by any of this.

A client that gives a session up could lose its `CloseSession`, and a delayed request of that session could then execute after
the next session's. The documentation had this as a caveat of `LimitsChanged`. The registration now names the previous
session, and its entry ends that one.

## Sessions that never expire

**Problem.** A new primary started every idle time at zero. With a view change every 3 s and a timeout of 6 s, four killed
clients held a table of four sessions for good.

| Option | Verdict |
|---|---|
| Idle time in log time | A jump of the wall clocks expires live sessions. |
| The same, with each step capped at a quarter of the timeout | A few jumps still do, and log time that is stuck in the future expires nothing. |
| Each replica measures idle times while it applies | Survives view changes, but not restarts. |
| The `ViewStart` entry reports the length of the previous view | A single replica that restarts has measured nothing. |
| `SessionTick` entries, only while a session of an earlier view is silent | Chosen. It uses monotonic clocks only, and a cluster in a steady state appends none. |

**Wrong guesses.**

- The first tick had no body and counted as 1/64 of the timeout. With a short timeout, a commit takes longer than that, so the count
  would fall far behind. A tick now carries its length, up to 1/8 of the timeout. A session's first tick may cover time before its last
  request, so that maximum is subtracted. Without the subtraction, seed 731 expires a live session.
- The next tick was due one interval after the previous one was *created*. With a pipeline of one op and a slow commit, ticks took
  every slot, and 8 of 1,086 seeds made no progress. The interval now starts when the previous tick is applied.
- The result of a scan for idle sessions was dropped if the pipeline was full at that moment. It is kept now.

## Input with valid checksums

`Entry::decode` looked like the right function to validate control entries in. But storage takes its errors for damage, and would
discard an intact entry of a newer binary as a torn write. So messages validate them, and the executor does so again.

A fuzz target patches one field of the messages among three real replicas and recomputes the checksums. In 12,000 inputs it
reached three assertions: a broken chain in `append_entries` (660 times), a selected log below the commit number (3), and the
largest view number (2). All are now `FatalError::Inconsistent`, and 280,000 inputs found no other. Asserting a replica's boot
conditions in the storage targets showed that recovery could return a checkpoint beyond the commit number.

The simulator excuses a fatal error after a device failure. It must not excuse this one, or it would hide the bugs that the
assertions used to show. That is why the executor does not report it as a `CheckpointError`.

## Requests that the cluster holds back

Since bulk requests wait for late checkpoints and for their fair turn, a session with a timeout under a second could expire behind its own request.

| Option | Verdict |
|---|---|
| The primary counts the sessions in its queue as active | It does not see the requests that wait at an entry point, which are most. |
| No session expires while a request is held | An abandoned session would outlast any overload. |
| **An entry point reports the sessions whose requests have been pending for an eighth of the timeout** | Chosen. It covers every queue, and sends nothing unless a request waits that long. |

A call that waits for credit has no number yet, and its client renews the session before it sends. The test is `sessions_do_not_expire_while_their_requests_wait_for_a_checkpoint`, which fails without the reports.
