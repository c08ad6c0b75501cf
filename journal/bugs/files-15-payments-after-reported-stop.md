# An import paid rows after the line at which it had stopped

- **Found by:** An independent tester (a model).
- **Symptom:** At a memory limit, 16,000 later rows were paid out of order, and no counts were printed.
- **Cause:** Three more batches were in flight, and their replies were discarded.
- **Fix:** One batch is in flight at a time. Every error has the counts of imported, failed, unknown and unexecuted rows.
- **Test:** `import_repetitions::stopped_import_reports_its_counts_and_executes_no_later_row`.
- **Cost:** Each batch waits for a round trip. Awaiting the batches in flight would have corrected the report, but not the order.
