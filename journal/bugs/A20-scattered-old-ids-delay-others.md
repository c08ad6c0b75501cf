# A20: one client's scattered old ids delay all others (open)

- **Found by:** a reviewer (a model), in the documented limits.
- **How it shows:** A batch of 8,000 stored ids that are scattered in time stalls all clients for 90 to 340 ms. `create_transfers` divides those reads, but `submit_batch` and clients of the wire format do not.
- **Cause:** Entries are applied in order, and the results of this one depend on records on disk.
- **Fix:** None, and none was attempted. Reading ahead at `prepare` hides only the time of the commit. The primary reads the records before it orders
  the request ([ledger-11](ledger-11-lost-block-stops-commits.md)), but at once and on the apply thread, and the backups then read them too. Refusing such batches would break documented calls.
- **Test:** `batch_of_scattered_old_ids_reads_no_more_than_one_prefetch_step` counts the bytes that one request reads on the apply thread, and is expected to fail.
