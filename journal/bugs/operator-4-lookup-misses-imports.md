# Lookups missed imported transfers

- **Found by:** An independent tester (a model).
- **Symptom:** A lookup said `Deleted` for a transfer that `export` printed.
- **Cause:** It searched only 64 imports.
- **Fix:** It searches all imports from the id's time on, and caches the id times of each.
- **Test:** `first_format::lookup_finds_a_discarded_id_in_any_import`.
- **Cost:** The first lookup of an unknown old id after a start reads all later imports.
