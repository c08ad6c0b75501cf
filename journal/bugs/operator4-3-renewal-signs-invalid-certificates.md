# operator4-3: `certificate renew` wrote invalid certificates

- **Found by:** an independent tester (a model).
- **Symptom:** with an authority whose subject has two `DC` or `OU` attributes, `renew` succeeded, and no replica or client could connect again.
- **Cause:** `rcgen` keeps one value per attribute type, so the new issuer differed from the authority's subject. Nothing checked the result.
- **Fix:** every signed certificate is verified under its authority, before any file is written.
- **Test:** `renewal_refuses_an_authority_that_would_reject_the_result`.
- **Cost:** such an authority must sign with its own tools.
