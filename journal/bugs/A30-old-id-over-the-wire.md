# A30: a client of the wire format gets no first answer for an old id

- **Found by:** a reviewer (a model), in the documented limits.
- **How it showed:** The reply to a repeated id below the window is `id_out_of_window`.
- **Cause:** `apply` consults only the window.
- **Fix:** None. A lookup in `apply` would stop all commits while the archive is down, and a reply cannot be completed later. The Rust and Python clients look the id up.
- **Test:** `reply_to_a_repeated_id_below_the_window_has_its_first_answer` is expected to fail.
- **Cost:** None.
