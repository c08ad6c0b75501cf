# Requests in a rolling upgrade

## Problem

A replica stops at a committed request that its types cannot represent, because skipping it would diverge. An upgraded primary admitted a
request with a new optional field, which the manual called compatible, and so stopped the other two of three replicas.

## Options

| Option | Result |
|---|---|
| Require `VERSION` and `get_request_version` for every change | That was the rule, and nothing detected a missed one. |
| Trace a schema from `Deserialize`, and compare it | `serde` hides everything below `tag`, `untagged` and `flatten`, and `serde-reflection` refuses those. A schema also misses `try_from`. |
| Validate on each backup before it acknowledges | An upgraded quorum commits anyway, and an entry without a quorum blocks the log. |
| Ask the others only about a request with new field names | It misses a wider integer, and an internal tag, which is a string value. |
| Ask the others about every request while their executables differ | Chosen. It runs the real validator, so it is exact, and it covers state machines on bytes. |

Only the last was built. A validator's id is a checksum of the executable and of the function's offset in it. A rebuild without any type change
therefore counts as another binary, which costs a round trip and a second copy of each request until the upgrade ends. Equal ids cost nothing, and
the ledger and the plain log have no validator.

## A replica that is down

Any running replica with the same id answers for it. The last old replica has none, and every rolling upgrade stops that one. Refusing requests until it
returns would make one failure an outage, so the primary skips a binary after 1 s of silence. It does so only if the remaining replicas can commit,
so a partition that hides an old majority admits nothing. At first they also had to be able to change the view, which [stopped half of six voters](bugs/core2-1-half-upgraded-primary-stops-committing.md). The skipped replica may stop when it returns, with its data intact.
Only a description of its types could prevent that, which is what `get_request_version` gives.

A replica that sends heartbeats but no result, because its state machine hangs, is skipped in the same way until it answers again.
