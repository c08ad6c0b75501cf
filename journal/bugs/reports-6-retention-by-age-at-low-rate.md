# reports-6: a retention by age removed nothing from a log with a low rate

- **Found by:** an independent tester (a model).
- **Symptom:** with `--max-age 2s`, op 1 was readable after 30 s.
- **Cause:** the log could be cut only between blocks of 512 KiB.
- **Fix:** a span now also ends after a second, or after 2% of the age limit if that is less. Older spans are merged as
  before.
- **Test:** `retention_by_age_is_precise_at_a_low_rate`.
- **Cost:** a slow log has about a thousand spans in each checkpoint. Format 4 selects the new rule, so earlier entries
  replay with their results and checkpoints.
