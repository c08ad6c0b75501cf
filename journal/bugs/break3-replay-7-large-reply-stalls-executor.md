# break3-replay-7: the digest of a large reply takes 10 s

- **Found by:** an independent tester (a model).
- **Symptom:** A reply of 100,000 rows was decoded up to 32 times.
- **Cause:** The fix of listed-reply-1.
- **Fix:** That fix is undone.
- **Test:** The reproduction `break3-replay-7`.
- **Cost:** listed-reply-1 is open again.
