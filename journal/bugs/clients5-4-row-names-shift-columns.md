# clients5-4: row names without a header cell shift all columns

- **Found by:** an independent tester (a model).
- **Symptom:** A tab-separated file with row numbers and an empty last column paid from the accounts with those numbers.
- **Cause:** The extra field resembled a trailing delimiter, and the check for a moved number applied only to commas.
- **Fix:** The check applies to every delimiter.
- **Test:** `rows_with_a_leading_field_that_the_header_lacks_are_refused`, and the reproduction `clients5-4`.
- **Cost:** If the rows end with a delimiter and a column of numbers follows a required one, the header needs that delimiter too.
