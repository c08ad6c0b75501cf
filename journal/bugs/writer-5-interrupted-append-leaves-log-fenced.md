# An interrupted `append --fence` left the log fenced without a message

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** After a signal during `acquire_writer`, other appends failed, and the command had printed nothing. A timeout of that call had the same effect.
- **Cause:** The signal handlers were installed after that call, and its errors skipped the message.
- **Fix:** The handlers come first. After a signal, the command waits 2 s to acquire and release the log. If that fails, or if the outcome of the call is
  unknown, it says that the log may be fenced.
- **Test:** `reproductions/writer/interrupted_append_leaves_log_fenced.py`.
- **Cost:** None.
