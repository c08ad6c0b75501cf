# break2-storage-2: an unreadable end of `state.header` stops a start

- **Found by:** an independent tester (a model).
- **Symptom:** A power loss left the second block of the header's copy unreadable. Each start failed with an I/O error, although the store was intact.
- **Cause:** The copy ended with a partial block. To overwrite a part of a block, the kernel reads it first.
- **Fix:** The copy is padded to two whole blocks.
- **Test:** `copy_of_the_header_consists_of_whole_blocks`, and the reproduction `break2-storage-2`.
- **Cost:** None; the device wrote that block before too.
