# datapath-2: pipelined large replies hung their client

- **Found by:** an independent tester (a model).
- **How it showed:** 30 replies of 8 MB at 1 Gbit/s timed out, with over 800 disconnections in a minute.
- **Cause:** A full send queue closed the connection and discarded the queue. The client resent every request, and the repeated replies filled the next queue before one had arrived.
- **Fix:** The replica drops only the excess, and disconnects a client only if it then accepts no data for 5 s. The client resends within its [reply window](clients-11-large-replies-lost.md), and postpones its retry timeout while a large reply arrives.
- **Test:** `client_that_reads_keeps_its_connection_and_queue_when_replies_overflow`, `transfer_in_progress_postpones_retries_and_new_requests_until_it_stops`.
- **Cost:** A client that does not read keeps its queue for up to 10 s longer. A client stays with an entry point whose link is slow, for [up to 8 s](links-2-client-stays-on-slow-link.md) longer while a large transfer makes progress, and notices a failure during one up to 1 s later.
