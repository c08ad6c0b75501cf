# operator4-1: `certificate renew` deleted a key in the file of its certificate

- **Found by:** an independent tester (a model).
- **Symptom:** with a certificate and its key in one PEM file, `renew` succeeded, the key was gone, and no replica started again.
- **Cause:** the command replaced the whole file with the new certificate. Both steps of a rotation did the same to the file of the authorities.
- **Fix:** `renew` keeps every section that is no certificate. A rotation refuses a key in the file of the authorities, because that file is copied to every machine.
- **Tests:** `renewal_keeps_a_key_in_the_file_of_its_certificate`, `rotation_refuses_a_key_in_the_file_of_the_authorities`. Both fail without the fix.
- **Follow-ups:** a second tester (a model) found that the fix refused a file with a commented-out section (refusals-2), and that a relative path to the file of the authorities
  escaped its refusal (refusals-3). Comment lines are now skipped, and resolved paths are compared. The first test and `renewal_refuses_the_file_of_the_authorities_under_any_path` show them.
