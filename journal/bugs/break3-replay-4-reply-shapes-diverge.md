# break3-replay-4: equal replies with a listed set beside a NaN, or a listed multiset, count as diverged

- **Found by:** an independent tester (a model).
- **Symptom:** All replicas refused clients.
- **Cause:** See listed-reply-1, whose fix missed these shapes.
- **Fix:** None.
- **Test:** The reproduction `break3-replay-4`, which is expected to fail.
