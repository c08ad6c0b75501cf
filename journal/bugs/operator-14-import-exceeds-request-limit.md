# The import failed on an op above `max_request_bytes`

- **Found by:** An independent tester (a model).
- **Symptom:** That op and all later ones stayed without timestamps.
- **Cause:** An import had to contain whole ops.
- **Fix:** An import may end with a part of the next op. The ledger collects the parts, and stores them as one chunk when an import covers that op.
- **Test:** `first_format::op_is_imported_in_overlapping_parts_across_a_restart`.
- **Cost:** A checkpoint between two parts has one more field.
