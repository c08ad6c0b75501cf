# break-final-4: a rebuild never answered beside a replaced disk

- **Found by:** an independent tester (a model).
- **Symptom:** After a crash, three running voters with a harmless rebuild never became ready. One lagged, and one had a replaced disk.
- **Cause:** The erased copy made the last checkpoint look like that of a minority, so nobody fetched it. The two others could not save their way to it without the consent.
- **Fix:** An erased directory counts as unknown, and the owner's [stored confirmation](../replay-check.md#one-invariant) lets both fetch. The reason for waiting names `accepted_executable_op`.
- **Test:** `replay_evidence::lagging_and_erased_voters_fetch_the_confirmed_checkpoint_of_the_third`, and the reproduction `break-final-4`.
