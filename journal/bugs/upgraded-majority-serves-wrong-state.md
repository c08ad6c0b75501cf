# An upgraded majority serves a wrong state

- **Symptom:** A restore omitted a cache of paid ids. After two of three replicas were upgraded, they executed a payment twice and kept serving,
  and only the correct replica refused clients.
- **Cause:** A replica with the minority's executable could not dispute the majority's replies.
- **Fix:** That exception is removed, so all replicas refuse clients until `keep-state`.
- **Tests:** `reproductions/protocol/upgraded_majority_serves_wrong_state.py`, and `reply-value-majority` of `added_field_in_upgrade.py`.
