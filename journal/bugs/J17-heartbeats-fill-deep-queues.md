# J17: heartbeats keep a deep network queue full

- **Found by:** a model that read the manual and the journal.
- **Symptom:** three idle replicas whose emulated links carry 50 or 100 kB/s, with queues of 30 s, answer no request in 20 s.
  At 400 kB/s they answer, but one second at 40 kB/s stops them for at least 20 s. With queues of about 50 ms, each of
  these cases answers within 3.1 s.
- **Cause, not traced:** heartbeats and dials ignore the congestion window, so the queue does not drain.
- **Open:** no fix was attempted.
- **Test:** `idle_cluster_commits_over_slow_links_with_deep_queues` is expected to fail. The simulator did not show the bug.
