# A staged file was deleted after a partial read

**Found by.** A review of the code.

**How it showed.** By reading, and then in a unit test: one block of a staged file was unreadable while its blocks were
moved, and the replica lost that block.

**Cause.** `install_staged_file` deleted the file if any block was valid.

**Fix.** It deletes the file only once the segment's own file is complete. Cost: one more read of that file. If the
archive supplies the missing block, the staged file stays until the segment is freed.

**Test.** `staged_file_is_kept_until_the_file_of_its_segment_is_complete`.
