# A misread `superblock-a` without a `superblock-b` started as an empty directory

**Found by** a review of the code (a model).

**Symptom.** The start marked the replica as empty and overwrote the only superblock, which names the checkpoint.

**Cause.** A crash during the first write of a superblock left the same state, so it was accepted.

**Fix.** The first file is written as `superblock.staged` and renamed. Beside a log or chunks, any superblock file without a valid copy is now an error.

**Tests.** `misread_superblock_file_without_the_other_file_fails_open_and_is_not_overwritten`. `repeatedly_torn_replacement_of_a_deleted_superblock_does_not_fail_open` covers the crash.

**Cost.** One rename and one directory sync when a directory is created.
