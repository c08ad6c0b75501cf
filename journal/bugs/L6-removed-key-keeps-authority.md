# L6: a removed replica's key kept its authority

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** A removed replica that ran on an old directory and reached a later epoch stopped a member with a removal notification. Its key also
  served as any later member with the same id.
- **Cause:** A certificate names only an id. Replicas accepted memberships, removal notifications, dial requests and close codes from every id.
- **Fix:** A verified replica records its own key with its epoch, and linked replicas exchange those records after the hello. Whoever knows a later epoch
  without the id revokes the key. The transport checks each connection before it uses a hello, a message or a close code, and again after each change of the
  records. The file `replica-keys` keeps them across restarts.
- **Tests:** `removed_replica_with_a_later_epoch_stops_no_member`, `reused_id_and_address_admit_only_a_new_key`, and those of `revocation.rs`.
- **Cost:** A machine that is added again needs a new key. Each epoch replaces one small file, outside the commit path. The wire version and the disk format
  stay, because release 0.2.0 reads neither the rest of the stream nor the file.

## Rejected

| Design | Why not |
|---|---|
| Refuse every id that is no member | A voter that missed a replacement needs the membership from the new member. It also does nothing for a reused id. |
| Refuse a removed id whose key is unknown | It was the first fix, and [lost data](break2-keys-1-former-sole-voter-refuses-members.md). |
| Admit only the key that the membership names | A member may replace its key at any time, as with `certificate issue` or an authority of the operator's own. |
| Revoked keys in the membership | It needs a wire version, a disk format and an activation, and clients of 0.2.0 decode memberships. Revocations only accumulate, so they need no consensus. |
| An epoch in the certificate | Existing certificates and those of other authorities lack it, and no membership says when an id was reused. |
| Record the key that a peer presents | A replica that is behind would take the new owner of an id for the old one, and revoke its key on replaying the removal. |

## What remains

A replica that has not heard of the removal cannot refuse the key, because to it the holder is a member. That covers a member that was down and an empty
directory, each until its first link to a member, and clients, which store nothing. A rotation of the authority covers those, and a key that was never recorded.

Each case has a test that is expected to fail, and a second run with the same inputs in which the key must be accepted.

| Test | The run with the same inputs |
|---|---|
| `client_refuses_the_key_of_a_removed_replica` | The replica was never removed, and the client has the same files and reaches only that replica. |
| `member_that_missed_the_removal_refuses_the_key` | The removal never happened, and the other members are down. Refusing peers until a quorum confirms them would keep that quorum from forming. |
| `unrecorded_key_of_a_removed_replica_is_refused` | The key was issued for the new owner of the id. No certificate of release 0.2.0 or of another authority names an epoch. Refusing unknown keys was tried, and lost data. |

Only short-lived certificates would end the first two, and a cluster would then stop whenever its authority is unavailable.
