# break6-replay-4: with uneven zones, an upgrade after an orderly shutdown needs the consent

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** Four of six voters logged a request that could not commit. One disk was replaced, and five replicas stopped with `UncheckedReplay`.
- **Cause:** The erased replica may have had that request, which completes a quorum.
- **Not fixed, because:** The disks cannot exclude a commit. The primary could admit nothing after a final shutdown, which was not built.
- **Test:** The reproduction `break6-replay-4`, which is expected to fail.
