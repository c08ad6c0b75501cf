# A removed replica offered its outdated membership

- **Found by:** a review of the [fix of seed 224680](seed-224680-sole-voter-lacks-membership.md).
- **Cause:** With at most two voters, a replica sends its membership to a silent voter. An erased voter is silent too, and adopts the first membership
  that it receives. A replica that knew of its removal already ignored requests for its membership, but still offered it.
- **Fix:** It no longer does.
- **Test:** `removed_replica_does_not_offer_its_outdated_membership_to_an_erased_voter`.
