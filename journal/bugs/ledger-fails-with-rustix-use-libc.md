# The ledger did not start beside a crate that enables rustix's `use-libc`

- **Found by:** A model that ran the ledger with that feature.
- **Symptom:** No table could grow, so the ledger did not start.
- **Cause:** The libc backend of rustix 1.1.7 passes `MAP_FIXED` instead of `MREMAP_FIXED` in `mremap_fixed`. Any dependency can select that backend.
- **Fix:** `move_pages` calls `libc::mremap`.
- **Test:** `clippy.toml` forbids the function. `cargo test -p fernhollow --features rustix/use-libc --test client` runs a ledger on that backend.
- **Cost:** None.
