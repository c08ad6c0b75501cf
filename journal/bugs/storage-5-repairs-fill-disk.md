# Transient read errors filled the disk with repairs

- **Found by:** an independent tester (a model).
- **Symptom:** during 30 s of `EIO`, an idle log grew from 26 to 107 MiB and consumed the reserve.
- **Cause:** each failed read caused a repair, whose copy was unreadable too, and the scrubber repeated the read without
  a pause.
- **Fix:** before it repairs a stored entry, the writer reads the block at the end of the log, after rewriting it if
  necessary. If that fails, a new copy is no better than the stored one, and none is written. The scrubber pauses after
  a failed read.
- **Tests:** `read_errors::repairs_take_no_space_while_all_reads_fail`.
- **Cost:** one read of 4 KiB per repair. If only some reads fail, repairs are still written, at the pace of the
  scrubber.
