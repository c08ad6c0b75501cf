# Linked transfers, the export and past balances

These were decided by reasoning; no alternative was built.

## Repeated ids in a chain

If a failed chain forgot its ids, a retry could succeed where the first attempt had been reported as failed, and
whether an id is new would depend on balances, which the verifier's two replay threads rule out. So every new id of a
chain is remembered, like any other.

If `exists` counted as success, a new transfer could be linked to one that executed hours ago, and "as one" would mean
nothing. If it failed the chain like any other result, the retry of a successful chain would answer `exists` for its first
transfer and `linked_transfer_failed` for the rest, which reads as a failure. The rule instead lets every repeated id keep
its own answer, and fails only the new ones. A whole retry is then all `exists` or all `id_already_failed`.

## Open chains and coalescing

A batch that ends with a linked transfer would continue in the next caller's batch. Marking the batches' boundaries in the
request would add a format and a rule for what is a mistake anyway. The client sends such a batch alone, and the ledger
answers `linked_chain_open`.

## Outcomes for the export

The log has no replies. Keeping each op's results in the checkpoint would cost every replica writes for a feature that few
requests need, and a second retention setting. The id history already has the op, index and result of each decision, so the
export joins the log with `lookup_transfers`. That cannot tell `exists` from `exists_with_different_fields`, so repetitions
are left out, which gives a consumer each id exactly once. The price is that an outcome is lost when its id leaves the
window; the export then says so instead of guessing.

## Balances at a past op

Versions of totals in the replica would cost memory and time on every transfer. Holding a read until the replica reaches the
op serves only future ops. The client instead reads the current totals and subtracts the exported transfers since, which
costs nothing until someone asks. A subscription waits forever if no request follows, so each reply names the op of the
latest write, at which the subtraction stops.

## Checks

The reference ledger implements chains from `docs/ledger.md`, by executing and reverting. The comparison on random histories
failed within a second for both planted faults: a rollback that skips the first transfer, and a chain that ignores a repeated
id after its first.
