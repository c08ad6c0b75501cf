# J11: two runs of a memory image repeated read ids

**Found by** a review of the journal (a model). It was not run on a virtual machine.

**Cause.** Read ids came only from the kernel's generator, which a restored image repeats unless the hypervisor reports the restore.
A read could then get the answer to a read of the other run ([read ids](../read-ids.md)).

**Fix.** Every unique number, so also each registration nonce and boot id, is a hash of the random bytes and the wall time in nanoseconds.
Two runs that get equal bytes at an equal time have no input that differs, so no rule can tell them apart.

**Test.** `repeated_random_bytes_give_another_read_id`.

**Cost.** One reading of the clock and one hash per query.
