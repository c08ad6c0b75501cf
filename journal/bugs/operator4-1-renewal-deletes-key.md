# operator4-1: `certificate renew` deleted a key in the file of its certificate

- **Found by:** an independent tester (a model).
- **Symptom:** with a certificate and its key in one PEM file, `renew` succeeded, the key was gone, and no replica started again.
- **Cause:** the command replaced the whole file with the new certificate. Both steps of a rotation did the same to the file of the authorities.
- **Fix:** `renew` keeps every section that is no certificate. A rotation refuses a key in the file of the authorities, because that file is copied to every machine.
- **Tests:** `renewal_keeps_a_key_in_the_file_of_its_certificate`, `rotation_refuses_a_key_in_the_file_of_the_authorities`. Both fail without the fix.
