# `Trimmed` named an op that was removed

**Found by.** An independent tester (a model).

**How it showed.** With one replica down, a subscription could not resume at the `first_op` of its error.

**Cause.** The poller waited for the dead replica until the timeout, and then returned the answers from the start of that
wait.

**Fix.** Shortly before it fails, it asks the replicas that have trimmed the op again.

**Test.** `trimmed_error_names_the_first_op_at_the_end_of_the_wait`.

**Cost.** One more round trip. The wait for a silent replica ends up to 0.4 s before the timeout.
