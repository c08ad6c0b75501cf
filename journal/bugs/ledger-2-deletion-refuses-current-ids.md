# ledger-2: a deletion under wrong clocks refused every id for a year

- **Found by:** an independent tester (a model).
- **How it showed:** After a deletion while the clocks were a year ahead, current ids got `id_history_deleted`, also after `reset-time`.
- **Cause:** Without a kept transfer, the client sent the timestamp of the latest write, which became the window's floor for good.
- **Fix:** That of [ledger-1](ledger-1-deleted-transfer-executes-twice.md). The first new deletion also removes a floor that an old one left.
- **Test:** `deletion_under_wrong_clocks_does_not_refuse_current_ids`, `legacy_cut_replays_with_its_results_until_the_next_deletion_lowers_its_bound`.
- **Cost:** That of ledger-1.
