# A13, A14, A22, J13: other limits of full disks

- **Found by:** a model that read the manual and the journal.
- **Open:** the reserve assumes that a checkpoint is no larger than its requests. Valid transfers take 0.72 to 0.96 of their
  size, but invalid ones take several times as much: `checkpoint_of_invalid_transfers_is_no_larger_than_their_requests` is
  expected to fail. A deletion still waits behind a refused request of its session, and a retention by age still needs a
  request. None of these was attempted.
- **Not reproduced:** A22 and J13. The primary excludes a full entry point as it does any that lags, and
  `client_leaves_an_entry_point_whose_disk_fills` has a gap below 80 ms without a change.
- A14 has [its own file](A14-full-log-delays-new-view.md).
