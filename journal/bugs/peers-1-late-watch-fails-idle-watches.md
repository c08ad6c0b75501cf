# peers-1: a watch that was resumed late failed the idle watches of its client

- **Found by:** an independent tester (a model).
- **Symptom:** A watch that had kept up failed with `Trimmed`, after another watch was cancelled during a fetch and called again 6 MB of events later.
- **Cause:** The late watch moved the hub's cursor back, and that cursor was the only record of the others' progress.
- **Fix:** Each waiting watch takes the cursor as its position before the cursor moves back. `Trimmed` wakes only the watches that are behind it.
- **Cost:** One pass over the idle watches when the cursor moves back.
- **Tests:** `watch_that_is_resumed_late_does_not_fail_an_idle_watch_of_its_client`, and the reproduction `peers-1`.
