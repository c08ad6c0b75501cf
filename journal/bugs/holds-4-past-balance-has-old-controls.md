# holds-4: a past balance had outdated controls

- **Found by:** an independent tester (a model).
- **Symptom:** After `update_accounts` had frozen an account, `lookup_accounts_at` showed it unfrozen in a third of the reads.
- **Cause:** The totals come from any replica that has applied the past op, and only missing accounts were read again linearizably.
- **Fix:** The fields and controls of all accounts come from a linearizable lookup. `export_accounts` already read from a replica that was current at its start.
- **Test:** `past_balance_from_an_isolated_replica_has_the_current_controls`, and the reproduction `holds-4`.
- **Cost:** One more read for each call.
