# clients4-5: a malformed time with an offset was read as UTC

- **Found by:** an independent tester (a model).
- **How it showed:** `delete-history --before-time 2027-01-08T23:00:00.5+0900Z` ignored the offset, and so deleted nine more hours.
- **Cause:** `humantime::parse_rfc3339` ignores a few characters after a `+` that follows a fraction, and after a `Z` that follows the seconds.
- **Fix:** `parse_time`, its only caller in the product, refuses a `+` or a `Z` before the final `Z` or `+00:00`.
- **Test:** `time_is_a_date_in_utc_or_nanoseconds`.
- **Cost:** None.
