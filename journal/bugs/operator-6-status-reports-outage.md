# `status` reported an outage of a serving cluster

- **Found by:** an independent tester (a model).
- **Symptom:** With one running member in an old epoch, 13 of 40 runs listed removed replicas and omitted those that served.
- **Cause:** If the old membership arrived first, the client failed the queries of the newer members, and `status` took that as no answer.
- **Fix:** `status` queries the members of each later membership that its client learns, and the client keeps dialing the configured replicas that `status` asks for.
- **Test:** `status_ignores_the_membership_of_an_outdated_member`.
- **Cost:** A silent member that is learned late takes one more timeout.
