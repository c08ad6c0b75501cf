# record3-3: one large request on a slow uplink never completed

**Found by.** An independent tester (a model). The fix of [links-2](links-2-client-stays-on-slow-link.md) caused it.

**How it showed.** An append of 1 MB on a client's link of 300 kbit/s had no reply after 162 s. Its transfer takes 27 s.

**Cause.** After 8 s the client left each entry point in turn, and each got a new copy over the same link.

**Fix.** Each entry point that exceeds the limit multiplies it by four for the next one, until an answer arrives. The append now takes 56 s.

**Test.** `transfer_that_is_slow_at_every_entry_point_gets_enough_time_to_finish`.

**Cost.** If the second entry point has a slow link too, the client stays there for 32 s. It is usually in another zone than the first.

**Limit.** A client cannot tell whose link is slow, so a transfer of over 20 s still sends a second copy. At 400 kbit/s the append takes 43 s instead of 27 s.
