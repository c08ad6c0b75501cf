# ledger-7: a deleted id above the window was reported as new

- **Found by:** an independent tester (a model).
- **How it showed:** After clocks that were far ahead twice, a deleted payment did "not exist", and its repetition got `id_out_of_window`.
- **Cause:** A lookup assumed that a freed id is below the window, but a reset moves the window below it.
- **Fix:** A lookup asks whether the time of the id has ever been below the window since its deletion.
- **Test:** `deleted_id_above_the_window_is_not_reported_as_new`.
- **Cost:** None.
