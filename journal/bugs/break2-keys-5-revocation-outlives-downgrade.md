# break2-keys-5: an upgrade after a downgrade locked out a voter

- **Found by:** An independent tester (a model).
- **Symptom:** This release removed a replica, and release 0.2.0 added it again with its key. After the next upgrade, its peers refused it.
- **Cause:** The revocation stayed in `replica-keys`, which release 0.2.0 ignores.
- **Fix:** Release 0.2.0 writes a field of the superblock that this release leaves zero. A start that finds it cancels the last revocation of each member that
  has recorded no later key. Also, a refusal from an earlier epoch no longer stops a replica, so a peer that was down meanwhile cannot stop that member.
- **Test:** `only_the_last_key_of_a_member_is_reinstated`, `key_revocation_of_an_earlier_epoch_prevents_no_view`, and the reproduction `break2-keys-5`.
- **Cost:** If release 0.2.0 gave the id a new key, the old one is valid again until that id is removed or the authority is rotated. A replica whose directory
  never ran under 0.2.0 meanwhile refuses the key until it has reached another upgraded member.
- **Rejected:** Admitting a revoked key whenever its id is a member would give it authority after every reuse. Comparing the epochs of the two files would take a
  crash between their writes for a downgrade.
