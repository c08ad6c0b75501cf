# balances-2: the checkpoint of valid transfers outgrew the reserve

- **Found by:** an independent tester (a model), in the fix of [A13](A13-limits-of-the-reserve.md).
- **How it showed:** After batches of 300 monotonic ULIDs, another file filled the disk. No checkpoint finished, and a deletion freed nothing.
- **Cause:** A request omits the bytes that its ids share, and had 6.6 bytes per transfer. A page of the history mixes batches, and had 16.
  The ledger reported an excess only for invalid transfers.
- **Fix:** It estimates each new record at 24 bytes and the widths of its amount, code and account numbers, and reports what the requests have less.
- **Test:** `checkpoint_of_monotonic_ids_is_no_larger_than_their_requests_and_the_reported_excess`.
- **Cost:** With few accounts or sequential ids the reserve is larger, so a small disk refuses requests earlier.
  The 9 bytes for times, op and index are an estimate: the bound is about 13, for pages that span hours.

Valid transfers can now have an excess, so the test of invalid ones no longer asserts that a valid batch has none. It bounds that excess by 40 bytes per transfer.
