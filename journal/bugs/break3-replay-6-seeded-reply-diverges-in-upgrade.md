# break3-replay-6: a reply with a seeded set diverges in an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** Its digest differed from that of release 0.2.0.
- **Cause:** The fix of listed-reply-1.
- **Fix:** That fix is undone.
- **Test:** The reproduction `break3-replay-6`.
- **Cost:** listed-reply-1 is open again.
