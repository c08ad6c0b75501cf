# Thousands of subscriptions of one client timed out on an idle log

- **Found by:** an independent tester (a model).
- **Symptom:** about 3,500 of 4,000 subscriptions with a timeout of 2 s failed within 10 s.
- **Cause:** a replica holds each poll for 200 ms, and a client sends it 256 at a time. The time in the client's queue counted as silence.
- **Fix:** the polls of a client share each replica's last report of an idle log. It restarts the timeout of every subscription that awaits that op or a later one.
- **Test:** `idle_subscriptions_wait_in_the_queue_of_their_client_without_a_timeout`.
- **Cost:** none measured. A read at an op still waits in that queue.
