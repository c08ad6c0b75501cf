# A restarted sole voter waited for a membership that it could not request

- **Symptom:** In seed 224680, the only voter waited with `UnknownPeers` for as long as its link to a standby was cut in one direction.
- **Cause:** It had restarted before it applied the last `Reconfigure` entry. Each heartbeat of the standby showed a later epoch, and
  prolonged the wait. The standby sent the membership only in response to a message.
- **Fix:** With at most two voters, each heartbeat to a silent voter is followed by the membership.
- **Rejected:** A limit on the wait would let a rolled-back sole voter commit alone.
- **Test:** `restarted_sole_voter_learns_its_epoch_from_a_standby_that_it_cannot_reach`.
