# break-final-2: the consent hid an upgrade

- **Found by:** an independent tester (a model).
- **Symptom:** Two of three voters started after an upgrade, and one lagged. That one stayed unready. With `accepted_executable_op`, the other never answered either.
- **Cause:** The owner of the last checkpoint had forgotten that the absent voter had confirmed it. A timeout of 10 s replaced that evidence, but only while a heartbeat showed an upgrade.
- **Fix:** The timeout is deleted. The owner answers from its [stored confirmation](../replay-check.md#one-invariant), and the lagging voter fetches that checkpoint. A shutdown waits for the confirmation.
- **Test:** `replay_evidence::two_of_three_voters_become_ready_after_an_upgrade_although_one_lags` and `replay_evidence::shutdown_waits_for_the_confirmation_by_a_slower_peer`.
  The reproductions `break-final-2` and `break-replay-1` are manual. On a busy machine their three shutdowns take over a second, and the shutdown marker then requires the third voter.
- **Cost and limits:** Heartbeats have up to 16 more bytes. If the confirmation was never stored and the encoding has changed, both voters wait for the third.
