# clients1-11: a watch never gets a large event on a slow link

- **Found by:** an independent tester (a model).
- **Symptom:** With an event of 2 MB, a link of 2.5 Mbit/s and a timeout of 4 s, all 15 calls in 60 s timed out.
- **Cause:** `client/watch.rs` drops the `LongPoll` after a timeout, so each call starts the transfer again.
- **Fix:** A watch keeps its read after a timeout, as an export does.
- **Cost:** None.
- **Tests:** `watch_receives_an_event_that_takes_longer_than_its_timeout`, and the reproduction `clients1-11`.
- **Still open:** The reproduction failed in 3 of 24 concurrent runs on a loaded machine, and others took up to 54 s instead of 8. In five slow runs that were measured, all three
  replicas sent the answer at once, and offered 48 to 65 MB to a link that carried 10 to 13 MB. So the client had asked every replica, and the transfers did not slow down
  at that loss, as in datapath-1b. No fix was attempted. The script is unchanged, and is expected to fail again.
