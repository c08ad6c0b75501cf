# What remains on the apply thread

## Problem

On six machines, the apply thread took 300 to 400 ns for each transfer of `peak` (`six-machines.md`), although `apply_benchmark` applies a full batch
in 45 ns per transfer. A profile of three replicas showed 210 ns, of which 60 were preparation: batches with fewer than 2,000 accounts carry a third of that
load, and no worker received them. Ids that are up to 30 s late took 480 ns, 180 of them to search up to six generations of unsaved records.
