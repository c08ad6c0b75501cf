# Read errors during a start removed acknowledged records

- **Found by:** an independent tester (a model).
- **Symptom:** after a crash, 2 s of `EIO` during the start of every replica removed 721 to 2,000 of 2,000 records.
  `status` was healthy.
- **Cause:** the scan took unreadable blocks after the anchor for a torn write, and opening made that permanent.
- **Fix:** `tail.rs` discards a tail only if every block that could hold its sync marker was read. Otherwise opening
  fails with `UnreadableBlock`, as do the scans of the tools. The simulator gives read errors to any boot, and they no
  longer excuse a loss by themselves.
- **Tests:** `read_errors::random_read_errors_during_open_lose_nothing`,
  `s08_read_errors_during_the_boot_of_every_replica_lose_nothing`.
- **Cost:** after ten attempts, the replica exits and must be started again.
  Peers still repair bad sectors, but if those cover both the
  last record and its sync marker, the operator must replace the directory.
- **Rejected:** failing on every read error: one bad sector would prevent the start, and so its repair.
