# Deleted history stayed in the files of killed uploads

**Found by.** An independent tester (a model).

**How it showed.** After `trim` and `prune`, a file `NAME#1` with 16 MB of trimmed records remained.

**Cause.** `LocalFileSystem` hides its staged files from listings.

**Fix.** A deletion of segments, and `prune` for chunks, also delete the staged files.

**Test.** `deletion_removes_the_staged_files_of_its_segments`.
