# Ten consumers on 3 Mbit/s get a small part of it (open)

**Found by.** A variant of the reproduction of [datapath-1](datapath-1-copies-fill-link.md), after its fix.

**How it shows.** In their first 40 s, ten `tail` commands receive 14.5 MB and print 1.3 MB. At 10 Mbit/s they print 56% of the link's rate.

**Probable cause.** Each connection starts with a window of 2 MiB, and its probes bypass the window. In one run the link dropped
39% of the packets, and the others had 270 bytes on average.

**Attempts.** Announcing large answers, and counting arriving data as progress, ended the commands' timeouts but not the low rate.
The congestion control is unchanged.

**Test.** `known-issues/datapath/subscription_collapses_on_narrow_link.py`.
