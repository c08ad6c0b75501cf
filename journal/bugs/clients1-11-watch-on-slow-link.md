# clients1-11: a watch never gets a large event on a slow link

- **Found by:** an independent tester (a model).
- **Symptom:** With an event of 2 MB, a link of 2.5 Mbit/s and a timeout of 4 s, all 15 calls in 60 s timed out.
- **Cause:** `client/watch.rs` drops the `LongPoll` after a timeout, so each call starts the transfer again.
- **Fix:** None yet. The tester's suggestion: Keep it, as `TransferExport::fetch_page` does.
- **Test:** The reproduction `clients1-11`, `writer/watch_never_completes_on_slow_link.py`.
