# An archive that failed some requests was reported as lost history

**Found by.** An independent tester (a model).

**How it showed.** `status` reported a segment without an intact copy, although every object was intact.

**Cause.** One flag held the outcome of the last read of any object.

**Fix.** The replica remembers which segments have failed their last read, and declares none of them lost.

**Test.** `read_of_another_object_does_not_settle_a_failed_one`.
