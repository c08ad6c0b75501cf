# A statement repeated transfers after an upgrade

A search of one account covers the unindexed ops, the indexed ops and the unsaved ops in turn. The scan of the unindexed ops ends with the first chunk of the journal that
reaches their last op. If that op was no transfer, for example a creation of accounts or a deletion, this was the first indexed chunk. Its records were filtered only by the ops of the
whole search, so an ascending search returned them twice. Statements had duplicate rows, and the past totals of a single account were too low, until the first span was indexed.

The search now filters by the ops of the current region. Earlier tests had ended each old history with a transfer. A comparison with a model found the bug, on a ledger whose last
write before the upgrade was a deletion. The test is `search_of_unindexed_ops_repeats_no_indexed_transfer`.
