# A minority's second checkpoint replaced the majority's state

- **Found by:** an independent tester (a model).
- **Symptom:** A wrong replica saved two checkpoints while its peers' first was delayed. After a kill of all, with correct logic everywhere, all three answered 186 instead of 200. After one checkpoint the peers refused, but the wrong replica still answered.
- **Cause:** The restarted replica knew only the digest of its latest checkpoint, and its peers fetched that one for lack of a comparison. A replica without requests to replay answered at once, whoever else had its checkpoint.
- **Fix:** A replay is replaced only by checkpoints that a replication quorum has. Otherwise it goes on to the minority's checkpoint, and is compared there. After a restart of all, the owner of such a checkpoint waits for that comparison.
- **Test:** `replay::minority_that_has_forgotten_a_digest_neither_replaces_the_majority_nor_answers` and `replay::majority_replays_up_to_the_checkpoint_of_a_correct_minority`. The reproduction now checks the answer of the wrong replica too.
- **Cost and limits:** After a crash, the replica with the latest checkpoint answers only when a quorum has one there, and a lagging one replays where it used to fetch. A [stored confirmation](../replay-check.md#one-invariant) ends that wait. A replica whose log fills while it waits for a silent peer still fetches. Its copy then counts in no majority, so that peer's return causes a dispute.
