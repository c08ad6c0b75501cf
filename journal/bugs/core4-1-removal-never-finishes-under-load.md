# core4-1: `member remove` never finished while checkpoints were frequent

- **Found by:** An independent tester (a model).
- **Symptom:** Under a write load on an embedded store, each attempt ended with "it has verified only 0 bytes".
- **Cause:** A step of the primary's check reads up to 16 MiB of one checkpoint. If the next checkpoint freed one of its chunks first, the step failed, and its progress was discarded.
- **Fix:** A step that fails after some intact chunks reports those. The next step continues after them in the latest checkpoint, and fails at once if the chunk is damaged.
- **Test:** The reproduction `core4-1`.
- **Cost:** A damaged chunk is read once more.
