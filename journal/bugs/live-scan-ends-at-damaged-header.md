# A live scan ended at a damaged record header

- **Found by:** a review of the code (a model).
- **Symptom:** The scan that backups use reported a shorter log, and no damage.
- **Cause:** `find_log_end` took the first invalid header for the end.
- **Fix:** It searches the rest of the segment for a header of the same generation.
- **Test:** `live_scan_does_not_end_at_a_damaged_record_header`.
- **Cost:** Without a sync marker, a backup reads up to one segment more.
