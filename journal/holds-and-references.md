# Holds, references and account controls

## Problem

A model that tried the ledger on payment tasks found no wrong balance, but could not authorize a card payment, pay a UETR once or freeze an
account. Of 846 rows in TigerBeetle's state machine tests, 520 could not be expressed, 234 of them for lack of holds.
Emulating a hold with a suspense account per customer let an expiry release the money of another authorization. An id
built from the arrival time and a hash of the reference paid a retry twice.

The constraint was that a plain transfer keeps its bytes in requests, memory and the journal, and its speed.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Optional fields in a request | A mask in the header's reserved field selects sparse columns. A mask of 0 gives the earlier bytes. | Dense columns: one UUID would add 16 bytes to every transfer of its batch. A flag `has_reference`: a value other than zero says the same, and cannot disagree with the flag. |
| Optional fields in the journal | They follow the rows of their page, with one bit for each word that is not zero. | Ordinary columns widen all rows of a page. |
| The rules | Two executors share the code for chains. A plain batch whose accounts have no status updates only the deciding totals before its reply, as before. Any other batch runs all rules in order. | One executor would load both totals of every transfer before the reply. |
| Pending totals and controls | A bitmap by row, and at first sharded hash tables ([later](payments-day.md) a list for each word). The bitmap is tested only if any account has a status. | Dense columns take 48 bytes more for each of 40 million accounts. |
| Expiry | The library's timer releases up to 8,000 holds per op. Each release is a void with a reserved id, so the journal, the export and past balances need no further record type. | Releasing at the start of `create_transfers` would shift the item indexes of that op, and still needs a timer on an idle ledger. |
| The clock | Running time. A wrong clock cannot release all holds, and an outage prolongs them. | Log time: one step of a year would void every authorization. |
| Unique references | A queue of whole references in memory, with a hash index: up to 64 bytes each. Its full pages are the checkpoint's chunks. | An index of hashes with the references on disk was estimated at 4 bytes of memory each. It needs a read before `apply`, and the references would depend on the archive and on `delete-history`. It was not built. |
| Limits | Replicated state, set by a request. | Configuration: replicas with different values would diverge. |
| A post of a hold that has ended | One result, `pending_not_open`. | Telling posted from voided and expired needs an index by `pending_id` over the whole history. |

## Checks

`payment_model.rs` runs random histories on two ledgers, of which one restores its checkpoints, and on the reference ledger. It fails
unless the histories reach every result that they can, and it recomputes the four totals after each op from the export.
