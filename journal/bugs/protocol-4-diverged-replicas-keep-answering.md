# Diverged replicas kept answering

- **Found by:** an independent tester (a model).
- **Symptom:** Three replicas iterated a `HashMap`. After `status` had reported it, a write succeeded, and three linearizable reads gave three values.
- **Cause:** Without a majority, a difference was only reported, and a restart of all replicas cleared the report.
- **Fix:** Differing replies are a stored dispute, in which requests and reads are refused until a majority forms or `keep-state` runs.
- **Tests:** `two_differing_replicas_refuse_clients_until_the_third_decides`, `dispute_outlasts_restarts`, and `replies_without_a_majority_stop_all_answers_until_one_state_is_kept`.
- **Cost and limits:** Replies and reads before the next heartbeats are not compared first, because that would add a round trip to each.
