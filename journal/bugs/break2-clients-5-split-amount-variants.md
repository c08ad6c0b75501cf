# break2-clients-5: an unquoted amount loses its fraction or its sign

- **Found by:** an independent tester (a model).
- **Symptom:** `12,50 -`, `- 12,50` and `1234,5600` were booked without their second part.
- **Cause:** The check had a grammar of its own, with fewer signs and spaces than the parser.
- **Fix:** That grammar is deleted. The check joins the two cells, and gives them to the parser.
- **Test:** `split_amount_and_stray_quotes_are_refused`, and the reproduction `break2-clients-5`.
- **Cost:** See break3-clients-3 and -6.
