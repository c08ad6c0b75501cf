# datapath-3: one burst of large requests stops useful work for minutes

[Credit](../credit.md) fixed this bug after the attempts below.

- **Found by:** an independent tester (a model).
- **How it shows:** 1,500 clients send 250 kB each over links of 100 Mbit/s, and the burst does not drain.
- **Cause:** Clients leave a busy entry point and resend. Replicas discard bodies that gain less than 16 KiB in 5 s. Each connection keeps at least
  16 KiB in flight, which starves replication.
- **Failed attempt:** The client postpones its retry timeout while a large request is being acknowledged. That is kept, but only 658 of 1,500 appends
  completed in 150 s, and 6,892 bodies were still discarded as stalled.
- **A further cause:** The controller judges loss only after two samples of a whole window, which starts at 2 MiB. Connections that had lost 80% of 2 MB still had no limit.
- **More failed attempts,** none of them kept. Each is one run on a machine with ten times as many runnable threads as cores:

  | Change | Appends of 1,500 |
  |---|---|
  | No doubling of a window that is in use, and a minimum window of 3 kB | 407 in 50 s, of which 9 in the last 10 s |
  | No such doubling, and one byte counts as progress | 80 in 60 s |
  | Cubic, and one byte counts as progress | 704 in 150 s |
  | The first row, reductions from the bytes in flight and after each 64 KiB that loses half, and a stall timeout of 60 s | 945 in 100 s, with half of the first row's bytes per append |
  | That, and retries postponed for 120 s | 998 in 100 s |

  In all of them, the small appends of another client almost stopped.
- **Left to try:** The last two rows on an idle machine, and against the scenarios with random loss. Receive windows that admit only a few large bodies at once.
- **Test:** `reproductions/datapath/burst_of_large_requests_stops_cluster.py`.
