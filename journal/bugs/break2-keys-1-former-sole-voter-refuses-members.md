# break2-keys-1: a former sole voter refused the current members, and committed alone

- **Found by:** An independent tester (a model).
- **Symptom:** Two ids were removed under release 0.2.0 and later reused. An image of the sole voter from between those changes refused both members, answered a
  stale read, and acknowledged an append that was lost. The [revocation of keys](L6-removed-key-keeps-authority.md) had introduced this.
- **Cause:** A removed id without a recorded key was refused as a whole. That was a guess from the replica's own membership, which is stale in exactly the case
  in which it must hear the members.
- **Fix:** That rule and its records are deleted. Only a key whose owner recorded it before a removal is refused.
- **Test:** `unknown_key_of_a_removed_id_is_admitted`, and the reproduction `break2-keys-1`.
- **Cost:** A key that was never recorded is accepted, as in release 0.2.0, until the authority is rotated.
- **Rejected:** Letting a refusal block the sole voter's start would have left [break2-keys-2](break2-keys-2-voter-refuses-reused-id.md).
