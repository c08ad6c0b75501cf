# record-6: with a large request in flight, a client needs 5 s to leave its entry point

**Found by** an independent tester (a model). A batch took 5 s after a cut, and a single transfer 1 s.

**Cause.** A probe waits behind the requests, so it got one more timeout per 64 KiB.

**Fix.** The transport reports when a replica has acknowledged no packet for 500 ms. The client then probes its other connections, and moves if one answers while the silence lasts. The allowance stays for an entry point that is alive but delays large requests by flow control.

**Test.** `client_with_a_large_request_leaves_an_entry_point_that_stays_silent`. The simulator has no such report.

**Cost.** A stall of an entry point of about a second makes its clients resend their large requests elsewhere.
