# A consumer that has every record gets `Trimmed` (open)

**Found by.** An independent tester (a model).

**How it shows.** A consumer stores `position.to_next()`, and a trim removes exactly the ops that it has consumed. Its next
subscription fails with `Trimmed`.

**Cause.** That position is still in the removed op, and the log does not know how many records the op had.

**State.** No fix has been implemented. Continuing at the next op would hide a loss from a consumer that had stopped within the op. A fix
needs the record count of the last trimmed op in the checkpoint. For a trim within a stored block, `apply` would have to read that block.

**Test.** `known-issues/callers/complete_consumer_gets_trimmed.py`.
