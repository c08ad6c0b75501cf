# Seed 217931: the only source of a transfer did not repair its manifest

- **Found by:** the simulator.
- **Symptom:** a replica that was linked only to the primary stayed in its state transfer, and commits that needed it waited.
- **Cause:** the primary refused the unreadable chunk, and left its repair to the scrubber.
- **Fix:** a replica fetches a stored chunk that it cannot serve.
- **Tests:** `only_source_of_a_transfer_repairs_the_manifest_that_it_cannot_serve`.
- **Cost:** none known.
