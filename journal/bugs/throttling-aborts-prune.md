# Throttling aborted `backup prune`

- **Found by:** a model, while it added the repetition of other throttled calls.
- **Symptom:** a 503 or 429 for a deletion ended the command, and left the remaining objects.
- **Cause:** deletions were not repeated, because a repetition could outlive the lease and delete an object of the next writer.
- **Fix:** the lease is renewed before each attempt. The code `SlowDown` for one object in a successful batch counts as throttling too.
- **Test:** `throttled_deletion_is_repeated_only_while_the_lock_is_confirmed`, against a scripted server. No real store was throttled.
- **Cost:** two requests for each batch of 1,000 deletions.
