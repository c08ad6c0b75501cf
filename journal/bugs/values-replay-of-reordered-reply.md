# A replay replaces the reply of an earlier release with an error

- **Found by:** a review of the fix of `followup-6` (a model).
- **Symptom:** A reply that decodes in another order was sent by `a31b98e`, and replayed as an error.
- **Cause:** The order check also ran on the replies to requests of the second format.
- **Fix:** `encode_second_format_reply` applies the check of that format, which ignores order.
- **Test:** `reordered_reply_of_the_second_format_replays_without_an_error` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost and limits:** None.
