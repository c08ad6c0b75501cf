# core4-4: undoing an upgrade after a crash rewrote acknowledged state

- **Found by:** an independent tester (a model).
- **Symptom:** One upgraded voter answered clients, with the acknowledgements of a second one that was still checking its replay. After a crash, the previous executable started without a refusal, and fees of 1,000 became 1.
- **Cause:** The second voter still recorded the previous executable, so it formed an unchanged majority with the third, although that executable had never executed those requests.
- **Fix:** A changed executable that hears a ready voter with another executable than the recorded one stores its record as unknown. Every executable then counts as changed on that directory until a check has finished.
- **Test:** `replay_evidence::voter_that_acknowledged_for_another_executable_does_not_count_as_unchanged`, and the reproduction `core4-4`.
- **Cost and limits:** One more write of the superblock per replica in a rolling upgrade. After a crash during such a check, the previous executable can need the consent. The record follows the first heartbeat of the ready voter, so an acknowledgement can precede it by that delay.
- **Rejected by reasoning:** Marking every changed start. A refused start would then block the previous executable.
