# clients5-3: a unique reference that is written as `4711.0` is paid again

- **Found by:** an independent tester (a model).
- **Symptom:** One file paid the invoice 4711, and a later one paid it as `4711.0`, which pandas writes for a column of integers with an empty cell.
- **Cause:** Each reference that is no id was hashed as text.
- **Fix:** A unique reference that reads as a whole number, but is not plain digits, is refused. It is not normalized, because earlier imports have stored hashes of such texts. `--assume-intact` keeps it as text.
- **Test:** `unique_reference_that_may_be_a_formatted_number_is_refused`, and the reproduction `clients5-3`.
- **Cost:** A file with real references such as `123 456` needs `--assume-intact`.
