# State transfer with one log

**Problem.** A replica that is behind the peers' logs must fetch a checkpoint while newer ones keep
appearing. The first design pins one checkpoint and stores the live log *beside* the old one, and lets
the replica vote with the old log until the checkpoint is installed.

**What two logs cost.** Storage needs a second head, history and truncation point, an atomic switch between
them, and crash recovery for every combination. The replica needs a second target, and rules for which log
answers a repair request.

**Observation.** The old log matters for two reasons: its vote must show what the replica acknowledged, and
it is a copy. A log whose head is the checkpoint's committed entry shows more than the old one did. And it
is not needed as a copy: the R replicas that committed the checkpoint's own entry held everything before it,
provided that a replica without its prefix never acknowledges. The core already tolerated a log with
committed entries that it cannot read, for damage.

**Choice.** Reset the one log to the checkpoint's head at once, follow the live log with the ordinary code,
and withhold acknowledgements while `trimmed_op` is above the saved checkpoint. That comparison is the only
durable state of a transfer. After a crash the replica pins the latest checkpoint again, and the chunks that
it has are found by name. A new primary that is far behind uses the same path.

**Other decisions.**

- *Every replica takes every checkpoint;* apply waits if the previous one is unfinished. Letting a slow
  replica skip one would force each state machine to produce the same chunks from different sequences of
  captures. The cost is that replay is limited by the speed of checkpoints, so they are written faster while
  apply waits.
- *A checkpoint starts as a copy of the previous one, under keys that the state machine chooses.* With hashes
  in the API, a state machine would have to learn them asynchronously, at a time that differs between
  replicas, and keep that out of its results.
- *Chunks are read in `prefetch_*`, not in `apply`.* A read can fail until a peer repairs the chunk. Blocking
  inside `apply` needs a thread or a coroutine per replica in the simulator, and a way to abort; a fallible
  `apply` burdens every small state machine. A separate step that changes only caches can simply be repeated.
- *Retention is measured behind the checkpoint, by storage.* Measured from the head, in padded bytes, 512 MiB
  would barely have covered the age of the latest checkpoint at 150,000 ops/s.
- *The reply budget travels in `ViewStart`.* Retained replies are part of a checkpoint, so a replica with
  another configured budget would have produced another manifest and been stopped as nondeterministic.

**Correction.** That the old log is not needed as a copy was a wrong guess, and so was the reset "at once".
The R replicas *held* everything, but they trim their logs and their chunks can be damaged afterwards. Five
of a million seeds stalled because the discarded entries were the only way to compute such a chunk again.
The reset now waits until every chunk is fetched, or until R peers apply an entry that committed after the
pin. There is still one log. The cost: a new primary that is far behind fetches the whole checkpoint before
it starts its view.

The first version counted a transferred checkpoint as an independent vote in the comparison of manifests,
which was wrong: see `simulator-findings.md`.
