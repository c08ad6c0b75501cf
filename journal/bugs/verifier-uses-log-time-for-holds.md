# The verifier of `bench` used log time for the deadlines of holds (fixed)

- **Symptom:** one run of `payments_day` on a starved host failed its verification at item 0 of a request. The rest of the message was lost, so that it had this cause is an inference.
- **Reproduction:** three replicas, 2,000 transfers/s, `hold_fraction = 0.2`, and a `pause` or `kill` of `replicas` at 22 s for 15 s. A post fails with `expected PendingNotOpen, got Ok`,
  also with release `0230f188`, which has no apply stages. A pause of 10 s failed 1 of 4 runs, because a post is sent within 20 s and the timeout is 30 s.
  Without an outage, 7.4 million transfers with both stages running verified.
- **Cause:** the ledger was right. A timeout counts [running time](../timers.md), which omits the outage, and the verifier counted log time.
- **Fix:** `verifier/running_time.rs` subtracts the jumps of the retained log, so a post has one correct result there. An expiry that counts an outage is now rejected, which it was not before.
- **Limit:** of the trimmed log, only writes and expiries are known, and the time across any other op may be a jump. If that decides whether a deadline is reached, both results are accepted.
- **Test:** `post_has_one_correct_result_unless_a_trimmed_op_may_be_a_jump`.
