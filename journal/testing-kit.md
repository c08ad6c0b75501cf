# Running an application in the simulator

## Problem

The simulator's checkers, bounds and liveness deadlines are built around its own state machine, whose replies
name the state that produced them, and around limits as small as 64 bytes per request. An application's
requests and checkpoints fit none of that.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Make the cluster generic over the state machine | Loses the constant-time linearizability check, and touches most files |
| Wrap the application, and share one checkpoint | The wrapper needs a key of its own, which an application that lists its chunks would see |
| A second, simpler fault driver | Repeats the first with fewer faults |
| **The application is a guest of the simulator's state machine; its bytes stay in shared tables** | Chosen |

The guest gets the real schedule of calls under every fault, and its clients get the real outcomes. It never
sees a damaged chunk, so the conformance check injects store errors instead.

## Evidence

`crates/vsrlog/tests/testing_kit.rs` plants eleven faults in one state machine. The conformance check names the
expected rule for each. The simulator is tried on five of them and catches all five, and refutes a workload
that takes a timeout for "not executed", with the same message when that seed is run alone.
