# blocks-1: consecutive `data_damaged` refusals replace the primary

- **Found by:** an independent tester (a model), in the fix of [ledger-11](ledger-11-lost-block-stops-commits.md).
- **Symptom:** Three clients each repeated one id of a lost block, and the view changed four times. With ten clients, a new id waited 11 s.
  With three clients and an unmounted archive it waited 10 s. Before that fix, all replies stopped.
- **Cause:** `validate_new_requests` waited 1 s on the apply thread for each request, also if the segment was known to be lost. The committed
  refusal waited behind the next check, so the primary counted as lagging, and its successor repeated the check. A client also ignored the refusal of a
  `prefetch_transfers` step, so one batch of old ids caused refusals for half of its timeout.
- **Fix:** A read in `check_request_data` fails at once, and the primary repeats the check every 10 ms, so committed entries are applied meanwhile. The timeouts of all
  queued requests run concurrently. For a minute after a refusal, another failed read of that block is refused without a wait. The client ends its prefetch at a refusal.
- **Same change:** A refusal stayed among the results until the queue was empty, and could refuse an equal request after a repair. It is now used once.
- **Tests:** `concurrent_repetitions_share_one_wait_for_a_lost_block`, `prefetch_of_scattered_ids_ends_at_its_first_refusal`,
  `queued_requests_wait_concurrently_and_a_refused_chunk_is_not_awaited_again`, `unreadable_request_is_refused_after_the_repair_timeout_and_is_checked_again_later`.
- **Cost:** Within that minute, a request is also refused while a copy from a returned peer or a slow archive is on its way, so a client must pause between
  its attempts: six without a pause all failed within 0.1 s, where the second one used to wait and succeed. Requests keep their order, so the first
  refusal for a block still delays all writes by 1 s, or by 4 s if the loss is not proven.
