# clients2-2: an unquoted `1.234,56` loses its fraction

- **Found by:** an independent tester (a model).
- **Symptom:** In a row that omitted its last column, `1.234,56` paid 1234.00, and a balance of `12,50-` was booked as 12.00.
- **Cause:** The check for an amount that continues in the next column accepted only digits on both sides of the comma.
- **Fix:** It also accepts groups of digits and a trailing sign.
- **Test:** The reproduction `clients2-2`.
- **Cost:** None.
