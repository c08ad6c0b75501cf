# A connection stalls if batches are dropped after packet loss

**Symptom.** `large_messages_arrive_in_both_directions_while_batches_are_dropped` timed out in 8 of 192 runs on a busy
machine, and 45 more took over 2.8 s instead of 0.2 s.

**Cause.** The buffer of the test's relay overflowed, so the receiver classified the path as lossy and sent each ACK three
times, as one batch of segmentation offload. The relay dropped these batches. The check for dropped batches starts at a
lost packet or an overdue ACK, and an end that sends only ACKs observes neither. The stall ended when the receiver's loss ratio
had decayed. After 5 s, the sender's `SILENCE_TIMEOUT` or the receiver's `STALL_TIMEOUT` discards the message, and only a
higher layer sends it again.

**Options.** Only the last one was built.

1. Starting the check whenever copies are sent. Each lossy client path would carry three more full packets per second.
2. Sending all copies singly. Each small packet on a lossy path would cost three system calls.
3. Sending only the first packet after a received PING, and its copies, singly. A sender whose ACKs are missing always sends PINGs.

**Limit.** The sender's own PINGs are still batched until its check disables offload. That check runs once per second.

**Test.** `request_arrives_while_batched_copies_of_acks_are_dropped` failed in 4 of 4 runs without the fix.
With the fix, it passed 22 of 22 runs, and the first test 1,048 of 1,048, the slowest in 2.4 s.
