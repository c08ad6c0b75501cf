# operator-7: a deletion among ops without timestamps broke the search by time

- **Found by:** an independent tester (a model).
- **How it showed:** After `--before-op` within the data of release 0.1.0, times after the upgrade counted as deleted.
- **Cause:** Without a timestamp of the first kept transfer, the client sent that of the latest write.
- **Fix:** The ledger takes the bound from the imports, or else from the last checkpoint of release 0.1.0.
- **Test:** `deletion_among_old_ops_does_not_affect_the_search_for_later_times`.
- **Cost:** None.
