# apps-10: an empty batch returned the position of another call's record

- **Found by:** an independent tester (a model).
- **How it showed:** Pipelined empty batches returned the position of the next record.
- **Cause:** A call without items joined a batch, and got the index of the next item.
- **Fix:** Such a call shares no request. Refusing it would have broken programs that flush an empty buffer.
- **Test:** `empty_batch_does_not_return_the_position_of_another_call`.
- **Cost:** One op for each empty batch.
