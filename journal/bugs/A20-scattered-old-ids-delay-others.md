# A20: one client's scattered old ids delay all others

- **Found by:** a reviewer (a model), in the documented limits.
- **How it shows:** A batch of 8,000 stored ids that are scattered in time stalls all clients for 90 to 340 ms. `create_transfers` divides those reads, but `submit_batch` and clients of the wire format do not.
- **Cause:** Entries are applied in order, and the results of this one depend on records on disk.
- **Fix:** Every replica [reads the records in a job](../prefetch-before-ordering.md) before the primary orders the request.
- **Test:** `batch_of_scattered_old_ids_reads_nothing_after_its_job`.
