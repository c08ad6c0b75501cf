# A majority with intact disks commits nothing after a restart

- **Found by:** an independent tester (a model).
- **Symptom:** Nothing committed in 15 s after a restart beside a stopped replica, after a crash of the primary during the loss of a zone, or after four of six started again.
- **Cause:** Every restarted replica needed one more vote by default.
- **Fix:** The restart record and the shutdown marker of `../restart-evidence.md`.
- **Test:** `resumption::` of the simulator's `hazards`, and `restarts::` and `two_of_three_continue_after_a_restart_with_default_settings` of `cluster`.
- **Limits:** A power loss or a killed container still costs a vote, and so does a reboot of all of an odd number of voters.
