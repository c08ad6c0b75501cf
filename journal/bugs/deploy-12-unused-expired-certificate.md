# deploy-12: an unused expired certificate fails a valid chain

- **Found by:** an independent tester (a model).
- **Cause:** the expiry was the earliest one in the file.
- **Fix:** it is the earliest one on the path that `webpki` verifies. Without a valid path, it is that of the certificate that `webpki` reports as expired.
- **Test:** `expired_intermediate_fails_a_chain_only_if_its_path_needs_it`.
