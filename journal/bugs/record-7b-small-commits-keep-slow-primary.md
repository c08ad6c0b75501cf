# record-7b: small commits keep a primary with slow links

- **Found by:** the model that fixed [record-7](record-7-primary-with-slow-links.md).
- **Symptom:** with the primary's links at 50 kB/s, a simulated request of 1 MB takes 4 s alone, and 32 s beside one small
  request per second.
- **Cause:** the primary hands over only if nothing has committed for two health timeouts.
- **Open:** the fix of record-7 does not cover it.
- **Test:** `primary_with_slow_links_hands_over_although_small_requests_commit` is expected to fail.
