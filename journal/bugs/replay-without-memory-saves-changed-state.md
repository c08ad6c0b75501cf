# A replay with too little memory saved the state of a changed binary

- **Symptom:** After a crash of all replicas and a lower memory limit, a changed binary saved a checkpoint before it reached the stored
  checksum of the replies. It then stopped, and the previous binary restored the changed state.
- **Cause:** Only a saved checkpoint frees memory, so the replay accepted one that nothing had confirmed.
- **Fix:** Only the executable that stored the checksum may do that. Another one stops with `ReplayExceedsMemory`, unless
  `accepted_executable_op` allows it. A checkpoint that a peer confirms is saved as before.
- **Rejected:** A second stored checksum at the unsaved checkpoint would miss a changed state that only a later reply shows.
  Adopting a checkpoint without saving it would keep the chunks and segments of two checkpoints, for a very rare case.
- **Test:** `changed_binary_that_lacks_memory_before_its_checksum_stops_without_a_checkpoint`.
