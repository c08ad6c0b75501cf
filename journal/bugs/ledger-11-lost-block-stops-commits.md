# A repetition stops all replies if its history block is lost everywhere

**Found by.** An independent tester (a model).

**How it showed.** The same block was damaged on every replica. A repetition of an id in it committed, and no later
transfer got a reply.

**Cause.** The result of the committed entry depends on that block, so every executor waits for it.

**Fix.** The primary reads before it orders. After each checkpoint the ledger supplies a selector of the batches that have
an id no later than a stored one. Those take the path of large typed requests: they wait in the admission queue while the
executor calls `check_request_data`. If a block is lost, or not repaired within 4 s, the log gets a `RefusedRequest` entry,
and the ledger answers `data_damaged`. The decision is in the log, so replicas agree, and a refused batch executes nothing.
The records stay in memory for the `apply`, so the primary does not read them twice.

**Tests.** `repetition_that_needs_a_lost_block_is_refused_and_other_transfers_commit`,
`unreadable_request_is_refused_after_the_repair_timeout_and_is_checked_again_later`.

**Cost.** A selected batch, and those behind it, wait for one more turn of the apply thread, and the backups read after the
primary instead of beside it. In one pair of runs on a saturated machine, with ids up to an hour late at 136,000 transfers/s, the p50 rose from 31 to 42 ms.
The first refusal for a block delays all writes by 1 s, or by 4 s if the loss is not proven. The whole request is refused, with the calls that were coalesced into it.

## Open: an entry that is already in the log (ledger-11b)

If the block is lost after the primary's read, or the primary had the record in memory, the entry is ordered. A replica that
must read the block for it, as in the replay after a restart, still waits. So does a state machine without a selector.

No replica can skip that entry or answer it with an error. Before the restart, a replica may have applied it and confirmed its
transfers, and no disk records that. The filter has only fingerprints, so without the block a repetition cannot be told from a
new id: to execute it may pay twice, and to refuse it may undo a confirmed payment. A fix needs the results of the primary's reads in the entry.

`reproductions/ledger/lost_history_block_stops_replay.py` and `request_that_needs_a_lost_segment_gets_a_result` are expected to fail.
