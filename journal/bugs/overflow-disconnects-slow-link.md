# A client that was reading was disconnected after an overflow

**Found by.** A review of [the previous fix](unread-stream-keeps-connection.md), which caused it, and an independent tester (a model), as consumers-3.

**How it showed.** After its queue of replies had overflowed, a client lost its connection and that queue if its link was below
0.84 Mbit/s, or if its answers waited behind replies for 5 s. Forty clients on one link of 20 Mbit/s got at most one reply in 60 s. They now get 88.

**Cause.** Progress meant that a stream accepted more data. Its window grows only in steps of 512 KiB, and replies have priority.

**Fix.** A stream that accepts nothing is stalled only if the client has acknowledged all of it, or has sent no ACK at all.

**Tests.** `client_on_a_slow_link_keeps_its_connection_when_replies_overflow`,
`client_whose_answers_wait_for_replies_keeps_its_connection_when_replies_overflow`.

**Cost.** One allocation for each chunk that a replica sends to a client. A client on a slow link keeps up to 64 MiB of queue.

**Limit.** The timeout of 30 s for answers is unchanged, because it protects the memory that all readers share.
