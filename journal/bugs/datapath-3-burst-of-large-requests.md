# datapath-3: one burst of large requests stops useful work for minutes (open)

- **Found by:** an independent tester (a model).
- **How it shows:** 1,500 clients send 250 kB each over links of 100 Mbit/s, and the burst does not drain.
- **Cause:** Clients leave a busy entry point and resend. Replicas discard bodies that gain less than 16 KiB in 5 s. Each connection keeps at least
  16 KiB in flight, which starves replication.
- **Failed attempt:** The client postpones its retry timeout while a large request is being acknowledged. That is kept, but only 658 of 1,500 appends
  completed in 150 s, and 6,892 bodies were still discarded as stalled.
- **Left to try:** A lower threshold of progress, a smaller minimum congestion window for clients, and receive windows that admit only a few large bodies at once.
- **Test:** `known-issues/datapath/burst_of_large_requests_stops_cluster.py`, which is expected to fail.
