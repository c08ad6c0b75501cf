# clients1-4: a follower is silent after a rollback

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of all disks, `tail --follow` and `export --follow` printed neither the new items nor an error.
- **Cause:** The rollback check needs a reply, and the poll waits for the old op. `client/polls.rs` counts `OpNotReached` as an idle log.
- **Fix:** A report of an idle log from a new connection starts the check too. If the last item's op is not reached, the client asks for the head of a
  primary that a quorum confirms. See [the journal of rollbacks](../positions-after-rollback.md#rewinding).
- **Cost:** An idle stream reads its last item again after a new connection.
- **Tests:** `subscriptions_react_although_the_log_stays_shorter`, and the reproduction `clients1-4`.
