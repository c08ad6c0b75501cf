# operator3-1: a replacement with less memory than its peers is killed in every replay

- **Found by:** an independent tester (a model).
- **Symptom:** Three ledger replicas without a limit committed 14 million transfers. The kernel killed a replacement with 769 MiB within 10 s of each start,
  also after another erase.
- **Cause:** Only the primary fits the checkpoint interval to the members' limits, and the log precedes the new limit. The replica replays that whole interval
  instead of fetching a later checkpoint.
- **Reproduction:** `deploy/smaller_replacement_exceeds_memory_limit.py`. It is manual, because it needs root and version 1 control groups.
- **Fix:** None, and none was attempted. The replica could fetch a later checkpoint when the uncaptured entries exceed its own limit. That changes the choice
  between a replay and a state transfer, and needs a fallback for peers without such a checkpoint.
