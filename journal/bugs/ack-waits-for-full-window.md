# An ACK waits for a full congestion window

**Found by** counting each replica's sent bytes in `link_saturation`. The uplinks carried half to three quarters of their rate, and some backups
trailed by seconds. The simulator, whose links share evenly, used 96% with the same admission rules.

**Cause.** quinn 0.11 sends no packet, not even an ACK, while data waits for the window or for pacing. Entry points send to each other, so on a
saturated path an ACK waited for the next heartbeat or the next burst. The peer counts that wait as queueing delay, and reduces its own window.

**Fix.** Between replicas, the ACK of three frames passes pacing and the window. quinn fills its packet with data, so that ends once twice the window is in flight.

**Test.** `due_ack_passes_pacing_and_the_window_until_twice_that_is_in_flight` covers the controller's rule. No test covers it on a connection.

## Measurements

Six replicas with uplinks of 100 Mbit/s carry about 390,000 transfers/s. Each cell has the runs of 8 s at 450,000/s, on 12 cores of a busy machine, in memory.
The rows were not all run alternately.

| | Thousand transfers/s | p99 (s) |
|---|---|---|
| Before | 313, 283, 294 | 8.3, 10.2, 8.7 |
| **The fix** | 352, 351, 292, 356 | 7.7, 8.4, 8.9, 7.0 |
| Also: the forwarding window opens with each confirmed request | 310, 322, 283 | 11.2, 10.8, 11.5 |
| The fix, and replicas that await bodies from two entry points count as backlogged | 283, 335 | 10.9, 10.1 |
| All three | 341, 337, 327 | 10.0, 10.5, 10.2 |
| All three, and no doubling of a congestion window that is in use | 328, 340, 324 | 9.2, 10.1, 10.5 |

The forwarding window was the first guess. A burst that fills it is confirmed as a whole, so entry points send in steps of 1 MiB. Removing those steps
gained nothing in the simulator and lengthened the tail here, so it was not kept.

A smaller forwarding window, twice the credit, a fixed congestion window and a fixed base RTT were tried with several clusters on the same cores. Those runs were limited
by the processor, and show nothing.

**What remains.** The five connections of one uplink still advance at different rates. A backup at the end of a slow one applies late, which holds back its own clients' credit.
[Saturated uplinks](../saturated-uplinks.md) addresses that.
