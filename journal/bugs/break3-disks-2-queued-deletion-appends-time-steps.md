# break3-disks-2: a waiting deletion spends the reserve on `TimeStep` entries

- **Found by:** an independent tester (a model).
- **Symptom:** About 2,500 entries in 3 s left the replica full for good. The fix of break2-storage-1 caused this.
- **Cause:** Each round of admission appended a step while a deletion was queued.
- **Fix:** A deletion gets no step directly after another step.
- **Test:** The reproduction `break3-disks-2`.
- **Cost:** A deletion that has waited has the time at which it was queued.
