# consumers-2: one lookup returned a part of a linked chain

- **Found by:** an independent tester (a model).
- **How it showed:** On a healthy cluster, the reply at op 5 had 136 of the 200 transfers of op 5.
- **Cause:** The client reads scattered old ids in steps. It joined the replies of different ops, and reported the last op.
- **Fix:** A first read selects the reply's op and gives the first retained op there. A transfer of a later op counts as not found. If a step returns `Deleted` after a concurrent deletion,
  the client selects a new op and reads the ids that are still not found again. Past balances, the other read in steps, are already at one op.
- **Test:** `lookup_in_several_steps_shows_the_state_at_one_op`.
- **Cost:** One more round trip for a lookup in steps, and another if it has deleted ids.
