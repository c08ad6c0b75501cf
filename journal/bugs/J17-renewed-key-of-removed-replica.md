# J17: a replica that was removed through another file kept its key

- **Found by:** The fix of [identity-9](identity-9-rotation-renews-replica-removed-elsewhere.md), which left it open.
- **Symptom:** `certificate renew --force` without a serving cluster signed the removed key again, and `member add` at that address gave it to the new replica.
- **Cause:** Both trusted `is_removed` in the local file, and a valid certificate was all that a replica needed.
- **Fix:** Members [revoke the key](L6-removed-key-keeps-authority.md) and not the certificate, so a renewal gives it no authority. `Config::add_replica` issues a new key for
  every entry that is no member.
- **Test:** `entry_that_is_no_member_gets_a_new_key`.
- **Cost:** Repeating `add_replica` before `add_standby` issues another key. The first one stays valid, so files that were already copied work.
- **Limit:** After such a renewal, the rotation does not lock the key out of processes that have not heard of the removal.
