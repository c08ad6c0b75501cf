# A log of `a31b98e` is converted after a change of a type

- **Found by:** an independent tester (a model).
- **Symptom:** After a request's `Vec` became a `BTreeSet`, the committed elements 2, 1, 2 replayed as 1, 2.
- **Cause:** A request of the second format replays with the conversions that its admission allowed.
- **Fix:** A replica now stops at such a request, unless its type sets `HAS_UNCHANGED_TYPES`. At first, no fix seemed possible: `a31b98e` wrote the same entry whether the replica's type was a `Vec` or already a `BTreeSet`, and the log has no replies. A refusal would stop unchanged programs, as it did before the fix in `values-replay-of-converted-request.md`.
- **Test:** `converted_request_of_the_second_format_replays_with_its_old_reply` in `crates/vsrlog-core/tests/typed.rs` shows the conversion. `request_of_the_second_format_is_not_converted_after_a_change_of_its_type` shows the refusal.
- **Cost and limits:** An unchanged program whose requests were converted must set that constant for one start.
