# epochs-5: a further primary with slow links stays (open)

- **Found by:** an independent tester (a model).
- **Symptom:** the links of a third primary became slow 4 s after the second handover. No reply came in 30 s, while `status` called the cluster serving.
  The same happened 20 s after a congestion of all links.
- **Cause:** after the fix of [links-3](links-3-successor-with-slow-links.md), an early stall still counts as the continuation of the previous one, and each stall renews the hold.
- **Fix:** none was attempted.
- **Test:** `third_primary_hands_over_if_its_links_become_slow_soon` is expected to fail. The second form has no test.
