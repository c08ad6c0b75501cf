# break6-streams-4: many idle streams stall after a restart

- **Found by:** an independent tester (a model).
- **Symptom:** At 100 Mbit/s, 889 of 1,500 subscriptions had no record after 50 s. 10,000 watches stalled on an unlimited link.
- **Cause:** With the fix of clients3x-2, each idle stream read up to 512 KiB of entries, or one larger entry, after each new connection.
- **Fix:** The [anchor reads](../positions-after-rollback.md#anchors) are undone. No release had them.
- **Cost:** clients3x-2 and break4-repairs-5b are open again.
- **Test:** The reproduction `break6-streams-4`.
