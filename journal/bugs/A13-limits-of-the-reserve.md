# A13, A14, A22, J13: other limits of full disks

- **Found by:** a model that read the manual and the journal.
- **Symptom:** after a million invalid transfers, another program filled the disk, and the next checkpoint never finished.
- **Cause:** the reserve assumed that a checkpoint is no larger than its requests. Valid transfers with random ids take 0.72 to 0.96 of their
  size, but invalid ones up to seven times as much.
- **Fix:** the state machine reports the excess of the requests that it has applied, and the reserve grows by it. Packing the fields would not
  suffice: a request lists a wide account id once, and a page is too small for that.
- **Tests:** `reserve_holds_the_checkpoint_of_invalid_transfers`, `checkpoint_of_invalid_transfers_is_no_larger_than_their_requests_and_the_reported_excess`.
- **Cost:** a small disk refuses requests earlier during a load of invalid transfers, until the next checkpoint. Valid transfers have [their own file](balances-2-valid-transfers-outgrow-reserve.md).
- **Open:** the excess of requests that are logged and not yet applied has only the margin. A retention by age still needs a request.
  Neither was attempted. A deletion behind a refused request has [its own file](J26-deletion-waits-behind-refused-request.md). These tests are expected to fail:
  `reserve_holds_the_checkpoint_of_invalid_transfers_that_are_logged_and_not_applied` and `checkpoint_applies_the_retention_by_age`.
- **Not reproduced:** A22 and J13. The primary excludes a full entry point as it does any that lags, and
  `client_leaves_an_entry_point_whose_disk_fills` has a gap below 80 ms without a change.
- A14 has [its own file](A14-full-log-delays-new-view.md).
