# A Python subscription failed for good after a cancelled wait

**Found by.** An independent tester (a model).

**How it showed.** A consumer that trims what it has consumed got `TrimmedError` on every call after `asyncio.wait_for`.

**Cause.** It subscribed again from inside the last consumed op.

**Fix.** After the last item of a batch the position is the next op. After a failed fetch, it also advances past the
empty ops that the native subscription had passed.

**Test.** `test_cancelled_subscription_continues_after_its_consumed_records_are_trimmed`.
