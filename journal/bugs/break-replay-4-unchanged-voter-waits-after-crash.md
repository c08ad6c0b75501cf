# break-replay-4: an unchanged voter waits after a crash during an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash of three voters, one started with an unchanged executable, one with a changed one, and one stayed down. The changed one
  exited, so the quorum was lost. Release 0.2.0 passes.
- **Cause:** The unchanged voter did not know whether the absent one had run its executable or the previous one.
- **Fix:** Heartbeats name the executable. A replica stores whether most voters run its own, and may then accept the requests that its log held. The changed voter waits for it, and is compared with it.
- **Test:** `replay_evidence::voter_that_ran_the_executable_of_most_voters_starts_beside_a_changed_one`, `replay_evidence::executable_of_most_voters_does_not_accept_the_requests_after_their_rollback`, and the reproduction `break-replay-4`.
- **Cost and limits:** Two more writes of the superblock per boot. If that voter's log lacked a committed request, or only one of three was upgraded, the changed voter still stops, and its previous executable starts the cluster.
