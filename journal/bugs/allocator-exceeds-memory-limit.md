# The allocator exceeded the memory limit

- **Symptom:** With a limit of 768 MiB, many clients with lookups, or ids that were up to a day late, raised a replica's memory above it. Late ids did so at 2 GiB too.
- **Cause:** Freed memory stayed resident until the next release, in partly used huge pages, and in mimalloc's pages of 4 MiB.
- **Fix:** A replica avoids both kinds of pages once it is near its limit, or if that is below 2 GiB, where it also purges at once. See [memory limits](../memory-limits.md#the-heap-again).
- **Test:** `many_clients_that_write_and_look_up_full_batches_stay_within_the_memory_limit`, which had a peak of 790 MiB without the fix. No test covers the late ids, which take minutes.
