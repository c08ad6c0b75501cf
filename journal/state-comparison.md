# One digest and one rule for differing states

## Problem

Differing checkpoints could result from the encoding alone, so the library guessed. A majority outvoted a replica, even by the chance order of
a small `HashMap`. Without a majority every replica kept executing requests, and an untyped one such as the ledger kept answering reads.
Replies, checkpoints and typed states each had a rule of their own.

## Options

Only the last option was built. The others were rejected by argument.

| Option | Result |
|---|---|
| All bytes must be equal unless the snapshot supplies a digest | It detects the most, but stops a program that writes a `HashMap` as a list or as JSON, which the previous manual said would continue. |
| Compare nothing unless the state machine declares canonical bytes | Every existing untyped program would lose its detection. |
| A method of `StateMachine` | A wrapper that does not forward it silently gets the default. A call in the snapshot survives wrapping. |
| **The snapshot selects a comparison. The default ignores only the order within the value.** | Chosen. Chunks always had to be equal. A differing digest then proves differing states, and the rule for replies applies to it. |

The price is that an untyped value with a wrong order, which a majority used to outvote, now needs `Exact` to be detected.

A tester (a model) then showed an untyped queue with three orders on three ready replicas (`caveats-5`). These fixes were examined by reasoning, and only the last was built:

| Option | Result |
|---|---|
| Default to `Exact` | A queue and a list that `capture` copies from a `HashSet` are the same `Vec<u64>`, so correct programs would be disputed. The digest is stored in the checkpoint, so a rolling upgrade also needs a new format of the replicated state. |
| Rotate, decode and compare, as for a typed state | The type that `write_value` gets is the list, whose order always counts. |
| Restore and capture again, and see whether the order survives | A replica has one instance of the state machine, which may capture only at the agreed ops. A fixed hasher would pass for a queue. |
| Make the comparison an argument of `write_value` | It is sound, but it stops every untyped program from compiling, and a program that then selects `Exact` needs a new version. |
| **Require that argument unless the value's type has no order** | Chosen. A counter or a `HashMap` of numbers compiles as before, and no running cluster sees another digest. |

## Lists in a typed state

A typed state has no access to the writer, and `into` or `with` can write a `HashMap` as a list. None of the options was timed.

| Option | Result |
|---|---|
| Compare no order if one of up to 32 decodings, within 1 MiB, has another order | Built first. A large state is decoded once, so two keys keep their order in half of the checkpoints, and equal states are disputed. So are those with a fixed hasher. One such map also hides the order of every other list. |
| Always decode 32 times | Every large state pays for it, and the other two faults remain. |
| **Rotate all lists of one type and field, decode, and ignore their order if the state is still equal** | Chosen. It does not depend on a hasher, and costs one decoding for each such group, off the commit path. An `IndexSet` is excluded by its name. |

The last option fails if the keys and the values are separate elements, because a rotation then pairs them differently, and for a state with a NaN, which
equals no state. Refusing such types would stop programs that work. The first option was kept for those at first, so one such map hid the order of every
other list. Now the digest covers each type of list whose order 32 decodings preserve, and ignores only the lists that the type itself reorders. Those
32 decodings are made only after the first check has seen another order. A wrong pairing of keys and values in such lists stays undetected: the bytes
do not say which permutations the type undoes, and two correct replicas differ by one of them.

## A restart before the comparison

A replica that saved a checkpoint and restarted counted as restored last, so a majority with an incomplete restore outvoted it.
The superblock now has the restore op of the process that captured the checkpoint, in a field that only a dispute used. That costs one write per process.

## A wrong build on the replica that has run the longest

Its peers get the same reports as if it were right and their restore incomplete. Its removal does not show which is true, so only `keep-state` ends that dispute.
