# holds-5 and stress-1: expired holds take a replica over its memory limit

- **Found by:** two independent testers (models).
- **Symptom:** With a limit of 2,048 MiB, 4 million expiries and later plain transfers took 2,700 MiB, and again after each restart.
- **Cause:** Expiries counted toward no checkpoint. A removed hold left the count at once, so its memory went to records while its shard, its change
  and its stored rows still occupied it.
- **Fix:** The ledger reports the records and changes of expiries as `uncaptured_bytes`. The records get the memory of removed rows only after the
  checkpoint that has dropped them, which also covers posts, voids and forgotten references. Shards of holds shrink.
- **Test:** The reproductions `holds-5` and `stress-1`. The first now peaks at 1,844 MiB. With 9 million holds and a limit of 4,096 MiB, the second
  peaked at 3,727 MiB. Both read the resident size, and use no control group.
- **Cost:** A mass expiry causes checkpoints, and waits for them. A log that release 0.2.0 wrote has no such checkpoints, so its replay can still
  exceed the limit.
