# J27: a voter that missed the reuse of a higher id did not connect to the new member

- **Found by:** The fix of [operator-3](operator-3-voter-missed-replacement.md), which left it open.
- **Symptom:** The voter kept dialing the removed replica's address, and ignored the dial requests of the new member.
- **Cause:** A request never changed a known address.
- **Fix:** The requested address is dialed too, if the request comes with another key than those [recorded](L6-removed-key-keeps-authority.md) for its id.
- **Rejected:** Following every request would link a clone of a member, and bypass an address that the operator has pointed at a proxy.
- **Test:** `voter_that_missed_the_reuse_of_a_higher_id_connects_to_its_new_owner`.
- **Limit:** The voter must have met the removed replica under this release.
