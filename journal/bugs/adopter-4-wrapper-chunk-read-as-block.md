# A subscription to a wrapped `PlainLog` skipped records

- **How it showed:** A wrapper stored its state under the key `1 << 64`. After two checkpoints, a subscription from op 1 skipped every stored record.
- **Cause:** The migration from 0.1.0 took every ordinary chunk for a block, and moved it to the history or deleted it. A fetch took the first chunk at or after its op.
- **Fix:** A chunk is a block only if it consists of whole frames, of which the last has the op and the timestamp of its key. A fetch skips other chunks, also
  those that an earlier release has moved. A checkpoint touches ordinary chunks only while the last block is one of them. If a wrapper overwrites a block, the link in the next
  block makes the fetch fail.
- **Rejected:** A reserved range of keys, because blocks of 0.1.0 use all ranges that a wrapper would choose. A stored list of the queued blocks, because checkpoints
  of earlier formats have none, and must replay to the same bytes.
- **Cost:** A fetch walks the frame headers of its block once more. Two paths avoid reading the whole log of 0.1.0: a trim compares the sizes of the chunks with that of their span,
  and a restore of the first format trusts keys whose ops and timestamps ascend. Only during that migration can a chunk that imitates both pass.
- **Tests:** `chunks_of_a_wrapper_`, `fetch_of_a_block_that_a_wrapper_has_replaced_fails`.
