# `read_records` could not return a large batch

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A read that covered most of a batch failed with `ReadTooLarge`, in the middle of the log.
- **Cause:** A reply adds 16 bytes to each record, and had no size limit.
- **Fix:** A reply that would exceed the limit ends early, with a new variant, and the client continues after its last record. Other replies are unchanged.
- **Test:** `read_returns_a_batch_whose_reply_exceeds_the_size_limit`.
- **Cost:** A client of 0.2.0 still fails on such a read, with another message.
