# A backup's clients waited for its checkpoint

- **Symptom:** while checkpoints took about as long as their interval, requests waited for tens of milliseconds although the log's writes were fast.
- **Cause:** the primary appended a `Checkpoint` entry once its own previous checkpoint was finished. A slower backup applied nothing until it had finished too.
- **Fix:** the primary defers the entry for a recommended entry point, by at most a quarter of the interval ([the measurements](../checkpoint-tail.md)).
- **Test:** `backup_with_an_unfinished_checkpoint_keeps_applying_for_a_quarter_of_the_interval`.
