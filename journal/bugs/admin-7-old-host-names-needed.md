# `force-new-cluster` needed the old host names

- **Found by:** an independent tester (a model).
- **Symptom:** "cannot resolve address" once the lost machines had no names.
- **Cause:** The check for running replicas needed a client of the old cluster.
- **Fix:** Each address gets a QUIC version negotiation, which needs no certificate. Any answer counts as running. A name that does not exist counts as stopped.
- **Test:** `old_host_names_and_client_certificates_are_not_needed`.
- **Cost:** None. Any other failure of the resolver is still an error.
