# break4-repairs-4: `member add` replaced a key that was issued for an existing entry

- **Found by:** an independent tester (a model).
- **Symptom:** The replica failed after a renewal.
- **Cause:** An entry without a member was taken for that of a removed replica, whose key is revoked. The same guess caused
  [break2-keys-3b](break2-keys-3b-revoked-key-without-comment.md), in the other direction. No local file tells the two apart.
- **Fix:** `Config::add_replica` asks the members about files that lack its comment. It connects with their key and sends a formation request, which a running
  replica always refuses. The close code says whether the key is revoked. The files are kept unless one member says so, or their entry is removed or has another address.
- **Tests:** `key_that_was_issued_for_an_existing_entry_is_kept`, and the reproduction `break4-repairs-4`.
- **Cost:** Such an addition takes 2 s longer if a member is down, and each member counts a refused connection. If no member answers, the entry decides as before.
  A removed replica's key that no member has recorded is kept if its entry lacks `is_removed`. The members accept such a key anyway.
