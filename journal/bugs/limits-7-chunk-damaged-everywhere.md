# A chunk that was damaged on every replica was lost (limits-7, limits-7b)

**Found by** an independent tester (a model).

**Symptom.** After one flipped bit in the same chunk of three running replicas, they served on, and none became ready after a restart.
The same damage on both sources blocked a state transfer.

**Cause.** Only a peer's disk could repair a chunk, and each checkpoint inherits the chunks of the previous one.

**Fix.** `MirroredChunkStore` keeps the exact bytes of chunks in memory until they are freed. Any read that finds damage rewrites and syncs
the chunk: that of the scrubber, of a peer, or of a snapshot. Manifests, values, and the ledger's fields and totals are always kept, and 128 MiB of other chunks.

A complete checkpoint from the live state was rejected. It needs a new method in every state machine, and cannot help a snapshot
that is blocked on a merge of the damaged chunk, because all replicas must write the same bytes.

**Tests.** `chunk_that_is_damaged_on_every_replica_is_rewritten_from_memory`, in the simulator and on real replicas, and
`snapshot_and_restore_pin_every_chunk_except_the_id_index`. For limits-7b, `transfer_gets_a_chunk_that_is_damaged_on_the_disks_of_both_sources`.

**Cost.** Memory: the encoded value, the ledger's packed totals, and up to 128 MiB. Full chunks of fields share the ledger's memory. No format changes.

**Not covered.** Data that is only on disk: the history, and unpinned chunks beyond 128 MiB. Damage that no read finds before all replicas stop.
