# A client that never reads kept its connection and 64 MiB of queue

**Found by.** The test suite.

**How it showed.** After the fix of datapath-2, a flooding client that read nothing was not disconnected.

**Cause.** Any stream frame counted as progress, and small answers still fitted into the window of another stream.

**Fix.** Progress is measured for each stream. That [disconnected clients on slow links](overflow-disconnects-slow-link.md) too.

**Test.** `client_is_served_beside_floods_and_one_that_never_reads_is_disconnected`.
