# break3-replay-5: the digest of a reply passes rotated lists to the application

- **Found by:** an independent tester (a model).
- **Symptom:** A type that asserts a sorted list panicked at each reply.
- **Cause:** The fix of listed-reply-1.
- **Fix:** That fix is undone.
- **Test:** The reproduction `break3-replay-5`.
- **Cost:** listed-reply-1 is open again.
