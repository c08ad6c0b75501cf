# Large requests exceeded the reserve

**Found by.** An independent tester (a model).

**How it showed.** Requests of 4 or 8 MiB filled disks of up to 256 MiB. `trim` succeeded and freed nothing.

**Cause.** The last admitted entry can exceed the limit of the entries in flight by its whole size. It needs that space in the log
and again in the checkpoint, and the margin ignored it.

**Fix.** The reserve also holds twice `max_request_bytes`. A strict limit at admission would never admit such a request.

**Test.** `reserve_holds_the_checkpoint_of_the_largest_request_that_fills_the_disk`.

**Cost.** A disk is full 2 MiB earlier by default, and 16 MiB at most.
