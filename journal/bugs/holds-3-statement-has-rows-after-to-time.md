# holds-3: a statement had rows from `to_time` on

- **Found by:** an independent tester (a model).
- **Symptom:** If `to_time` passed during the call, a transfer was in two consecutive statements.
- **Cause:** A bound in the future became no bound, and a later read chose the last op. A future `from_time` had the opposite race, and omitted rows.
- **Fix:** Such a statement ends with the latest write of the read that searched for the bound.
- **Test:** `statement_whose_bound_passes_during_the_call_has_exactly_the_rows_of_its_period`, and the reproduction `holds-3`.
- **Cost:** None.
