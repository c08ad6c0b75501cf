# break3-keys-1b: `force-new-cluster` counted a replica that release 0.2.0 had removed

- **Found by:** An independent tester (a model), as the remainder of [break3-keys-1](break3-keys-1-removed-replica-counts-at-reused-address.md).
- **Symptom:** The id, the address and the zone of a removed standby were reused, and the logs had trimmed the removal. The command counted that
  standby's directory for the voter, needed no `--accept-loss-after-op`, and omitted a record.
- **Cause:** A directory counted unless some evidence of a removal was left. Release 0.2.0 records no revocation, so an unknown epoch was taken as one without a removal.
- **Fix:** A directory counts only if committed memberships prove that its id was a member in every epoch since its own. A new member starts as a standby,
  and a voter becomes one before its removal, so a voter is also a member in both adjacent epochs. The directory's own membership, and the latest with its
  previous voters, thus cover four changes without any log. The search of the key records is deleted. A directory whose own membership lacks its id does not count either.
- **Tests:** `directory_from_before_a_removal_does_not_count`, `directory_of_a_member_that_was_down_counts_if_no_removal_was_possible`, and the reproduction `break3-keys-1b`.
- **Cost:** The directory of a voter that was down for five or more changes does not count if the logs have trimmed them, and that of a standby or a demoted
  voter after fewer. If too few others remain, the command names it and needs `--accept-loss-after-op`. It still uses that directory's data.
- **Rejected:** Exempting the first members, whose address no membership stores. `Client::add_standby` can add an id again without an address.
