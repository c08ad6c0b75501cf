# break3-replay-2: a replica of release 0.2.0 stops at a checkpoint with an attachment

- **Found by:** an independent tester (a model).
- **Symptom:** It counted as diverged after a state transfer or a downgrade. The fix of core1-4 for untyped state machines caused this.
- **Cause:** Without a value, replicas compare the root of the manifest, which lists the pages of the attachment.
- **Fix:** Such a checkpoint has no attachment. The first attempt decided that before the digests were set, and so dropped the attachment of a first checkpoint with a value.
- **Test:** The reproduction `break3-replay-2`, and `checkpoint_keeps_the_reply_before_an_oversized_one_without_changing_its_digest`.
- **Cost:** core1-4 is open again for an untyped snapshot that writes no value.
