# `vsrlog append` stored half a line after Ctrl-C

**Found by.** An independent tester (a model).

**How it showed.** In 62 of 900 interrupts of a pipeline, the start of a line was committed as a record.

**Cause.** Ctrl-C also ends the producer, and the end of the input could be seen before the signal.

**Fix.** A last record without a delimiter waits 100 ms for a signal. One poll of the runtime would not suffice, because
the processes of a group get their signals one after another. The cost is 100 ms for `--raw` and for input without a
final delimiter.

**Test.** `append_discards_a_partial_record_when_the_interrupt_also_ends_its_input`.
