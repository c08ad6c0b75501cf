# ledger-3: a deletion of "older than 90 days" removed today's transfers

- **Found by:** an independent tester (a model).
- **How it showed:** After clocks that were a year behind, `--before-time` deleted all transfers before the incident, and `export --from-time` omitted them.
- **Cause:** The search by time used only the latest stretch between resets that began at or before the time.
- **Fix:** It finds the first transfer in log order with that time or a later one. If earlier timestamps follow it, the command names their op, and fails if it could delete nothing.
- **Test:** `deletion_by_time_keeps_later_transfers_after_a_reset_into_the_past`. The random histories now check the search after resets too.
- **Cost:** A transfer with a timestamp in the future stops deletions by time until it is deleted by op.
