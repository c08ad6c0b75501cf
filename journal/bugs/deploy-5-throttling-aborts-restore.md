# deploy-5: half a second of S3 throttling aborts a restore

- **Found by:** an independent tester (a model).
- **Cause:** every caller got three retries within about 0.5 s. That suits a replica, which has peers, but not a command.
- **Fix:** except in a replica, a call that ends with 429 or 503 is repeated for 90 s. A higher `max_retries` in `object_store` would also
  delay the error of a wrong endpoint. Deletions are not repeated, because they could outlive the lease of 30 s, so `backup prune` can still fail.
- **Test:** `command_repeats_a_throttled_request_but_not_a_forbidden_one`.
