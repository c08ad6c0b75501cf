# blocks-2: a batch that moves the id window over its own id skips the check for lost blocks (open)

- **Found by:** an independent tester (a model), in the fix of [ledger-11](ledger-11-lost-block-stops-commits.md).
- **Symptom:** A block was lost on every replica. The first batch after a `reset-time` repeated an id in it, and no later transfer got a reply.
  An id that was stored under clocks 64 s ahead did the same, when it was repeated just after its time had entered the window.
- **Cause:** `warm_records` reads only the ids in the window of the last write. `fetch_records` reads those in the window at the entry's timestamp.
- **Fix:** No fix was attempted.
- **Test:** `known-issues/ledger/window_move_skips_history_check.py` is expected to fail.
