# Slow subscribers took gigabytes of replica memory

**Found by.** An independent tester (a model).

**How it showed.** 2,000 subscribers behind 100 Mbit/s raised each of three replicas from 0.1 to 2 GiB in 8 s.

**Cause.** An answer stopped counting once QUIC had buffered it, each connection buffers 4 MiB, and the only limit was
per connection.

**Fix.** The charge is attached to the answer's last chunk, which quinn drops when it is acknowledged. `AnswerBudget`
holds all charges to 256 MiB, and the same run peaks at 465 MiB resident. Blocking all reads at the limit was rejected,
because slow subscribers would then stop balance lookups: an answer that does not fit is refused instead, and 16 KiB per
connection always fit. A client that reads nothing for 30 s is disconnected, so that it cannot keep its part. The cost:
at the limit, a replica computes answers that it discards.

**Test.** `answer_keeps_its_guard_until_it_is_acknowledged`,
`client_that_reads_no_answer_is_disconnected_and_its_guards_are_dropped` and
`large_answers_share_one_limit_and_small_ones_still_pass`.
