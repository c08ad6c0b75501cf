# A transfer overwrote the segments of the saved checkpoint (J4)

**Found by** the simulator: seeds 185455, 421347 and 893175 at `a31b98e`.

**Symptom.** After a divergence, an executor lacked a piece without a disk fault. An abandoned transfer could destroy the only complete state.

**Cause.** Segment files are named by number, and a transfer wrote the peer's segments and index nodes into them before its checkpoint was saved.

**Fix.** A transfer writes to a `.staged` file if the number belongs to a local segment. Reads fall back on that file, and the local lane
moves its blocks once the saved checkpoint has the segment. Fetched index nodes stay in memory.

**Test.** `transfer_of_a_diverged_checkpoint_keeps_the_saved_segments_until_it_is_saved`.

**Cost.** A new kind of file. Diverged segments are written twice, and those of an abandoned transfer stay until their numbers are deleted or evicted.

**Not covered.** A segment that R voters report as held is still left to the background, although all their copies may have unnoticed damage.
