# A repeated post reports the amount zero

- **Found by:** a model of the manual that checked the replies of the Go client under faults.
- **Symptom:** after a timeout, a caller repeated a post of the whole hold, as the manual advises. The result was `exists`, which is a success, and
  `get_amount` returned 0. The manual's example took that for the posted amount. Voids and balancing transfers did the same. The ledger's totals were right.
- **Cause:** the reply had an amount only for `ok`. The API reference said to look the transfer up, but 0 is a valid amount, so nothing forced a caller to do that.
- **Fix:** `exists` has the amount of the first attempt. The state machine has already read that record to compare the fields, and so has the client for an id outside the window.
  A lookup by the client for every `exists` would cost a read, and fail for a deleted transfer whose id is still in the window.
- **Tests:** `repeated_post_has_its_first_amount_inside_and_outside_the_id_window`, and the random requests of `payment_model.rs`.
