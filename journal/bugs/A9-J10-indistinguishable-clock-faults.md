# A correct jump waits, and a lasting wrong one is adopted (open)

**Found by.** A review of the documented limits.

**How it shows.** After the first synchronization of the clocks, the ledger refuses new ids for 10 minutes or until `reset-time` (A9). A majority that is wrong for
longer leaves wrong timestamps, and one of two clocks that is behind at boot makes log time lag (J10).

**Why no rule fixes these.** A replica's inputs are clock readings and messages, and the true time is not among them. In each row, both runs have the same inputs, and so the same timestamps.

| Run 1 | Run 2 |
|---|---|
| All clocks boot a day behind, and are corrected. Log time should follow at once. | All clocks boot correct, and jump a day ahead. It should never follow. |
| Of two replicas, B boots 90 s behind. Log time should follow A. | A boots 90 s ahead, after an outage that was 90 s shorter. It must follow B. |
| Of two replicas, both clocks of B run at half the rate. | Both clocks of A run at twice the rate, and everything else takes half as long. |

Any delay is thus too long for run 1 of the first row, or too short for run 2. `reset-time` supplies the missing input.

**Rejected.** Moving the ledger's window by the ids that clients send would hide the lag. One client with a wrong clock could then move it past all current ids.

**Tests**, expected to fail: `first_synchronization_of_the_clocks_is_adopted_at_once`, `lasting_wrong_jump_of_a_majority_is_not_adopted`,
`one_of_two_clocks_that_is_behind_at_boot_does_not_hide_an_outage`.
