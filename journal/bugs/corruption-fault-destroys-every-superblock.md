# The `corrupt` fault destroyed every copy of the superblock

`answers_survive_old_erased_and_corrupt_checkpoints` failed once on a loaded machine: a replica exited with "no copy of the superblock has a valid checksum".

The fault overwrites 100 used blocks. It hit a replica that had just been erased and had not finished its state transfer, so it overwrote
all four copies of the superblock. The replica then refuses to start, as documented, because the reads may be wrong.
The scenario requires that no replica exits, so such a run could never pass: the test was wrong.

The fault now damages another block instead of the last intact copy, so it still damages 100 blocks and up to three copies.
Starting empty instead was rejected, because a transient read fault would then discard a log.
