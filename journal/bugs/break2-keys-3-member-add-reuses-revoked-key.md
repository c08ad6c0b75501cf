# break2-keys-3: `member add` handed out a revoked key

- **Found by:** An independent tester (a model).
- **Symptom:** The entry of a removed replica was gone from `cluster.toml`, and its files remained. The next new replica got them, and stopped as removed.
- **Cause:** The entry was taken as the evidence that the id had been used. The same rule replaced the key when a call was repeated before the addition.
- **Fix:** A comment in the certificate file names the address, the epoch and the cluster of its issue. No member can have had the key while that epoch lasts,
  so only then are the files of an id that is no member kept.
- **Test:** `entry_that_is_no_member_gets_a_new_key`, `reused_id_gets_a_new_key_once`, and the reproduction `break2-keys-3`.
- **Cost:** With `authority.key`, files that were issued in advance are renamed and replaced too. That was break3-keys-2.
