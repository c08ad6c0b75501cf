# Python's `trim` removed later appends

**Found by.** An independent tester (a model).

**How it showed.** A pipelined `trim` beyond the end of the log removed a record that was appended after it.

**Cause.** `trim` first asked a replica whether its op is of a lost history, and submitted its request only when it was
awaited.

**Fix.** The state machine makes that check, with `ApplyContext::find_lost_history`, so `trim` is one request. It has a
new variant, so stored trims replay as before. Clamping the op on the client would have saved the record and still left
the trim out of order.

**Test.** `test_trim_executes_before_a_later_append`.
