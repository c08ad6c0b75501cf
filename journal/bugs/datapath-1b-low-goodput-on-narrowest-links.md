# Ten consumers on 3 Mbit/s get a small part of it (open)

**Found by.** A variant of the reproduction of [datapath-1](datapath-1-copies-fill-link.md), after its fix.

**How it shows.** In their first 40 s, ten `tail` commands receive 14.5 MB and print 1.3 MB. At 10 Mbit/s they print 56% of the link's rate.

**Probable cause.** Each connection starts with a window of 2 MiB, and its probes bypass the window. In one run the link dropped
39% of the packets, and the others had 270 bytes on average.

**Attempts.** Announcing large answers, and counting arriving data as progress, ended the commands' timeouts but not the low rate.
The congestion control is unchanged.

A packet capture then showed that probes and ACKs take a quarter of the link, and the handshakes of repeated surveys more. The replicas also restore
three quarters of an unused window after each reduction for delay, and the clients reject answers as stalled. These changes were not kept. Each is one run on an overloaded machine:

| Change | Share of the link's rate that was printed |
|---|---|
| None | 3% and 9% |
| Cubic | 0%: the link carried data, but no batch had finished |
| No doubling of a window that is in use | 17%, and 22% with a minimum window of 4 kB |
| That, reductions from the bytes in flight and after heavy loss, and two probes per round trip | 10% |
| That, and a stall timeout of 30 s | 34% |

The last row only just reaches the test's limit, and changes five rules that the scenarios with random loss and the detection of dead peers depend on.

**Test.** `reproductions/datapath/subscription_collapses_on_narrow_link.py`.
