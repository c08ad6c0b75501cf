# A read at one replica blamed a slow link for an op that the replica lacked

**Found by.** A review of the fix of [datapath-1](datapath-1-copies-fill-link.md).

**How it showed.** `read_at` waited for an unreached op while the same client read other answers. Its timeout said that answers were still arriving.

**Cause.** A report of answers in transit covers a whole connection, and took precedence over the replica's rejections.

**Fix.** The timeout names `OpNotReached` if the replica has given that rejection in the second half of the wait.

**Test.** `read_of_an_unreached_op_does_not_report_the_answers_of_other_reads`.

**Limit.** If a replica crashes during an answer, a timeout still names the link until the connection closes, after 5 s. Missing
packets do not distinguish the two.
