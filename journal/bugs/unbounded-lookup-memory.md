# Lookups by id exceeded the memory limit

**Symptom.** With a limit of 768 MiB and 12 million transfers, 12 concurrent lookups of 8,000 scattered ids raised a replica's peak from 513 to 1,049 MiB.

**Cause.** A lookup read all pages of a step in one call, and held their buffers together. A waiting lookup also held a copy of each record
that was in memory, at ten times the size of its query.

**Fix.** The chunk cache passes pages to a visitor, 512 for each call, which lowered that peak to 700 and 708 MiB in two runs. A waiting lookup shares the pages
of its records. That lowered the peak under 200 clients that write and look up full batches from 854 to 778 MiB, in one run each.

**Test.** `scattered_stored_ids_are_read_in_bounded_calls`.

**The rest** was [the allocator](allocator-exceeds-memory-limit.md).
