# The checker refused the upload of a segment that R voters had lost

**Found by** the simulator: seeds 207566, 618844, 735708, 753359 and 954546 at `a31b98e`.

**Symptom.** "segment is uploaded with wrong content", with one voter and an unreachable standby that had an intact copy.

**Cause.** The protocol declares a segment lost when R voters lack a block, and archives its other blocks. The checker compared the intact members with R.

**Fix.** The checker also accepts that upload if R voters have written the segment and no longer hold it. The product is unchanged.

**Test.** `standby_repairs_the_segment_and_the_object_that_the_only_voter_has_declared_lost`, which also requires the repair once the standby returns.
